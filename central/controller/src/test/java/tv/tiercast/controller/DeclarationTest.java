package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.BASE_KBPS;
import static tv.tiercast.controller.TestCluster.declaration;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork.Partition;

class DeclarationTest {
    private static final long CUT_KBPS = 15_000;

    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 40);
    private final int leader = agent.leader();
    private final int follower = (leader + 1) % 3;

    @Test
    void isInForceOnceTheSiteHasInstalledIt() {
        assertThat(agent.ledger.loadKbps()).isGreaterThan(CUT_KBPS);
        DeclarationOutcome outcome = cluster.declare(follower, 0, declaration(1, CUT_KBPS));
        assertThat(outcome.getState()).isEqualTo(State.IN_FORCE);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
        assertThat(agent.ledger.loadKbps()).isBetween(1L, CUT_KBPS);
    }

    @Test
    void aCallThatWasGivenUpDoesNotStepInAfterALaterOne() {
        assertThat(cluster.declare(leader, 0, declaration(5, CUT_KBPS)).getState())
                .isEqualTo(State.IN_FORCE);
        AtomicInteger asked = new AtomicInteger();
        SiteDeclaration withdrawal = SiteDeclaration.newBuilder()
                .setDeclaration(declaration(0, 0).setWithdrawn(true))
                .build();
        var outcome = cluster.operator(follower).declare(List.of(withdrawal), () -> asked.getAndIncrement() > 0);
        assertThat(cluster.await(outcome).get(0).getState()).isEqualTo(State.UNKNOWN);
        cluster.run(5_000);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void namesTheDeclarationThatItReplacesEvenInAnswerToALateCopy() {
        assertThat(cluster.declare(leader, 0, declaration(1, 5000)).hasReplaced())
                .isFalse();
        cluster.declare(leader, 0, declaration(2, CUT_KBPS));
        assertThat(cluster.declare(follower, 0, declaration(2, CUT_KBPS))
                        .getReplaced()
                        .getKbps())
                .isEqualTo(5000);
    }

    @Test
    void isPendingWhileTheForwarderHasNotConfirmed() {
        agent.installs = false;
        assertThat(cluster.declare(leader, 0, declaration(1, CUT_KBPS)).getState())
                .isEqualTo(State.PENDING);
        assertThat(agent.heardKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void isPendingAtOnceForACutOffSiteAndReachesItOnReturn() {
        Partition cutOff = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.run(2000);
        long startMs = cluster.world.nowMs();
        assertThat(cluster.declare(follower, 0, declaration(1, CUT_KBPS)).getState())
                .isEqualTo(State.PENDING);
        assertThat(cluster.world.nowMs() - startMs).isLessThan(100);
        assertThat(cluster.<Boolean>read(0, 0, site -> site.contact().budgetPending()))
                .isTrue();
        cutOff.heal();
        cluster.await("the budget to arrive", () -> agent.ledger.budgetKbps() == CUT_KBPS);
    }

    @Test
    void aLateOneNeverOverwritesANewerOneAndARepeatGetsTheSameAnswer() {
        DeclarationOutcome first = cluster.declare(0, 0, declaration(2, CUT_KBPS));
        assertThat(cluster.declare(1, 0, declaration(1, 5000)).getState()).isEqualTo(State.SUPERSEDED);
        assertThat(cluster.declare(1, 0, declaration(2, 5000)).getState()).isEqualTo(State.SUPERSEDED);
        assertThat(cluster.declare(2, 0, declaration(2, CUT_KBPS))).isEqualTo(first);
    }

    @Test
    void oneWithoutASequenceFollowsTheNewestAndTakesNoneOfTheSourcesNumbers() {
        long farAhead = Long.MAX_VALUE / 2;
        cluster.declare(0, 0, declaration(farAhead, 5000));
        for (int call = 1; call <= 3; call++) {
            assertThat(cluster.declare(
                                    call % 3, 0, declaration(0, CUT_KBPS + call).setCall(call))
                            .getState())
                    .isEqualTo(State.IN_FORCE);
            assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS + call);
        }
        assertThat(cluster.declare(0, 0, declaration(farAhead + 1, 6000)).getState())
                .isEqualTo(State.IN_FORCE);
    }

    @Test
    void aLaggingReplicaDoesNotTakeOneWithoutASequenceForAnEarlierCall() {
        cluster.declare(leader, 0, declaration(0, CUT_KBPS).setCall(1));
        cluster.run(500);
        Machine lagging = cluster.controllers.get(follower);
        cluster.controllers.stream()
                .filter(other -> !other.equals(lagging))
                .forEach(other -> cluster.world.network().partition(lagging, other));
        cluster.declare(leader, 0, declaration(0, 5000).setCall(2));
        assertThat(cluster.declare(follower, 0, declaration(0, CUT_KBPS).setCall(3))
                        .getState())
                .isEqualTo(State.UNKNOWN);
    }

    @Test
    void oneWithoutASequenceThatHasTakenEffectIsNotMadeAgain() {
        agent.installs = false;
        var first = cluster.send(leader, 0, declaration(0, 5000).setCall(1));
        cluster.run(100);
        cluster.declare(follower, 0, declaration(0, CUT_KBPS).setCall(2));
        assertThat(cluster.await(first).get(0).getState()).isEqualTo(State.SUPERSEDED);
        cluster.run(1000);
        assertThat(agent.heardKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void aReadingWithoutASequenceFollowsAnotherTokensFromAFastClock() {
        cluster.declare(
                0, 0, declaration(7, 5000).setLinkReading(true).setWho("a").setMadeWallMs(9_000));
        cluster.declare(
                0, 0, declaration(0, CUT_KBPS).setLinkReading(true).setWho("b").setMadeWallMs(1_000));
        assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void theLeaderLengthensAnExpiryFromASlowClock() {
        long slowExpiry = cluster.operator(follower).expiryAfter(3000) - 600_000;
        cluster.declare(follower, 0, declaration(1, CUT_KBPS).setLastsMs(3000).setExpiresWallMs(slowExpiry));
        cluster.run(2900);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
        cluster.run(400);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(BASE_KBPS);
    }

    @Test
    void aRepeatWithAnotherLengthIsNotConfirmed() {
        Declaration.Builder timed = declaration(1, CUT_KBPS)
                .setLastsMs(60_000)
                .setExpiresWallMs(cluster.operator(0).expiryAfter(60_000));
        cluster.declare(0, 0, timed);
        assertThat(cluster.declare(1, 0, timed).getState()).isEqualTo(State.IN_FORCE);
        assertThat(cluster.declare(1, 0, timed.setLastsMs(90_000)).getState()).isEqualTo(State.SUPERSEDED);
        assertThat(cluster.declare(1, 0, declaration(1, CUT_KBPS)).getState()).isEqualTo(State.SUPERSEDED);
    }

    @Test
    void aPatientQueryWaitsForALeaderWithSlowDisks() {
        cluster.read(0, 0, site -> 0);
        cluster.controllers.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(900)));
        for (int query = 0; query < 5; query++) {
            assertThat(cluster.await(cluster.operator(follower).queryPatiently(0, new byte[4]))
                            .stale())
                    .isFalse();
        }
    }

    @Test
    void oneThatWasRefusedIsNotPlannedByTheNextLeader() {
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            cluster.declare(leader, 0, declaration(1, BASE_KBPS).setSource("source-" + source));
        }
        assertThat(cluster.declare(follower, 0, declaration(1, CUT_KBPS)).getState())
                .isEqualTo(State.ERROR);
        cluster.declare(follower, 0, declaration(2, 0).setSource("source-0").setWithdrawn(true));
        cluster.controllers.get(leader).kill();
        cluster.run(1000);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(BASE_KBPS);
    }

    @Test
    void aLateCopyOfOneThatWasRefusedIsRefusedThoughThereIsRoomByThen() {
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            cluster.declare(leader, 0, declaration(1, BASE_KBPS).setSource("source-" + source));
        }
        Declaration.Builder cut = declaration(1, CUT_KBPS).setMadeWallMs(1);
        assertThat(cluster.declare(follower, 0, cut).getError()).contains("64 live declarations");
        cluster.declare(follower, 0, declaration(2, 0).setSource("source-0").setWithdrawn(true));
        assertThat(cluster.declare(follower, 0, cut).getState()).isEqualTo(State.ERROR);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(BASE_KBPS);
        assertThat(cluster.declare(follower, 0, cut.setMadeWallMs(2)).getState())
                .as("the caller's own repeat")
                .isEqualTo(State.IN_FORCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aControllerThatIsCutOffDoesNotConfirmARepeatOfOneThatWasLifted(boolean led) {
        int apart = led ? leader : follower;
        int other = (leader + 2) % 3;
        cluster.declare(apart, 0, declaration(1, CUT_KBPS).setMadeWallMs(1));
        cluster.run(500);
        assertThat(cluster.declare(apart, 0, declaration(1, CUT_KBPS).setMadeWallMs(2))
                        .getState())
                .isEqualTo(State.IN_FORCE);
        Machine machine = cluster.controllers.get(apart);
        cluster.controllers.stream()
                .filter(each -> !each.equals(machine))
                .forEach(each -> cluster.world.network().partition(machine, each));
        cluster.declare(other, 0, declaration(2, BASE_KBPS));
        assertThat(cluster.declare(apart, 0, declaration(1, CUT_KBPS).setMadeWallMs(3))
                        .getState())
                .isEqualTo(State.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reachesALeaderThatItsControllerCannotReach(boolean siteConfirms) {
        cluster.world.network().partition(cluster.controllers.get(leader), cluster.controllers.get(follower));
        cluster.run(500);
        agent.installs = siteConfirms;
        assertThat(cluster.declare(follower, 0, declaration(1, CUT_KBPS)).getState())
                .isEqualTo(siteConfirms ? State.IN_FORCE : State.PENDING);
        assertThat(agent.heardKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void neverLiftsTheSitePastItsUplinkEvenIfThatShrinksLater() {
        assertThat(cluster.declare(0, 0, declaration(1, 5 * TestCluster.BASE_KBPS))
                        .getBudgetKbps())
                .isEqualTo(TestCluster.BASE_KBPS);
        cluster.configure(
                network -> network.setSites(0, TestCluster.site(0).toBuilder().setUplinkKbps(CUT_KBPS)));
        cluster.await("the smaller uplink to bind", () -> agent.ledger.budgetKbps() == CUT_KBPS);
    }

    @Test
    void isRememberedForTheAuditTrailExactlyIfItTookEffect() {
        assertThat(cluster.declare(0, 0, declaration(1, 0).setWithdrawn(true).setCall(11))
                        .getNothingToWithdraw())
                .isTrue();
        cluster.declare(0, 0, declaration(3, CUT_KBPS).setCall(13));
        cluster.declare(1, 0, declaration(3, CUT_KBPS).setCall(13));
        cluster.declare(0, 0, declaration(2, CUT_KBPS).setCall(12));
        assertThat(cluster.declare(0, 0, declaration(4, 0).setWithdrawn(true).setCall(14))
                        .getNothingToWithdraw())
                .isFalse();

        cluster.controllers.forEach(controller -> controller.kill());
        List.of(0, 1, 2).forEach(cluster::start);
        cluster.await("a quorum", () -> cluster.isReady(0));
        List<Long> calls = cluster.read(
                0, 0, site -> site.declared().stream().map(Declaration::getCall).toList());
        assertThat(calls).containsExactly(13L, 14L);
    }

    @Test
    void aWithdrawalAtASiteThatHasNotReportedIsNotSaidToFindNothing() {
        cluster.declare(0, 0, declaration(1, CUT_KBPS));
        agent.machine.kill();
        cluster.found(Generations.restored(TestCluster.firstSettings()));

        DeclarationOutcome outcome = cluster.declare(0, 0, declaration(2, 0).setWithdrawn(true));
        assertThat(outcome.getState()).isEqualTo(State.PENDING);
        assertThat(outcome.getNothingToWithdraw()).isFalse();
    }

    @Test
    void oneThatLeavesTheFigureAloneMakesNoBudgetPendingAtACutOffSite() {
        cluster.declare(0, 0, declaration(1, CUT_KBPS));
        cluster.run(1000);
        cluster.world.network().partition(List.of(agent.machine), cluster.controllers);

        cluster.declare(0, 0, declaration(2, CUT_KBPS));
        assertThat(cluster.<Boolean>read(0, 0, site -> site.contact().budgetPending()))
                .isFalse();
        cluster.declare(0, 0, declaration(3, CUT_KBPS - 1));
        assertThat(cluster.<Boolean>read(0, 0, site -> site.contact().budgetPending()))
                .isTrue();
    }

    @Test
    void badOnesAreRefusedWithTheCause() {
        assertThat(cluster.declare(0, 99, declaration(1, 1)).getError()).contains("site 99");
        assertThat(cluster.declare(0, 0, declaration(1, 1).setSource("")).getState())
                .isEqualTo(State.ERROR);
        assertThat(cluster.declare(0, 0, declaration(1, -1)).getState()).isEqualTo(State.ERROR);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 700, 1000, 1500, 2000, 3000})
    void reachesTheSiteWhenTheLeaderDiesMicrosecondsLater(int delayUs) {
        var outcome = cluster.send(follower, 0, declaration(1, CUT_KBPS));
        cluster.world.runFor(Duration.ofNanos(1000L * delayUs));
        cluster.controllers.get(leader).kill();
        assertThat(cluster.await(outcome).get(0).getState()).isEqualTo(State.IN_FORCE);
        assertThat(agent.ledger.loadKbps()).isLessThanOrEqualTo(CUT_KBPS);
    }

    /** Simulated time. With nothing urgent, the leader's silence alone takes 25 to 30 ms. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCutDoesNotWaitOutTheUsualSilenceOfAHungLeader(boolean byLink) {
        cluster.controllers.get(leader).pause();
        if (byLink) {
            agent.capacityKbps = CUT_KBPS;
            agent.beat();
        } else {
            var unused = cluster.send(follower, 0, declaration(1, CUT_KBPS));
        }
        cluster.run(24);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void aFollowerThatWasStillSyncingTheJoinsKnowsThatACutIsUrgent() {
        TestAgent late = cluster.audience(1, 0);
        cluster.run(100);
        var slowDisk = cluster.controllers.get((late.leader() + 1) % 3).disk();
        slowDisk.setSyncTime(Duration.ofMillis(3));
        IntStream.rangeClosed(1, 40).forEach(viewer -> late.request(viewer, 1 + viewer % 10));
        cluster.await("the joins", () -> late.ledger.size() == 40);
        slowDisk.setSyncTime(Duration.ofNanos(200_000));
        cluster.controllers.get(late.leader()).pause();
        late.capacityKbps = CUT_KBPS;
        late.beat();
        cluster.run(24);
        assertThat(late.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
    }

    @Test
    void oneThatMovesNobodyDeposesNoLeaderThatStumbles() {
        cluster.controllers.get(leader).pause();
        var outcome = cluster.send(follower, 0, declaration(1, BASE_KBPS / 2));
        cluster.run(19);
        cluster.controllers.get(leader).resume();
        assertThat(cluster.await(outcome).get(0).getState()).isEqualTo(State.IN_FORCE);
        assertThat(agent.leader()).isEqualTo(leader);
    }

    @Test
    void outlivesTheControllerThatReceivedIt() {
        Machine machine = cluster.controllers.get(leader);
        // The leader can send the declaration out, but hears no acknowledgement with which to commit it.
        cluster.world
                .network()
                .blockOneWay(
                        cluster.controllers.stream()
                                .filter(other -> !other.equals(machine))
                                .toList(),
                        List.of(machine));
        var unused = cluster.send(leader, 0, declaration(1, CUT_KBPS));
        cluster.run(2);
        machine.kill();
        cluster.await("the budget to arrive", () -> agent.ledger.budgetKbps() == CUT_KBPS);
    }

    @Test
    void oneThatIsMadeJustAsTheQuorumIsLostReachesNoSite() {
        List<Machine> followers = cluster.controllers.stream()
                .filter(other -> !other.equals(cluster.controllers.get(leader)))
                .toList();
        long loadKbps = agent.ledger.loadKbps();
        followers.forEach(Machine::pause);

        assertThat(cluster.declare(leader, 0, declaration(1, CUT_KBPS)).getState())
                .isEqualTo(State.UNKNOWN);

        assertThat(agent.heardKbps()).isEqualTo(BASE_KBPS);
        assertThat(agent.ledger.loadKbps()).isEqualTo(loadKbps).isGreaterThan(CUT_KBPS);
    }

    @Test
    void anIsolatedLeaderDoesNotKnowTheOutcome() {
        Machine machine = cluster.controllers.get(leader);
        cluster.controllers.stream()
                .filter(other -> !other.equals(machine))
                .forEach(other -> cluster.world.network().partition(machine, other));
        assertThat(cluster.declare(leader, 0, declaration(1, CUT_KBPS)).getState())
                .isEqualTo(State.UNKNOWN);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(BASE_KBPS);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void expiresOnTimeWhenTheLeadersClockIsWrongBy(int offsetS) {
        cluster.controllers.get(leader).setWallOffset(Duration.ofSeconds(offsetS));
        cluster.run(1500);
        long expiry = cluster.operator(leader).expiryAfter(3000);
        cluster.declare(leader, 0, declaration(1, CUT_KBPS).setExpiresWallMs(expiry));
        cluster.run(2900);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(CUT_KBPS);
        cluster.run(400);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(BASE_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeCutReachesASiteThatCannotHearTheLeader(boolean leaderDies) {
        TestAgent large = cluster.audience(2, 600);
        cluster.world.network().partition(large.machine, cluster.controllers.get(leader));
        var outcome = cluster.send(follower, 2, declaration(1, CUT_KBPS));
        cluster.run(10);

        if (leaderDies) {
            cluster.controllers.get(leader).kill();
        }
        cluster.run(50);
        assertThat(large.ledger.loadKbps()).isLessThanOrEqualTo(CUT_KBPS);
        assertThat(cluster.await(outcome).get(0).getState()).isEqualTo(State.IN_FORCE);
        assertThat(cluster.operator(follower).counters()).containsEntry("records_rejected_total", 0L);
    }
}
