package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;

/** A successor's path takes over 10 s for the ledger that comes with its grant. It closes a link that is silent for 1 s. */
class SlowGrantTest {
    private final TestCluster cluster = new TestCluster();
    private final WritingAgent successor;

    SlowGrantTest() {
        cluster.world.network().paceLinks();
        cluster.controllers.forEach(Machine::restart);
        cluster.run(5_000);
        WritingAgent.owning(cluster, 1, 20_000).machine.kill();
        successor = new WritingAgent(cluster, 1);
        cluster.controllers.forEach(controller -> cluster.world.network().setKbps(controller, successor.machine, 500));
    }

    @Test
    void itCountsAsHeardUntilThen() throws Exception {
        successor.send(successor.newClaim());
        cluster.run(8_000);
        assertThat(successor.owns()).isFalse();
        assertThat(cluster.state(0, 1).getConnected()).isTrue();

        successor.machine.pause();
        cluster.run(3_000);
        assertThat(cluster.state(0, 1).getConnected()).isFalse();
    }

    @Test
    void repeatedClaimsDrawNoSecondCopy() {
        FromSite.Builder claim = successor.newClaim();
        for (int second = 0; second < 8; second++) {
            successor.send(claim);
            cluster.run(1_000);
        }
        cluster.run(60_000);

        assertThat(successor.sendersOf(ToSite::hasGrant)).hasSize(1);
    }
}
