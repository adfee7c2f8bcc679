package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.FakeSwitch.Moment;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.runtime.Identity.Role;

/** Handoffs and swaps, which must meet a key frame. */
class KeyFrameMovesTest extends MulticastPlaneRig {
    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1_000, 1_500, 1_850, 1_950})
    void aMoveWithRoomBringsTheNewKeyFrameAndHoldsTwoGroupsForUnder2s(int phaseMs) {
        device.keyFrameMs = 2_000;
        List<Moment> moments = settle(phaseMs, place(1, 7, 2_500, REQUESTED));
        long movedMs = rig.world.nowMs();
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(3));

        long keyMs = (movedMs + 100 + 1_999) / 2_000 * 2_000;
        assertThat(at(moments, keyMs)).contains(4_500);
        assertThat(at(moments, keyMs - 25)).contains(2_500);
        assertThat(at(moments, keyMs + 150)).containsExactly(4_500);
        assertThat(moments).filteredOn(moment -> moment.kbps().size() == 2).hasSizeLessThan(1_800);
        assertThat(moments).noneMatch(moment -> moment.kbps().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 500, 1_000, 1_500, 1_950})
    void aRelayedViewersGroupsOverlapAtAKeyFrameHoweverFarOffThatIs(int phaseMs) {
        ports = Map.of(1L, BoxScreen.RELAYED);
        device.keyFrameMs = 2_000;
        settle(phaseMs, place(1, 7, 2_500, REQUESTED));
        long keyMs = (rig.world.nowMs() + 100 + 1_999) / 2_000 * 2_000;
        commit(10_000, place(1, 7, 4_500, RECOVERY));

        rig.world.runFor(ofMillis(keyMs - 200 - rig.world.nowMs()));
        assertThat(device.loadKbps()).isEqualTo(7_000);
        rig.world.runFor(ofMillis(300));
        assertThat(device.loadKbps()).isEqualTo(7_000);
        rig.world.runFor(ofMillis(400));
        assertThat(device.loadKbps()).isEqualTo(4_500);
    }

    @Test
    void aCutTakesBorrowedRoomBackAtOnce() {
        ports = Map.of(1L, BoxScreen.RELAYED);
        device.keyFrameMs = 2_000;
        settle(0, place(1, 7, 2_500, REQUESTED));
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofMillis(1_750));
        assertThat(device.loadKbps()).isEqualTo(7_000);

        commit(5_000);
        assertThat(device.loadKbps()).isEqualTo(4_500);
    }

    @Test
    void relayedViewersBorrowNoMoreThanTheRoom() {
        ports = Map.of(1L, BoxScreen.RELAYED, 2L, BoxScreen.RELAYED);
        device.keyFrameMs = 2_000;
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 2_500, REQUESTED));
        commit(10_000, place(1, 7, 4_500, RECOVERY), place(2, 8, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(5));

        assertThat(device.peakKbps).isLessThanOrEqualTo(10_000);
        assertThat(device.loadKbps()).isEqualTo(9_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 10_000})
    void withoutRoomForTwoTheSwapComesJustBeforeAKeyFrame(long budgetKbps) {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(budgetKbps, place(1, 7, 4_500, OWN_LINK));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 40)).containsExactly(2_500);
        assertThat(at(moments, keyMs - 5)).containsExactly(4_500);
        assertThat(moments).noneMatch(moment -> moment.kbps().size() > 1);
        assertThat(device.peakKbps).isLessThanOrEqualTo(budgetKbps);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 50, 100})
    void aSitesFirstSwapAllowsForATierThatComesEarly(long earlyMs) {
        device.topTierEarlyMs = earlyMs;
        List<Moment> moments = play(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 150)).containsExactly(2_500);
        assertThat(at(moments, keyMs - earlyMs - 5)).containsExactly(4_500);
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @ParameterizedTest
    @CsvSource({"7, 220", "7, -220", "9, 220", "9, 0"})
    void oneSwapTeachesHowEarlyATierComesOnThatChannelAndOthers(int channel, long earlyMs) {
        device.topTierEarlyMs = earlyMs;
        play(300, place(2, 7, 2_500, REQUESTED));
        commit(5_000, place(2, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));
        commit(5_000, gone(2));
        rig.world.runFor(ofSeconds(10));
        List<Moment> moments = play(300, place(1, channel, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700 - Math.max(0, earlyMs);
        commit(5_000, place(1, channel, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 40)).containsExactly(2_500);
        assertThat(at(moments, keyMs - 5)).containsExactly(4_500);
    }

    /** Scene cuts come before the move, and one more while it waits. */
    @ParameterizedTest
    @ValueSource(longs = {400, 900, 1_500})
    void withSceneCutsASwapWaitsForAKeyFrameThatIsSureToCome(long cutAfterMs) {
        List<Moment> moments = playSceneCuts();
        long cutMs = rig.world.nowMs() + cutAfterMs;
        device.sceneCutsMs.add(cutMs);
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(5));

        assertThat(at(moments, cutMs + 1_960)).containsExactly(2_500);
        assertThat(at(moments, cutMs + 1_995)).containsExactly(4_500);
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @Test
    void aHandoffCatchesASceneCut() {
        List<Moment> moments = playSceneCuts();
        rig.world.runFor(ofSeconds(4));
        long cutMs = rig.world.nowMs() + 900;
        device.sceneCutsMs.add(cutMs);
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, cutMs)).containsOnly(2_500, 4_500);
        assertThat(at(moments, cutMs + 150)).containsExactly(4_500);
    }

    /** The viewer may not be listening yet, so the next one must reach it too. */
    @Test
    void aKeyFrameThatIsDueWhileTheViewerIsToldBeginsNoHandoff() {
        List<Moment> moments = playSceneCuts();
        rig.world.runFor(ofMillis(1_930));
        long keyMs = rig.world.nowMs() + 60;
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(3));

        assertThat(at(moments, keyMs)).containsExactly(2_500);
        assertThat(at(moments, keyMs + 1_960)).containsExactly(2_500);
        assertThat(at(moments, keyMs + 1_995)).containsExactly(4_500);
    }

    @Test
    void aTierIsNotTakenBackOnceItHasBroughtAKeyFrame() {
        List<Moment> moments = playSceneCuts();
        rig.world.runFor(ofMillis(500));
        long cutMs = rig.world.nowMs() + 60;
        device.sceneCutsMs.add(cutMs);
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(3));

        assertThat(at(moments, cutMs + 1_500)).containsOnly(2_500, 4_500);
        assertThat(moments)
                .filteredOn(moment -> moment.atMs() >= cutMs)
                .allMatch(moment -> moment.kbps().contains(4_500));
    }

    @Test
    void aHandoffReachesThePortOnlyOnceItIsConfirmed() {
        settle(300, place(1, 7, 2_500, REQUESTED));
        agent.events.clear();
        device.onAdded = rig.forwarder::kill;
        commit(10_000, place(1, 7, 4_500, RECOVERY));

        assertThat(device.gets("p1")).containsOnly(2_500, 4_500);
        assertThat(rig.forwarder.isRunning()).isFalse();
        assertThat(agent.events).anyMatch(ForwarderEvent::hasInstalled);
    }

    @Test
    void aHandoffWaitsForAsLongAsItsConfirmationIsUnwritten() {
        settle(300, place(1, 7, 2_500, REQUESTED));
        writeMs = 300;
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofMillis(270));
        assertThat(device.gets("p1")).containsExactly(2_500);

        rig.world.runFor(ofMillis(40));
        assertThat(device.gets("p1")).containsOnly(2_500, 4_500);
    }

    @Test
    void aHandoffThatIsNeverConfirmedBecomesASwap() {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        writeMs = 60_000;
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(4));

        assertThat(moments).allMatch(moment -> moment.kbps().size() == 1);
        assertThat(device.gets("p1")).containsExactly(4_500);
    }

    @Test
    void aSwapOfATierThatComesInBurstsStillMeetsItsKeyFrame() {
        device.burstMs = 40;
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 85)).containsExactly(2_500);
        assertThat(at(moments, keyMs - 5)).containsExactly(4_500);
    }

    @Test
    void aTierThatWasJustOpenedIsKnownToHaveItsChannelsSceneCuts() {
        List<Moment> moments = playSceneCuts();
        long cutMs = rig.world.nowMs() + 3_000;
        device.sceneCutsMs.add(cutMs);
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofMillis(3_200));
        commit(5_000, place(1, 7, 2_500, OWN_LINK));
        rig.world.runFor(ofSeconds(3));

        assertThat(at(moments, cutMs + 1_900)).containsExactly(4_500);
        assertThat(at(moments, cutMs + 1_995)).containsExactly(2_500);
    }

    @Test
    void aViewerWhoseSwapMissedAmongSceneCutsMovesOnAtOnce() {
        playSceneCuts();
        long movedMs = rig.world.nowMs();
        device.sceneCutsMs.addAll(List.of(movedMs + 1_500, movedMs + 3_400));
        device.sceneCutsMs.add(movedMs + 4_200);
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofMillis(4_700));
        assertThat(device.gets("p1")).containsExactly(4_500);
        commit(5_000, place(1, 7, 2_500, OWN_LINK));
        rig.world.runFor(ofMillis(20));

        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void oneStallOfTheHeadEndDoesNotUpsetTheNextSwap() {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        device.stalledFromMs = rig.world.nowMs();
        device.stalledUntilMs = device.stalledFromMs + 1_100;
        device.sceneCutsMs.add(device.stalledUntilMs);
        rig.world.runFor(ofMillis(1_400));
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, device.stalledUntilMs + 960)).containsExactly(2_500);
        assertThat(at(moments, device.stalledUntilMs + 995)).containsExactly(4_500);
    }

    @Test
    void endlessSceneCutsDoNotHoldASwapBack() {
        assertThat(swapAmongSceneCutsMs()).isBetween(4_300L, 4_450L);
    }

    @Test
    void aFirstSwapThatMissesAVeryEarlyKeyFrameIsStillMadeWithinTheBudget() {
        device.topTierEarlyMs = 220;
        List<Moment> moments = play(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 110)).containsExactly(4_500);
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @Test
    void aRestartKeepsHowEarlyATierComes() {
        oneSwapTeachesHowEarlyATierComesOnThatChannelAndOthers(7, 220);
        commit(5_000, gone(1));
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        List<Moment> moments = play(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 225)).containsExactly(4_500);
    }

    @Test
    void aRaiseThatNeedsTheRoomOfALaterSwapTakesTheNextKeyFrame() {
        List<Moment> raised = settle(700, place(1, 7, 2_500, REQUESTED), place(2, 8, 4_500, REQUESTED));
        List<Moment> lowered = device.record("p2");
        long keyMs = rig.world.nowMs() + 300;
        commit(7_000, place(1, 7, 4_500, RECOVERY), place(2, 8, 2_500, BUDGET));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(lowered, keyMs + 460)).containsExactly(4_500);
        assertThat(at(lowered, keyMs + 495)).containsExactly(2_500);
        assertThat(at(raised, keyMs + 960)).containsExactly(2_500);
        assertThat(at(raised, keyMs + 995)).containsExactly(4_500);
        assertThat(device.peakKbps).isEqualTo(7_000);
    }

    @Test
    void aSwapWhoseTimerIsLateTakesTheNextKeyFrame() {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(10_000, place(1, 7, 4_500, OWN_LINK));
        rig.forwarder.pause();
        rig.world.runFor(ofMillis(700));
        rig.forwarder.resume();
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs + 960)).containsExactly(2_500);
        assertThat(at(moments, keyMs + 995)).containsExactly(4_500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandoffEndsInTimeWhileTheForwarderIsPausedOrDead(boolean dies) {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        long movedMs = rig.world.nowMs();
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        device.keyFrameMs = 1_000_000;
        Runnable stop = dies ? rig.forwarder::kill : rig.forwarder::pause;
        Runnable start = dies ? rig.forwarder::restart : rig.forwarder::resume;
        stop.run();
        rig.world.runFor(ofMillis(2_200));
        start.run();
        rig.witness();
        rig.world.runFor(ofSeconds(3));

        assertThat(at(moments, movedMs + 1_700)).containsOnly(2_500, 4_500);
        assertThat(moments)
                .filteredOn(moment -> moment.atMs() >= movedMs + 2_000)
                .allMatch(moment -> moment.kbps().equals(Set.of(4_500)));
        assertThat(device.hasArmedHandoffs()).isFalse();
    }

    @Test
    void aPauseAtTheWorstMomentProlongsNoHandoff() {
        assertAHandoffEndsInTimeAfter(() -> device.armsLateMs = 5_000);
    }

    @Test
    void aSwitchThatLosesADeadlineGetsItAgain() {
        assertAHandoffEndsInTimeAfter(device::disarmAllHandoffs);
    }

    private void assertAHandoffEndsInTimeAfter(Runnable mishap) {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        long movedMs = rig.world.nowMs();
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        device.keyFrameMs = 1_000_000;
        mishap.run();
        rig.world.runFor(ofMillis(1_100));
        rig.forwarder.pause();
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, movedMs + 1_700)).containsOnly(2_500, 4_500);
        assertThat(at(moments, movedMs + 2_000)).containsOnly(4_500);
    }

    @Test
    void theSwitchEndsNoGroupThatAnotherScreenOfThePortKeeps() {
        settle(300, place(1, 7, 2_500, REQUESTED), place(3, 7, 2_500, REQUESTED));
        commit(10_000, place(1, 7, 4_500, RECOVERY));
        rig.forwarder.kill();
        rig.world.runFor(ofSeconds(3));

        assertThat(device.gets("p1")).containsOnly(2_500, 4_500);
    }

    @Test
    void aMoveJustAfterARestartWaitsUntilTheKeyFramesAreKnown() {
        assertAMoveWaitsAfterARestartAnd(
                () -> agent.install(ForwarderRig.install(1).setWitnessed(true)));
    }

    @Test
    void aMoveInTheFirstInstallAfterARestartWaitsToo() {
        assertAMoveWaitsAfterARestartAnd(() -> {});
    }

    @Test
    void aCutInTheFirstInstallAfterARestartDoesNotWait() {
        settle(300, place(1, 7, 4_500, REQUESTED));
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        commit(3_000, place(1, 7, 2_500, BUDGET));
        rig.world.runFor(ofMillis(20));

        assertThat(device.gets("p1")).containsExactly(2_500);
        assertThat(device.loadKbps()).isEqualTo(2_500);
    }

    private void assertAMoveWaitsAfterARestartAnd(Runnable firstWord) {
        List<Moment> moments = settle(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 2_700;
        rig.forwarder.kill();
        rig.forwarder.restart();
        agent = rig.connect(Role.AGENT, "0");
        firstWord.run();
        rig.world.runFor(ofMillis(80));
        commit(10_000, place(1, 7, 4_500, OWN_LINK));
        rig.world.runFor(ofSeconds(3));

        assertThat(at(moments, keyMs - 150)).containsExactly(2_500);
        assertThat(at(moments, keyMs - 5)).containsExactly(4_500);
    }

    @Test
    void aViewerWhosePictureIsNotBackYetHasNothingToWaitFor() {
        settle(300, place(1, 7, 4_500, REQUESTED));
        commit(2_000, place(1, 7, 800, BUDGET));
        commit(2_000, place(1, 7, 1_500, BUDGET));
        rig.world.runFor(ofMillis(40));

        assertThat(device.gets("p1")).containsExactly(1_500);
    }

    @Test
    void aSecondMoveTooCloseToTheKeyFrameTakesTheNext() {
        List<Moment> moments = settle(300, place(1, 7, 4_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(10_000, place(1, 7, 2_500, OWN_LINK));
        rig.world.runFor(ofMillis(640));
        commit(10_000, place(1, 7, 800, OWN_LINK));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs + 960)).containsExactly(4_500);
        assertThat(at(moments, keyMs + 995)).containsExactly(800);
    }

    @Test
    void aCutNeverWaitsForAKeyFrame() {
        settle(300, place(1, 7, 4_500, REQUESTED), place(2, 8, 2_500, REQUESTED));
        commit(4_000, place(1, 7, 800, BUDGET), place(2, 8, 1_500, BUDGET));
        rig.world.runFor(ofMillis(10));

        assertThat(device.gets("p1")).containsExactly(800);
        assertThat(device.gets("p2")).containsExactly(1_500);
    }

    /** Key frames come 2 s after the last, or at a scene cut. The last came just now. */
    private List<Moment> playSceneCuts() {
        device.keyFrameMs = 2_000;
        List<Moment> moments = settle(0, place(1, 7, 2_500, REQUESTED));
        long nowMs = rig.world.nowMs();
        device.sceneCutsMs.addAll(List.of(nowMs + 700, nowMs + 1_900, nowMs + 3_000));
        rig.world.runFor(ofMillis(3_010));
        return moments;
    }

    /** How long a move without room for both takes, while a scene cut comes every 1.3 s. */
    private long swapAmongSceneCutsMs() {
        List<Moment> moments = playSceneCuts();
        long movedMs = rig.world.nowMs();
        for (int cut = 1; cut < 10; cut++) {
            device.sceneCutsMs.add(movedMs + cut * 1_300L);
        }
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(6));
        return firstWith(4_500, moments) - movedMs;
    }

    private static Set<Integer> at(List<Moment> moments, long atMs) {
        return moments.stream()
                .filter(moment -> moment.atMs() == atMs)
                .findFirst()
                .orElseThrow()
                .kbps();
    }
}
