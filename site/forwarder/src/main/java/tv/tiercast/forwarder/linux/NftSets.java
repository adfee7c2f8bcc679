package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.toSet;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.FlowNotes;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;
import tv.tiercast.protocol.WireBytes;

/** Reads an {@link NftTable}, and what its rules have seen. A table that is missing has seen nothing. One thread uses it. */
final class NftSets implements AutoCloseable {
    /** A group that has left the bridge by this port in the last 3 s. */
    record Served(int group, int portIndex) {}

    static final int TABLE_NAME = 1;
    static final int LIST_SET = 2;
    static final int LIST_ELEMENTS = 3;
    static final int LIST_ELEMENT = 1;
    static final int ELEMENT_KEY = 1;
    static final int DATA_VALUE = 1;
    static final int NAME_BYTES = 16;

    private static final int GET_TABLE = 10 << 8 | 1;
    static final int GET_CHAINS = 10 << 8 | 4;
    static final int GET_RULES = 10 << 8 | 7;
    private static final int GET_SET_ELEMENTS = 10 << 8 | 13;
    static final int NFGEN_BYTES = 4;
    static final int RULE_CHAIN = 2;
    private static final int ELEMENT_EXPR = 7;
    private static final int EXPR_DATA = 2;
    private static final int COUNTER_BYTES = 1;
    private static final int COUNTER_PACKETS = 2;

    private final Netlink netlink = new Netlink(Netlink.NETFILTER);
    private final String table;

    NftSets(String bridge) {
        table = NftTable.nameFor(bridge);
    }

    /** As at a boot, or after {@code nft flush ruleset}. */
    boolean isMissing() {
        request(GET_TABLE, 0);
        return netlink.send() != 0;
    }

    /** The table, its chains and its rules, in the kernel's words, with the handles that differ for each copy. */
    List<ByteBuffer> definition() {
        return describe("", GET_TABLE, GET_CHAINS, GET_RULES);
    }

    /** As much of the {@link #definition} as tells whose the counters are, and is quick to read. */
    List<ByteBuffer> counting() {
        return describe("entering", GET_TABLE, GET_RULES);
    }

    Set<String> names(String set) {
        return elements(set).stream().map(element -> keyOf(element).text()).collect(toSet());
    }

    /** The indexes of the ports that have spoken IGMP here while they counted as another bridge's. */
    Set<Integer> movedPorts() {
        return elements("moved").stream()
                .map(element -> keyOf(element).number())
                .collect(toSet());
    }

    /** Whether one of those has lately sent a query. */
    boolean isBridgeMisled() {
        return !elements("misled").isEmpty();
    }

    Set<Integer> passed() {
        return elements("passed").stream()
                .map(element -> (int) keyOf(element).bigEndian(0, 4))
                .collect(toSet());
    }

    /** One of the {@link EntrySets}. */
    List<Entry> entries(String set) {
        return elements(set).stream()
                .map(NftSets::keyOf)
                .map(key -> new Entry(key.text(), new Flow((int) key.bigEndian(NAME_BYTES, 4), (int)
                        key.bigEndian(NAME_BYTES + 4, 4))))
                .toList();
    }

    Set<Flow> noted(Note note) {
        return FlowNotes.flowsOf(entries(EntrySets.nameOf(note)));
    }

    Map<Flow, Long> receivedBytes() {
        Map<Flow, Long> bytes = new HashMap<>();
        for (NetlinkAttributes element : elements("flows")) {
            NetlinkAttributes key = keyOf(element);
            NetlinkAttributes counter = element.get(ELEMENT_EXPR).get(EXPR_DATA);
            bytes.put(
                    new Flow((int) key.bigEndian(0, 4), (int) key.bigEndian(4, 4)),
                    counter.get(COUNTER_BYTES).bigEndian(0, 8)
                            + WireBytes.ETHERNET * counter.get(COUNTER_PACKETS).bigEndian(0, 8));
        }
        return bytes;
    }

    Set<Served> served() {
        Set<Served> served = new HashSet<>();
        for (NetlinkAttributes element : elements("served")) {
            NetlinkAttributes key = keyOf(element);
            served.add(new Served((int) key.bigEndian(0, 4), key.after(4).number()));
        }
        return served;
    }

    /** The kernel remembers it, and goes on listening while no forwarder runs. */
    IgmpVersion upstreamVersion() {
        for (IgmpVersion version : List.of(IgmpVersion.V2, IgmpVersion.V3)) {
            if (!elements("queried_" + version).isEmpty()) {
                return version;
            }
        }
        return IgmpVersion.UNKNOWN;
    }

    @Override
    public void close() {
        netlink.close();
    }

    /** @param chain the only one whose rules are wanted, or empty for all */
    private List<ByteBuffer> describe(String chain, int... types) {
        List<ByteBuffer> parts = new ArrayList<>();
        for (int type : types) {
            request(type, type == GET_TABLE ? 0 : Netlink.DUMP);
            if (type == GET_RULES && !chain.isEmpty()) {
                netlink.put(RULE_CHAIN, chain);
            }
            netlink.send(answer -> {
                NetlinkAttributes part = new NetlinkAttributes(answer).after(NFGEN_BYTES);
                if (part.get(TABLE_NAME).text().equals(table)) {
                    parts.add(part.bytes());
                }
            });
        }
        return parts;
    }

    private static NetlinkAttributes keyOf(NetlinkAttributes element) {
        return element.get(ELEMENT_KEY).get(DATA_VALUE);
    }

    /** Every caller bears a reading that misses some, which a set that is growing can give without any error. */
    private List<NetlinkAttributes> elements(String set) {
        List<NetlinkAttributes> elements = new ArrayList<>();
        request(GET_SET_ELEMENTS, Netlink.DUMP);
        netlink.put(LIST_SET, set);
        netlink.send(answer -> elements.addAll(new NetlinkAttributes(answer)
                .after(NFGEN_BYTES)
                .get(LIST_ELEMENTS)
                .all(LIST_ELEMENT)));
        return elements;
    }

    private void request(int type, int flags) {
        netlink.request(type, flags).put(new byte[] {Netlink.AF_BRIDGE, 0, 0, 0});
        netlink.put(TABLE_NAME, table);
    }
}
