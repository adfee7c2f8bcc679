package tv.tiercast.protocol.ts;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one datagram of RTCP says of the streams that its sender receives: its reports (RFC 3550), and its NACKs (RFC 4585). */
public record RtcpFeedback(List<Reception> receptions, List<Nack> nacks) {
    /** No more of one datagram's requests are read. */
    public static final int MOST_NUMBERS = 512;

    private static final int SENDER_REPORT = 200;
    private static final int RECEIVER_REPORT = 201;
    private static final int DESCRIPTION = 202;
    private static final int TRANSPORT_FEEDBACK = 205;
    private static final int GENERIC_NACK = 1;
    private static final int VERSION = 0x80;
    private static final int PADDED = 0x20;
    private static final int BLOCK_BYTES = 24;

    /**
     * One report block. Both of the first two are SSRCs.
     *
     * @param lost since the reporter began to receive, before any repair
     * @param highest the 16 bits of the highest number that it has received
     */
    public record Reception(int reporter, int stream, int lost, int highest) {}

    /** Asks for these datagrams of the stream with this SSRC. */
    public record Nack(int stream, List<Integer> numbers) {}

    /** Reads from the buffer's position to its limit. Null if any part is malformed. Parts of other types are skipped. */
    public static @Nullable RtcpFeedback parse(ByteBuffer datagram) {
        RtcpFeedback found = new RtcpFeedback(new ArrayList<>(), new ArrayList<>());
        int at = datagram.position();
        do {
            int left = datagram.limit() - at;
            int bytes = left < 4 ? Integer.MAX_VALUE : 4 + 4 * datagram.getChar(at + 2);
            if (bytes > left || (datagram.get(at) & 0xC0) != VERSION) {
                return null;
            }
            int padding = (datagram.get(at) & PADDED) == 0 ? 0 : datagram.get(at + bytes - 1) & 0xFF;
            if (padding > bytes - 4 || !found.read(datagram.slice(at, bytes - padding))) {
                return null;
            }
            at += bytes;
        } while (at < datagram.limit());
        return found;
    }

    /**
     * The least compound packet that RFC 4585 allows: an empty report, the asker's name, and the request.
     *
     * @param numbers in the order in which they were sent, and at most 256
     */
    public static ByteBuffer request(int asker, int stream, List<Integer> numbers) {
        ByteBuffer out = ByteBuffer.allocate(40 + 4 * numbers.size());
        out.putInt(header(0, RECEIVER_REPORT, 1)).putInt(asker);
        out.putInt(header(1, DESCRIPTION, 4)).putInt(asker).put((byte) 1).put((byte) 8);
        "%08x".formatted(asker).chars().forEach(digit -> out.put((byte) digit));
        int start = out.putShort((short) 0).position();
        out.putInt(0).putInt(asker).putInt(stream);
        for (int i = 0; i < numbers.size(); ) {
            int first = numbers.get(i++);
            int following = 0;
            for (; i < numbers.size() && (char) (numbers.get(i) - first - 1) < 16; i++) {
                following |= 1 << (char) (numbers.get(i) - first - 1);
            }
            out.putShort((short) first).putShort((short) following);
        }
        return out.putInt(start, header(GENERIC_NACK, TRANSPORT_FEEDBACK, (out.position() - start) / 4 - 1))
                .flip();
    }

    private static int header(int count, int type, int words) {
        return (VERSION | count) << 24 | type << 16 | words;
    }

    /** Returns whether the part is well formed. */
    private boolean read(ByteBuffer part) {
        int count = part.get(0) & 0x1F;
        return switch (part.get(1) & 0xFF) {
            case SENDER_REPORT -> readBlocks(part, 28, count);
            case RECEIVER_REPORT -> readBlocks(part, 8, count);
            case TRANSPORT_FEEDBACK -> count != GENERIC_NACK || readNack(part);
            default -> true;
        };
    }

    private boolean readBlocks(ByteBuffer part, int from, int count) {
        int end = from + count * BLOCK_BYTES;
        if (end > part.limit()) {
            return false;
        }
        for (int at = from; at < end; at += BLOCK_BYTES) {
            receptions.add(new Reception(
                    part.getInt(4), part.getInt(at), part.getInt(at + 4) << 8 >> 8, part.getChar(at + 10)));
        }
        return true;
    }

    private boolean readNack(ByteBuffer part) {
        if (part.limit() < 16 || part.limit() % 4 != 0) {
            return false;
        }
        int room = MOST_NUMBERS
                - nacks.stream().mapToInt(earlier -> earlier.numbers.size()).sum();
        List<Integer> numbers = new ArrayList<>();
        for (int at = 12; at < part.limit(); at += 4) {
            for (int named = part.getChar(at + 2) << 1 | 1; named != 0 && numbers.size() < room; named &= named - 1) {
                numbers.add((part.getChar(at) + Integer.numberOfTrailingZeros(named)) & 0xFFFF);
            }
        }
        if (room > 0) {
            nacks.add(new Nack(part.getInt(8), numbers));
        }
        return true;
    }
}
