package tv.tiercast.client.receive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import tv.tiercast.protocol.ts.TsPackets;

/** Gathers the sections of tables on one PID. A packet may hold several, and a section may span packets. */
final class Sections {
    private static final int PREFIX_BYTES = 3;
    private static final int HEADER_BYTES = 8;
    private static final int CRC_BYTES = 4;
    private static final byte STUFFING = (byte) 0xFF;

    private final ByteBuffer open = ByteBuffer.allocate(PREFIX_BYTES + 0xFFF);

    /** Returns the sections that end in this packet and have the right checksum. */
    List<byte[]> onPacket(byte[] data, int at) {
        List<byte[]> whole = new ArrayList<>();
        int from = TsPackets.payloadAt(data, at);
        int end = at + TsPackets.BYTES;
        int firstNew = end;
        if (TsPackets.startsUnit(data, at)) {
            firstNew = from + 1 + (data[from] & 0xFF);
            from++;
        }
        for (int i = from; i < end; i++) {
            if (i == firstNew) {
                open.clear();
            }
            if (open.position() == 0 && i >= firstNew && data[i] == STUFFING) {
                break;
            } else if (open.position() > 0 || i >= firstNew) {
                add(data[i], whole);
            }
        }
        return whole;
    }

    /** A table of one section. {@code subject} is the number of its program, or of its stream. */
    static byte[] table(int id, int subject, int version, byte[] body) {
        ByteBuffer table = ByteBuffer.allocate(HEADER_BYTES + body.length + CRC_BYTES);
        table.put((byte) id).putShort((short) (0xB000 | (table.capacity() - PREFIX_BYTES)));
        table.putShort((short) subject).put((byte) (0xC1 | (version & 0x1F) << 1));
        return sealed(table.putShort((short) 0).put(body).array());
    }

    /** Writes the checksum into a section's last bytes. */
    static byte[] sealed(byte[] section) {
        int at = section.length - CRC_BYTES;
        return ByteBuffer.wrap(section).putInt(at, crc(section, at)).array();
    }

    /** Whether it is of this table, and in force already. */
    static boolean isCurrent(byte[] section, int id) {
        return section[0] == id && (section[5] & 1) != 0;
    }

    static int subjectOf(byte[] section) {
        return ByteBuffer.wrap(section).getChar(PREFIX_BYTES);
    }

    static ByteBuffer bodyOf(byte[] section) {
        return ByteBuffer.wrap(section, HEADER_BYTES, section.length - HEADER_BYTES - CRC_BYTES);
    }

    private void add(byte next, List<byte[]> whole) {
        int length = open.put(next).position();
        if (length >= PREFIX_BYTES && length == PREFIX_BYTES + (open.getShort(1) & 0xFFF)) {
            if (length >= HEADER_BYTES + CRC_BYTES && crc(open.array(), length) == 0) {
                whole.add(Arrays.copyOf(open.array(), length));
            }
            open.clear();
        }
    }

    /** CRC-32/MPEG-2, whose bits run the other way from those of {@link CRC32}. */
    private static int crc(byte[] bytes, int length) {
        CRC32 mirror = new CRC32();
        for (int i = 0; i < length; i++) {
            mirror.update(Integer.reverse(bytes[i]) >>> 24);
        }
        return ~Integer.reverse((int) mirror.getValue());
    }
}
