package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;

/** The time of a site's holds goes on through a change of agent, a late claim, and a clock that is set or stands still. */
class HoldClockTest {
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @CsvSource({"3000, 0, 9000, false", "3000, 0, 11000, true", "0, 7, 9000, false", "0, -7, 11000, true"})
    void roomIsStillKeptForTenSeconds(long claimLateMs, long leaderOffsetS, long afterMs, boolean admitted) {
        TestAgent first = cluster.audience(0, 20);
        cluster.declare(0, 0, TestCluster.declaration(1, 4_000));
        first.priority = Priority.PREMIUM;
        long refusedMs = cluster.world.nowMs();
        first.request(21, 15);
        cluster.await("the refusal", () -> first.ledger.throughSeq() == 21);
        first.machine.kill();
        cluster.controllers.get(first.leader()).setWallOffset(Duration.ofSeconds(leaderOffsetS));
        cluster.run(4_000 - claimLateMs);

        TestAgent next = cluster.agent(0);
        next.ledger = first.ledger;
        next.standby = true;
        cluster.run(100);
        delay(next, claimLateMs);
        next.standby = false;
        cluster.await("the grant", () -> next.received.stream().anyMatch(ToSite::hasGrant));
        delay(next, 0);
        cluster.await("the opening", next::owns);
        cluster.declare(0, 0, TestCluster.declaration(2, 4_400));
        cluster.run(refusedMs + afterMs - cluster.world.nowMs());
        next.request(22, 16);
        cluster.await("the answer", () -> next.ledger.throughSeq() == 1);

        assertThat(next.ledger.contains(22)).isEqualTo(admitted);
    }

    @ParameterizedTest
    @CsvSource({"9000, false", "11000, true"})
    void soItIsIfTheAgentsClockHasStoodStill(long afterMs, boolean admitted) {
        TestAgent agent = cluster.audience(0, 20);
        cluster.declare(0, 0, TestCluster.declaration(1, 4_000));
        agent.machine.sleep();
        cluster.run(9_000);
        agent.machine.wake();
        cluster.run(1_500);

        assertThat(isAdmittedAfterARefusal(agent, () -> {}, afterMs)).isEqualTo(admitted);
    }

    @ParameterizedTest
    @CsvSource({"9000, false", "11000, true"})
    void soItIsIfALongDelayEnds(long afterMs, boolean admitted) {
        TestAgent agent = cluster.audience(0, 20);
        cluster.declare(0, 0, TestCluster.declaration(1, 4_000));
        delay(agent, 1_400);
        cluster.run(8_000);

        assertThat(isAdmittedAfterARefusal(agent, () -> delay(agent, 0), afterMs))
                .isEqualTo(admitted);
    }

    @ParameterizedTest
    @CsvSource({"9000, false", "10200, true"})
    void soItIsUnderANewLeaderWithASlowClock(long afterMs, boolean admitted) {
        TestAgent agent = cluster.audience(0, 20);
        cluster.declare(0, 0, TestCluster.declaration(1, 4_000));
        cluster.controllers.forEach(machine -> machine.setClockRatePpm(-1e6 / 12));
        cluster.controllers.forEach(Machine::restart);
        cluster.await("the restart", () -> cluster.isReady(0));
        assertThat(isAdmittedAfterARefusal(agent, () -> {}, afterMs)).isEqualTo(admitted);
    }

    private static void delay(TestAgent agent, long ms) {
        agent.machine.setSendDelay(Duration.ofMillis(ms), Duration.ZERO);
    }

    private boolean isAdmittedAfterARefusal(TestAgent agent, Runnable meanwhile, long afterMs) {
        Priority usual = agent.priority;
        agent.priority = Priority.PREMIUM;
        long refusedMs = cluster.world.nowMs();
        agent.request(21, 15);
        cluster.await("the refusal", () -> agent.ledger.throughSeq() == 21);
        meanwhile.run();
        cluster.declare(0, 0, TestCluster.declaration(2, 4_400));
        cluster.run(refusedMs + afterMs - cluster.world.nowMs());
        agent.priority = usual;
        agent.request(22, 16);
        cluster.await("the answer", () -> agent.ledger.throughSeq() == 22);
        return agent.ledger.contains(22);
    }
}
