package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.FakeSwitch.Moment;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.testing.KnownBug;

class MulticastPlaneTest {
    /** The default leave time. */
    private static final Duration MEASURED = null;

    private Map<Long, String> ports = Map.of(1L, "p1", 2L, "p2", 3L, "p1", 4L, "p4");
    private Duration leaveTime = Duration.ZERO;
    private final ForwarderRig rig = new ForwarderRig(
            1,
            (site, loop, clockUs) ->
                    behindSlowLink(new MulticastPlane(device(), leaveTime, () -> ports, loop, clockUs)));
    private final FakeSwitch device = new FakeSwitch(rig.world);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private long version;
    private long writeMs;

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

    @Test
    void aRelayedViewersGroupsAreDrawnButSentToNoPort() {
        ports = Map.of(1L, BoxScreen.RELAYED);
        settle(500, place(1, 7, 2_500, REQUESTED));
        commit(10_000, place(1, 7, 4_500, RECOVERY));

        assertThat(device.loadKbps()).isEqualTo(7_000);
        assertThat(device.table).isEmpty();
        assertThat(device.hasArmedHandoffs()).isFalse();
        rig.world.runFor(ofSeconds(2));
        assertThat(device.loadKbps()).isEqualTo(4_500);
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

    @Test
    void agentsAreToldWhatEachGroupLosesUpstream() {
        device.losesOneIn.putAll(Map.of(7, 50, 8, Integer.MAX_VALUE));
        agent.open(0);
        commit(10_000, place(1, 7, 2_500, REQUESTED), place(2, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(3));

        assertThat(agent.last(ForwarderEvent::hasLoss, ForwarderEvent::getLoss).getGroupsList())
                .singleElement()
                .matches(group -> group.getChannel() == 7 && group.getKbps() == 2_500 && group.getLossPpm() == 20_000);
        assertThat(agent.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                        .getVitals()
                        .getMeasuresLoss())
                .isTrue();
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
    void aSitesFirstLeaveAllowsForBurstsToo() {
        device.burstMs = 100;
        loseFastLeave(MEASURED);
        play(0, place(1, 7, 4_500, REQUESTED));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(3_020));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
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
    @KnownBug("a site's first swap guesses that no tier comes over 110 ms early, and so misses its key frame")
    void aSitesFirstSwapAllowsForATierThatComesVeryEarly() {
        device.topTierEarlyMs = 220;
        List<Moment> moments = play(300, place(1, 7, 2_500, REQUESTED));
        long keyMs = rig.world.nowMs() + 700;
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(2));

        assertThat(at(moments, keyMs - 225)).containsExactly(4_500);
    }

    @Test
    void aGroupThatDrainsInBurstsCountsAgainstTheLink() {
        device.burstMs = 40;
        aGroupThatStillDrainsCountsAgainstTheLinkAndKeepsItsViewers();
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 600, 1_500, 5_500, 6_500, 7_500, 8_500, 9_500, 10_500})
    void aBurstyGroupAmongPacedOnesCountsUntilItHasDrained(long watchedMs) {
        device.burstMs = 40;
        device.pacedChannels.addAll(List.of(5, 6, 8));
        loseFastLeave(MEASURED);
        play(0, place(2, 5, 800, REQUESTED), place(4, 6, 800, REQUESTED));
        commit(7_000, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofMillis(watchedMs));
        commit(7_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(3_020));

        assertThat(device.peakKbps).isLessThanOrEqualTo(7_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @ParameterizedTest
    @CsvSource({"400, 600", "260, 990", "300, 200", "900, 100", "2000, 500", "3000, 1000", "2000, 50"})
    void aGroupWithLongBurstsCountsUntilItHasDrainedAtEveryVisit(long onMs, long offMs) {
        device.burstMs = onMs + offMs;
        device.burstLastsMs = onMs;
        device.pacedChannels.addAll(List.of(5, 6, 8));
        loseFastLeave(MEASURED);
        play(0, place(2, 5, 800, REQUESTED), place(4, 6, 800, REQUESTED));
        for (long watchedMs : List.of(9_300L, 150L, 2_700L, 21_100L, 5_900L)) {
            commit(7_000, place(1, 7, 4_500, REQUESTED));
            rig.world.runFor(ofMillis(watchedMs + (watchedMs < 9_000 ? 2_100 : 0)));
            commit(7_000, place(1, 8, 2_500, REQUESTED));
            rig.world.runFor(ofSeconds(15));

            assertThat(device.peakKbps).isLessThanOrEqualTo(7_000);
            assertThat(device.gets("p1")).containsExactly(2_500);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 350, 900, 1_700})
    void aNewGroupThatPausesLikeTheSitesOthersCountsAgainstTheLink(long watchedMs) {
        device.burstMs = 1_000;
        device.burstLastsMs = 400;
        leaveANewGroup(watchedMs);
    }

    @Test
    void aNewGroupThatAlonePausesCountsAgainstTheLink() {
        device.burstMs = 1_000;
        device.burstLastsMs = 400;
        device.pacedChannels.addAll(List.of(5, 6, 8));
        leaveANewGroup(350);
    }

    private void leaveANewGroup(long watchedMs) {
        loseFastLeave(MEASURED);
        play(0, place(2, 5, 800, REQUESTED), place(4, 6, 800, REQUESTED));
        commit(7_000, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofMillis(watchedMs));
        commit(7_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isLessThanOrEqualTo(7_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void theStallsOfAGroupThatWasLeftDelayNoOther() {
        play(0, place(1, 7, 4_500, REQUESTED));
        for (int stall = 0; stall < 2; stall++) {
            device.mutedFromMs = rig.world.nowMs();
            device.mutedUntilMs = device.mutedFromMs + 900;
            rig.world.runFor(ofSeconds(2));
        }
        commit(5_000, place(1, 7, 0, BUDGET));
        rig.world.runFor(ofSeconds(30));
        commit(5_000, place(1, 6, 4_500, REQUESTED));
        rig.world.runFor(ofMillis(1_500));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(300));

        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void aStreamsEarlierStallsDelayNoChannelChange() {
        play(0, place(1, 7, 4_500, REQUESTED));
        for (int stall = 0; stall < 2; stall++) {
            device.mutedFromMs = rig.world.nowMs();
            device.mutedUntilMs = device.mutedFromMs + 900;
            rig.world.runFor(ofSeconds(2));
        }
        rig.world.runFor(ofSeconds(10));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(20));

        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void aStreamThatBeganLateDelaysNoChannelChange() {
        device.mutedFromMs = rig.world.nowMs() + 100;
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofMillis(1_500));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(300));

        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void aGroupThatDrainsInRareBurstsCountsAgainstTheLink() {
        device.burstMs = 400;
        aGroupThatStillDrainsCountsAgainstTheLinkAndKeepsItsViewers();
    }

    @Test
    void aGroupWhoseBurstsAreOverASecondApartCountsAgainstTheLink() {
        device.burstMs = 1_500;
        loseFastLeave(MEASURED);
        play(0, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofMillis(7_500));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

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
        rig.world.runFor(ofSeconds(3));

        assertThat(at(moments, movedMs + 1_700)).containsOnly(2_500, 4_500);
        assertThat(moments)
                .filteredOn(moment -> moment.atMs() >= movedMs + 2_000)
                .allMatch(moment -> moment.kbps().equals(Set.of(4_500)));
        assertThat(device.hasArmedHandoffs()).isFalse();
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

    @Test
    void aGroupThatOnlyTheDiskRecallsIsNotDelivered() {
        settle(300, place(1, 7, 2_500, REQUESTED));
        rig.restart();
        device.table.clear();
        List<Moment> moments = device.record("p1");
        agent = rig.connect(Role.AGENT, "0");
        commit(10_000, place(1, 7, 4_500, OWN_LINK));

        assertThat(device.gets("p1")).containsExactly(4_500);
        assertThat(moments).noneMatch(moment -> moment.kbps().contains(2_500));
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

    @Test
    void aGroupThatStillDrainsCountsAgainstTheLinkAndKeepsItsViewers() {
        loseFastLeave(ofSeconds(2));
        List<Moment> moments = settle(0, place(1, 7, 4_500, REQUESTED));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(3_020));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(moments).filteredOn(moment -> moment.kbps().isEmpty()).hasSizeLessThan(15);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void behindFastLeaveACutDarkensNobodyByDefault() {
        loseFastLeave(MEASURED);
        device.leaveMs = 0;
        List<Moment> moments = play(300, place(1, 7, 4_500, REQUESTED));
        commit(3_000, place(1, 7, 2_500, BUDGET));
        rig.world.runFor(ofSeconds(4));

        assertThat(moments).filteredOn(moment -> moment.kbps().isEmpty()).hasSizeLessThan(20);
    }

    @Test
    void onceALeaveHasShownFastLeaveEvenANewGroupWithLongPausesFreesItsRoomAtOnce() {
        tryTheSwitch(0, 0);
        leaveAPausingGroup();
        rig.world.runFor(ofMillis(20));

        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void aLeaveDuringAnOutageDoesNotPassForFastLeave() {
        tryTheSwitch(2_000, 2_500);
        leaveAPausingGroup();
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @Test
    void oneSlowLeaveEndsTheTrustInFastLeave() {
        tryTheSwitch(0, 0);
        device.leaveMs = 2_000;
        commit(5_000, place(1, 4, 400, REQUESTED));
        rig.world.runFor(ofSeconds(4));
        leaveAPausingGroup();
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @Test
    void behindASlowSwitchAStallIsNotTakenForTheEndAndNobodyWaitsLongerThanTheSwitchTakes() {
        tryTheSwitch(2_000, 0);
        List<Moment> moments = play(0, place(1, 7, 4_500, REQUESTED));
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(moments).filteredOn(moment -> moment.kbps().isEmpty()).hasSizeLessThan(80);
    }

    @Test
    @KnownBug("a stream that stalls during a forwarder's first leave is taken to have ended")
    void behindASlowSwitchAStallDuringTheFirstLeaveOverfillsNothing() {
        loseFastLeave(MEASURED);
        device.leaveMs = 2_000;
        play(0, place(1, 7, 4_500, REQUESTED));
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    /** A steady group is left, perhaps just as the uplink fails for a while. */
    private void tryTheSwitch(long leaveMs, long outageMs) {
        loseFastLeave(MEASURED);
        device.leaveMs = leaveMs;
        play(0, place(1, 5, 400, REQUESTED));
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + outageMs;
        commit(5_000, place(1, 6, 400, REQUESTED));
        rig.world.runFor(ofSeconds(4));
    }

    private void leaveAPausingGroup() {
        device.burstMs = 1_500;
        commit(5_000, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofMillis(1_700));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
    }

    @Test
    void theStandardLeaveTimeCoversABusySwitch() {
        loseFastLeave(MEASURED);
        device.leaveMs = 3_000;
        device.burstMs = 1_500;
        play(0, place(1, 7, 4_500, REQUESTED));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @Test
    void aGroupThatOutstaysItsLeaveTimeCountsWhileItArrives() {
        loseFastLeave(Duration.ZERO);
        play(0, place(1, 7, 4_500, REQUESTED));
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofMillis(2_020));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 300", "1000, 950", "2000, 300", "2000, 1900", "480, 100"})
    void withoutFastLeaveASwapLeavesEarlyEnoughToMeetAKeyFrame(long keyFrameMs, long phaseMs) {
        loseFastLeave(ofSeconds(2));
        device.keyFrameMs = keyFrameMs;
        List<Moment> moments = play(phaseMs, place(1, 7, 2_500, REQUESTED));
        long movedMs = rig.world.nowMs();
        commit(5_000, place(1, 7, 4_500, RECOVERY));
        rig.world.runFor(ofSeconds(6));

        long swappedMs = firstWith(4_500, moments);
        assertThat(Math.floorMod(-swappedMs, keyFrameMs)).isBetween(5L, 150L);
        assertThat(swappedMs - movedMs).isLessThan(4_400);
        assertThat(moments).filteredOn(moment -> moment.kbps().isEmpty()).hasSizeLessThan(20);
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    /** Viewer 4 goes round two channels, of which one is always draining, or round many. Viewer 1 has a lower priority. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void aJoinWaitsForOneDrainHoweverOthersChangeChannel(int channels) {
        loseFastLeave(ofSeconds(2));
        play(
                0,
                place(1, 7, 2_500, REQUESTED).toBuilder()
                        .setPriority(Priority.BASIC)
                        .build(),
                zap(10));
        commit(5_000, zap(11));
        rig.world.runFor(ofMillis(500));
        commit(
                5_000,
                place(1, 8, 2_500, REQUESTED).toBuilder()
                        .setPriority(Priority.BASIC)
                        .build());
        List<Moment> moments = device.record("p1");
        for (int change = 2; change < 24; change++) {
            rig.world.runFor(ofMillis(300));
            commit(5_000, zap(10 + change % channels));
        }

        assertThat(moments).filteredOn(moment -> moment.kbps().isEmpty()).hasSizeLessThan(50);
        assertThat(device.table).contains(new Entry("p1", new Flow((int) (FakeSwitch.address(8, 2_500) >>> 16), 0)));
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @Test
    void screensOnOnePortShareAnEntryUntilTheLastLeaves() {
        settle(0, place(1, 7, 2_500, REQUESTED), place(3, 7, 2_500, REQUESTED));
        commit(10_000, gone(1));
        assertThat(device.gets("p1")).containsExactly(2_500);
        commit(10_000, gone(3));
        assertThat(device.table).isEmpty();
        assertThat(device.loadKbps()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void picturesOutliveTheForwarderWhichThenMendsTheTable(boolean withAgent) {
        List<Moment> moments = settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 800, REQUESTED));
        rig.forwarder.kill();
        Flow stray = new Flow((int) (FakeSwitch.address(9, 400) >>> 16), 0);
        device.table.removeIf(entry -> entry.port().equals("p2"));
        device.table.add(new Entry("p4", stray));
        device.join(List.of(stray));
        rig.forwarder.restart();
        if (withAgent) {
            rig.connect(Role.AGENT, "0").install(ForwarderRig.install(1).setWitnessed(true));
        } else {
            rig.world.runFor(ofMillis(800)); // it waits for one
        }
        rig.world.runFor(ofMillis(500));

        assertThat(moments).allMatch(moment -> moment.kbps().equals(Set.of(2_500)));
        assertThat(device.gets("p2")).containsExactly(800);
        assertThat(device.table).hasSize(2);
        assertThat(device.loadKbps()).isEqualTo(3_300);
    }

    @Test
    void aForwarderWithoutATableLeavesTheSwitchAlone() {
        device.table.add(new Entry("p1", new Flow(0xEF000001, 0)));
        agent.open(0);
        rig.world.runFor(ofSeconds(3));
        assertThat(device.table).hasSize(1);
    }

    @Test
    void lostReportsAreRepeatedAndNamedMeanwhile() {
        settle(0, place(1, 7, 2_500, REQUESTED));
        agent.open(0);
        device.losesReports = true;
        commit(10_000, place(1, 8, 800, REQUESTED));
        rig.world.runFor(ofSeconds(8));
        assertThat(concerns()).contains("left: 192.0.2.1@239.7.9.196");
        assertThat(concerns("channel_dead")).contains("239.8.3.32");

        device.losesReports = false;
        rig.world.runFor(ofSeconds(5));
        assertThat(device.loadKbps()).isEqualTo(800);
        assertThat(concerns() + concerns("channel_dead")).isEmpty();
    }

    @Test
    void aSecondSenderIsNamedAndLeftWithoutItsGroup() {
        Flow tier = new Flow((int) (FakeSwitch.address(7, 2_500) >>> 16), FakeSwitch.SOURCE);
        device.intruder = new Flow(tier.group(), FakeSwitch.SOURCE + 1);
        play(
                0,
                place(1, 7, 2_500, REQUESTED).toBuilder()
                        .setSource(tier.source())
                        .build());
        agent.open(0);
        rig.world.runFor(ofSeconds(2));

        assertThat(device.spared).containsOnly(Map.entry(device.intruder, Set.of(tier)));
        assertThat(concerns()).matches("other senders .*: 192.0.2.2@239.7.9.196");
    }

    @Test
    void agentsAreToldWhoHasAPortAndAViewerIsServedOnceItHasOne() {
        settle(0, place(9, 7, 2_500, REQUESTED));
        agent.open(0);
        rig.world.runFor(ofSeconds(2));
        assertThat(agent.last(ForwarderEvent::hasTable, ForwarderEvent::getTable)
                        .getPorts()
                        .getViewersList())
                .containsExactly(1L, 2L, 3L, 4L);

        ports = Map.of(9L, "p9");
        rig.world.runFor(ofSeconds(1));
        assertThat(device.gets("p9")).containsExactly(2_500);
        rig.world.runFor(ofSeconds(2));
        assertThat(agent.last(event -> event.getCounters().hasPorts(), ForwarderEvent::getCounters)
                        .getPorts()
                        .getViewersList())
                .containsExactly(9L);
    }

    @Test
    void aGroupThatStopsBesideOthersIsDeadUntilItReturns() {
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 7, 800, REQUESTED));
        agent.open(0);
        device.deadKbps = 2_500;
        rig.world.runFor(ofSeconds(8));
        assertThat(concerns("tier_dead")).contains("channel 7 at 2500 kbit/s").doesNotContain("800");
        assertThat(concerns("uplink_silent")).isEmpty();

        device.deadKbps = 0;
        rig.world.runFor(ofSeconds(3));
        assertThat(concerns("tier_dead")).isEmpty();
    }

    @Test
    void aCutUplinkKillsNoTierEvenIfItsGroupsReturnOneByOne() {
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 800, REQUESTED));
        agent.open(0);
        device.mutedUntilMs = rig.world.nowMs() + 20_000;
        device.deadKbps = 800;
        for (int second = 1; second <= 26; second++) {
            rig.world.runFor(ofSeconds(1));
            device.deadKbps = second < 23 ? 800 : 0;
            assertThat(concerns("tier_dead") + concerns("channel_dead")).isEmpty();
            if (second == 19) {
                assertThat(concerns("uplink_silent")).contains("channel 7", "channel 8");
            }
        }
        assertThat(concerns("uplink_silent")).isEmpty();
    }

    @Test
    void aStillPictureThatSendsEveryFewSecondsIsAlive() {
        device.pacedChannels.add(8);
        device.burstMs = 4_000;
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 800, REQUESTED));
        agent.open(0);
        for (int second = 0; second < 30; second++) {
            rig.world.runFor(ofSeconds(1));
            assertThat(concerns() + concerns("tier_dead") + concerns("channel_dead") + concerns("uplink_silent"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void randomMovesNeverOverfillTheUplinkAndEndOnTheTable(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int[] tiers = {800, 1_500, 2_500, 4_500};
        Map<Long, Change> table = new HashMap<>();
        device.leaveMs = random.nextInt(1, 60);
        for (int step = 0; step < 150; step++) {
            long viewer = List.of(1L, 2L, 4L).get(random.nextInt(3));
            Reason reason = List.of(OWN_LINK, RECOVERY, BUDGET).get(random.nextInt(3));
            Map<Long, Change> next = new HashMap<>(table);
            next.put(viewer, place(viewer, random.nextInt(8) == 0 ? 8 : 7, tiers[random.nextInt(4)], reason));
            if (loadKbps(next) <= 7_000) {
                table = next;
                commit(7_000, next.get(viewer));
                rig.world.runFor(ofMillis(random.nextInt(600)));
            }
        }
        rig.world.runFor(ofMillis(4_400));

        assertThat(device.peakKbps).isLessThanOrEqualTo(7_000);
        assertThat(device.loadKbps()).isEqualTo(loadKbps(table));
        assertThat(device.hasArmedHandoffs()).isFalse();
        table.forEach(
                (viewer, place) -> assertThat(device.gets(ports.get(viewer))).containsExactly(place.getKbps()));
    }

    private static long loadKbps(Map<Long, Change> table) {
        return table.values().stream()
                .map(place -> List.of(place.getChannel(), place.getKbps()))
                .distinct()
                .mapToLong(group -> group.get(1))
                .sum();
    }

    /** The upstream switch goes on for 2 s, and the forwarder is told this leave time. */
    private void loseFastLeave(Duration configured) {
        device.leaveMs = 2_000;
        leaveTime = configured;
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
    }

    /** Plays as at a site that has seen, on another channel, that the head-end's tiers come together. */
    private List<Moment> settle(long phaseMs, Change... changes) {
        play(0, place(2, 6, 100, REQUESTED), place(4, 6, 200, REQUESTED));
        commit(10_000, gone(2), gone(4));
        rig.world.runFor(ofMillis(device.leaveMs + 100));
        return play(phaseMs, changes);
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

    private static long firstWith(int kbps, List<Moment> moments) {
        return moments.stream()
                .filter(moment -> moment.kbps().contains(kbps))
                .findFirst()
                .orElseThrow()
                .atMs();
    }

    /** Plays until the key frames are known, and the last was {@code phaseMs} ago. Then records viewer 1's port. */
    private List<Moment> play(long phaseMs, Change... changes) {
        commit(10_000, changes);
        rig.world.runFor(ofMillis(4 * device.keyFrameMs + phaseMs - rig.world.nowMs() % device.keyFrameMs));
        return device.record("p1");
    }

    private void commit(long budgetKbps, Change... changes) {
        assertThat(agent.install(ForwarderRig.install(1, ForwarderRig.record(0, ++version, budgetKbps, changes)))
                        .getInstalled()
                        .getVersion())
                .isEqualTo(version);
    }

    private String concerns() {
        return concerns("multicast");
    }

    private String concerns(String name) {
        return String.join(
                "",
                agent
                        .last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                        .getVitals()
                        .getConcernsList()
                        .stream()
                        .filter(concern -> concern.getName().equals(name))
                        .map(Concern::getDetail)
                        .toList());
    }

    /** The simulator's links write at once, so this holds back the word that one has written. */
    private DataPlane behindSlowLink(DataPlane plane) {
        return Reflection.newProxy(DataPlane.class, (proxy, method, arguments) -> {
            Object result = method.invoke(plane, arguments);
            return writeMs > 0 && result instanceof Runnable written
                    ? (Runnable) () -> rig.world.after(ofMillis(writeMs), written)
                    : result;
        });
    }

    private FakeSwitch device() {
        return device;
    }

    private static Set<Integer> at(List<Moment> moments, long atMs) {
        return moments.stream()
                .filter(moment -> moment.atMs() == atMs)
                .findFirst()
                .orElseThrow()
                .kbps();
    }

    private static Change place(long viewer, int channel, int kbps, Reason reason) {
        return ForwarderRig.place(viewer, channel, kbps, reason).toBuilder()
                .setAddress(FakeSwitch.address(channel, kbps))
                .build();
    }

    private static Change zap(int channel) {
        return place(4, channel, 2_500, REQUESTED).toBuilder()
                .setPriority(Priority.PREMIUM)
                .build();
    }

    private static Change gone(long viewer) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setGone(true)
                .setReason(Reason.LEFT)
                .build();
    }
}
