package tv.tiercast.simulator;

import static tv.tiercast.runtime.SealedChannel.FRAME_AT;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Sealer;

/** Hides nothing, as a simulated link does not, so that taps can read and rewrite frames. Its tag is its key. */
final class ClearSealer implements Sealer {
    private final byte[] key;

    ClearSealer(byte[] key) {
        this.key = key.clone();
    }

    /** The datagram with its frame edited; null if the edit drops that. An empty frame is left alone. */
    static byte @Nullable [] withFrame(byte[] datagram, Function<byte[], byte @Nullable []> edit) {
        int tagAt = datagram.length - TAG_BYTES;
        if (tagAt == FRAME_AT) {
            return datagram;
        }
        byte[] frame = edit.apply(Arrays.copyOfRange(datagram, FRAME_AT, tagAt));
        return frame == null
                ? null
                : Bytes.concat(
                        Arrays.copyOf(datagram, FRAME_AT), frame, Arrays.copyOfRange(datagram, tagAt, datagram.length));
    }

    @Override
    public void seal(long nonce, byte[] data, int clearBytes, int length) {
        System.arraycopy(key, 0, data, length, TAG_BYTES);
    }

    @Override
    public boolean open(long nonce, byte[] data, int clearBytes, int length) {
        return Arrays.equals(key, 0, TAG_BYTES, data, length - TAG_BYTES, length);
    }
}
