package tv.tiercast.core.plan.draft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkState;

class LineCapsTest {
    private static final int LINK = LinkState.of(4_500, 0);

    private final LineCaps caps = new LineCaps(viewer -> {});

    @Test
    void aCapEndsWithTheSurveyOfItsOwnRecordThoughALaterOneHasCappedOthers() {
        capInRecord(1, 10);
        capInRecord(2, 11);

        caps.onSurvey(10);

        assertThat(caps.applyTo(1, LINK)).isEqualTo(LINK);
        assertThat(caps.waits(1)).isFalse();
        assertThat(LinkState.ceilingKbps(caps.applyTo(2, LINK))).isEqualTo(800);
        assertThat(caps.waits(2)).isTrue();
    }

    private void capInRecord(long viewer, long version) {
        Seat seat = new Seat(viewer, 1, 3, 0, LINK, 4_500);
        assertThat(caps.capAtDue(seat, 800)).isTrue();
        caps.putOff(seat);
        caps.onPlanned(version);
    }
}
