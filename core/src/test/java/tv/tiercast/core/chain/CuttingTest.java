package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.chain.ChainJudge.Case;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.FallbackObstacle;

/** Cuts by a link and by an operator, made by an owner and by a standby. */
class CuttingTest extends ScriptedChain {
    @Test
    void aLinksCutNeedsNoQuorumAndReachesTheLogAsRules() {
        shard.hasQuorum = false;
        site.readLink(5_000);
        run(10);
        assertThat(tv.kbps).isEqualTo(4_500);

        shard.hasQuorum = true;
        await(() -> kbpsIn(shard.base(), tv) == 4_500);

        assertThat(shard.history.get(shard.history.size() - 1).getRecord())
                .matches(cut -> cut.getEarly() && cut.hasCohorts() && cut.getChangesCount() == 0);
    }

    @Test
    void anEarlyCutResumesNobodyAtAnothersCost() {
        ModelViewer critical = site.addViewer("tv", Priority.CRITICAL);
        watch(critical, 2);
        site.readLink(0);
        await(() -> critical.kbps == 0);
        site.readLink(2 * LOWEST_KBPS);
        await(() -> tv.kbps == LOWEST_KBPS && critical.kbps == LOWEST_KBPS);

        shard.hasQuorum = false;
        site.readLink(LOWEST_KBPS);
        run(10);

        assertThat(tv.kbps).isZero();
        assertThat(critical.kbps).isEqualTo(LOWEST_KBPS);
    }

    @Test
    void viewersWaitOutTheHoldAfterAnEarlyCut() {
        site.readLink(5_000);
        await(() -> tv.kbps < GOAL_KBPS);

        site.readLink(ModelShard.UPLINK_KBPS);
        run(1_900);

        assertThat(tv.kbps).isLessThan(GOAL_KBPS);
        await(() -> tv.kbps == GOAL_KBPS);
    }

    @Test
    void aSiteThatIsOutOfTouchKeepsItsAssignmentsAndACutThatHasEndedMovesNobody() {
        owner.reachControllers(false);
        run(600);
        for (int reading = 0; reading < 1_000; reading++) {
            site.readLink(reading % 2 == 0 ? 5_000 : ModelShard.UPLINK_KBPS);
            run(5);
        }
        site.readLink(ModelShard.UPLINK_KBPS);

        owner.reachControllers(true);
        run(1_000);

        assertThat(site.judge.cases).doesNotContainKeys(Case.EARLY_CUT, Case.STORED_CUT);
        assertThat(owner.openings).isEqualTo(1);
        assertThat(forwarder.table.holds().saved().getUplink().getLastCutMs()).isZero();
    }

    @Test
    void aCutThatCannotBeEarlyIsDeliveredOnceItIsStored() {
        site.tripMs = 400;
        run(2_000);

        site.readLink(5_000);
        await(() -> tv.kbps < GOAL_KBPS);

        assertThat(site.judge.cases).containsKey(Case.STORED_CUT).doesNotContainKey(Case.EARLY_CUT);
    }

    @Test
    void withoutTheTablesCatalogTheWholePlannerCuts() {
        shard.hasQuorum = false;
        site.configure(network -> {});
        await(() -> planned().configVersion() == 2);
        site.readLink(5_000);
        run(100);
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);

        shard.hasQuorum = true;

