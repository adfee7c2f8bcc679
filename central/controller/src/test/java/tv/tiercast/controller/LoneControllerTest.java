package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoneControllerTest {
    @Test
    void aCutExpiresWhileAnAddedControllerHasNotStarted() {
        TestCluster cluster = new TestCluster(1);
        cluster.await(cluster.node(0).cluster().add(TestCluster.member(1)));
        long expiry = cluster.operator(0).expiryAfter(3000);
        cluster.declare(0, 0, TestCluster.declaration(1, 5000).setExpiresWallMs(expiry));
        assertThat(cluster.ledger(0, 0).budgetKbps()).isEqualTo(5000);
        cluster.run(4000);
        assertThat(cluster.ledger(0, 0).budgetKbps()).isEqualTo(TestCluster.BASE_KBPS);
    }
}
