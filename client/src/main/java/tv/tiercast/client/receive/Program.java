package tv.tiercast.client.receive;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * What a program map table says of a stream's tracks. The picture comes first, if there is one.
 *
 * @param clockPid where the sender's clock is
 */
record Program(int clockPid, List<Track> tracks) {
    static final int ASSOCIATION_TABLE = 0;
    static final int MAP_TABLE = 2;

    /** MPEG-1, MPEG-2, MPEG-4, H.264, HEVC and VVC. */
    private static final Set<Integer> VIDEO_TYPES = Set.of(0x01, 0x02, 0x10, 0x1B, 0x24, 0x33);

    /** Private sections, data carousels and SCTE 35 carry tables, not frames. */
    private static final Set<Integer> TABLE_TYPES = Set.of(0x05, 0x0A, 0x0B, 0x0C, 0x0D, 0x86);

    private static final int HEADER_BYTES = 8;
    private static final int CRC_BYTES = 4;

    record Track(int type, int pid, ByteBuffer descriptors) {
        boolean isVideo() {
            return VIDEO_TYPES.contains(type);
        }
    }

    /** The PID of the first program's map in an association table, or -1 if the table is not sound. */
    static int mapPidIn(byte[] table) {
        ByteBuffer body = bodyOf(table, ASSOCIATION_TABLE);
        while (body.remaining() >= 4) {
            int number = body.getShort();
            int pid = body.getShort() & 0x1FFF;
            if (number != 0) {
                return pid;
            }
        }
        return -1;
    }

    /** Null if the table is not sound, or names no track. */
    static @Nullable Program parse(byte[] table) {
        ByteBuffer body = bodyOf(table, MAP_TABLE);
        if (body.remaining() < 4) {
            return null;
        }
        int clockPid = body.getShort() & 0x1FFF;
        ByteBuffer unused = descriptors(body);
        List<Track> tracks = new ArrayList<>();
        while (body.remaining() >= 5) {
            tracks.add(new Track(body.get() & 0xFF, body.getShort() & 0x1FFF, descriptors(body)));
        }
        tracks.removeIf(track -> TABLE_TYPES.contains(track.type()));
        tracks.sort(Comparator.comparing(track -> !track.isVideo()));
        return tracks.isEmpty() ? null : new Program(clockPid, List.copyOf(tracks));
    }

    /** A whole table of program 1, with its checksum. */
    static byte[] table(int id, int version, byte[] body) {
        ByteBuffer table = ByteBuffer.allocate(HEADER_BYTES + body.length + CRC_BYTES);
        table.put((byte) id).putShort((short) (0xB000 | (table.capacity() - 3))).putShort((short) 1);
        table.put((byte) (0xC1 | (version & 0x1F) << 1)).putShort((short) 0).put(body);
        return table.putInt(crc(table.array(), table.position())).array();
    }

    /** The body of a map that has these tracks on PIDs from {@code firstPid}, and the clock on the first. */
    byte[] mapBody(int firstPid) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes(ByteBuffer.allocate(4)
                .putShort((short) (0xE000 | firstPid))
                .putShort((short) 0xF000)
                .array());
        for (int i = 0; i < tracks.size(); i++) {
            ByteBuffer descriptors = tracks.get(i).descriptors().duplicate();
            body.writeBytes(ByteBuffer.allocate(5 + descriptors.remaining())
                    .put((byte) tracks.get(i).type())
                    .putShort((short) (0xE000 | (firstPid + i)))
                    .putShort((short) (0xF000 | descriptors.remaining()))
                    .put(descriptors)
                    .array());
        }
        return body.toByteArray();
    }

    /** The track on a PID, or -1. */
    int trackOf(int pid) {
        int track = tracks.size() - 1;
        while (track >= 0 && tracks.get(track).pid() != pid) {
            track--;
        }
        return track;
    }

    /** Empty unless the table is of this kind, in force, and whole. */
    private static ByteBuffer bodyOf(byte[] table, int id) {
        boolean sound = table.length >= HEADER_BYTES + CRC_BYTES
                && table[0] == id
                && (table[5] & 1) != 0
                && crc(table, table.length) == 0;
        return sound
                ? ByteBuffer.wrap(table, HEADER_BYTES, table.length - HEADER_BYTES - CRC_BYTES)
                : ByteBuffer.allocate(0);
    }

    private static ByteBuffer descriptors(ByteBuffer body) {
        int length = Math.min(body.getShort() & 0xFFF, body.remaining());
        ByteBuffer descriptors = body.slice(body.position(), length);
        body.position(body.position() + length);
        return descriptors;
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
