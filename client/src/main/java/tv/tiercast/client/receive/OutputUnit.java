package tv.tiercast.client.receive;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * A frame, a section or some packets on their way out. Many outputs may share its bytes.
 *
 * @param header a copy of a frame's first bytes, whose timestamps replace the frame's own
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
record OutputUnit(int pid, Kind kind, byte[] bytes, byte @Nullable [] header) {
    static final int PAYLOAD_BYTES = TsPackets.BYTES - 4;

    enum Kind {
        PLAIN,
        /** Its first packet has the random access indicator. */
        KEY,
        /** It is in packets already, each with a payload. */
        PACKETS
    }

    static int packetsFor(int bytes) {
        return (bytes + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES;
    }

    int packets() {
        return kind == Kind.PACKETS ? bytes.length / TsPackets.BYTES : packetsFor(markBytes() + bytes.length);
    }

    /** What the first packet's adaptation field needs at least. */
    int markBytes() {
        return kind == Kind.KEY ? 2 : 0;
    }
}
