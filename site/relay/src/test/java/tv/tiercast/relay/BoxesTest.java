package tv.tiercast.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.relay.RelayRig.SLATE;

import java.util.Random;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.protocol.viewer.TicketClaims;
import tv.tiercast.relay.box.IgmpRecord;
import tv.tiercast.simulator.Machine;

/** The line "one" has the screen 1, and the line "two" has the screens 21 and 22. */
class BoxesTest {
    private static final int BOX = 100;
    private static final int OTHER_BOX = 101;

    private final RelayRig rig = new RelayRig();
    private final ScriptedAgent agent = rig.agent;
    private Machine first;

    @BeforeEach
    void watchChannelOneOnLineOne() {
        rig.addRow(1, "one", Priority.STANDARD);
        rig.addRow(21, "two", Priority.STANDARD);
        rig.addRow(22, "two", Priority.STANDARD);
        first = rig.startRelay("first");
        rig.join("one", BOX, 1);
        rig.run(100);
    }

    @Test
    void aJoinIsARequestWithTheLinesRateAndShowsACachedPictureAtOnce() {
        assertThat(rig.seenOn("one")).containsExactly(1);
        assertThat(agent.reports.get(1L).getBandwidthKbps()).isEqualTo(20_000);

        rig.run(300_000);
        assertThat(rig.seenOn("one")).containsExactly(1);
        assertThat(agent.requests).containsExactly("1:1");
    }

    @Test
    void aLeaveAndAJoinInEitherOrderAreOneChannelChange() {
        rig.leave("one", BOX, 1);
        rig.run(50);
        rig.join("one", BOX, 2);
        rig.run(150);
        assertThat(rig.seenOn("one")).containsExactly(2);

        rig.join("one", BOX, 3);
        rig.run(50);
        rig.leave("one", BOX, 2);
        rig.run(150);
        assertThat(rig.seenOn("one")).containsExactly(3);

        rig.leave("one", BOX, 3);
        rig.run(2_500);
        assertThat(rig.seenOn("one")).isEmpty();
        assertThat(agent.requests).containsExactly("1:1", "1:2", "1:3", "1:0");
    }

    @Test
    void aLostLeaveDelaysAChangeByASecond() {
        rig.joined.clear();
        rig.join("one", BOX, 2);
        rig.run(1_200);

        assertThat(rig.seenOn("one")).containsExactly(2);
    }

    @Test
    void twoBoxesOnOneChannelShareAScreenAndOnesChangeLeavesTheOtherAlone() {
        rig.join("two", BOX, 2);
        rig.join("two", OTHER_BOX, 2);
        rig.run(500);
        rig.leave("two", OTHER_BOX, 2);
        rig.join("two", OTHER_BOX, 3);
        rig.run(100);

        assertSeenThroughout(3_000, "two", 2, 3);
        assertThat(agent.requests).containsExactly("1:1", "21:2", "22:3");
    }

    @Test
    void aBoxBeyondTheLinesScreensGetsTheSlateUntilOneIsFree() {
        rig.join("one", OTHER_BOX, 2);
        rig.run(4_000);
        assertThat(rig.seenOn("one")).containsExactly(1, SLATE);

        rig.leave("one", BOX, 1);
        rig.run(1_000);
        assertThat(rig.seenOn("one")).containsExactly(2);
    }

    @Test
    void anUnlistedLineOrAddressGetsNothing() {
        rig.join("three", BOX, 1);
        rig.join("two", BOX, RelayRig.CHANNELS + 1);
        rig.run(5_000);

        assertThat(rig.streamsOpened).isOne();
        assertThat(agent.requests).containsExactly("1:1");
    }

    @Test
    void aBoxThatFallsSilentOrIsUnpluggedLeaves() {
        rig.join("two", BOX, 2);
        rig.run(100);
        rig.joined.clear();
        rig.unplugged.add("two");
        rig.run(2_000);
        assertThat(agent.requests).containsExactly("1:1", "21:2", "21:0");

        rig.run(70_000);
        assertThat(agent.channelOf(1)).isZero();
    }

    @Test
    void aParkedBoxSeesTheSlateAndResumes() {
        agent.move(1, 0);
        rig.run(2_000);
        assertSeenThroughout(20_000, "one", SLATE);

        agent.move(1, 1_000);
        rig.run(700);
        assertThat(rig.seenOn("one")).containsExactly(1);
        assertThat(agent.requests).containsExactly("1:1");
    }

