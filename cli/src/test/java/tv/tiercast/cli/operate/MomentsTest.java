package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.BadInputException;

class MomentsTest {
    /** The Sunday on which the clocks went forward. */
    private static final ZonedDateTime NOW = ZonedDateTime.parse("2027-03-28T09:30+02:00[Europe/Berlin]");

    @ParameterizedTest
    @CsvSource({
        "yesterday 20:15, 2027-03-27T19:15:00Z",
        "' Yesterday  20:15:30 ', 2027-03-27T19:15:30Z",
        "20:15, 2027-03-27T19:15:00Z",
        "8:05, 2027-03-28T06:05:00Z",
        "today, 2027-03-27T23:00:00Z",
        "friday 20:15, 2027-03-26T19:15:00Z",
        "sunday 20:15, 2027-03-21T19:15:00Z",
        "7d, 2027-03-21T07:30:00Z",
        "90m ago, 2027-03-28T06:00:00Z",
        "2027-01-08 20:15:01.250, 2027-01-08T19:15:01.250Z",
        "2027-01-08T20:15:00Z, 2027-01-08T20:15:00Z",
        "2027-01-08T20:15-05:00, 2027-01-09T01:15:00Z",
        "yesterday 20:15 UTC, 2027-03-27T20:15:00Z",
        "1800000000000, 2027-01-15T08:00:00Z"
    })
    void readsTimesAsPeopleAndProgramsWriteThem(String text, Instant meant) {
        assertThat(Instant.ofEpochMilli(Moments.wallMs(text, NOW))).isEqualTo(meant);
    }

    @ParameterizedTest
    @CsvSource({
        "19:30, 2027-03-28T17:30:00Z",
        "9:30, 2027-03-28T07:30:00Z",
        "02:00, 2027-03-29T00:00:00Z",
        "tomorrow 19:30, 2027-03-29T17:30:00Z",
        "sunday 19:30, 2027-03-28T17:30:00Z",
        "sunday 8:00, 2027-04-04T06:00:00Z",
        "saturday 19:30, 2027-04-03T17:30:00Z",
        "in 90m, 2027-03-28T09:00:00Z"
    })
    void aTimeToComeIsTheNextSuchTime(String text, Instant meant) {
        assertThat(Instant.ofEpochMilli(Moments.comingWallMs(text, NOW))).isEqualTo(meant);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "7", "25:00", "tomorrow", "2027-02-30", "1/8/2027", "999999d", "1969-01-01", "1800000000"})
    void refusesTheRestByName(String text) {
        assertThatThrownBy(() -> Moments.wallMs(text, NOW))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("'" + text + "'");
    }

    @Test
    void aTimeThatComesTwiceIsTheOnlyOneThatCanBeMeantOrNeedsItsZone() {
        ZonedDateTime between = ZonedDateTime.parse("2027-10-31T02:10+01:00[Europe/Berlin]");
        assertThat(Instant.ofEpochMilli(Moments.wallMs("02:30", between))).isEqualTo("2027-10-31T00:30:00Z");
        assertThat(Instant.ofEpochMilli(Moments.comingWallMs("02:30", between))).isEqualTo("2027-10-31T01:30:00Z");
        assertThatThrownBy(() -> Moments.wallMs("02:05", between))
                .hasMessageContaining("add the zone, +02:00 or +01:00");
    }
}
