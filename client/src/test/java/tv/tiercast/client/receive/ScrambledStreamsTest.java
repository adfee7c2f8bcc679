package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.FRAME_TICKS;
import static tv.tiercast.client.receive.LoopbackHeadEnd.track;
import static tv.tiercast.protocol.ts.TsPackets.BYTES;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.receive.StreamPiece.ClockReading;
import tv.tiercast.protocol.ts.TsPackets;

/** The cipher here depends on each payload's length, so a stream that was put into other packets would not come out of it. */
class ScrambledStreamsTest {
    private static final long START = (1L << 33) - 74 * FRAME_TICKS;
    private static final int CAT_PID = 1;
    private static final int EMM_PID = 0x40;
    private static final int ECM_PID = 0x41;

    private final Map<TierCache, Broadcast> onAir = new LinkedHashMap<>();
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private PacedPlayer player = new PacedPlayer(1);
    private long nowMs;

    /** Eight seconds of a tier, with a key frame every second. */
    private static final class Tier {
        final char letter;
        long firstPts = START;
        int videoPid = 0x100;
        int ecmPid = ECM_PID;
        int ecm = 1;
        boolean namesSystem = true;
        boolean marksKeys = true;
        /** By the packet's number in its frame. */
        IntPredicate hides = packet -> true;

        IntPredicate hidesFrame = frame -> true;

        Tier(char letter) {
            this.letter = letter;
        }

        Broadcast broadcast() {
            LoopbackHeadEnd head = new LoopbackHeadEnd();
            ProgramTrack video = track(0x1B, videoPid, namesSystem ? "0904 0b00 %04x".formatted(0xE000 | ecmPid) : "");
            ProgramTrack sound = track(0x03, videoPid + 1, "");
            for (int i = 0; i < 200; i++) {
                long ticks = MediaFrame.wrapped(firstPts + i * FRAME_TICKS);
                head.muxer.writeClock(videoPid, ticks);
                if (i % 25 == 0) {
                    head.list(1);
                    head.map(1, video, sound);
                }
                if (i % 5 == 3) {
                    head.muxer.writeSection(ecmPid, new byte[] {(byte) 0x80, 0x70, 1, (byte) ecm});
                    head.muxer.writeSection(EMM_PID, new byte[] {(byte) 0x82, 0x70, 1, 9});
                    head.muxer.writeSection(
                            CAT_PID, Sections.table(1, 0xFFFF, 0, new byte[] {9, 4, 11, 0, -32, EMM_PID}));
                }
                head.frame(video, ticks, letter, marksKeys && i % 25 == 0, "");
                head.frame(sound, ticks, 's', true, "");
            }
            byte[] stream = head.bytes();
            for (int at = 0, frame = -1, packet = 0; at < stream.length; at += BYTES) {
                if (TsPackets.pid(stream, at) / 2 == videoPid / 2 && TsPackets.hasContent(stream, at)) {
                    frame += TsPackets.startsUnit(stream, at) && TsPackets.pid(stream, at) == videoPid ? 1 : 0;
                    packet = TsPackets.startsUnit(stream, at) ? 0 : packet + 1;
                    if (hides.test(packet) && hidesFrame.test(frame)) {
                        toggle(stream, at);
                    }
                }
            }
            return Broadcast.of(stream);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-300, -40, 0, 40, 300})
    void aMoveBetweenTiersOfOneClockLosesNoPictureAndChangesNoTable(int lagMs) {
        play(send(new Tier('H').broadcast().later(300)));
        TierCache low = send(new Tier('L').broadcast().later(300 + lagMs));
        runUntil(2_800);
        play(low);
        runUntil(9_500);

        assertThat(letters()).matches("H{75}L{123,}");
        assertThat(numbers())
                .isEqualTo(IntStream.range(0, numbers().size()).boxed().toList());
        assertThat(mapVersions()).hasSize(1);
        assertThat(jumps()).isZero();
        assertEachPictureIsOnItsClock();
    }

