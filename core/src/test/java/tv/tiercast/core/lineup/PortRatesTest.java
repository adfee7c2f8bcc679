package tv.tiercast.core.lineup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.BadInputException;

class PortRatesTest {

    @ParameterizedTest
    @CsvSource({"pon3,1", "pon,1", "pon7,2", "pon71,3", "olt2/pon3,4", "pon3/home17,0", "olt2,0", "xpon3,0", "PON3,0"})
    void theMostExactPatternCountsAndAStarStopsAtASlash(String port, int kbps) {
        PortRates rates = new PortRates(Map.of("pon*", 1, "pon7", 2, "pon7*", 3, "olt*/pon*", 4));

        assertThat(rates.kbps(port)).isEqualTo(kbps);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "p*n", "pon**", "pon 3", "pon*/", "a-name-that-no-ticket-could-carry"})
    void aPatternThatWouldNotMeanWhatItSeemsToIsRefused(String pattern) {
        assertThatThrownBy(() -> new PortRates(Map.of(pattern, 1)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("'" + pattern + "'");
    }
}
