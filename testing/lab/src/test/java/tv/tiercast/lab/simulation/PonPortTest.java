package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.replay.Check;

/** Each of a site's two ports has eight homes on fibre, with two screens each. */
class PonPortTest {

    @Test
    void aNarrowPortLimitsItsHomesThroughACutAndTheRecovery() {
        SimulatedRun narrow = play(30);

        assertThat(narrow.figure("/uplink_mbps_mean")).isBetween(45.0, 60.0);
        assertThat(Checker.check(narrow.history()).judged(Check.RAISE_ON_A_LINE))
                .isPositive();
        assertThat(play(2_300).figure("/uplink_mbps_mean")).isGreaterThan(70);
    }

    private static SimulatedRun play(int portMbps) {
        return SimulatedRun.of(1, """
                duration_s: 50
                sites: {count: 2, viewers: 32, spread: 0, screens_per_line: 2, lines_per_port: 8, port_mbps: %d}
                links: {phone: fiber, tablet: fiber, tv: fiber}
                zaps_per_hour: 60
                turnover_per_hour: 0
                events:
                  - {at_s: 10, do: budget, to_share_of_need: 0.25, for_s: 5}
                """.formatted(portMbps));
    }
}
