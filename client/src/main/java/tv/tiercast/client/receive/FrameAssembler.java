package tv.tiercast.client.receive;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsPackets;

/** Gathers the PES packets of one PID. One that never ends is never given out. */
final class FrameAssembler {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    /** Is told of each whole PES packet, and whether it came with the random access indicator. */
    interface Listener {
        void onFrame(byte[] bytes, boolean marked);
    }

    private final boolean video;
    private final Listener listener;
    private byte @Nullable [] bytes;
    private int length;
    private boolean marked;
    private boolean stuffed;

    FrameAssembler(boolean video, Listener listener) {
        this.video = video;
        this.listener = listener;
    }

    boolean isInsideFrame() {
        return bytes != null;
    }

    void onPacket(byte[] data, int at) {
        if (TsPackets.startsUnit(data, at)) {
            finish();
            bytes = new byte[4 * TsPackets.BYTES];
            length = 0;
            marked = TsPackets.isRandomAccess(data, at);
        }
        if (bytes == null) {
            return;
        }
        int from = TsPackets.payloadAt(data, at);
        int added = at + TsPackets.BYTES - from;
        if (length + added > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        System.arraycopy(data, from, bytes, length, added);
        length += added;
        stuffed = TsPackets.isStuffed(data, at);
        // Some multiplexers let a large picture's length wrap, so a picture ends early only if its packet does too.
        if (video ? stuffed && length == statedLength() : length >= statedLength()) {
            finish();
        } else if (length > MAX_FRAME_BYTES) {
            bytes = null;
        }
    }

    /** A picture often states no length, and ends when the next begins. If none will, stuffing shows that it is whole. */
    void flush() {
        if (stuffed || length == statedLength()) {
            finish();
        }
    }

    private int statedLength() {
        int stated = bytes == null || length < MediaFrame.PREFIX_BYTES ? 0 : (bytes[4] & 0xFF) << 8 | (bytes[5] & 0xFF);
        return stated == 0 ? Integer.MAX_VALUE : MediaFrame.PREFIX_BYTES + stated;
    }

    /** The next frame begins, so the one that is open is whole. */
    void finish() {
        byte[] frame = bytes;
        bytes = null;
        if (frame != null && length >= MediaFrame.PREFIX_BYTES && frame[0] == 0 && frame[1] == 0 && frame[2] == 1) {
            listener.onFrame(Arrays.copyOf(frame, length), marked);
        }
    }
}
