package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.SiteSet;

/** The time of a site's holds goes on through a change of agent, though the claim is late or the leader's clock is set. */
class HoldClockTest {
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @CsvSource({"3000, 0, 9000, false", "3000, 0, 11000, true", "0, 7, 9000, false", "0, -7, 11000, true"})
    void roomIsStillKeptForTenSeconds(long claimLateMs, long leaderOffsetS, long afterMs, boolean admitted) {
        TestAgent first = cluster.audience(0, 20);
        cluster.declare(0, 0, TestCluster.declaration(1, 4_000));
        first.priority = Priority.PREMIUM;
        first.request(21, 15);
        cluster.await("the refusal", () -> first.ledger.throughSeq() == 21);
        long refusedMs = cluster.world.nowMs();
        first.machine.kill();
        cluster.controllers.get(first.leader()).setWallOffset(Duration.ofSeconds(leaderOffsetS));
        cluster.run(4_000);

        TestAgent next = new TestAgent(cluster.world, 0, SiteSet.ALL);
        next.lateMs = claimLateMs;
        cluster.await("the grant", next::owns);
        cluster.run(100);
        next.lateMs = 0;
        cluster.declare(0, 0, TestCluster.declaration(2, 4_400));
        cluster.run(refusedMs + afterMs - cluster.world.nowMs());
        next.request(22, 16);
        cluster.await("the answer", () -> next.ledger.throughSeq() == 1);

        assertThat(next.ledger.contains(22)).isEqualTo(admitted);
    }
}
