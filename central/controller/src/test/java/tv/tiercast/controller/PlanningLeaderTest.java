package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.BASE_KBPS;
import static tv.tiercast.controller.TestCluster.declaration;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FallbackNotice;

/** What only controllers that plan do with a cut. */
class PlanningLeaderTest {
    private static final long CUT_KBPS = 15_000;

    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 40);
    private final int leader = agent.leader();
    private final int follower = (leader + 1) % 3;

    @Test
    void isNotInForceForAVersionThatAnAdoptedSiteInstalledInAnotherHistory() {
        SiteSnapshot.Builder own = agent.ledger.snapshot().toBuilder().setVersion(500);
        agent.installs = false;
        var outcome = cluster.send(follower, 0, declaration(1, CUT_KBPS));
        cluster.run(100);
        // The caller then hears only the other follower, which never gives up on the site.
        var apart =
                cluster.world.network().partition(cluster.controllers.get(leader), cluster.controllers.get(follower));
        cluster.world
                .network()
                .tapFrames((from, to, frame) ->
                        from.equals(cluster.controllers.get(leader)) && answersADeclaration(frame) ? null : frame);
        TestAgent ahead = cluster.agent(0);
        own.getOwnerBuilder().setClockId(ahead.clockId);
        ahead.ledger = Ledger.fromSnapshot(own.build());
        ahead.installedVersion = 500;
        ahead.installs = false;
        cluster.run(800);
        assertThat(ahead.ledger.version()).isGreaterThan(500);
        assertThat(outcome).isNotDone();
        cluster.world.network().tapFrames((from, to, frame) -> frame);
        apart.heal();
        assertThat(cluster.await(outcome).get(0).getState()).isEqualTo(State.PENDING);
    }

    @Test
    void isPlannedWithMeasurementsEvenIfTheSiteHasFallenBackFirst() {
        agent.ledger.snapshot().getViewerList().forEach(viewer -> agent.setCeiling(viewer, 18_000));
        cluster.run(300);
        agent.fallback = FallbackNotice.getDefaultInstance();
        cluster.run(300);
        agent.records.clear();
        cluster.declare(leader, 0, declaration(1, CUT_KBPS));
        assertThat(agent.records.get(0).getChangesList())
                .isNotEmpty()
                .allMatch(change -> change.getCeilingKbps() == 18_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeCutThatFollowersPutOffStillReachesTheSite(boolean leaderDies) {
        TestAgent large = cluster.audience(2, 600);
        cluster.world.network().partition(large.machine, cluster.controllers.get(leader));
        var outcome = cluster.send(follower, 2, declaration(1, CUT_KBPS));
        cluster.run(10);
        assertThat(large.ledger.budgetKbps()).isEqualTo(BASE_KBPS);
        if (leaderDies) {
            cluster.controllers.get(leader).kill();
        }
        cluster.run(50);
        assertThat(large.ledger.loadKbps()).isLessThanOrEqualTo(CUT_KBPS);
        assertThat(cluster.await(outcome).get(0).getState()).isEqualTo(State.IN_FORCE);
        assertThat(cluster.operator(follower).counters()).containsEntry("records_rejected_total", 0L);
    }

    @Test
    void followersStopPuttingOffALargeCutOnceItsLeaderIsGone() {
        TestAgent large = cluster.audience(2, 600);
        cluster.world.network().partition(large.machine, cluster.controllers.get(leader));
        var unused = cluster.send(follower, 2, declaration(1, CUT_KBPS));
        cluster.run(10);
        // No successor can be elected meanwhile, which would send the record as its own.
        cluster.controllers.forEach(machine -> machine.disk().setSyncTime(Duration.ofSeconds(1)));
        cluster.controllers.get(leader).kill();
        cluster.run(10);
        assertThat(large.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void drillsCutCopiesAndLeaveTheSiteAlone() {
        cluster.run(1000);
        SiteSnapshot before = cluster.ledger(0, 0).snapshot();
        cluster.node(leader).startDrills();
        cluster.await("drills", () -> cluster.operator(leader).counters().get("cuts_rehearsed_total") >= 20);
        assertThat(cluster.operator(leader).counters().get("rehearsed_changes_total"))
                .isGreaterThan(20 * 30);
        assertThat(cluster.ledger(0, 0).snapshot()).isEqualTo(before);
        assertThat(agent.ledger.snapshot()).isEqualTo(before);
    }

    @Test
    void aRestartedControllerLeadsAgainOnlyAfterItsFirstDrills() {
        cluster.controllers.get(leader).kill();
        cluster.run(100);
        cluster.controllers.get(leader).setCores(4);
        cluster.start(leader);
        cluster.node(leader).startDrills();
        cluster.await(
                "drills", () -> cluster.operator(leader).counters().getOrDefault("cuts_rehearsed_total", 0L) >= 400);
        cluster.run(12_000);
        assertThat(agent.leader()).isNotEqualTo(leader);
        cluster.await("its shard back", () -> agent.leader() == leader);
    }

    private static boolean answersADeclaration(byte[] frame) {
        try {
            return PeerMessage.parseFrom(tv.tiercast.replication.wire.PeerMessage.parseFrom(frame)
                            .getApplication())
                    .hasDeclareAnswers();
        } catch (InvalidProtocolBufferException otherKind) {
            return false;
        }
    }
}
