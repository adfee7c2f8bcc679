package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.AgentRig.FORWARDER;
import static tv.tiercast.agent.AgentRig.OTHER_FORWARDER;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** A site goes to another forwarder, and returns to one that has kept running. A rate of 0 stands for a withdrawal. */
class MovedBackTest {
    private final AgentRig rig = new AgentRig();

    MovedBackTest() {
        rig.watching(1, 5);
    }

    @ParameterizedTest
    @CsvSource({
        "90000, 20000, false", "90000, 20000, true", "1000, 90000, false", "1000, 90000, true",
        "0, 20000, false", "0, 20000, true", "20000, 0, false", "20000, 0, true"
    })
    void theReadingThatWasGivenElsewhereStands(long firstKbps, long laterKbps, boolean oldAgentStandsBy) {
        say("link", FORWARDER, firstKbps);
        Machine other = moveAway();
        if (!oldAgentStandsBy) {
            rig.agent.kill();
        }
        say("link", OTHER_FORWARDER, laterKbps);

        assertThat(readingsWhileMovingBack(other)).containsExactly(laterKbps);
        rig.forwarder.restart();
        rig.agent.restart();
        assertThat(readingsFor(5_000)).containsExactly(laterKbps);
    }

    @Test
    void aReadingThatTheFormerForwarderHasHeardSinceCountsThoughItsFigureIsOld() {
        say("link", FORWARDER, 20_000);
        Machine other = moveAway();
        say("link", OTHER_FORWARDER, 90_000);
        say("link", FORWARDER, 20_000);
        readingsWhileMovingBack(other);

        assertThat(readingKbps()).isEqualTo(20_000);
    }

    @Test
    void soDoesThatOfAMonitorWhichStillRunsThere() {
        rig.setCapacity(50_000);
        say("link", FORWARDER, 30_000);
        Machine other = moveAway();
        say("link", OTHER_FORWARDER, 90_000);
        rig.setCapacity(40_000);

        assertThat(readingsWhileMovingBack(other)).doesNotContain(30_000L);
        assertThat(readingKbps()).isEqualTo(40_000);
    }

    @Test
    void whatTheFormerForwarderHasFromItsDiskGivesWayToo() {
        say("link", FORWARDER, 90_000);
        rig.forwarder.restart();
        rig.run(4_000);
        rig.setCapacity(95_000);
        rig.run(2_000);
        Machine other = moveAway();
        say("link", OTHER_FORWARDER, 20_000);

        assertThat(readingsWhileMovingBack(other)).containsExactly(20_000L);
    }

    @Test
    void aClockThatIsBehindOutdatesNoReadingThatCameAfterTheTable() {
        say("link", FORWARDER, 90_000);
        rig.forwarder.setWallOffset(Duration.ofHours(-1));
        var cutOff = rig.cutOff();
        rig.run(2_000);
        say("link", FORWARDER, 20_000);
        cutOff.heal();
        rig.run(5_000);

        assertThat(readingKbps()).isEqualTo(20_000);
    }

    @Test
    void aReadingThatAWithdrawalHasSparedOutlastsTheReturn() {
        rig.setCapacity(20_000);
        say("b", FORWARDER, 50_000);
        say("b", FORWARDER, 0);
        rig.stopMonitor();
        rig.run(8_000);
        Machine other = moveAway();
        say("b", OTHER_FORWARDER, 10_000);
        readingsWhileMovingBack(other);
        say("b", FORWARDER, 90_000);

        assertThat(readingKbps()).isEqualTo(20_000);
    }

    @Test
    void aHigherReadingThatWasGivenElsewhereStandsToo() {
        say("a", FORWARDER, 20_000);
        Machine other = moveAway();
        say("b", OTHER_FORWARDER, 50_000);
        readingsWhileMovingBack(other);
        say("a", FORWARDER, 90_000);

        OpenBug.breaks(
                "A reading that was not the lowest raises no stamp, so the former forwarder's list replaces it.",
                () -> assertThat(readingKbps()).isEqualTo(50_000));
    }

    private void say(String monitor, Address to, long kbps) {
        LinkCapacity.Builder reading = LinkCapacity.newBuilder();
        rig.sayOnce(monitor, to, kbps == 0 ? reading.setWithdraws(true) : reading.setKbps(kbps));
        rig.run(8_000);
    }

    private Machine moveAway() {
        Machine other = rig.startElsewhere(Address.loopback(7510));
        rig.run(10_000);
        return other;
    }

    private Set<Long> readingsWhileMovingBack(Machine other) {
        other.kill();
        if (!rig.agent.isRunning()) {
            rig.agent.restart();
        }
        Set<Long> readings = readingsFor(20_000);
        assertThat(rig.controllers.ledger.owner().getViewerAddress()).isEqualTo(AgentRig.AGENT.toString());
        return readings;
    }

    /** All that the controllers have in this time. */
    private Set<Long> readingsFor(long ms) {
        Set<Long> readings = new HashSet<>();
        for (long at = 0; at < ms; at++) {
            rig.run(1);
            readings.add(readingKbps());
        }
        return readings;
    }

    private long readingKbps() {
        return Budgets.link(rig.controllers.ledger.budget()).orElse(0);
    }
}
