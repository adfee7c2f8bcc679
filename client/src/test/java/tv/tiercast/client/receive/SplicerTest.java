package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.FRAME_TICKS;
import static tv.tiercast.client.receive.LoopbackHeadEnd.letters;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.receive.Broadcast.Datagram;
import tv.tiercast.client.receive.StreamPiece.ClockReading;

class SplicerTest {
    /** The 33 bits of a timestamp run out at about the splice. */
    private static final long START = (1L << 33) - 74 * FRAME_TICKS;

    private final Broadcast high = Broadcast.lettered('H', START);
    private final Broadcast low = Broadcast.lettered('L', START);

    @ParameterizedTest
    @ValueSource(ints = {-300, -40, 0, 40, 300})
    void anOverlapLosesNoFrameWhicheverTierIsAhead(int lagMs) {
        List<MediaFrame> played = framesOf(high.later(300).splicedTo(low.later(300 + lagMs), 2800));

        assertThat(letters(played)).isEqualTo("H".repeat(75) + "L".repeat(125));
        assertThat(steps(played)).containsOnly(FRAME_TICKS);
    }

    @Test
    void aSwapFreezesOnTheLastWholeFrameUntilAKeyFrame() {
        List<MediaFrame> played = framesOf(high.between(0, 2500).splicedTo(low, 2500));

        assertThat(letters(played)).matches("H{62,63}L{125}");
        assertThat(played).allMatch(frame -> frame.bytes.length == 3000);
        assertThat(played.get(played.size() - 125).pts()).isEqualTo(MediaFrame.wrapped(START + 75 * FRAME_TICKS));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1_000_000, 1_000_000})
    void anotherChannelIsPutOnTheSameTimeLine(long offset) {
        Broadcast other = Broadcast.lettered('X', START + offset);

        List<MediaFrame> played = framesOf(high.between(0, 2500).changedTo(other, 2500));

        assertThat(letters(played)).matches("H+X{125}");
        assertThat(steps(played)).allMatch(step -> step > 0 && step <= 16 * FRAME_TICKS);
    }

    @Test
    void anEncoderThatRestartsDoesNotTurnTimeBack() {
        List<Datagram> restarted = new ArrayList<>(low.between(0, 4000).datagrams());
        restarted.addAll(low.later(4000).datagrams());

        List<MediaFrame> played = framesOf(high.splicedTo(new Broadcast(restarted), 500));

        assertThat(played.size()).isGreaterThan(220);
        assertThat(steps(played)).allMatch(step -> step > 0 && step <= 4 * FRAME_TICKS);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1_000_000, 1_000_000})
    void theClockFollowsAJumpOfTheSendersTime(long offset) {
        List<Datagram> jumping = new ArrayList<>(low.between(0, 4000).datagrams());
        jumping.addAll(Broadcast.lettered('L', START + offset).later(4000).datagrams());

        List<ClockReading> clock = LoopbackHeadEnd.piecesOf(new Broadcast(jumping).played(), ClockReading.class);

        assertThat(clock.size()).isGreaterThan(215);
        for (int i = 1; i < clock.size(); i++) {
            assertThat(MediaFrame.since(clock.get(i - 1).ticks(), clock.get(i).ticks()))
                    .isBetween(1L, 6 * FRAME_TICKS);
        }
    }

    @Test
    void aGroupThatNeverSendsLeavesTheOldOnePlaying() {
        assertThat(letters(framesOf(high.splicedTo(low.between(0, 0), 2500)))).isEqualTo("H".repeat(199));
    }

    @Test
    void garbledPacketsDoNotStopIt() {
        Random random = new Random(1);
        for (int trial = 0; trial < 30; trial++) {
            Broadcast garbled = Broadcast.lettered('L', START);
            for (Datagram datagram : garbled.between(0, 5000).datagrams()) {
                for (int i = 0; i < trial; i++) {
                    datagram.bytes()[188 * random.nextInt(7) + random.nextInt(1, 30)] = (byte) random.nextInt();
                }
            }
            assertThat(letters(framesOf(high.splicedTo(garbled, 1500)))).endsWith("L".repeat(25));
        }
    }

    private static List<MediaFrame> framesOf(byte[] stream) {
        return LoopbackHeadEnd.piecesOf(stream, MediaFrame.class);
    }

    private static List<Long> steps(List<MediaFrame> frames) {
        List<Long> steps = new ArrayList<>();
        for (int i = 1; i < frames.size(); i++) {
            steps.add(MediaFrame.since(frames.get(i - 1).pts(), frames.get(i).pts()));
        }
        return steps;
    }
}
