package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.simulator.Machine;

/** A cut has parked every viewer. The forwarder dies, and the controllers then store the viewers' return. */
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
        agent.forwarderDown = true;
        cluster.run(1000);
        cluster.declare(0, 0, TestCluster.declaration(2, 0).setWithdrawn(true));
        cluster.run(20_000);
        assertThat(cluster.<Integer>read(
                        0, 0, site -> TestCluster.rebuilt(site).end().parked()))
                .isZero();
    }

    @Test
    void theViewersStillCountAsParked() throws Exception {
        assertThat(cluster.state(0, 0).getParked()).isEqualTo(VIEWERS);
    }

    @Test
    void restartedControllersCountThemAsParkedToo() throws Exception {
        cluster.controllers.forEach(Machine::kill);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.run(20_000);

        assertThat(cluster.state(0, 0).getParked()).isEqualTo(VIEWERS);
    }
}
