package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.FakeSwitch.Moment;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.testing.OpenBug;

/** A group that was left counts against the uplink for as long as it still arrives. */
class DrainingGroupsTest extends MulticastPlaneRig {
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
    void onceFastLeaveIsMeasuredACutDarkensNobody() {
        tryTheSwitch(0, 0);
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

    /** The uplink reads as 0, which parks everybody, and the upstream switch forgets its groups. */
    @ParameterizedTest
    @ValueSource(longs = {500, 4_000})
    void norDoTheLeavesThatFlapsCause(long downMs) {
        loseFastLeave(MEASURED);
        for (int flap = 0; flap < 2; flap++) {
            play(0, place(1, 3 + flap, 400, REQUESTED));
            device.leaveMs = 0;
            commit(0, place(1, 3 + flap, 0, BUDGET));
            device.leaveMs = 2_000;
            rig.world.runFor(ofMillis(downMs));
        }
        play(0, place(1, 5, 400, REQUESTED));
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
    void behindASlowSwitchAStallDuringTheFirstLeaveAfterARestartOverfillsNothing() {
        tryTheSwitch(2_000, 0);
        commit(5_000, gone(1));
        rig.world.runFor(ofSeconds(4));
        stallDuringALeave();

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    @Test
    void norDoesOneDuringANewForwardersFirstLeave() {
        stallDuringALeave();
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(device.gets("p1")).containsExactly(4_500);
    }

    @Test
    void norOneJustAfterTheSwitchHasLostFastLeave() {
        tryTheSwitch(0, 0);
        play(0, place(1, 7, 4_500, REQUESTED));
        device.leaveMs = 2_000;
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        OpenBug.breaks(
                "A switch that has shown fast leave is trusted until a leave shows otherwise.",
                () -> assertThat(device.peakKbps).isLessThanOrEqualTo(5_000));
    }

    @Test
    void norOneAfterAStallThatOutlastedTheFirstLeave() {
        loseFastLeave(MEASURED);
        play(0, place(1, 5, 300, REQUESTED), place(2, 6, 400, REQUESTED));
        device.deadChannel = 5;
        commit(5_000, gone(1));
        rig.world.runFor(ofSeconds(4));
        play(0, place(1, 7, 4_500, REQUESTED));
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        assertThat(device.gets("p1")).containsExactly(2_500);
        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    /** The first stall begins so long after a leave, and the second with the next leave. */
    @ParameterizedTest
    @CsvSource({
        "0, 30",
        "0, 60",
        "0, 120",
        "0, 300",
        "0, 900",
        "0, 1100",
        "0, 3500",
        "100, 200",
        "400, 3000",
        "1200, 3000"
    })
    void noTwoStallsMakeASlowSwitchPassForAQuickerOne(long afterMs, long lastsMs) {
        loseFastLeave(MEASURED);
        play(0, place(1, 6, 4_500, REQUESTED));
        device.mutedFromMs = rig.world.nowMs() + afterMs;
        device.mutedUntilMs = device.mutedFromMs + lastsMs;
        commit(5_000, place(1, 7, 4_500, REQUESTED));
        rig.world.runFor(ofSeconds(8));
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 1_800;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(5));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(device.gets("p1")).containsExactly(2_500);
    }

    @ParameterizedTest
    @ValueSource(longs = {40, 70, 130, 300, 700, 1_500})
    void norDoesAStreamThatTurnsToBurstsAsItIsLeft(long burstMs) {
        loseFastLeave(MEASURED);
        play(13, place(1, 7, 4_500, REQUESTED));
        device.burstMs = burstMs;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(6));

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
    }

    /** An unknown switch is hoped to be fast, and a slow one then costs the standard 3 s, less what it goes on sending. */
    @ParameterizedTest
    @CsvSource({
        "2, 0, 100, 20",
        "2, 300, 100, 20",
        "2, 950, 100, 20",
        "2000, 0, 1030, 80",
        "2000, 300, 1030, 80",
        "2000, 950, 1030, 80"
    })
    void byDefaultEvenASitesFirstSwapMeetsItsKeyFrame(long leaveMs, long phaseMs, int firstMs, int laterMs) {
        loseFastLeave(MEASURED);
        device.leaveMs = leaveMs;
        play(phaseMs, place(1, 7, 1_500, REQUESTED), place(2, 6, 400, REQUESTED));

        assertThat(darkMsOfARaiseTo(2_500, 300)).isLessThan(firstMs);
        assertThat(darkMsOfARaiseTo(4_500, 150)).isLessThan(laterMs);
    }

    private long darkMsOfARaiseTo(int kbps, long mostLeadMs) {
        List<Moment> moments = device.record("p1");
        commit(kbps + 400, place(1, 7, kbps, RECOVERY));
        rig.world.runFor(ofSeconds(8));

        assertThat(device.gets("p1")).containsExactly(kbps);
        assertThat(device.peakKbps).isEqualTo(kbps + 400);
        assertThat(Math.floorMod(-firstWith(kbps, moments), device.keyFrameMs)).isBetween(5L, mostLeadMs);
        return moments.stream().filter(moment -> moment.kbps().isEmpty()).count();
    }

    /** The uplink may be dropping packets, so each silence must be a long one. */
    @Test
    void behindFastLeaveASitesFirstCutIsDarkForLessThanAKeyFrameAndNoPortGetsTheOldGroupAgain() {
        loseFastLeave(MEASURED);
        device.leaveMs = 2;
        List<Moment> moments = play(0, place(1, 7, 4_500, REQUESTED));
        long cutMs = rig.world.nowMs();
        commit(3_000, place(1, 7, 2_500, BUDGET));
        device.excessAboveKbps = 3_000;
        rig.world.runFor(ofSeconds(4));

        assertThat(firstWith(2_500, moments) - cutMs).isLessThan(650);
        assertThat(moments).filteredOn(moment -> moment.kbps().contains(4_500)).hasSizeLessThan(5);
        assertThat(device.excessMs).isLessThan(30);
        assertThat(device.peakKbps).isEqualTo(4_500);
    }

    @Test
    void aSwitchThatWasSlowIsFoundToHaveGainedFastLeave() {
        tryTheSwitch(2_000, 0);
        device.leaveMs = 2;
        play(0, place(1, 5, 4_500, REQUESTED));
        List<Moment> moments = device.record("p1");
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));

        assertThat(moments).filteredOn(moment -> moment.kbps().isEmpty()).hasSizeLessThan(100);
    }

