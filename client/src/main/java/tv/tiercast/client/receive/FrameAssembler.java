package tv.tiercast.client.receive;

import java.util.Arrays;
import tv.tiercast.protocol.ts.TsPackets;

/** Gathers the PES packets of one PID. One that never ends is never given out. */
final class FrameAssembler {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    /** Is told of each whole PES packet, whether it came with the random access indicator, and when it began. */
    interface Listener {
        void onFrame(byte[] bytes, boolean marked, long beganMs);
    }

    private final boolean video;
    private final Listener listener;
    private byte[] bytes = new byte[4 * TsPackets.BYTES];
    private boolean open;
    private long beganMs;
    private int length;
    private boolean marked;
    private boolean stuffed;

    FrameAssembler(boolean video, Listener listener) {
        this.video = video;
        this.listener = listener;
    }

    boolean isInsideFrame() {
        return open;
    }

    void onPacket(byte[] data, int at, long nowMs) {
        if (TsPackets.startsUnit(data, at)) {
            finish();
            open = true;
            beganMs = nowMs;
            length = 0;
            marked = TsPackets.isRandomAccess(data, at);
        }
        if (!open) {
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
            open = false;
        }
    }

    /** A picture often states no length, and ends when the next begins. If none will, stuffing shows that it is whole. */
    void flush() {
        if (stuffed || length == statedLength()) {
            finish();
        }
    }

    /** Gives up the frame that is open, as packets, since the rest of it is scrambled. */
    byte[] takeAsPackets(int pid) {
        OutputUnit.Kind kind = marked ? OutputUnit.Kind.KEY : OutputUnit.Kind.PLAIN;
        byte[] packets = open
                ? new Packetizer().packetsOf(new OutputUnit(pid, kind, Arrays.copyOf(bytes, length), null))
                : new byte[0];
        open = false;
        return packets;
    }

    private int statedLength() {
        int stated = !open || length < MediaFrame.PREFIX_BYTES ? 0 : (bytes[4] & 0xFF) << 8 | (bytes[5] & 0xFF);
        return stated == 0 ? Integer.MAX_VALUE : MediaFrame.PREFIX_BYTES + stated;
    }

    /** The next frame begins, so the one that is open is whole. */
    void finish() {
        boolean wasOpen = open;
        open = false;
        if (wasOpen && length >= MediaFrame.PREFIX_BYTES && bytes[0] == 0 && bytes[1] == 0 && bytes[2] == 1) {
            listener.onFrame(Arrays.copyOf(bytes, length), marked, beganMs);
        }
    }
}