        await(() -> tv.kbps == 4_500 && forwarder.table.configVersion() == 2);
    }

    @Test
    void aSmallerUplinkInTheSettingsLowersViewersButParksNobody() {
        watch(newcomer, 2);
        site.uplinkKbps = 1;
        site.configure(network -> {});
        await(() -> tv.kbps == LOWEST_KBPS && newcomer.kbps == LOWEST_KBPS);

        watch(newcomer, 0);
        run(1_000);

        assertThat(shard.base().budgetKbps()).isEqualTo(LOWEST_KBPS);
        assertThat(shard.brokenRules).isEmpty();
    }

    @Test
    void aSiteThatHasNotHeardOfADeclarationStoresNothingAboveIt() {
        owner.hearsControllers = false;
        shard.declare(GOAL_KBPS + LOWEST_KBPS);
        run(10);
        Request join = site.ask(newcomer, 2);
        await(() -> shard.brokenRules.contains(BrokenRule.OVER_THE_DECLARED));
        assertThat(holds(shard.end(), join)).isFalse();

        owner.hearsControllers = true;
        await(() -> newcomer.admitted == join);

        assertThat(forwarder.table.loadKbps()).isLessThanOrEqualTo(GOAL_KBPS + LOWEST_KBPS);
    }

    @Test
    void anEarlyCutIsStoredThoughItIsAboveANewerDeclaration() {
        owner.hearsControllers = false;
        shard.declare(1_000);
        site.readLink(5_000);

        await(() -> kbpsIn(shard.end(), tv) == 4_500);

        assertThat(shard.brokenRules).isEmpty();
    }

    @Test
    void aPausedAgentDoesNotActOnACutThatHasEndedMeanwhile() {
        owner.pause(true);
        shard.declare(1_000);
        run(1_000);
        shard.declare(ModelShard.UPLINK_KBPS);
        run(SiteLimits.LEASE_MS);

        owner.pause(false);
        run(1_000);

        assertThat(site.judge.cases).doesNotContainKeys(Case.EARLY_CUT, Case.STORED_CUT);
    }

    @Test
    void aRevisionInAnOldFrameIsCutForOnlyIfTheLogStillHasIt() {
        owner.hearsControllers = false;
        shard.declare(1_000);
        DeclaredBudget ended = shard.keeper.declared().message();
        shard.declare(ModelShard.UPLINK_KBPS);
        run(10);
        owner.hearsControllers = true;

        owner.handle(() -> owner.steward.onDeclared(ended, owner.nowMs() - SiteLimits.LEASE_MS));
        run(1_000);

        assertThat(site.judge.cases).doesNotContainKeys(Case.EARLY_CUT, Case.STORED_CUT);
    }

    @Test
    void aDeclarationIsInForceOnlyOnceItIsDeliveredAndSaved() {
        forwarder.writes.hold(true);
        long revision = shard.declare(5_000);
        run(1_000);
        assertThat(shard.end().budgetKbps()).isEqualTo(5_000);
        assertThat(shard.keeper.isInForce(revision)).isFalse();

        forwarder.failDisk(true);
        forwarder.writes.hold(false);
        run(1_000);
        assertThat(shard.base().budgetKbps()).isEqualTo(5_000);
        assertThat(shard.keeper.isInForce(revision)).isFalse();

        forwarder.failDisk(false);
        run(2 * site.tripMs);
        assertThat(shard.keeper.isInForce(revision)).isTrue();
    }

    @Test
    void aCutThatCannotBeSavedWaitsUntilItIsStored() {
        shard.hasQuorum = false;
        forwarder.failDisk(true);
        site.readLink(5_000);
        run(3_000);
        assertThat(deliveredKbps(tv)).isEqualTo(tv.kbps).isEqualTo(GOAL_KBPS);

        shard.hasQuorum = true;
        await(() -> tv.kbps == 4_500);

        assertThat(forwarder.rejections).containsExactly(Rejected.Cause.UNSAVED);
        assertThat(owner.openings).isEqualTo(1);
    }

    @Test
    void orUntilTheDiskIsWell() {
        shard.hasQuorum = false;
        forwarder.failDisk(true);
        site.readLink(5_000);
        run(3_000);

        forwarder.failDisk(false);
        run(10);

        assertThat(deliveredKbps(tv)).isEqualTo(tv.kbps).isEqualTo(4_500);
    }

    @Test
    void aDipThatEndsWhileTheDiskHangsMovesNobodyWhenTheDiskIsGivenUp() {
        forwarder.writes.hold(true);
        site.readLink(5_000);
        run(300);
        site.readLink(ModelShard.UPLINK_KBPS);
        Request join = site.ask(newcomer, 2);
        run(3_000);

        forwarder.failDisk(true);
        forwarder.writes.hold(false);
        await(() -> newcomer.admitted == join);

        assertThat(site.judge.cases).doesNotContainKeys(Case.EARLY_CUT, Case.STORED_CUT);
    }

    @Test
    void nobodyTellsOfACutThatAForwarderDeliversNeitherSavedNorStored() {
        forwarder.deliversUnsaved = true;
        ModelAgent standby = standby();
        shard.hasQuorum = false;
        forwarder.failDisk(true);
        site.readLink(5_000);
        run(100);
        assertThat(deliveredKbps(tv)).isEqualTo(4_500);
        assertThat(standby.steward.tellable()).isNull();
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);

        shard.hasQuorum = true;

        await(() -> tv.kbps == 4_500);
    }

    @Test
    void aRestartedForwardersHealthyDiskSaysNothingOfACutThatItHasLost() {
        forwarder.deliversUnsaved = true;
        shard.hasQuorum = false;
        owner.toForwarder.hold(true);
        site.readLink(5_000);
        await(() -> !owner.toForwarder.isEmpty());
        forwarder.failDisk(true);
        owner.toForwarder.hold(false);
        await(() -> deliveredKbps(tv) == 4_500);
        run(10);

        forwarder.syncMs = 500;
        forwarder.restart(forwarder.ownDisk());
        run(400);
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);

        await(() -> tv.kbps == 4_500);
    }

    @Test
    void aStandbyTellsOfACutThatTheOwnerSavedBeforeItDied() {
        standby();
        shard.hasQuorum = false;
        site.readLink(5_000);
        await(() -> deliveredKbps(tv) == 4_500);

        owner.kill();
        run(10);

        assertThat(tv.kbps).isEqualTo(4_500);
    }

    @Test
    void aStandbyCutsWithoutAQuorumAndTheNextOpeningStartsTheHold() {
        ModelAgent standby = standby();
        shard.hasQuorum = false;
        owner.kill();
        site.readLink(5_000);
        run(10);
        assertThat(tv.kbps).isEqualTo(4_500);

        site.readLink(ModelShard.UPLINK_KBPS);
        shard.hasQuorum = true;
        replaceOwnerBy(standby);
        run(1_900);

        assertThat(tv.kbps).isEqualTo(4_500);
        await(() -> tv.kbps == GOAL_KBPS);
    }

    @Test
    void aStandbysCutIsShutOutByASuccessorsFence() {
        ModelAgent late = standby();
        ModelAgent successor = standby();
        owner.kill();
        late.toForwarder.hold(true);
        successor.forwarderEvents.hold(true);
        site.readLink(5_000);
        await(() -> !late.toForwarder.isEmpty());
        ModelSite.claim(successor);
        run(50);

        late.toForwarder.hold(false);
        run(10);

        assertThat(forwarder.rejections).containsExactly(Rejected.Cause.OLD_EPOCH);
        assertThat(forwarder.fallback).isNull();
    }

    @Test
    void anOwnerThatWakesRaisesNobodyAboveAStandbysCut() {
        owner.closeForwarderLink();
        await(() -> owner.openings == 2);
        standby();
        shard.hasQuorum = false;
        Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));
        owner.toForwarder.hold(true);
        site.readLink(5_000);
        await(() -> !owner.toForwarder.isEmpty());
        owner.pause(true);
        site.readLink(1_000);
        await(() -> tv.kbps == 800);

        owner.toForwarder.hold(false);
        owner.pause(false);
        run(10);

        assertThat(deliveredKbps(tv)).isEqualTo(800);
        assertThat(forwarder.rejections)
                .as("of one cut for each reading, and no repeat")
                .isEqualTo(List.of(Rejected.Cause.FALLEN_BACK, Rejected.Cause.FALLEN_BACK));
        shard.hasQuorum = true;
        await(() -> owner.openings == 3);
    }

    @Test
    void aStandbySendsNoLongerAFallbackThanTheForwarderTakes() {
        forwarder.maxFallbackRecords = 1;
        ModelAgent standby = standby();
        shard.hasQuorum = false;
        owner.pause(true);

        site.readLink(2_000);
        run(500);
        site.readLink(500);
        run(500);

        assertThat(forwarder.delivered().version() - forwarder.table.version()).isEqualTo(1);
        assertThat(standby.steward.obstacleToCut()).isEqualTo(FallbackObstacle.TOO_MANY_CUTS);
    }

    @Test
    void aLoneOwnerCutsAfterItsForwardersRestartWithoutAQuorum() {
        shard.hasQuorum = false;
        forwarder.restart(0);
        await(() -> forwarder.table.contains(tv.id));

        site.readLink(5_000);
        run(20);

        assertThat(tv.kbps).isEqualTo(4_500);
    }

    @Test
    void soDoesOneWhoseStandbyHasHandedItsCopyBack() {
        ModelAgent standby = standby();
        shard.hasQuorum = false;
        standby.dialsForwarder = false;
        forwarder.restart(forwarder.ownDisk());
        site.readLink(5_000);
        run(1_000);
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);

        standby.dialsForwarder = true;
        run(300);

        assertThat(tv.kbps).isEqualTo(4_500);
    }

    @Test
    void aLaggingReplicaBringsBackNoCutThatHasEnded() {
        ModelAgent standby = standby();
        owner.kill();
        standby.hearsControllers = false;
        shard.declare(1_000);
        DeclaredBudget ended = shard.keeper.declared().message();
        run(10);
        standby.hearsControllers = true;
        shard.declare(ModelShard.UPLINK_KBPS);
        run(10);

        standby.handle(() -> standby.steward.onDeclared(ended, standby.nowMs()));
        run(10);

        assertThat(forwarder.fallback).isNull();
    }

    @Test
    void aStandbyThatComesAfterAFenceDoesNotCutUnderIt() {
        ModelAgent successor = standby();
        owner.kill();
        ModelSite.claim(successor);
        await(() -> shard.end().owner().getEpoch() == 2);
        successor.pause(true);
        standby();

        site.readLink(5_000);
        run(10);

        assertThat(forwarder.fallback).isNull();
    }

    @Test
    void nobodyUsesTheNumberOfAStandbysCutThatARefillLacks() {
        int oldDisk = forwarder.ownDisk();
        ModelAgent standby = standby();
        shard.hasQuorum = false;
        owner.closeForwarderLink();
        owner.dialsForwarder = false;
        site.readLink(5_000);
        await(() -> tv.kbps == 4_500);
        standby.kill();
        forwarder.restart(oldDisk);
        owner.dialsForwarder = true;
        run(200);
        owner.kill();
        standby();

        site.readLink(1_000);
        run(10);

        assertThat(forwarder.fallback).isNull();
    }

    /** The forwarder applies a share to its readings only once its table has that share. */
    @Test
    void aSmallerShareOfAMonitoredLinkIsStored() {
        site.readingShare = 1;
        site.readLink(10_000);
        run(1_000);

        site.tvShare = 0.5;
        site.configure(network -> {});
        run(1_000);
        Request join = site.ask(newcomer, 1);
        run(30_000);

        assertThat(newcomer.pending)
                .as("after %s rejections", shard.brokenRules.size())
                .isNotSameAs(join);
        assertThat(forwarder.table.loadKbps()).isLessThanOrEqualTo(5_000);
    }
}
