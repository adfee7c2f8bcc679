package tv.tiercast.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One end of a flow of private datagrams between two nodes that have shaken hands on a link. A datagram costs half the
 * packets of TCP, and waits behind no lost one. Each direction has its own key, and counts its nonces.
 *
 * <pre>
 * kind (1) | channel's id (8) | counter (8) | sealed: cookie (8), newest counter opened (8), which of the last 32 (4), frame | tag (16)
 * </pre>
 *
 * Any thread may seal, and one may open.
 */
public final class SealedChannel {
    /** With its headers, it fits the least MTU that IPv6 allows, and so any tunnel. */
    public static final int MAX_BYTES = 1_200;

    public static final byte KIND = 0x23;

    private static final int ID_AT = 1;
    private static final int COUNTER_AT = ID_AT + Long.BYTES;
    private static final int COOKIE_AT = COUNTER_AT + Long.BYTES;
    private static final int SEEN_AT = COOKIE_AT + Long.BYTES;
    private static final int SEEN_BITS_AT = SEEN_AT + Long.BYTES;
    public static final int FRAME_AT = SEEN_BITS_AT + Integer.BYTES;
    private static final int EMPTY_BYTES = FRAME_AT + Sealer.TAG_BYTES;
    public static final int MAX_FRAME_BYTES = MAX_BYTES - EMPTY_BYTES;

    /**
     * What a datagram held.
     *
     * @param seen the newest of our counters that its sender had opened
     * @param seenBits whether it had opened that, in the lowest bit, and each of those before it
     * @param skipped how many were sent between the newest so far and this one; negative if this has been overtaken
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Opened(long cookie, long seen, int seenBits, byte[] frame, long skipped) {}

    private final long id;
    private final Sealer outward;
    private final Sealer inward;
    private final ReplayWindow window = new ReplayWindow();
    private long sent;
    private long seen;
    private int seenBits;

    public SealedChannel(long id, Sealer outward, Sealer inward) {
        this.id = id;
        this.outward = outward;
        this.inward = inward;
    }

    public static boolean isOne(byte[] data, int length) {
        return length >= EMPTY_BYTES && data[0] == KIND;
    }

    /** The channel that such a datagram claims to be of. */
    public static long idOf(byte[] data) {
        return ByteBuffer.wrap(data).getLong(ID_AT);
    }

    public long id() {
        return id;
    }

    /** The counter of the last that it has sealed. */
    public synchronized long sent() {
        return sent;
    }

    public synchronized byte[] seal(long cookie, byte[] frame) {
        byte[] data = new byte[EMPTY_BYTES + frame.length];
        ByteBuffer.wrap(data)
                .put(KIND)
                .putLong(id)
                .putLong(++sent)
                .putLong(cookie)
                .putLong(seen)
                .putInt(seenBits)
                .put(frame);
        outward.seal(sent, data, COOKIE_AT, FRAME_AT + frame.length);
        return data;
    }

    /** Null if it is forged, repeated, very late or of another channel. It overwrites one that names this channel. */
    public @Nullable Opened open(byte[] data, int length) {
        if (!isOne(data, length) || idOf(data) != id) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(data);
        long counter = fields.getLong(COUNTER_AT);
        if (!window.admits(counter) || !inward.open(counter, data, COOKIE_AT, length)) {
            return null;
        }
        byte[] frame = Arrays.copyOfRange(data, FRAME_AT, length - Sealer.TAG_BYTES);
        noteSeen(counter);
        return new Opened(
                fields.getLong(COOKIE_AT),
                fields.getLong(SEEN_AT),
                fields.getInt(SEEN_BITS_AT),
                frame,
                window.take(counter));
    }

    private synchronized void noteSeen(long counter) {
        if (counter > seen) {
            seenBits = counter - seen < Integer.SIZE ? seenBits << (counter - seen) : 0;
            seen = counter;
        }
        seenBits |= seen - counter < Integer.SIZE ? 1 << (seen - counter) : 0;
    }
}
