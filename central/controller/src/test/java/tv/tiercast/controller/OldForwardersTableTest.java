package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.testing.OpenBug;

/** A site has moved to another agent and forwarder, where viewer 2 has joined. The old pair is first back after a restore. */
class OldForwardersTableTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent old = cluster.audience(0, 1);
    private final TestAgent owner = cluster.agent(0);

    @BeforeEach
    void move() {
        owner.address = "elsewhere:1";
        owner.ledger = new Ledger(old.ledger);
        cluster.await("the move", owner::owns);
        owner.request(2, 1);
        cluster.await("the join", () -> owner.ledger.contains(2));
        owner.standby = true;
        cluster.run(1_000);
    }

    @Test
    void anOldAgentThatHasRestartedLeavesTheSiteToItsOwner() {
        cluster.world.network().partition(List.of(owner.machine), cluster.controllers);
        cluster.found(Generations.restored(TestCluster.firstSettings()));
        TestAgent restarted = old.restarted();
        restarted.standby = true;
        cluster.run(8_000);

        OpenBug.breaks(
                "The site is opened from the old forwarder's table.",
                () -> assertThat(restarted.owns()).isFalse());
    }
}