    /** A full uplink carries neither tier for a moment, and the key frame may fall in that gap. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 200})
    void aSwapAtAnyMomentLosesAtMostOneKeyFrameIntervalAndTheUplinksGap(int gapMs) {
        Broadcast high = new Tier('H').broadcast();
        Broadcast low = new Tier('L').broadcast();
        for (long swapMs = 2_000; swapMs < 3_000; swapMs += 20) {
            long fromMs = nowMs;
            onAir.clear();
            line.reset();
            player = new PacedPlayer(1);
            play(send(high.between(0, swapMs).later(fromMs)));
            runUntil(fromMs + swapMs);
            play(send(low.between(swapMs + gapMs, 6_000).later(fromMs)));
            runUntil(fromMs + 7_000);

            List<Integer> numbers = numbers();
            assertThat(numbers).isSorted().doesNotHaveDuplicates().last().isIn(148, 149);
            assertThat(numbers.get(numbers.size() - 1) + 1 - numbers.size()).isLessThanOrEqualTo(25 + gapMs / 40);
            assertThat(jumps()).isZero();
        }
    }

    @Test
    void theReceiverSplicesThemToo() {
        line.writeBytes(
                new Tier('H').broadcast().splicedTo(new Tier('L').broadcast().later(40), 2_500));

        assertThat(letters()).matches("H{75}L{124,}");
        assertThat(jumps()).isZero();
        assertEachPictureIsOnItsClock();
    }

    @Test
    void theReceiversClockSaysThatItJumpsForATierOfAnotherClock() {
        Tier other = new Tier('L');
        other.firstPts = START - 900 * FRAME_TICKS;
        line.writeBytes(new Tier('H').broadcast().splicedTo(other.broadcast(), 2_500));

        assertThat(letters()).matches("H{75}L{124,}");
        assertThat(jumps()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {-9_000, 9_000})
    void aTierOfAnotherClockAndOtherPidsRestartsTheStream(int framesAhead) {
        Tier other = new Tier('L');
        other.firstPts = START + framesAhead * FRAME_TICKS;
        other.videoPid = 0x200;
        other.ecmPid = OutputPids.MAP_PID;
        play(send(new Tier('H').broadcast()));
        TierCache low = send(other.broadcast());
        runUntil(2_500);
        play(low);
        runUntil(9_000);

        assertThat(letters()).matches("H{60,}-?L{123,}");
        assertThat(jumps()).isOne();
        assertThat(mapVersions()).hasSize(2);
        List<MediaFrame> pictures = pictures();
        int movedTo = pictures.get(pictures.size() - 1).program().keyPids().get(0);
        assertThat(packetsOn(movedTo)).hasSizeGreaterThan(20).allMatch(packet -> packet[5] == (byte) 0x80);
        assertEachPictureIsOnItsClock();
    }

    @Test
    void aTierWithOtherKeysRenewsTheMapAheadOfThem() {
        Tier other = new Tier('L');
        other.ecm = 2;
        play(send(new Tier('H').broadcast()));
        TierCache low = send(other.broadcast());
        runUntil(2_500);
        play(low);
        runUntil(5_000);

        assertThat(mapVersions()).hasSize(2);
        assertThat(packetsOn(ECM_PID).stream().map(packet -> (int) packet[8]))
                .isSorted()
                .contains(1, 2);
    }

    @Test
    void aStartHasTheKeysAheadOfTheCachedKeyFrameAndPassesTheAccessTablesOn() {
        Broadcast sent = new Tier('H').broadcast();
        TierCache tier = send(sent);
        runUntil(2_700);
        play(tier);
        runUntil(2_750);
        assertThat(packets().stream()
                        .filter(packet -> TsPackets.hasContent(packet, 0))
                        .map(packet -> TsPackets.pid(packet, 0))
                        .distinct())
                .startsWith(0, OutputPids.MAP_PID, ECM_PID, 0x100);
        runUntil(4_000);

        assertThat(numbers().get(0)).isEqualTo(50);
        assertThat(pictures().get(0).program().keyPids()).containsExactly(ECM_PID);
        assertThat(packetsOn(EMM_PID)).isNotEmpty().allMatch(packet -> packet[5] == (byte) 0x82 && packet[8] == 9);
        assertThat(packetsOn(CAT_PID)).isNotEmpty().allMatch(packet -> packet[18] == EMM_PID);
    }

    @Test
    void theNextRelayGoesOnWhereTheClockIs() {
        TierCache tier = send(new Tier('H').broadcast());
        runUntil(1_900);
        play(tier);
        runUntil(4_300);
        player = new PacedPlayer(1, player.position(), nowMs);
        play(tier);
        runUntil(7_000);

        assertThat(numbers()).isSorted().doesNotHaveDuplicates().hasSizeGreaterThan(123);
        assertThat(jumps()).isZero();
        assertEachPictureIsOnItsClock();
    }

    @Test
    void aParkingNeedsNoJumpOfTheClock() {
        TierCache tier = send(new Tier('H').broadcast());
        runUntil(900);
        play(tier);
        runUntil(2_000);
        player.showSlate(Slate.builtIn(), null, nowMs);
        runUntil(4_500);
        play(tier);
        runUntil(8_000);

        assertThat(letters()).matches("H+-{30,}H{50,}");
        assertThat(jumps()).isZero();
        assertThat(mapVersions()).hasSize(1);
        assertEachPictureIsOnItsClock();
    }

    @Test
    void aStreamThatBeganWithTheSlateTakesTheSendersClock() {
        TierCache tier = send(new Tier('H').broadcast());
        player.showSlate(Slate.builtIn(), null, nowMs);
        runUntil(2_500);
        play(tier);
        runUntil(6_000);

        assertThat(letters()).matches("-+H{80,}");
        assertThat(jumps()).isOne();
        assertEachPictureIsOnItsClock();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scramblingMayBeginAndEndWithoutALostPicture(boolean namesSystem) {
        Tier tier = new Tier('H');
        tier.namesSystem = namesSystem;
        tier.hidesFrame = frame -> frame >= 30 && frame < 45;
        tier.hides = packet -> packet > 0;
        TierCache cache = send(tier.broadcast());
        play(cache);
        runUntil(3_000);
        assertThat(cache.isScrambled()).isTrue();
        runUntil(9_000);

        assertThat(cache.isScrambled()).isFalse();
        assertThat(letters()).matches("H{198,}");
        assertThat(numbers())
                .isEqualTo(IntStream.range(0, numbers().size()).boxed().toList());
        assertThat(jumps()).isZero();
    }

    @Test
    void aStrayBitScramblesNoClearProgram() {
        Tier tier = new Tier('H');
        tier.namesSystem = false;
        tier.hides = packet -> packet == 5;
        TierCache cache = send(tier.broadcast());
        runUntil(3_000);

        assertThat(cache.isScrambled()).isFalse();
    }

    @Test
    void aSenderThatMarksNoKeyFrameIsPassedOnAllTheSame() {
        Tier tier = new Tier('H');
        tier.marksKeys = false;
        play(send(tier.broadcast()));
        runUntil(9_000);

        assertThat(letters()).matches("H{135,}");
    }

    @Test
    void garbledPacketsDoNotStopIt() {
        Random random = new Random(1);
        for (int trial = 0; trial < 60; trial++) {
            Broadcast garbled = new Tier('L').broadcast();
            for (Broadcast.Datagram datagram :
                    garbled.between(trial % 2 * 1_500L, 4_000).datagrams()) {
                for (int i = 0; i < trial / 2; i++) {
                    datagram.bytes()[BYTES * random.nextInt(7) + random.nextInt(1, 30)] = (byte) random.nextInt();
                }
            }
            onAir.clear();
            player = new PacedPlayer(1);
            play(send(garbled.later(nowMs)));
            runUntil(nowMs + 6_000);
            line.reset();
            runUntil(nowMs + 8_000);
            assertThat(letters()).endsWith("L".repeat(20));
            assertThat(garbled.played()).isNotEmpty();
        }
    }

    @Test
    void noDescriptorBreaksTheMap() {
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] body = new byte[random.nextInt(60)];
            for (int at = 0; at < body.length; at++) {
                body[at] = (byte) (random.nextBoolean() ? random.nextInt(10) : random.nextInt(3) * random.nextInt());
            }
            TsProgram program = TsProgram.parse(1, Sections.table(TsProgram.MAP_TABLE, 1, 0, body));
            if (program != null) {
                OutputPids pids = new OutputPids();
                pids.adopt(program, OutputPids.Change.CHANNEL);
                TsProgram written =
                        TsProgram.parse(1, Sections.table(TsProgram.MAP_TABLE, 1, 0, program.mapBody(pids::of)));
                assertThat(written.keyPids())
                        .isEqualTo(program.keyPids().stream().map(pids::of).toList());
            }
        }
    }

    private static void toggle(byte[] stream, int at) {
        int from = TsPackets.payloadAt(stream, at);
        for (int i = from; i < at + BYTES; i++) {
            stream[i] ^= (byte) (0x5B * (i - from + 1) + (from - at));
        }
        stream[at + 3] ^= (byte) 0x80;
    }

    private TierCache send(Broadcast broadcast) {
        TierCache cache = new TierCache(nowMs);
        onAir.put(cache, broadcast);
        return cache;
    }

    private void play(TierCache tier) {
        player.play(tier, nowMs, nowMs);
    }

    private void runUntil(long endMs) {
        byte[] sent = new byte[300 * BYTES];
        for (; nowMs < endMs; nowMs += 10) {
            onAir.forEach((cache, broadcast) -> broadcast
                    .between(nowMs, nowMs + 10)
                    .datagrams()
                    .forEach(each -> cache.onDatagram(each.bytes(), each.bytes().length, nowMs, TierCache.KEEP_MS)));
            line.write(sent, 0, player.take(sent, nowMs));
        }
    }

    private List<byte[]> packets() {
        byte[] all = line.toByteArray();
        return IntStream.range(0, all.length / BYTES)
                .mapToObj(i -> Arrays.copyOfRange(all, i * BYTES, (i + 1) * BYTES))
                .toList();
    }

    private List<byte[]> packetsOn(int pid) {
        return packets().stream()
                .filter(packet -> TsPackets.pid(packet, 0) == pid)
                .toList();
    }

    private List<Integer> mapVersions() {
        return packetsOn(OutputPids.MAP_PID).stream()
                .map(packet -> packet[10] >> 1 & 0x1F)
                .distinct()
                .toList();
    }

    private long jumps() {
        return packets().stream()
                .filter(packet -> TsPackets.isDiscontinuous(packet, 0))
                .count();
    }

    /** As a box has them behind its descrambler. */
    private List<StreamPiece> pieces() {
        byte[] clear = line.toByteArray();
        for (int at = 0; at < clear.length; at += BYTES) {
            if (TsPackets.isScrambled(clear, at)) {
                toggle(clear, at);
            }
        }
        Demuxer box = new Demuxer(0);
        box.onDatagram(clear, clear.length, 0);
        box.flush();
        return List.copyOf(box.pieces);
    }

