package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.FRAME_TICKS;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;
import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;
import static tv.tiercast.client.receive.MediaFrame.since;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.receive.StreamPiece.ClockReading;
import tv.tiercast.protocol.ts.TsPackets;

class PacedPlayerTest {
    /** The 33 bits of a timestamp run out after 3 s. */
    private static final long START = (1L << 33) - 74 * FRAME_TICKS;

    private final Map<TierCache, Broadcast> onAir = new LinkedHashMap<>();
    private final Demuxer box = new Demuxer(0);
    private final List<Integer> bytesByTick = new ArrayList<>();
    private PacedPlayer player = new PacedPlayer(1);
    private long nowMs;

    @ParameterizedTest
    @ValueSource(ints = {-300, -40, 0, 40, 300})
    void aMoveLosesNoFrameAndTheClockRunsEvenlyWhicheverTierIsAhead(int lagMs) {
        play(send(Broadcast.lettered('H', START).later(300)));
        TierCache low = send(Broadcast.lettered('L', START).later(300 + lagMs));
        runUntil(2_800);
        play(low);
        runUntil(9_500);

        assertThat(letters()).isEqualTo("H".repeat(75) + "L".repeat(123));
        assertThat(steps()).containsOnly(FRAME_TICKS);
        assertClockRunsEvenly();
        assertThat(box.meter.take(nowMs).lossPpm()).isZero();
    }

    @Test
    void aMoveTakesAKeyFrameThatCameJustBeforeTheAssignment() {
        play(send(Broadcast.lettered('H', START).later(200)));
        TierCache low = send(Broadcast.lettered('L', START));
        runUntil(3_100);
        play(low);
        runUntil(9_000);

        assertThat(letters()).isEqualTo("H".repeat(75) + "L".repeat(123));
    }

    @Test
    void aFrameIsSpreadOverTheTimeThatItTookToCome() {
        List<Broadcast.Datagram> all = Broadcast.lettered('H', START).datagrams();
        play(send(new Broadcast(IntStream.range(0, all.size())
                .mapToObj(i -> new Broadcast.Datagram(
                        i * 8_000L / all.size(), all.get(i).bytes()))
                .toList())));
        runUntil(8_000);

        assertThat(bytesByTick.subList(100, 700)).allMatch(bytes -> bytes < 3_000 * 3 / 4);
    }

    @Test
    void aStartTakesTheCachedKeyFrameAndStaysThatFarBehind() {
        TierCache tier = send(Broadcast.lettered('H', START));
        runUntil(2_700);
        play(tier);
        runUntil(2_800);

        assertThat(pictures().get(0).key).isTrue();
        assertThat(pictures().get(0).pts()).isEqualTo(START + 50 * FRAME_TICKS);
        runUntil(6_720);
        assertThat(pictures()).hasSize(100);
    }

    @Test
    void theSlateTakesTheProgramsTracksAndTheDelayDoesNotGrowWithEachParking() {
        ProgramTrack sound = LoopbackHeadEnd.sound(0x81, 0x101, "fin");
        LoopbackHeadEnd head = new LoopbackHeadEnd();
        TierCache tier = send(head.send(START, i -> head.programStep(i, START, 9, "Hs", VIDEO, sound)));
        for (long atMs = 900; atMs < 6_000; atMs += 3_000) {
            runUntil(atMs);
            play(tier);
            runUntil(atMs + 500);
            player.showSlate(Slate.builtIn(), null, nowMs);
        }
        runUntil(6_900);
        play(tier);
        runUntil(8_000);

        assertThat(letters()).matches("H+-{30,}H+-{30,}H+");
        assertThat(steps()).allMatch(step -> step > 0 && step < 15 * FRAME_TICKS);
        assertThat(box.pieces.stream().map(StreamPiece::program).distinct()).hasSize(1);
        assertThat(frames().filter(frame -> frame.track.equals(sound) && frame.bytes.length != 300))
                .isNotEmpty();
        assertClockRunsEvenly();
    }

    @Test
    void anotherPlayerGoesOnUnderTheSameClockAndOnTheSamePids() {
        play(send(Broadcast.lettered('H', START)));
        LoopbackHeadEnd head = new LoopbackHeadEnd();
        ProgramTrack elsewhere = LoopbackHeadEnd.track(VIDEO.type(), 0x200, "");
        TierCache low = send(head.send(0, i -> head.programStep(i, 0, 7, "L", elsewhere)));
        runUntil(3_500);
        player = new PacedPlayer(1, player.position(), nowMs);
        play(low);
        runUntil(3_650);

        assertThat(letters()).matches("H+-?L+");
        assertThat(steps()).allMatch(step -> step > 0 && step < 15 * FRAME_TICKS);
        assertThat(box.pieces.stream().map(StreamPiece::program).distinct()).hasSize(1);
        assertClockRunsEvenly();
    }

    @Test
    void onePlayersShiftDoesNotReachAnothersFrames() {
        TierCache tier = send(Broadcast.lettered('H', START));
        PacedPlayer other = new PacedPlayer(1);
        other.showSlate(Slate.builtIn(), null, 0);
        other.take(new byte[1 << 16], 100);
        runUntil(900);
        other.play(tier, nowMs, nowMs);
        other.take(new byte[1 << 16], nowMs);
        play(tier);
        runUntil(2_000);

        assertThat(pictures().get(0).pts()).isEqualTo(START);
        assertThat(steps()).containsOnly(FRAME_TICKS);
    }

