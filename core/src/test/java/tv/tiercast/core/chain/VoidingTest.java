package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Priority;

/** What an owner's tail may and may not do to viewers. */
class VoidingTest extends ScriptedChain {
    @Test
    void aCutDeliversNoAdmissionThatWasNeverStored() {
        shard.hasQuorum = false;
        Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));

        site.readLink(5_000);
        await(() -> tv.kbps < GOAL_KBPS);

        assertThat(forwarder.table.contains(newcomer.id)).isFalse();
        shard.hasQuorum = true;
        await(() -> newcomer.admitted == join);
    }

    @Test
    void aLateReceiptForAVoidedRecordStandsForNoOther() {
        shard.hasQuorum = false;
        Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));
        long voided = planned().version();
        site.readLink(12_000);
        await(() -> holds(planned(), join) && planned().budgetKbps() == 12_000);

        SiteReceipt late = SiteReceipt.newBuilder()
                .setAsker(planned().owner().getClockId())
                .setStoredVersion(voided)
                .build();
        owner.handle(() -> owner.steward.onReceipt(late, owner.nowMs()));
        run(100);

        assertThat(forwarder.table.contains(newcomer.id)).isFalse();
    }

    @Test
    void aVoidedRequestStaysPendingUntilAStoredStepSettlesIt() {
        Request join = storeUnheard(newcomer, 2);
        owner.reachControllers(false);
        run(ChainWriter.SILENCE_MS);
        site.readLink(12_000);
        run(3_000);
        assertThat(holds(planned(), join)).isFalse();
        assertThat(newcomer.pending).isSameAs(join);

        startAllAgain(forwarder.ownDisk());

        await(() -> newcomer.admitted == join);
    }

    @Test
    void aSilentSitePlansNoRequestSoThatItCanRefuseIt() {
        owner.reachControllers(false);
        run(300);

        Request join = site.ask(newcomer, 2);
        run(1_700);

        assertThat(newcomer.refused).isSameAs(join);
    }

    @Test
    void anInstallOnALinkThatClosedIsNotVoided() {
        owner.forwarderEvents.hold(true);
        Request join = site.ask(newcomer, 2);
        await(() -> holds(forwarder.table, join));
        site.refusesEarlierRequests = true;

        owner.closeForwarderLink();
        owner.forwarderEvents.hold(false);

        await(() -> newcomer.pending == null);
        assertThat(newcomer.admitted).isSameAs(join);
    }

    @Test
    void aRaiseThatIsStoredTooLateIsNotDelivered() {
        lowerLink(tv, 800);
        shard.hasQuorum = false;
        tv.link = ModelSite.FAST;
        await(() -> kbpsIn(planned(), tv) == GOAL_KBPS);
        site.viewersReport = false;
        run(5_000);

        shard.hasQuorum = true;
        run(1_000);

        assertThat(deliveredKbps(tv)).isEqualTo(800);
        assertThat(forwarder.rejections).isEmpty();
        assertThat(kbpsIn(shard.end(), tv)).isEqualTo(800);
    }

    @Test
    void aRaiseThatExpiresOnItsWayToTheForwarderIsVoidedWithoutANewEpoch() {
        lowerLink(tv, 800);
        owner.toForwarder.hold(true);
        tv.link = ModelSite.FAST;
        await(() -> !owner.toForwarder.isEmpty());
        site.viewersReport = false;
        newcomer.link = LinkState.NONE;
        Request join = site.ask(newcomer, 2);
        run(5_000);

        owner.toForwarder.hold(false);
        await(() -> newcomer.admitted == join);

        assertThat(forwarder.rejections).containsExactly(Rejected.Cause.EXPIRED, Rejected.Cause.WRONG_VERSION);
        assertThat(deliveredKbps(tv)).isEqualTo(800);
        assertThat(owner.openings).isEqualTo(1);
    }

    @Test
    void aCutBehindThatRaiseIsMadeAgainWithoutIt() {
        owner.closeForwarderLink();
        await(() -> owner.openings == 2);
        watch(newcomer, 2);
        lowerLink(tv, 800);
        owner.toForwarder.hold(true);
        tv.link = ModelSite.FAST;
        await(() -> !owner.toForwarder.isEmpty());
        site.viewersReport = false;
        run(5_000);
        site.readLink(5_500);
        await(() -> shard.end().budgetKbps() == 5_500);
        shard.hasQuorum = false;

        owner.toForwarder.hold(false);
        run(20);

        assertThat(List.of(tv.kbps, newcomer.kbps)).containsExactly(800, 4_500);
        shard.hasQuorum = true;
        await(() -> shard.base().snapshot().equals(forwarder.table.snapshot()));
        assertThat(owner.openings).isEqualTo(2);
    }

    @Test
    void noRecordIsDatedBeforeALateOneThatItFollows() {
        owner.toForwarder.hold(true);
        site.ask(newcomer, 2);
        run(400);
        site.readLink(5_000);
        run(200);

        owner.toForwarder.hold(false);
        run(1_000);

        assertThat(shard.datesMs).isSorted();
    }

    @Test
    void aRaiseIsNotDeliveredOnceTheLinkHasShrunk() {
        lowerLink(tv, 800);
        tv.link = ModelSite.FAST;
        await(() -> kbpsIn(planned(), tv) == GOAL_KBPS);

        site.readLink(1_000);
        run(100);

        assertThat(site.judge.cases).doesNotContainKey(ChainJudge.Case.RAISE);
        assertThat(forwarder.table.budgetKbps()).isEqualTo(1_000);
    }

    @Test
    void onAPathWhereEveryMeasurementExpiresRequestsArePlannedWithoutAny() {
        site.tripMs = 200;
        site.reportAgeMs = 4_700;
        run(1_000);

        Request join = site.ask(newcomer, 2);
        run(3_000);

        assertThat(newcomer.admitted).isSameAs(join);
        assertThat(site.judge.cases.get(ChainJudge.Case.VOID)).isEqualTo(2);
    }

    @Test
    void butOnlyThoseThatWaitedThenSoAStreamOfRequestsStarvesNoRaise() {
        lowerLink(tv, 800);
        site.tripMs = 200;
        site.reportAgeMs = 4_700;
        run(1_000);

        for (int turn = 0; turn < 80; turn++) {
            owner.recordsAllowed = 0;
            site.ask(site.addViewer("tv", Priority.STANDARD), 2);
            run(50);
            owner.recordsAllowed = 1;
            run(50);
            if (site.judge.cases.getOrDefault(ChainJudge.Case.VOID, 0) >= 2) {
                site.reportAgeMs = 1_000;
                tv.link = ModelSite.FAST;
            }
        }

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void aStoredRecordCanBeInstalledWithoutATurn() {
        Request join = storeUnheard(newcomer, 2);
        Chain chain = owner.steward.chain();
        owner.toForwarder.hold(true);
        owner.steward.onReceipt(
                SiteReceipt.newBuilder()
                        .setAsker(chain.base().owner().getClockId())
                        .setStoredVersion(chain.end().version())
                        .build(),
                owner.nowMs());
        assertThat(owner.toForwarder.isEmpty()).isTrue();

        owner.steward.installStored();

        assertThat(owner.toForwarder.isEmpty()).isFalse();
        owner.toForwarder.hold(false);
        await(() -> newcomer.admitted == join);
    }

    @Test
    void thePlannerForgetsTheHoldOfACutThatWasVoided() {
        watch(newcomer, 2);
        lowerLink(newcomer, 800);
        site.tripMs = 400;
        run(2_000);
        site.readLink(5_000);
        await(() -> planned().holds().saved().getUplink().getLastCutMs() > 0);
        site.readLink(ModelShard.UPLINK_KBPS);
        site.tripMs = 2;
        await(() -> planned().budgetKbps() == ModelShard.UPLINK_KBPS);

        newcomer.link = ModelSite.FAST;
        run(1_000);

        assertThat(List.of(tv.kbps, newcomer.kbps)).containsOnly(GOAL_KBPS);
        assertThat(planned().holds().saved().getUplink().getLastCutMs()).isZero();
    }

    @Test
    void aMoveDownForALinkIsNotUndoneBeforeItsHoldDownCanStart() {
        owner.forwarderEvents.hold(true);
        tv.link = LinkState.of(800, 0);
        await(() -> deliveredKbps(tv) == 800);

        tv.link = ModelSite.FAST;
        run(2_000);
        assertThat(deliveredKbps(tv)).isEqualTo(800);

        owner.forwarderEvents.hold(false);
        await(() -> deliveredKbps(tv) == GOAL_KBPS); // this model's viewers have no hold-downs
    }

    @Test
    void aReadingThatWobblesVoidsNothing() {
        site.tripMs = 40;
        Request join = site.ask(newcomer, 2);
        for (int beat = 0; beat < 40; beat++) {
            site.readLink(50_000 + beat % 2 * 500);
            run(10);
        }

        assertThat(newcomer.admitted).isSameAs(join);
        assertThat(site.judge.cases).doesNotContainKey(ChainJudge.Case.VOID);
    }

    @Test
    void theRecordsBehindALostOneAreRepeatedInOrder() {
        owner.sendsToControllers = false;
        Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));
        owner.sendsToControllers = true;

        Request change = site.ask(tv, 3);
        await(() -> newcomer.admitted == join && tv.admitted == change);

        assertThat(shard.brokenRules).isEmpty();
        assertThat(owner.openings).isEqualTo(1);
    }

    @Test
    void skippedVersionsLeaveAllThreeLedgersAlike() {
        storeUnheard(newcomer, 2);
        site.readLink(5_000);
        await(() -> tv.kbps < GOAL_KBPS);
        owner.hearsControllers = true;
        run(1_000);

        assertThat(site.judge.cases).containsKey(ChainJudge.Case.VOID);
        assertThat(forwarder.table.snapshot())
                .isEqualTo(shard.base().snapshot())
                .isEqualTo(owner.steward.chain().base().snapshot());
    }

    @Test
    void historyNeverHasAVoidedMove() {
        Request join = storeUnheard(newcomer, 2);
        long voided = shard.end().version();
        assertThat(holds(shard.base(), join)).isFalse();

        site.readLink(5_000);
        await(() -> tv.kbps < GOAL_KBPS);
        owner.hearsControllers = true;
        await(() -> holds(shard.base(), join));

        assertThat(shard.history.stream().map(Steps::versionOf))
                .doesNotContain(voided)
                .isSorted();
    }

    @Test
    void withoutAQuorumTheTailIsBoundedAndLeavesVersionsForCuts() {
        shard.hasQuorum = false;
        for (int reading = 0; reading < 400; reading++) {
            site.readLink(50_000 + reading);
            run(2);
        }
        assertThat(planned().version() - shard.end().version()).isEqualTo(VersionSpans.PLANNING);

        site.readLink(5_000);
        run(20);

        assertThat(tv.kbps).isLessThan(GOAL_KBPS);
        assertThat(owner.owns()).isTrue();
    }

    @Test
    void anOwnerWithNoVersionsLeftStillCutsAndOpensAgain() {
        shard.hasQuorum = false;
        forwarder.syncMs = 500;
        SiteReceipt nothingStored =
                SiteReceipt.newBuilder().setAsker(site.clockIds).build();
        for (int flap = 0; flap <= VersionSpans.REPAIRING + 1; flap++) {
            site.readLink(flap % 2 == 0 ? 5_000 : 50_000);
            owner.handle(() -> owner.steward.onReceipt(nothingStored, owner.nowMs()));
            run(flap % 2 == 0 ? 5 : SiteLimits.CALM_MS + 5);
        }
        forwarder.syncMs = 2;
        assertThat(owner.steward.role()).isEqualTo(SiteSteward.Role.CLAIMING);

        site.readLink(0);
        run(20);

        assertThat(tv.kbps).isZero();
        assertThat(tv.number - shard.end().version()).isLessThanOrEqualTo(VersionSpans.HEARD);
        shard.hasQuorum = true;
        await(owner::owns);
    }

    @Test
    void aVoidedRecordIsNotRepeatedAheadOfTheVoid() {
        shard.hasQuorum = false;
        Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));
        shard.declare(12_000);
        run(100);

        shard.hasQuorum = true;
        await(() -> newcomer.admitted == join);

        assertThat(shard.brokenRules).isEmpty();
    }

    @Test
    void aTailThatEndsWithinTheLinkIsVoidedIfItPassesAboveIt() {
        shard.hasQuorum = false;
        Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));
        site.ask(tv, 0);
        await(() -> !planned().contains(tv.id));
        site.readLink(10_000);
        run(10);

        shard.hasQuorum = true;
        await(() -> newcomer.admitted == join);

        assertThat(site.judge.cases).containsKey(ChainJudge.Case.VOID);
    }
}
