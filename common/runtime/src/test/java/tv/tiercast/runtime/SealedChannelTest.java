package tv.tiercast.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SealedChannelTest {
    private static final byte[] FRAME = "a secret frame".getBytes(ISO_8859_1);

    private final SealedChannel near = new SealedChannel(7, sealer(1), sealer(2));
    private final SealedChannel far = new SealedChannel(7, sealer(2), sealer(1));

    @Test
    void aFrameArrivesHiddenAndOnce() {
        byte[] datagram = near.seal(42, FRAME);

        assertThat(new String(datagram, ISO_8859_1)).doesNotContain("secret");
        SealedChannel.Opened opened = open(far, datagram);
        assertThat(opened.frame()).isEqualTo(FRAME);
        assertThat(opened.cookie()).isEqualTo(42);
        assertThat(open(far, datagram)).isNull();
    }

    @Test
    void theLargestFrameFillsADatagram() {
        byte[] datagram = near.seal(0, new byte[SealedChannel.MAX_FRAME_BYTES]);

        assertThat(datagram).hasSize(SealedChannel.MAX_BYTES);
        assertThat(open(far, datagram).frame()).hasSize(SealedChannel.MAX_FRAME_BYTES);
    }

    @Test
    void noChangedOrShortenedCopyPassesOrShutsOutTheOriginal() {
        byte[] datagram = near.seal(0, FRAME);

        for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
            byte[] changed = datagram.clone();
            changed[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(open(far, changed)).isNull();
        }
        for (int length = 0; length < datagram.length; length++) {
            assertThat(far.open(datagram.clone(), length)).isNull();
        }
        assertThat(open(far, datagram)).isNotNull();
    }

    @Test
    void aDatagramCannotBeTurnedBackOrOpenedUnderOtherKeys() {
        byte[] datagram = near.seal(0, FRAME);

        assertThat(open(near, datagram)).isNull();
        assertThat(open(new SealedChannel(7, sealer(4), sealer(3)), datagram)).isNull();
    }

    @Test
    void itTellsWhatWasSkippedOrOvertaken() {
        byte[] first = near.seal(0, FRAME);
        near.seal(0, FRAME);

        assertThat(open(far, near.seal(0, FRAME)).skipped()).isEqualTo(2);
        assertThat(open(far, first).skipped()).isNegative();
        assertThat(open(far, near.seal(0, FRAME)).skipped()).isZero();
        SealedChannel.Opened answer = open(near, far.seal(0, FRAME));
        assertThat(answer.seen()).isEqualTo(4);
        assertThat(answer.seenBits()).isEqualTo(0b1011);
    }

    @Test
    void theWindowAdmitsExactlyTheUnseenCountersInItsReach() {
        SplittableRandom random = new SplittableRandom(1);
        ReplayWindow window = new ReplayWindow();
        Set<Long> seen = new HashSet<>();
        long newest = 0;
        for (int i = 0; i < 200_000; i++) {
            long counter = newest + random.nextLong(-600, random.nextInt(100) == 0 ? 1_200 : 20);
            boolean expected = counter > 0 && counter > newest - ReplayWindow.SIZE && seen.add(counter);
            assertThat(window.admits(counter)).isEqualTo(expected);
            if (expected) {
                window.take(counter);
                newest = Math.max(newest, counter);
            }
        }
    }

    private static SealedChannel.Opened open(SealedChannel end, byte[] datagram) {
        return end.open(datagram.clone(), datagram.length);
    }

    private static Sealer sealer(int filler) {
        byte[] key = new byte[Sealer.KEY_BYTES];
        Arrays.fill(key, (byte) filler);
        return new AesGcm(key);
    }
}
