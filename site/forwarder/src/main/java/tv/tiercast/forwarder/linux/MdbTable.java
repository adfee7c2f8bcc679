package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.toSet;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.runtime.OperationFailedException;

/** The IPv4 entries in a bridge's multicast table, which {@code bridge mdb} shows. One thread uses it. */
final class MdbTable implements AutoCloseable {
    private static final int RTM_NEWMDB = 84;
    private static final int RTM_DELMDB = 85;
    private static final int RTM_GETMDB = 86;
    private static final int PORT_MESSAGE_BYTES = 8;
    private static final int SET_ENTRY = 1;
    private static final int SET_ENTRY_ATTRS = 2;
    private static final int SET_SOURCE = 1;
    private static final int MDB = 1;
    private static final int MDB_ENTRY = 1;
    private static final int ENTRY_INFO = 1;
    private static final int ENTRY_BYTES = 28;
    private static final int ENTRY_SOURCE = 4;
    private static final byte PERMANENT = 1;
    /** A switch chip has taken the entry over. */
    private static final int OFFLOAD = 1;
    /** The kernel's own copy of an any-source entry, beside a source-specific one. */
    private static final int STAR_EXCL = 4;

    private static final int ETH_P_IP = 0x800;
    private static final byte[] REST_OF_IPV4_ENTRY = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ETH_P_IP >> 8, 0, 0, 0};

    private static final class Listing {
        final Set<Entry> all = new HashSet<>();
        final Set<Entry> copies = new HashSet<>();
        final Set<Entry> fleeting = new HashSet<>();
        final Set<String> offloadedPorts = new TreeSet<>();

        void add(NetlinkAttributes info, BridgeSurvey bridge) {
            String port = bridge.ports().inverse().get(info.number());
            if (port == null || info.bigEndian(24, 2) != ETH_P_IP) {
                return;
            }
            int source = (int) info.after(ENTRY_BYTES).get(ENTRY_SOURCE).bigEndian(0, 4);
            Entry entry = new Entry(port, new Flow((int) info.bigEndian(8, 4), source));
            boolean isCopy = (info.bytes().get(5) & STAR_EXCL) != 0;
            all.add(entry);
            if ((info.bytes().get(5) & OFFLOAD) != 0) {
                offloadedPorts.add(port);
            }
            if (isCopy) {
                copies.add(entry);
            }
            if (isCopy || info.bytes().get(4) != PERMANENT) {
                fleeting.add(entry);
            }
        }
    }

    private final Netlink netlink;

    /** The groups that have source-specific entries, beside which the kernel makes copies. */
    private final Set<Integer> groupsWithSources = new HashSet<>();

    private Set<Entry> copies = Set.of();
    private Set<Entry> fleeting = Set.of();
    private List<String> offloadedPorts = List.of();

    MdbTable() {
        this(new Netlink(Netlink.ROUTE));
    }

    MdbTable(Netlink netlink) {
        this.netlink = netlink;
    }

    /**
     * Leaves out a copy only while its port has the any-source entry that it stands for.
     *
     * @throws OperationFailedException if the kernel does not give the whole table
     */
    Set<Entry> read(BridgeSurvey bridge) {
        Listing found = new Listing();
        request(RTM_GETMDB, Netlink.DUMP, 0);
        int errno = netlink.send(answer -> {
            if (answer.getInt(4) == bridge.bridgeIndex()) {
                new NetlinkAttributes(answer)
                        .after(PORT_MESSAGE_BYTES).get(MDB).all(MDB_ENTRY).stream()
                                .flatMap(group -> group.all(ENTRY_INFO).stream())
                                .forEach(info -> found.add(info, bridge));
            }
        });
        if (errno != 0) {
            throw new OperationFailedException("the kernel did not list all entries (errno " + errno + ")");
        }
        copies = found.copies;
        fleeting = found.fleeting;
        offloadedPorts = List.copyOf(found.offloadedPorts);
        groupsWithSources.clear();
        found.all.forEach(this::noteSource);
        found.all.removeAll(copies.stream()
                .filter(copy -> found.all.contains(anySourceOf(copy)))
                .collect(toSet()));
        return found.all;
    }

    /** The kernel's own entries at the last reading: its copies, and those that a line's IGMP made, which expire. */
    Set<Entry> fleeting() {
        return fleeting;
    }

    /** Those for which a switch chip held an entry at the last reading. */
    List<String> offloadedPorts() {
        return offloadedPorts;
    }

    /** Errors are not reported: reading the table shows what failed, whatever the cause. */
    void change(BridgeSurvey bridge, List<Entry> add, List<Entry> remove) {
        for (Entry entry : add) {
            if (fleeting.contains(entry)) {
                write(RTM_DELMDB, 0, bridge, entry); // before Linux 6.2, nothing is replaced
            }
            write(RTM_NEWMDB, Netlink.CREATE_OR_REPLACE, bridge, entry);
            noteSource(entry);
        }
        for (Entry entry : remove) {
            write(RTM_DELMDB, 0, bridge, entry);
        }
        netlink.send();
        removeCopiesOf(bridge, remove);
    }

    @Override
    public void close() {
        netlink.close();
    }

    /** The kernel's copies outlive their any-source entries, and would go on bringing the group. */
    private void removeCopiesOf(BridgeSurvey bridge, List<Entry> removed) {
        Set<Entry> copied = removed.stream()
                .filter(entry -> entry.flow().source() == 0
                        && groupsWithSources.contains(entry.flow().group()))
                .collect(toSet());
        if (!copied.isEmpty()) {
            try {
                read(bridge);
            } catch (OperationFailedException e) {
                return; // the next whole reading shows them
            }
            copies.stream()
                    .filter(copy -> copied.contains(anySourceOf(copy)))
                    .forEach(copy -> write(RTM_DELMDB, 0, bridge, copy));
            netlink.send();
        }
    }

    private void noteSource(Entry entry) {
        if (entry.flow().source() != 0) {
            groupsWithSources.add(entry.flow().group());
        }
    }

    private static Entry anySourceOf(Entry entry) {
        return new Entry(entry.port(), entry.flow().fromAnySource());
    }

    private void write(int type, int flags, BridgeSurvey bridge, Entry entry) {
        Integer port = bridge.ports().get(entry.port());
        if (port == null) {
            return;
        }
        ByteBuffer out = request(type, flags, bridge.bridgeIndex());
        int at = netlink.begin(SET_ENTRY);
        out.putInt(port).put(PERMANENT).put((byte) 0).putShort((short) 0);
        out.put(Ints.toByteArray(entry.flow().group())).put(REST_OF_IPV4_ENTRY);
        netlink.end(at);
        if (entry.flow().source() != 0) {
            at = netlink.beginNest(SET_ENTRY_ATTRS);
            netlink.put(SET_SOURCE, Ints.toByteArray(entry.flow().source()));
            netlink.end(at);
        }
        if (netlink.isFull()) {
            netlink.send();
        }
    }

    private ByteBuffer request(int type, int flags, int bridgeIndex) {
        return netlink.request(type, flags)
                .put((byte) Netlink.AF_BRIDGE)
                .put((byte) 0)
                .putShort((short) 0)
                .putInt(bridgeIndex);
    }
}
