package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoneControllerTest {
    @Test
    void aCutExpiresWhileAnAddedControllerHasNotStarted() throws Exception {
        TestCluster cluster = new TestCluster(1);
        cluster.await(cluster.node(0).cluster().add(TestCluster.member(1)));
        long expiry = cluster.operator(0).expiryAfter(3000);
        cluster.declare(0, 0, TestCluster.declaration(1, 5000).setExpiresWallMs(expiry));
        assertThat(cluster.state(0, 0).getBudgetKbps()).isEqualTo(5000);
        cluster.run(4000);
        assertThat(cluster.state(0, 0).getBudgetKbps()).isEqualTo(TestCluster.BASE_KBPS);
    }
}
