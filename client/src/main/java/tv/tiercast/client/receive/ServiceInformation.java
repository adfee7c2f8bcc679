package tv.tiercast.client.receive;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.client.receive.StreamPiece.Opaque;

/** Rewrites DVB's tables of services and events for a tier whose stream and program have other numbers than the output. */
final class ServiceInformation {
    private static final int SERVICES_PID = 0x11;
    private static final int EVENTS_PID = 0x12;
    private static final int SERVICES = 0x42;
    private static final int PRESENT_EVENTS = 0x4E;
    private static final int SCHEDULES = 0x50;
    private static final int SUBJECT_AT = 3;
    private static final int EVENTS_STREAM_AT = 8;
    private static final int FIRST_SERVICE_AT = 11;
    private static final int SERVICE_BYTES = 5;

    private final Map<Integer, Sections> sectionsByPid = new HashMap<>();
    private final int streamId;
    private final int number;

    ServiceInformation(int streamId, int number) {
        this.streamId = streamId;
        this.number = number;
    }

    boolean mustRename(Opaque piece) {
        return (piece.pid() == SERVICES_PID || piece.pid() == EVENTS_PID)
                && (piece.program().streamId() != streamId || piece.program().number() != number);
    }

    /** The sections that end in this packet. */
    List<byte[]> rename(Opaque piece) {
        return sectionsByPid.computeIfAbsent(piece.pid(), pid -> new Sections()).onPacket(piece.packet(), 0).stream()
                .map(section -> renamed(section, piece.program().number()))
                .toList();
    }

    private byte[] renamed(byte[] section, int sent) {
        ByteBuffer fields = ByteBuffer.wrap(section);
        if (section[0] == SERVICES) {
            fields.putShort(SUBJECT_AT, (short) streamId);
            int end = Sections.bodyOf(section).limit();
            for (int at = FIRST_SERVICE_AT;
                    at + SERVICE_BYTES <= end;
                    at += SERVICE_BYTES + (fields.getShort(at + 3) & 0xFFF)) {
                exchange(fields, at, sent);
            }
        } else if (section[0] == PRESENT_EVENTS || (section[0] & 0xF0) == SCHEDULES) {
            exchange(fields, SUBJECT_AT, sent);
            fields.putShort(EVENTS_STREAM_AT, (short) streamId);
        }
        return Sections.sealed(section);
    }

    /** The output's number may be that of another service in the tier's stream, so the two change places. */
    private void exchange(ByteBuffer fields, int at, int sent) {
        int service = fields.getChar(at);
        fields.putShort(at, (short) (service == sent ? number : service == number ? sent : service));
    }
}
