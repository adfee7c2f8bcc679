package tv.tiercast.client.receive;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.relay.PlayPosition;

/** Makes the units of one transport stream, with its own tables. */
final class Muxer {
    /** A table of the output's own, whose version rises whenever it says something else. */
    private static final class OwnTable {
        byte[] section = {};
        int version = -1;

        void resume(byte[] stated) {
            section = stated;
            version = stated[5] >> 1 & 0x1F;
        }

        void state(int id, int subject, byte[] body) {
            if (!Arrays.equals(section, Sections.table(id, subject, version, body))) {
                section = Sections.table(id, subject, ++version, body);
            }
        }
    }

    private final Outlet outlet;
    private final OwnTable association = new OwnTable();
    private final OwnTable map = new OwnTable();

    Muxer(Outlet outlet) {
        this.outlet = outlet;
    }

    PlayPosition.Builder tables() {
        return PlayPosition.newBuilder()
                .setAssociation(ByteString.copyFrom(association.section))
                .setMap(ByteString.copyFrom(map.section));
    }

    /** Takes over another muxer's {@link #tables}, so that their versions go on. */
    void resume(PlayPosition position) {
        association.resume(position.getAssociation().toByteArray());
        map.resume(position.getMap().toByteArray());
    }

    /** Sets what the tables say, and writes them. */
    void describe(int streamId, int programNumber, byte[] mapBody) {
        ByteBuffer listing = ByteBuffer.allocate(4).putShort((short) programNumber);
        listing.putShort((short) (0xE000 | OutputPids.MAP_PID));
        association.state(TsProgram.ASSOCIATION_TABLE, streamId, listing.array());
        map.state(TsProgram.MAP_TABLE, programNumber, mapBody);
        repeatTables();
    }

    /** The next map has a new version whatever it says, at which a box sets its descrambler up again. */
    void outdateMap() {
        map.section = new byte[0];
    }

    void repeatTables() {
        writeSection(0, association.section);
        writeSection(OutputPids.MAP_PID, map.section);
    }

    void writeSection(int pid, byte[] section) {
        byte[] unit = new byte[OutputUnit.packetsFor(1 + section.length) * OutputUnit.PAYLOAD_BYTES];
        Arrays.fill(unit, 1, unit.length, (byte) 0xFF);
        System.arraycopy(section, 0, unit, 1, section.length);
        writeUnit(pid, unit, false);
    }

    void writeClock(int pid, long ticks) {
        outlet.writeClock(pid, ticks);
    }

    /** Changes only the PID and the counters of packets that have a payload. */
    void writePackets(int pid, byte[] packets) {
        outlet.write(new OutputUnit(pid, OutputUnit.Kind.PACKETS, packets, null));
    }

    void writeUnit(int pid, byte[] unit, boolean key) {
        writeFrame(pid, unit, key, null);
    }

    /** @param header as in {@link OutputUnit} */
    void writeFrame(int pid, byte[] frame, boolean key, byte @Nullable [] header) {
        outlet.write(new OutputUnit(pid, key ? OutputUnit.Kind.KEY : OutputUnit.Kind.PLAIN, frame, header));
    }
}
