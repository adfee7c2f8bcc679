package tv.tiercast.forwarder.linux;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads qdiscs, classes and filters by netlink. The layouts are those of linux/pkt_sched.h and linux/pkt_cls.h. */
final class KernelTrafficControl implements TrafficControl {
    private static final int RTM_GETQDISC = 38;
    private static final int RTM_GETTCLASS = 42;
    private static final int RTM_GETTFILTER = 46;
    private static final int HEADER_BYTES = 20;
    private static final int KIND = 1;
    private static final int OPTIONS = 2;
    private static final int STATISTICS = 3;
    /** In place of an interface's index, on the filters of a block that several may share. */
    private static final int SHARED_BLOCK = -1;

    private static final int CHAIN = 11;
    private static final int NETEM_FIXED_BYTES = 24;
    private static final int U32_SELECTOR = 5;
    private static final int U32_TERMINAL = 1;
    private static final int U32_FIRST_ROOT_TABLE = 0x800;
    private static final int UDP = 17;
    private static final int ETH_P_ALL = 0x0003;
    private static final int ETH_P_IP = 0x0800;

    /** The attribute in which each kind of filter keeps its actions. */
    private static final Map<String, Integer> ACTIONS =
            Map.of("u32", 7, "matchall", 2, "flower", 3, "basic", 3, "fw", 4, "bpf", 1);

    /** The attribute in which it keeps a policer that was given without the word "action". */
    private static final Map<String, Integer> POLICER = Map.of("u32", 6, "basic", 4, "fw", 2, "bpf", 2);

    record Entry(String kind, int handle, int parent, int info, int chain, NetlinkAttributes options) {
        static Entry of(ByteBuffer message) {
            NetlinkAttributes has = new NetlinkAttributes(message).after(HEADER_BYTES);
            return new Entry(
                    has.get(KIND).text(),
                    message.getInt(8),
                    message.getInt(12),
                    message.getInt(16),
                    has.get(CHAIN).number(),
                    has.get(OPTIONS));
        }
    }

    private final Netlink netlink;

    KernelTrafficControl(Netlink netlink) {
        this.netlink = netlink;
    }

    @Override
    public List<Qdisc> qdiscs(int index) {
        return dump(RTM_GETQDISC, index, 0, KernelTrafficControl::qdisc);
    }

    @Override
    public boolean isUp(int index) {
        AtomicBoolean up = new AtomicBoolean();
        BridgeSurvey.link(netlink, KernelLinks.RTM_GETLINK, 0, 0, index);
        netlink.send(link -> up.set(KernelLinks.isUp(link)));
        return up.get();
    }

    @Override
    public List<HtbClass> htbClasses(int index) {
        return dump(
                RTM_GETTCLASS,
                index,
                0,
                entry -> entry.kind.equals("htb")
                        ? new HtbClass(
                                entry.handle, entry.parent, kbps(entry.options, 1, 8, 6), kbps(entry.options, 1, 20, 7))
                        : null);
    }

    @Override
    public List<Filter> filters(int index, int parent) {
        return dump(RTM_GETTFILTER, index, parent, KernelTrafficControl::filter);
    }

    /** By the interface's index, over all its qdiscs. A parent misses it when its child drops a part of a batch. */
    Map<Integer, Integer> droppedPackets() {
        Map<Integer, Integer> counts = new HashMap<>();
        netlink.request(RTM_GETQDISC, Netlink.DUMP).put(new byte[HEADER_BYTES]);
        netlink.send(answer -> {
            ByteBuffer statistics = new NetlinkAttributes(answer)
                    .after(HEADER_BYTES)
                    .get(STATISTICS)
                    .bytes();
            if (statistics.limit() > 0) {
                counts.merge(answer.getInt(4), statistics.getInt(12), Integer::sum);
            }
        });
        return counts;
    }

