package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.simulator.Machine;

/** An agent's certificate is renewed, so it replaces its links one by one. */
class RenewedLinkTest extends SiteThatPlans {
    private static final long RENEWAL_MS = 8_000;

    private final Machine standby = startStandby();

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void theOwnerKeepsItsEpochWhileInstallsAreUnderWay(int roundTripMs) {
        List<Player> crowd = LongStream.range(10, 40).mapToObj(rig::player).toList();
        crowd.forEach(player -> player.tune(5));
        rig.world.network().setRoundTrip(rig.agent, rig.forwarder, Duration.ofMillis(roundTripMs));
        rig.agent.renewCertificate();

        for (int turn = 0; turn < RENEWAL_MS / 10; turn++) {
            Player next = crowd.get(turn % crowd.size());
            assertThat(next.settled.getOutcome()).isEqualTo(ADMITTED);
            assertThat(rig.holdings.get(next.id).getChannel()).isEqualTo(next.assignment.getChannel());
            next.ask(1 + turn % 7);
            rig.run(10);
        }

        assertThat(controllers.owner().getEpoch()).isOne();
    }

    /** So it goes when the old certificate has less than a minute left. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 200})
    void noRequestIsRefusedWhenAllLinksAreReplacedAtOnce(int roundTripMs) {
        rig.world.network().setRoundTrip(rig.agent, rig.cluster, Duration.ofMillis(roundTripMs));
        rig.run(5_000);
        for (int link = 0; link < 5; link++) {
            rig.agent.renewCertificate(); // each has a sweep of its own
        }

        List<Player> crowd = LongStream.range(10, 1_010).mapToObj(rig::player).toList();
        for (Player next : crowd) {
            next.ask(5);
            rig.run(3);
        }
        rig.run(3_000);

        assertThat(crowd)
                .allSatisfy(player -> assertThat(player.settled.getOutcome()).isEqualTo(ADMITTED));
    }

    @Test
    void bothAgentsStillHearTheForwarderAndItThem() {
        rig.agent.renewCertificate();
        standby.renewCertificate();
        rig.run(RENEWAL_MS);
        assertThat(controllers.owner().getEpoch()).isOne();

        rig.setCapacity(1_000);
        awaitTold(800, 10);
        rig.agent.kill();
        rig.setCapacity(500);
        awaitTold(400, 100);
    }

    @Test
    void aForwarderThatStallsDuringTheMoveCostsOnlyAnOpening() {
        rig.agent.renewCertificate();
        for (int second = 0; second < RENEWAL_MS / 1_000; second++) {
            rig.forwarder.pause();
            viewer.ask(6 + second);
            rig.run(1_300);
            rig.forwarder.resume();
            assertThat(viewer.outcome(500).getOutcome()).isEqualTo(ADMITTED);
        }

        assertThat(controllers.grantees).containsExactly(AgentRig.AGENT.toString());
    }
}