    @Test
    void aRefusedBoxSeesTheSlateThoughItsChannelIsAtTheSiteUntilARepeatIsAdmitted() {
        agent.refusal = Reason.BUDGET;
        rig.join("two", BOX, 1);
        rig.run(200);
        assertSeenThroughout(30_000, "two", SLATE);
        assertThat(agent.requests).hasSizeBetween(8, 12);

        agent.refusal = null;
        rig.run(5_000);
        assertThat(rig.seenOn("two")).containsExactly(1);
    }

    @Test
    void afterARefusedChangeTheLastChannelIsKeptForTenSeconds() {
        agent.refusal = Reason.CUT_OFF;
        change(1, 2);
        rig.run(5_000);
        change(2, 1);
        rig.run(200);
        assertThat(rig.seenOn("one")).containsExactly(1);

        change(1, 2);
        rig.run(15_000);
        assertThat(agent.channelOf(1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBoxThatComesBackToItsChannelInACutOffKeepsItsSessionAfterwards(boolean wasOff) {
        agent.setCutOff(true);
        rig.leave("one", BOX, 1);
        if (!wasOff) {
            rig.join("one", BOX, 2);
        }
        rig.run(15_000);
        change(2, 1);
        rig.run(5_000);
        agent.refusal = Reason.BUDGET;
        agent.setCutOff(false);

        assertSeenThroughout(10_000, "one", 1);
        assertThat(agent.channelOf(1)).isOne();
    }

    @Test
    void soDoesOneThatComesBackWhileItsAgentIsPaused() {
        agent.machine.pause();
        rig.leave("one", BOX, 1);
        rig.run(5_000);
        change(2, 1);
        rig.run(5_000);
        agent.refusal = Reason.BUDGET;
        agent.machine.resume();

        assertSeenThroughout(10_000, "one", 1);
        assertThat(agent.channelOf(1)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneThatComesBackWhileNoAgentAnswers(boolean wasOff) {
        agent.down = true;
        rig.leave("one", BOX, 1);
        if (!wasOff) {
            rig.join("one", BOX, 2);
        }
        rig.run(5_000);
        change(2, 1);
        rig.run(15_000);
        agent.down = false;

        assertSeenThroughout(10_000, "one", 1);
        assertThat(agent.requests).containsOnly("1:1");
    }

    @Test
    void oneThatStaysOffLeavesOnceTheSiteIsBack() {
        agent.setCutOff(true);
        rig.leave("one", BOX, 1);
        rig.run(60_000);
        agent.setCutOff(false);
        rig.run(4_200);

        assertThat(agent.channelOf(1)).isZero();
    }

    @Test
    void aChangedRowShowsItsTicketAndARemovedOneLeaves() throws Exception {
        rig.rows.clear();
        rig.addRow(1, "one", Priority.CRITICAL);
        assertSeenThroughout(2_000, "one", 1);
        assertThat(TicketClaims.parseFrom(agent.claims.get(1L)).getPriority()).isEqualTo(Priority.CRITICAL);

        rig.rows.clear();
        rig.run(2_000);
        assertThat(rig.seenOn("one")).isEmpty();
        assertThat(agent.requests).containsExactly("1:1", "1:0");
    }

    @Test
    void oneLinesFloodOfJoinsIsBoundedAndEndsOnItsLastChannel() {
        int channel = 1;
        for (int join = 0; join < 5_000; join++) {
            rig.leave("two", BOX, channel);
            channel = join == 4_999 ? 3 : 1 + join % RelayRig.CHANNELS;
            rig.join("two", BOX, channel);
            rig.run(1);
            assertThat(rig.seenOn("one")).containsExactly(1);
        }
        rig.run(2_000);

        assertThat(rig.streamsOpened).isLessThan(80);
        assertThat(agent.requests).hasSizeLessThan(80);
        assertThat(rig.seenOn("two")).containsExactly(3);
    }

    @Test
    void aLineWhoseIgmpIsDroppedKeepsItsPictureAndIsNamed() {
        rig.flooding.add("one");

        assertSeenThroughout(100_000, "one", 1);
        assertThat(rig.faults).singleElement().asString().contains("too much IGMP", "one");
    }

    @Test
    void aScrambledChannelPlays() {
        rig.scramble(2);
        rig.run(3_000);
        rig.join("two", BOX, 2);
        rig.run(7_000);

        assertThat(rig.seenOn("two")).containsExactly(2);
        assertThat(rig.faults).isEmpty();
        assertThat(rig.dark).isEmpty();
    }

    @Test
    void aChannelThatCannotBePlayedGetsTheSlateWithItsReasonUntilItCan() {
        rig.scramble(2);
        ObjIntConsumer<byte[]> scrambler = rig.damage.get(2);
        rig.offAir.add(2);
        rig.run(3_000);
        rig.offAir.remove(2);
        rig.damage.put(2, (data, at) -> {
            scrambler.accept(data, at);
            TsPackets.dropClock(data, at);
        });
        rig.run(3_000);
        rig.join("two", BOX, 2);
        rig.run(7_000);
        assertThat(rig.seenOn("two")).containsExactly(SLATE);
        assertThat(rig.faults).singleElement().asString().contains("channel 2", "it is scrambled, and has no clock");
        assertThat(rig.dark).hasSize(1);

        rig.damage.clear();
        rig.run(2_000);
        assertThat(rig.seenOn("two")).containsExactly(2);
        assertThat(rig.faults).isEmpty();
        assertThat(rig.dark).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10, 30, 100})
    void aDamagedStreamHarmsNoOtherLineAndItsOwnRecovers(int onePacketIn) {
        Random random = new Random(onePacketIn);
        rig.join("two", BOX, 2);
        rig.damage.put(
                2,
                (data, at) -> data[at + random.nextInt(30)] ^=
                        (byte) (random.nextInt(onePacketIn) == 0 ? random.nextInt() : 0));
        assertSeenThroughout(120_000, "one", 1);

        rig.damage.clear();
        rig.run(8_000);
        assertSeenThroughout(2_000, "two", 2);
    }

    @Test
    void theStandbyGoesOnWithEveryPictureThoughTheAgentIsDownToo() {
        rig.startRelay("second");
        assertThat(rig.streamsOpened).isOne();
        agent.machine.kill();
        first.kill();
        rig.serving = "second";
        rig.run(200);

        assertSeenThroughout(30_000, "one", 1);
    }

    @Test
    void aBoxThatLeftWhileNoRelayRanSoonLosesItsPlace() {
        rig.run(1_000);
        first.kill();
        rig.leave("one", BOX, 1);
        rig.serving = "second";
        rig.startRelay("second");
        rig.run(6_000);

        assertThat(agent.requests).containsExactly("1:1", "1:0");
    }

    @Test
    void aRelayThatWasPausedSendsNothingBesideItsSuccessorAndEndsNoSession() {
        rig.startRelay("second");
        first.pause();
        rig.run(600);
        rig.serving = "second";
        rig.run(1_000);
        first.resume();

        assertSeenThroughout(10_000, "one", 1);
        assertThat(agent.requests).containsExactly("1:1");
    }

    @Test
    void aRelaysOwnPauseIsNoSilenceOfItsBoxes() {
        rig.join("two", BOX, 2);
        rig.run(100);
        first.pause();
        rig.joined.removeAll("two");
        rig.run(70_000);
        first.resume();
        rig.run(10_000);
        assertThat(rig.seenOn("one")).containsExactly(1);
        assertThat(agent.requests).containsExactly("1:1", "21:2");

        rig.run(60_000);
        assertThat(agent.requests).containsExactly("1:1", "21:2", "21:0");
    }

    @Test
    void norDoesItUseUpTheTimeForAChannelChange() {
        rig.leave("one", BOX, 1);
        rig.run(1_100);
        first.pause();
        rig.run(5_000);
        first.resume();
        rig.run(300);
        rig.join("one", BOX, 2);
        rig.run(1_000);

        assertThat(agent.requests).containsExactly("1:1", "1:2");
    }

    @Test
    void aRelayWithoutNotesFindsEachBoxsOwnSessionAtACutOffSite() {
        rig.join("two", BOX, 2);
        rig.join("two", OTHER_BOX, 3);
        rig.run(100);
        first.kill();
        rig.forgetNotes();
        rig.joined.remove("two", new IgmpRecord(BOX, 2, true, 3));
        agent.refusal = Reason.CUT_OFF;
        rig.serving = "second";
        rig.startRelay("second");
        rig.run(5_000);

        assertThat(rig.seenOn("two")).containsExactly(3);
        assertThat(agent.requests).containsOnly("1:1", "21:2", "22:3", "21:0").containsOnlyOnce("21:2", "21:0");
    }

    private void change(int from, int to) {
        rig.leave("one", BOX, from);
        rig.join("one", BOX, to);
    }

    private void assertSeenThroughout(long ms, String port, Integer... channels) {
        rig.run(30);
        for (long passedMs = 0; passedMs < ms; passedMs += 50) {
            rig.run(50);
            assertThat(rig.seenOn(port)).as("after %d ms", passedMs).containsExactly(channels);
        }
    }
}
