package tv.tiercast.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.relay.RelayRig.MPEG2_CHANNEL;
import static tv.tiercast.relay.RelayRig.SLATE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.receive.TsProgram;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** Older boxes, players that choose their decoders once, and odd channels. */
class UnusualBoxesTest {
    private static final String LINE = "one";
    private static final int BOX = 100;
    private static final int OTHER_BOX = 101;
    private static final int PICTURE_PID = 0x100;

    private final RelayRig rig = new RelayRig();
    private Machine first;

    @BeforeEach
    void serveALineOfTwoRows() {
        rig.addRow(1, LINE, Priority.PREMIUM);
        rig.addRow(2, LINE, Priority.BASIC);
        first = rig.startRelay("first");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anOlderBoxKeepsItsStreamThroughAnothersLeaveAndATakeover(int version) {
        rig.igmpVersion = version;
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        rig.leave(LINE, OTHER_BOX, 1);
        rig.run(90_000);
        assertThat(rig.seenOn(LINE)).containsExactly(1);
        assertThat(rig.streamsOpened).isOne();

        takeOver();
        rig.run(20_000);
        assertThat(rig.seenOn(LINE)).containsExactly(1);
        assertThat(rig.streamsOpened).isEqualTo(2);
    }

    @Test
    void rtpNumbersGoOnThroughAFlapARejoinAndATakeover() {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        rig.unplugged.add(LINE);
        rig.run(1_500);
        rig.unplugged.clear();
        rig.run(3_000);
        rig.leave(LINE, BOX, 1);
        rig.run(3_000);
        rig.join(LINE, BOX, 1);
        rig.run(3_000);
        takeOver();

        assertThat(rig.seenOn(LINE)).containsExactly(1);
        assertThat(rig.rtpNumbersSent).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void withoutTheLastRelaysNotesRtpNumbersFindABoxWhereverItStands() {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        first.pause();
        rig.forgetNotes();
        rig.rtpNumbersSent.clear();
        takeOver();
        rig.run(1_000);

        assertThat(rig.seenOn(LINE)).containsExactly(1);
        for (int stoodAt = 0; stoodAt < 1 << 16; stoodAt += 97) {
            // Like ffmpeg, it drops whatever is not ahead of the last that it took.
            int taken = stoodAt;
            for (int number : rig.rtpNumbersSent) {
                taken = (short) (number - taken) > 0 ? number : taken;
            }
            assertThat(rig.rtpNumbersSent).endsWith(taken);
        }
    }

    @Test
    void withoutTheLastRelaysNotesABoxKeepsItsRowThoughItAnswersBeforeTheAgent() {
        rig.join(LINE, OTHER_BOX, 1);
        rig.join(LINE, BOX, 2);
        rig.run(1_000);
        rig.leave(LINE, OTHER_BOX, 1);
        rig.run(5_000);
        rig.startRelay("second");
        first.pause();
        rig.forgetNotes();
        rig.agent.machine.pause();
        takeOver();
        rig.agent.machine.resume();
        rig.run(15_000);

        assertThat(rig.seenOn(LINE)).containsExactly(2);
        assertThat(List.of(rig.agent.channelOf(1), rig.agent.channelOf(2))).containsExactly(0, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_000})
    void andThoughAnotherThatHasChangedChannelIsHeardFirst(int agentsPauseMs) {
        rig.join(LINE, BOX, 3);
        rig.join(LINE, OTHER_BOX, 1);
        rig.startRelay("second");
        first.pause();
        rig.forgetNotes();
        rig.leave(LINE, OTHER_BOX, 1);
        rig.agent.machine.pause();
        rig.serving = "second";
        rig.run(agentsPauseMs);
        rig.agent.machine.resume();
        rig.run(agentsPauseMs == 0 ? 150 : 0);
        rig.join(LINE, OTHER_BOX, 2);
        rig.run(10_000);

        assertThat(List.of(rig.agent.channelOf(1), rig.agent.channelOf(2))).containsExactly(3, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void andThoughItSpeaksIgmpV1AndAnswersLate(int restarts) {
        rig.igmpVersion = 1;
        rig.join(LINE, BOX, 3);
        rig.igmpVersion = 3;
        rig.join(LINE, OTHER_BOX, 1);
        rig.run(1_000);
        Machine last = first;
        for (int restart = 0; restart < restarts; restart++) {
            last.kill();
            rig.forgetNotes();
            rig.serving = "after " + restart;
            last = rig.startRelay(rig.serving);
        }
        rig.leave(LINE, OTHER_BOX, 1);
        rig.join(LINE, OTHER_BOX, 2);
        rig.run(1_000);
        assertThat(rig.seenOn(LINE)).containsExactly(2);
        rig.run(20_000);

        assertThat(List.of(rig.agent.channelOf(1), rig.agent.channelOf(2))).containsExactly(3, 2);
        assertThat(rig.agent.requests).doesNotContain("1:0", "1:2");
    }

    @Test
    void aRefusedBoxTakesTheRowThatTurnsOutToHoldItsChannel() {
        rig.agent.refusal = Reason.CUT_OFF;
        rig.join(LINE, BOX, 2);
        rig.run(500);
        rig.agent.tune(2, 2);
        rig.run(15_000);

        assertThat(rig.seenOn(LINE)).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_500})
    void aChannelChangeWhoseBetterRowIsRefusedKeepsItsSession(int answerMs) {
        rig.join(LINE, OTHER_BOX, 1);
        rig.join(LINE, BOX, 2);
        rig.run(1_000);
        rig.leave(LINE, OTHER_BOX, 1);
        rig.run(5_000);
        rig.agent.refusal = Reason.BUDGET;
        rig.agent.refusesOnlyJoins = true;
        rig.agent.machine.pause();
        rig.leave(LINE, BOX, 2);
        rig.join(LINE, BOX, 3);
        rig.run(answerMs);
        rig.agent.machine.resume();
        rig.run(15_000);

        assertThat(rig.seenOn(LINE)).containsExactly(3);
        assertThat(rig.agent.requests).doesNotContain("2:0");
    }

    @Test
    void aStandbyTakesOverWhileTheForwarderIsSilent() {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        rig.answersBeats = false;
        first.kill();
        rig.run(4_000);

        assertThat(rig.seenOn(LINE)).containsExactly(1);
    }

    @Test
    void soDoesARelayThatStartsMeanwhile() {
        rig.join(LINE, BOX, 1);
        rig.run(1_000);
        rig.answersBeats = false;
        rig.startRelay("second");
        first.kill();
        rig.run(10_000);

        OpenBug.breaks(
                "Only the forwarder can give a relay the boxes' tickets.",
                () -> assertThat(rig.seenOn(LINE)).containsExactly(1));
        rig.serving = "second";
        rig.answersBeats = true;
        rig.run(4_000);
        assertThat(rig.seenOn(LINE)).containsExactly(1);
    }

    @Test
    void andAStandInEndsTheRelayThatHangs() {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        rig.answersBeats = false;
        first.pause();
        rig.run(10_000);

        assertThat(rig.seenOn(LINE)).containsExactly(1);
        OpenBug.breaks(
                "Only the forwarder names a hung relay, so it keeps its phones' connections.",
                () -> assertThat(rig.evictions).isOne());
    }

    @Test
    void butNotFromARelayThatLivesNorAfterItsOwnPause() {
        rig.join(LINE, BOX, 1);
        Machine second = rig.startRelay("second");
        rig.answersBeats = false;
        rig.run(5_000);
        second.pause();
        rig.run(5_000);
        second.resume();
        rig.run(5_000);

        assertThat(rig.streamsOpened).isOne();
    }

    @Test
    void eachRelayThatWakesGivesWayToTheOneThatStoodInLast() {
        rig.join(LINE, BOX, 1);
        Machine second = rig.startRelay("second");
        rig.answersBeats = false;
        for (Machine hung : List.of(first, second, first)) {
            hung.pause();
            rig.run(4_000);
            assertThat(rig.seenOn(LINE)).containsExactly(1);
            hung.resume();
            rig.run(1_000);
            assertThat(rig.seenOn(LINE)).containsExactly(1);
        }
        rig.answersBeats = true;
        rig.run(3_000);

        assertThat(rig.seenOn(LINE)).containsExactly(1);
        assertThat(rig.streamsOpened).isEqualTo(4);
    }

    @Test
    void aReplacedRelayThatWakesAsksForNothing() {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        first.pause();
        rig.serving = "second";
        for (int channel = 2; channel <= 3; channel++) {
            rig.run(2_000);
            rig.leave(LINE, BOX, channel - 1);
            rig.join(LINE, BOX, channel);
        }
        rig.run(2_000);
        rig.agent.requests.clear();
        rig.answersBeats = false;
        first.resume();
        rig.run(1_000);
        rig.answersBeats = true;
        rig.run(5_000);

        assertThat(rig.agent.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNextRelayAsksAgainForABoxWhoseRowHasChanged(boolean changed) {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        first.pause();
        rig.rows.clear();
        rig.addRow(1, LINE, changed ? Priority.BASIC : Priority.PREMIUM);
        takeOver();

        assertThat(rig.agent.requests).containsOnly("1:1").hasSize(changed ? 2 : 1);
    }

    @Test
    void aRelayWhoseAgentIsGoneFindsTheOneThatTheForwarderNames() {
        rig.agentFlag = Address.loopback(7501);
        rig.startRelay("second");
        takeOver();
        rig.join(LINE, BOX, 1);
        rig.run(5_000);

        assertThat(rig.seenOn(LINE)).containsExactly(1);
    }

    @Test
    void aRelayThatStartsLongBeforeItsAgentStillEndsTheSessionsThatNobodyWants() {
        rig.join(LINE, BOX, 1);
        rig.startRelay("second");
        first.pause();
        rig.forgetNotes();
        rig.joined.clear();
        rig.agent.machine.pause();
        takeOver();
        rig.run(10_000);
        rig.agent.machine.resume();
        rig.run(10_000);

        assertThat(rig.agent.channelOf(1)).isZero();
    }

    @Test
    void aChannelChangeTakesAFreeRowThatComesFirst() {
        rig.join(LINE, BOX, 1);
        rig.join(LINE, OTHER_BOX, 2);
        rig.run(1_000);
        rig.leave(LINE, BOX, 1);
        rig.run(5_000);
        rig.leave(LINE, OTHER_BOX, 2);
        rig.join(LINE, OTHER_BOX, 3);
        rig.run(3_000);

        assertThat(List.of(rig.agent.channelOf(1), rig.agent.channelOf(2))).containsExactly(3, 0);
    }

    @Test
    void severalBoxesThatWaitForARowAllGetTheSlate() {
        IntStream.rangeClosed(1, 6).forEach(box -> rig.join(LINE, BOX + box, box));
        rig.run(5_000);

        assertThat(rig.seenOn(LINE)).containsExactly(1, 2, SLATE, SLATE, SLATE, SLATE);
    }

    @Test
    void aBoxToWhichNothingCanBeSentIsDarkWithTheCause() {
        rig.join(LINE, BOX, 1);
        rig.sendFailure = "it has no IPv4 address";
        rig.run(1_000);

        assertThat(rig.dark).containsExactly(1L);
        assertThat(rig.faults).singleElement().asString().contains(rig.sendFailure);
    }

    @Test
    void aFirstSlateHasTheProgramThatItsChannelLastHad() {
        rig.offAir.clear();
        rig.run(3_000);
        rig.offAir.add(MPEG2_CHANNEL);
        rig.run(60_000);

        assertThat(refusedProgram()).isEqualTo(admittedProgram());
    }

    @Test
    void orElseTheCatalogsCodec() {
        rig.guide.putChannels(
                MPEG2_CHANNEL, ChannelGuide.Entry.newBuilder().setCodec("mpeg2").build());
        rig.run(1_000);

        assertThat(refusedProgram()).isEqualTo(admittedProgram());
    }

    /** The other channels that arrive have that picture's codec, and another sound. */
    @ParameterizedTest
    @ValueSource(strings = {"ac3", "eac3", "mp2"})
    void andTheCatalogsSound(String sound) {
        rig.guide.putChannels(
                MPEG2_CHANNEL,
                ChannelGuide.Entry.newBuilder()
                        .setCodec("h264")
                        .setSoundCodec(sound)
                        .build());
        rig.run(1_000);
        TsProgram slate = refusedProgram();

        assertThat(slate.mayBeIn("h264", sound)).isTrue();
        assertThat(slate.mayBeIn("aac")).isFalse();
    }

    @Test
    void orElseTheCodecsThatTheChannelTurnsOutToHave() {
        TsProgram slate = refusedProgram();
        TsProgram own = admittedProgram();

        OpenBug.breaks(
                "A first slate must guess the codecs that neither the relay has seen nor the catalog names.",
                () -> assertThat(slate).isEqualTo(own));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soundHoldsTheSlateOffOnlyOnRadio(boolean radio) {
        rig.guide.putChannels(1, ChannelGuide.Entry.newBuilder().setRadio(radio).build());
        rig.join(LINE, BOX, 1);
        rig.run(1_000);
        rig.damage.put(1, (data, at) -> data[at + 1] |= (byte) (TsPackets.pid(data, at) == PICTURE_PID ? 0x80 : 0));
        rig.run(15_000);

        assertThat(rig.seenOn(LINE)).containsExactly(radio ? 1 : SLATE);
    }

    private TsProgram refusedProgram() {
        rig.agent.refusal = Reason.BUDGET;
        rig.join(LINE, BOX, MPEG2_CHANNEL);
        rig.run(2_000);
        assertThat(rig.seenOn(LINE)).containsExactly(SLATE);
        return rig.lastProgram();
    }

    private TsProgram admittedProgram() {
        rig.agent.refusal = null;
        rig.offAir.clear();
        rig.run(8_000);
        assertThat(rig.seenOn(LINE)).containsExactly(MPEG2_CHANNEL);
        return rig.lastProgram();
    }

    private void takeOver() {
        first.kill();
        rig.serving = "second";
        rig.run(2_000);
    }
}