    @Test
    void aFullSiteWithOneGroupWaitsOnlyForOneChallenge() {
        loseFastLeave(MEASURED);
        device.leaveMs = 0;
        play(0, place(1, 5, 4_500, REQUESTED));
        for (int channel = 6; channel <= 8; channel++) {
            List<Moment> moments = device.record("p1");
            commit(5_000, place(1, channel, 4_500, REQUESTED));
            rig.world.runFor(ofSeconds(6));

            assertThat(moments.stream()
                            .filter(moment -> moment.kbps().isEmpty())
                            .count())
                    .isLessThan(channel == 6 ? 100 : 20);
        }
    }

    private void stallDuringALeave() {
        loseFastLeave(MEASURED);
        play(0, place(1, 7, 4_500, REQUESTED));
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 900;
        commit(5_000, place(1, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(4));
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
    void aLostLeaveIsRepeatedInTime() {
        loseFastLeave(MEASURED);
        play(0, place(1, 7, 4_500, REQUESTED));
        device.losesReports = true;
        commit(3_000, place(1, 7, 2_500, BUDGET));
        device.losesReports = false;
        rig.world.runFor(ofMillis(3_020));

        assertThat(device.peakKbps).isEqualTo(4_500);
        assertThat(device.loadKbps()).isEqualTo(2_500);
    }

    @Test
    void butNotOnceItsGroupIsJoinedAgain() {
        play(0, place(1, 7, 4_500, REQUESTED));
        commit(5_000, gone(1));
        commit(5_000, place(1, 7, 4_500, REQUESTED));
        List<Moment> moments = device.record("p1");
        rig.world.runFor(ofSeconds(2));

        assertThat(moments).noneMatch(moment -> moment.kbps().isEmpty());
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

    /** The upstream switch goes on for 2 s, and the forwarder is told this leave time. */
    private void loseFastLeave(Duration configured) {
        device.leaveMs = 2_000;
        leaveTime = configured;
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
    }

    private static Change zap(int channel) {
        return place(4, channel, 2_500, REQUESTED).toBuilder()
                .setPriority(Priority.PREMIUM)
                .build();
    }
}