    private List<MediaFrame> pictures() {
        return pieces().stream()
                .filter(piece -> piece instanceof MediaFrame frame && frame.leads())
                .map(MediaFrame.class::cast)
                .toList();
    }

    private static boolean isWhole(MediaFrame frame) {
        return frame.bytes.length == 3_000
                && IntStream.range(20, 3_000).allMatch(at -> frame.bytes[at] == frame.bytes[20]);
    }

    /** With a dash for a picture that is not a whole one of a head-end. */
    private String letters() {
        StringBuilder letters = new StringBuilder();
        pictures().forEach(frame -> letters.append(isWhole(frame) ? (char) frame.bytes[20] : '-'));
        return letters.toString();
    }

    private List<Integer> numbers() {
        return pictures().stream()
                .filter(ScrambledStreamsTest::isWhole)
                .map(frame -> (int) (MediaFrame.since(START, frame.pts()) / FRAME_TICKS))
                .toList();
    }

    /** The head-end sends each at the reading at which it is shown. */
    private void assertEachPictureIsOnItsClock() {
        boolean jumped =
                false; // a picture is known to be whole only at the next, so the last of a clock comes behind the jump
        long clock = TsPackets.NO_TIME;
        for (StreamPiece piece : pieces()) {
            if (piece instanceof ClockReading reading) {
                jumped |= TimeLine.isJump(clock, reading.ticks());
                clock = reading.ticks();
            } else if (piece instanceof MediaFrame frame && frame.leads()) {
                if (isWhole(frame) && clock != TsPackets.NO_TIME && !jumped) {
                    assertThat(MediaFrame.since(frame.pts(), clock)).isBetween(-3 * FRAME_TICKS, 6 * FRAME_TICKS);
                }
                jumped = false;
            }
        }
    }
}