    @Test
    void aSenderWhoseClockStoodStillIsFollowed() {
        Broadcast whole = Broadcast.lettered('H', START);
        List<Broadcast.Datagram> paused =
                new ArrayList<>(whole.between(0, 2_000).datagrams());
        paused.addAll(whole.between(2_000, 8_000).later(900).datagrams());
        play(send(new Broadcast(paused)));
        runUntil(8_000);

        MediaFrame last = pictures().get(pictures().size() - 1);
        ClockReading clock = clocks().get(clocks().size() - 1);
        assertThat(since(last.pts(), clock.ticks())).isLessThan(4 * FRAME_TICKS);
        assertThat(steps()).containsOnly(FRAME_TICKS);
    }

    @ParameterizedTest
    @ValueSource(ints = {-100, 100})
    void aSendersDriftIsFollowedForADayWithoutAJump(int ppm) {
        OutputClock clock = new OutputClock();
        clock.set(0, OutputClock.LEAST_DELAY_MS);
        for (long atMs = 0; atMs < 86_400_000; atMs += 1_000) {
            long ticks = MediaFrame.wrapped(atMs * TICKS_PER_MS * (1_000_000 + ppm) / 1_000_000);
            assertThat(clock.follow(ticks, atMs) || clock.takeJump()).isFalse();
            assertThat(clock.timeOf(ticks, atMs) - atMs).isBetween(100L, 2_700L);
        }
    }

    @Test
    void garbledPacketsDoNotStopIt() {
        Random random = new Random(1);
        for (int trial = 0; trial < 30; trial++) {
            Broadcast garbled = Broadcast.lettered('L', START);
            for (Broadcast.Datagram datagram : garbled.between(1_500, 4_000).datagrams()) {
                for (int i = 0; i < trial; i++) {
                    datagram.bytes()[188 * random.nextInt(7) + random.nextInt(1, 30)] = (byte) random.nextInt();
                }
            }
            onAir.clear();
            player = new PacedPlayer(1);
            play(send(garbled.later(nowMs)));
            runUntil(nowMs + 7_000);
            box.pieces.clear();
            runUntil(nowMs + 7_000);

            assertThat(letters()).endsWith("L".repeat(20));
        }
    }

    @Test
    void theClockStaysWithinThirtyInAMillionWhateverStepsItsDelayTakes() {
        OutputClock clock = new OutputClock();
        clock.set(0, 0);
        for (long fromMs = 0; fromMs < 3_600_000; fromMs += 10_000) {
            long before = clock.ticksAt(fromMs);
            long delayMs = 50 - fromMs / 600_000 * 20;
            for (long atMs = fromMs; atMs < fromMs + 10_000; atMs += 40) {
                assertThat(clock.follow((atMs + delayMs) * TICKS_PER_MS, atMs)).isFalse();
            }
            assertThat(since(before, clock.ticksAt(fromMs))).isBetween(-28L, 28L);
        }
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
        byte[] sent = new byte[300 * TsPackets.BYTES];
        for (; nowMs < endMs; nowMs += 10) {
            onAir.forEach((cache, broadcast) -> broadcast
                    .between(nowMs, nowMs + 10)
                    .datagrams()
                    .forEach(each -> cache.onDatagram(each.bytes(), each.bytes().length, nowMs, TierCache.KEEP_MS)));
            int length = player.take(sent, nowMs);
            bytesByTick.add(length);
            if (length > 0) {
                box.onDatagram(sent, length, nowMs);
            }
        }
    }

    private void assertClockRunsEvenly() {
        List<ClockReading> clocks = clocks();
        assertThat(clocks).hasSizeGreaterThan(50);
        for (int i = 1; i < clocks.size(); i++) {
            long passedMs = clocks.get(i).arrivedMs() - clocks.get(i - 1).arrivedMs();
            assertThat(passedMs).isLessThanOrEqualTo(40);
            assertThat(since(clocks.get(i - 1).ticks(), clocks.get(i).ticks()) - passedMs * TICKS_PER_MS)
                    .isBetween(-30L, 30L);
        }
    }

    private List<ClockReading> clocks() {
        return box.pieces.stream()
                .filter(ClockReading.class::isInstance)
                .map(ClockReading.class::cast)
                .toList();
    }

    private Stream<MediaFrame> frames() {
        return box.pieces.stream().filter(MediaFrame.class::isInstance).map(MediaFrame.class::cast);
    }

    private List<MediaFrame> pictures() {
        return frames().filter(MediaFrame::leads).toList();
    }

    /** With a dash for a picture that is not a whole one of a head-end. */
    private String letters() {
        StringBuilder letters = new StringBuilder();
        pictures().forEach(frame -> letters.append(frame.bytes.length == 3_000 ? (char) frame.bytes[2_999] : '-'));
        return letters.toString();
    }

    private List<Long> steps() {
        List<MediaFrame> pictures = pictures();
        return IntStream.range(1, pictures.size())
                .mapToObj(i -> since(pictures.get(i - 1).pts(), pictures.get(i).pts()))
                .toList();
    }
}
