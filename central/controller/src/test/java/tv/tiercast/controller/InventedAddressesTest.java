package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.simulator.Machine;

/** Viewer 1 is on channel 2, whose top tier has no address. Viewer 2 is on channel 3, which has none at all. */
class InventedAddressesTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 2);
    private final int topKbps = kbps(agent, 1);

    @BeforeEach
    void inventAddresses() {
        cluster.configure(network -> {
            network.getChannelsBuilder(1).getTiersBuilderList().stream()
                    .filter(tier -> tier.getKbps() >= topKbps)
                    .forEach(tier -> tier.setInvented(true));
            network.getChannelsBuilder(2).getTiersBuilderList().forEach(tier -> tier.setInvented(true));
            return network;
        });
        steer(true);
    }

    @Test
    void viewersLeaveInventedAddressesOnlyAtASiteThatSteersVideo() {
        assertThat(kbps(agent, 1)).isBetween(1, topKbps - 1);
        assertThat(kbps(agent, 2)).isZero();
        assertThat(agent.ledger.reason(agent.ledger.slotOf(2))).isEqualTo(Reason.CATALOG);

        assertThat(kbps(cluster.audience(1, 1), 1)).isEqualTo(topKbps);
    }

    @Test
    void aJoinGetsATierThatHasAnAddress() {
        agent.request(3, 2);
        cluster.await("the join", () -> agent.ledger.contains(3));

        assertThat(kbps(agent, 3)).isBetween(1, topKbps - 1);
    }

    @Test
    void soDoesOneAfterEveryNodeHasRestarted() {
        cluster.controllers.forEach(Machine::kill);
        TestAgent next = agent.restarted();
        next.vitals = agent.vitals;
        cluster.controllers.forEach(Machine::restart);
        cluster.run(15_000);
        next.request(3, 2);
        cluster.await("the join", () -> next.ledger.contains(3));

        assertThat(kbps(next, 1)).isBetween(1, topKbps - 1);
        assertThat(kbps(next, 3)).isBetween(1, topKbps - 1);
    }

    @Test
    void viewersReturnOnceTheTiersHaveAddresses() {
        cluster.configure(network -> {
            network.getChannelsBuilderList()
                    .forEach(channel -> channel.getTiersBuilderList().forEach(tier -> tier.clearInvented()));
            return network;
        });
        assertReturned();
    }

    @Test
    void viewersReturnOnceTheForwarderOnlyCountsBytes() {
        steer(false);
        assertReturned();
    }

    private void assertReturned() {
        cluster.await("their tiers", () -> kbps(agent, 1) == topKbps && kbps(agent, 2) > 0);
        assertThat(agent.ledger.budget().getRealAddressesOnly()).isFalse();
    }

    private void steer(boolean video) {
        agent.vitals = NodeVitals.newBuilder()
                .setRole("forwarder")
                .setSteersVideo(video)
                .build();
        cluster.run(2_000);
    }

    private static int kbps(TestAgent at, long viewer) {
        return at.ledger.kbps(at.ledger.slotOf(viewer));
    }
}
