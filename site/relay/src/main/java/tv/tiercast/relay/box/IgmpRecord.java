package tv.tiercast.relay.box;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tv.tiercast.forwarder.linux.IgmpPackets;

/**
 * What a host says of one group, in any version of IGMP. Sources are left out, since the relay is a group's only sender.
 *
 * @param joins false if it leaves, or gives up a source
 */
public record IgmpRecord(int host, int group, boolean joins, int version) {
    private static final int HEADER_BYTES = 8;
    private static final int LEAST_IP_BYTES = 20;
    private static final int V1_REPORT = 0x12;
    private static final int V2_REPORT = 0x16;
    private static final int V2_LEAVE = 0x17;
    private static final int V3_REPORT = 0x22;
    private static final int IS_INCLUDE = 1;
    private static final int IS_EXCLUDE = 2;
    private static final int TO_EXCLUDE = 4;
    private static final int BLOCK = 6;

    /** Reads an IP packet. A query gives no record, and neither does a packet that is damaged. */
    public static List<IgmpRecord> allIn(ByteBuffer packet) {
        if (packet.limit() < LEAST_IP_BYTES) {
            return List.of();
        }
        int at = (packet.get(0) & 0xF) * 4;
        int end = packet.getChar(2) & ~1;
        if (end > packet.limit() || end - at < HEADER_BYTES || IgmpPackets.checksum(packet, at, end) != 0) {
            return List.of();
        }
        int host = packet.getInt(12);
        return switch (packet.get(at)) {
            case V1_REPORT -> List.of(new IgmpRecord(host, packet.getInt(at + 4), true, 1));
            case V2_REPORT -> List.of(new IgmpRecord(host, packet.getInt(at + 4), true, 2));
            case V2_LEAVE -> List.of(new IgmpRecord(host, packet.getInt(at + 4), false, 2));
            case V3_REPORT -> ofVersion3(host, packet.slice(at, end - at));
            default -> List.of();
        };
    }

    private static List<IgmpRecord> ofVersion3(int host, ByteBuffer report) {
        List<IgmpRecord> records = new ArrayList<>();
        int at = HEADER_BYTES;
        for (int left = report.getChar(6); left > 0 && at + HEADER_BYTES <= report.limit(); left--) {
            int type = report.get(at);
            int sources = report.getChar(at + 2);
            if (type >= IS_INCLUDE && type <= BLOCK) {
                boolean joins = type == IS_EXCLUDE || type == TO_EXCLUDE || (type != BLOCK && sources > 0);
                records.add(new IgmpRecord(host, report.getInt(at + 4), joins, 3));
            }
            at += HEADER_BYTES + 4 * (sources + (report.get(at + 1) & 0xFF));
        }
        // One report may hold a whole channel change, and the join needs the screen that the leave frees.
        records.sort(Comparator.comparing(IgmpRecord::joins));
        return records;
    }
}
