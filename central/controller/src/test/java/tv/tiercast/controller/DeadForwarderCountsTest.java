package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.KnownBug;

/** A cut has parked every viewer. The forwarder dies, and the controllers then commit the viewers' return. */
class DeadForwarderCountsTest {
    private static final int VIEWERS = 20;

    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void commitMovesThatAreNotMade() {
        TestAgent agent = cluster.audience(0, VIEWERS);
        cluster.declare(0, 0, TestCluster.declaration(1, 0));
        cluster.await("the cut", () -> agent.ledger.parked() == VIEWERS);
        cluster.run(1000);
        agent.installs = false;
        agent.aboutLink = Digest.newBuilder().setForwarderDown(true).build();
        cluster.run(1000);
        cluster.declare(0, 0, TestCluster.declaration(2, 0).setWithdrawn(true));
        cluster.await("the return", () -> agent.ledger.parked() == 0);
        cluster.run(10_000);
    }

    @Test
    void theViewersStillCountAsParked() throws Exception {
        assertThat(cluster.state(0, 0).getParked()).isEqualTo(VIEWERS);
    }

    @Test
    @KnownBug("the ledger as the site last installed it is kept only in the controllers' memory")
    void restartedControllersCountThemAsParkedOrSayThatTheyCannotTell() throws Exception {
        cluster.controllers.forEach(Machine::kill);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.run(20_000);

        assertThat(cluster.state(0, 0))
                .satisfiesAnyOf(
                        state -> assertThat(state.getParked()).isEqualTo(VIEWERS),
                        state -> assertThat(state.getUnheard()).isTrue());
    }
}