    static Qdisc qdisc(Entry entry) {
        NetlinkAttributes options = entry.options;
        long kbps = switch (entry.kind) {
            case "tbf" -> kbps(options, 1, 8, 4);
            case "cake" -> kbps(options, 2, 0, 2);
            case "netem" -> kbps(options.after(NETEM_FIXED_BYTES), 6, 0, 8);
            default -> NO_RATE;
        };
        int minor = entry.kind.equals("htb") ? options.get(2).bytes().getInt(8) : 0;
        return new Qdisc(entry.kind, entry.handle, entry.parent, kbps, entry.handle | minor);
    }

    static @Nullable Filter filter(Entry entry) {
        int protocol = Short.toUnsignedInt(KernelSocket.struct(2)
                .putShort(0, (short) entry.info)
                .order(ByteOrder.BIG_ENDIAN)
                .getShort(0));
        if ((protocol != ETH_P_ALL && protocol != ETH_P_IP) || !mayTakeVideo(entry)) {
            return null;
        }
        FilterActions actions = new FilterActions();
        actions.police(entry.options.get(POLICER.getOrDefault(entry.kind, -1)));
        actions.runAll(entry.options.get(ACTIONS.getOrDefault(entry.kind, -1)));
        return actions.filter(matchesAll(entry));
    }

    /** False for the headings that the kernel lists among the filters, and for a u32 that links or excludes UDP multicast. */
    private static boolean mayTakeVideo(Entry filter) {
        if (!filter.kind.equals("u32")) {
            return filter.handle != 0;
        }
        NetlinkAttributes selector = filter.options.get(U32_SELECTOR);
        boolean may = (selector.bigEndian(0, 1) & U32_TERMINAL) != 0;
        for (int key = 16; key < selector.bytes().limit(); key += 16) {
            long mask = selector.bigEndian(key, 4);
            long value = selector.bigEndian(key + 4, 4);
            boolean inIpHeader = isAlwaysTried(filter) && selector.bytes().getInt(key + 12) == 0;
            may &= !inIpHeader
                    || switch (selector.bytes().getInt(key + 8)) {
                        case 8 -> ((value ^ UDP << 16) & mask & 0x00FF_0000L) == 0;
                        case 16 -> ((value ^ 0xE000_0000L) & mask & 0xF000_0000L) == 0;
                        default -> true;
                    };
        }
        return may;
    }

    /** Other chains, and a u32's own hash tables, are reached only from another filter. */
    private static boolean isAlwaysTried(Entry filter) {
        return filter.chain == 0 && (!filter.kind.equals("u32") || filter.handle >>> 20 >= U32_FIRST_ROOT_TABLE);
    }

    private static boolean matchesAll(Entry filter) {
        if (!isAlwaysTried(filter)) {
            return false;
        }
        if (!filter.kind.equals("u32")) {
            return filter.kind.equals("matchall");
        }
        ByteBuffer selector = filter.options.get(U32_SELECTOR).bytes();
        boolean all = selector.limit() > 0;
        for (int key = 16; key < selector.limit(); key += 16) {
            all &= selector.getInt(key) == 0;
        }
        return all;
    }

    /** A rate is at an offset in one attribute or, if it overflows there, in another. Both are in bytes a second. */
    static long kbps(NetlinkAttributes options, int attribute, int at, int wideAttribute) {
        ByteBuffer wide = options.get(wideAttribute).bytes();
        ByteBuffer narrow = options.get(attribute).bytes();
        long bytesPerS = wide.limit() > 0
                ? wide.getLong(0)
                : narrow.limit() > at ? Integer.toUnsignedLong(narrow.getInt(at)) : 0;
        return bytesPerS == 0 ? NO_RATE : bytesPerS / 125;
    }

    private <T> List<T> dump(int type, int index, int parent, Function<Entry, @Nullable T> reader) {
        List<T> found = new ArrayList<>();
        netlink.request(type, Netlink.DUMP)
                .putInt(0)
                .putInt(index)
                .putInt(0)
                .putInt(parent)
                .putInt(0);
        netlink.send(answer -> {
            T read = answer.getInt(4) == index || answer.getInt(4) == SHARED_BLOCK
                    ? reader.apply(Entry.of(answer))
                    : null;
            if (read != null) {
                found.add(read);
            }
        });
        return found;
    }
}
