package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableBiMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** No test machine has a switch chip, so the kernel's answer is written here, after {@code linux/if_bridge.h}. */
class MdbTableTest implements Netlink.Peer {
    private static final int BRIDGE = 5;
    private static final int MDB_FLAGS_OFFLOAD = 1;
    private static final int MDB_FLAGS_FAST_LEAVE = 2;

    private boolean asked;

    @Test
    void aPortWhoseEntryASwitchChipHoldsIsNamed() {
        var ports = ImmutableBiMap.of("p1", 11, "p2", 12, "p3", 13);
        try (MdbTable table = new MdbTable(new Netlink(this))) {
            assertThat(table.read(
                            new BridgeSurvey(BRIDGE, 10, ports, Set.of(), NetlinkAttributes.NONE, Map.of(), List.of())))
                    .hasSize(3);
            assertThat(table.offloadedPorts()).containsExactly("p2");
        }
    }

    @Override
    public void send(ByteBuffer requests) {
        asked = true;
    }

    @Override
    public boolean receive(ByteBuffer into) {
        if (!asked) {
            return false;
        }
        asked = false;
        into.clear();
        putEntry(into, 11, 0);
        putEntry(into, 12, MDB_FLAGS_OFFLOAD);
        putEntry(into, 13, MDB_FLAGS_FAST_LEAVE);
        into.putInt(20)
                .putShort((short) 3)
                .putShort((short) 0)
                .putLong(0)
                .putInt(0)
                .flip(); // NLMSG_DONE
        return true;
    }

    @Override
    public void close() {}

    /** One message, with a {@code br_mdb_entry} for 239.1.1.1 inside three attributes. */
    private static void putEntry(ByteBuffer into, int port, int flags) {
        into.putInt(64).putShort((short) 86).putShort((short) 0).putLong(0);
        into.putInt(0).putInt(BRIDGE);
        for (int length = 40; length >= 32; length -= 4) {
            into.putShort((short) length).putShort((short) 1);
        }
        into.putInt(port).put((byte) 1).put((byte) flags).putShort((short) 0);
        into.put(new byte[] {(byte) 239, 1, 1, 1}).put(new byte[12]).put(new byte[] {8, 0, 0, 0});
    }
}
