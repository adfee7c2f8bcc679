package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

class BridgeOptionsTest {
    @Test
    void theLeaveTimeIsMeasuredUnlessItIsGiven() {
        assertThat(parse().leaveTime()).isNull();
        assertThat(parse("--leave-ms=0").leaveTime()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 30_001})
    void refusesALeaveTimeOutOfRange(int ms) {
        assertThatThrownBy(parse("--leave-ms=" + ms)::leaveTime)
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("from 0 to 30000, not " + ms);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--observe", "--ports=p", "--driver-arg=a --ports=p", "--driver=d --ports=p --observe"})
    void refusesFlagsThatLackOthersOrClash(String flags) {
        assertThatThrownBy(() -> parse(flags.split(" ")).open(null, SiteSet.parse("0"), null))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("--ports");
    }

    @Test
    void aTrialRepeatsNoJoins() {
        assertThat(parse("--observe", "--bridge=absent", "--uplink=absent").rejoin(SiteSet.parse("0")))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"239.9.9.9", "224.0.1.1", "192.0.2.1@232.9.9.9"})
    void readsAGroupToPass(String text) {
        assertThat(BridgeOptions.flowOf(text)).hasToString(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "10.0.0.1", "224.0.0.251", "ff02::1", "239.9.9.9:5000", "239.0.0.0/8", "x@239.9.9.9"})
    void refusesWhatIsNoRoutableGroup(String text) {
        assertThatThrownBy(() -> BridgeOptions.flowOf(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("not '" + text + "'");
    }

    private static BridgeOptions parse(String... flags) {
        return CommandLine.populateCommand(new BridgeOptions(), flags);
    }
}
