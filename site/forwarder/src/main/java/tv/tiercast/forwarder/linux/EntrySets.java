package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tv.tiercast.forwarder.linux.NftSets.DATA_VALUE;
import static tv.tiercast.forwarder.linux.NftSets.ELEMENT_KEY;
import static tv.tiercast.forwarder.linux.NftSets.LIST_ELEMENT;
import static tv.tiercast.forwarder.linux.NftSets.LIST_ELEMENTS;
import static tv.tiercast.forwarder.linux.NftSets.LIST_SET;
import static tv.tiercast.forwarder.linux.NftSets.NAME_BYTES;
import static tv.tiercast.forwarder.linux.NftSets.TABLE_NAME;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;

/**
 * Writes the sets of an {@link NftTable} that must outlive the forwarder: those by which its rules end handoffs, and the
 * {@link Note}s. A write fails only while the table is missing, and is then repeated. One thread uses it.
 */
final class EntrySets implements AutoCloseable {
    static final String ENDING = "ending";
    static final String ENTERING = "entering";
    /** The ending entries whose time is not up. */
    private static final String OVERLAPPING = "overlapping";

    private static final int BATCH_BEGIN = 16;
    private static final int BATCH_END = 17;
    private static final byte NFTABLES = 10;
    private static final int ADD = NFTABLES << 8 | 12;
    private static final int DELETE = NFTABLES << 8 | 14;
    private static final int CREATE = 0x400;
    private static final int ELEMENT_TIMEOUT = 4;
    /** Less than a tick of the kernel's clock might be rounded to no timeout at all. */
    private static final long SHORTEST_MS = 10;

    private final Netlink netlink = new Netlink(Netlink.NETFILTER);
    private final String table;
    private boolean inBatch;

    EntrySets(String bridge) {
        table = NftTable.nameFor(bridge);
    }

    void arm(Map<Entry, Long> ending, Collection<Entry> entering) {
        ending.forEach((entry, leftUs) -> {
            remove(OVERLAPPING, entry); // older kernels keep an element's first timeout
            if (leftUs > 0) {
                write(ADD, OVERLAPPING, entry, Math.max(SHORTEST_MS, leftUs / 1_000));
            }
            write(ADD, ENDING, entry, 0);
            commitIfFull();
        });
        addAll(ENTERING, entering);
        commit();
    }

    /** A note's set holds flows under the uplink's name. No rule reads it. */
    static String nameOf(Note note) {
        return note.name().toLowerCase(Locale.ROOT);
    }

    /** Adds the entries to one note's set, and removes the others from another's or the same. */
    void note(Note to, Collection<Entry> add, Note from, Collection<Entry> remove) {
        addAll(nameOf(to), add);
        removeAll(nameOf(from), remove);
        commit();
    }

    void disarm(Collection<Entry> ending, Collection<Entry> entering) {
        removeAll(ENDING, ending);
        removeAll(ENTERING, entering);
        commit();
    }

    void disarmAll() {
        request(DELETE, ENDING);
        request(DELETE, ENTERING);
        commit();
    }

    @Override
    public void close() {
        netlink.close();
    }

    private void addAll(String set, Collection<Entry> entries) {
        for (Entry entry : entries) {
            write(ADD, set, entry, 0);
            commitIfFull();
        }
    }

    private void removeAll(String set, Collection<Entry> entries) {
        for (Entry entry : entries) {
            remove(set, entry);
            commitIfFull();
        }
    }

    /** It is added first, since deleting an element that is not there would undo the whole batch. */
    private void remove(String set, Entry entry) {
        write(ADD, set, entry, 0);
        write(DELETE, set, entry, 0);
    }

    private void write(int type, String set, Entry entry, long timeoutMs) {
        byte[] port = entry.port().getBytes(UTF_8);
        if (port.length >= NAME_BYTES) {
            return; // no interface has such a name
        }
        request(type, set);
        int elements = netlink.beginNest(LIST_ELEMENTS);
        int element = netlink.beginNest(LIST_ELEMENT);
        int key = netlink.beginNest(ELEMENT_KEY);
        byte[] value = new byte[NAME_BYTES + 2 * Integer.BYTES];
        ByteBuffer.wrap(value)
                .put(port)
                .position(NAME_BYTES)
                .putInt(entry.flow().group())
                .putInt(entry.flow().source());
        netlink.put(DATA_VALUE, value);
        netlink.end(key);
        if (timeoutMs > 0) {
            netlink.put(ELEMENT_TIMEOUT, Longs.toByteArray(timeoutMs));
        }
        netlink.end(element);
        netlink.end(elements);
    }

    private void request(int type, String set) {
        if (!inBatch) {
            inBatch = true;
            mark(BATCH_BEGIN);
        }
        netlink.request(type, type == ADD ? CREATE : 0).put(new byte[] {Netlink.AF_BRIDGE, 0, 0, 0});
        netlink.put(TABLE_NAME, table);
        netlink.put(LIST_SET, set);
    }

    private void commitIfFull() {
        if (netlink.isFull()) {
            commit();
        }
    }

    private void commit() {
        if (inBatch) {
            inBatch = false;
            mark(BATCH_END);
            netlink.send();
        }
    }

    private void mark(int type) {
        netlink.request(type, 0).put(new byte[] {0, 0, 0, NFTABLES});
    }
}
