package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import tv.tiercast.protocol.ledger.SiteTiers;

/**
 * A ledger's groups, each a (channel, kbps) with at least one member. A group's id is good until the
 * ledger next changes. The parked viewers of a channel form its group of 0 kbit/s.
 */
public final class Groups {
    private static final int NONE = Ledger.NONE;

    // One row of ints per group, so that a group costs one cache line and no object.
    private static final int CHANNEL = 0;
    private static final int KBPS = 1;
    private static final int NEXT = 2;
    private static final int FIRST_MEMBER = 3;
    private static final int SOURCE = 4;
    private static final int MEMBERS_BY_RANK = 5;
    private static final int WIDTH = MEMBERS_BY_RANK + Priorities.COUNT;

    private final Int2IntOpenHashMap firstOfChannel;
    private int[] rows = new int[8 * WIDTH];
    private long[] addresses = new long[8];
    private int limit;
    private int firstFree = NONE;
    private int carried;
    private long loadKbps;
    private long ratesKbps;
    private Charges charges = Charges.NONE;

    Groups() {
        firstOfChannel = new Int2IntOpenHashMap();
        firstOfChannel.defaultReturnValue(NONE);
    }

    Groups(Groups original) {
        firstOfChannel = original.firstOfChannel.clone();
        rows = original.rows.clone();
        addresses = original.addresses.clone();
        limit = original.limit;
        firstFree = original.firstFree;
        carried = original.carried;
        loadKbps = original.loadKbps;
        ratesKbps = original.ratesKbps;
        charges = original.charges;
    }

    /** Ids are below this; skip those that are not {@link #isOpen}. */
    public int limit() {
        return limit;
    }

    public boolean isOpen(int group) {
        return channel(group) != 0;
    }

    /** The number of groups on the uplink, so without the slate. */
    public int carried() {
        return carried;
    }

    /** The same for one channel. */
    public int carried(int channel) {
        int count = 0;
        for (int group = first(channel); group != Ledger.NONE; group = next(group)) {
            count += kbps(group) > 0 ? 1 : 0;
        }
        return count;
    }

    /** The watched channels, in rising order. */
    public int[] channels() {
        BitSet watched = new BitSet();
        for (int group = 0; group < limit; group++) {
            watched.set(channel(group));
        }
        int[] channels = new int[firstOfChannel.size()];
        for (int i = 0, channel = 0; i < channels.length; i++) {
            channel = watched.nextSetBit(channel + 1);
            channels[i] = channel;
        }
        return channels;
    }

    /** The channel's group of lowest rate, or {@link Ledger#NONE}. */
    public int first(int channel) {
        return firstOfChannel.get(channel);
    }

    /** The same channel's group of next higher rate, or {@link Ledger#NONE}. */
    public int next(int group) {
        return rows[group * WIDTH + NEXT];
    }

    /** The group, or {@link Ledger#NONE} if it has no members. */
    public int find(int channel, int kbps) {
        int group = first(channel);
        while (group != NONE && kbps(group) != kbps) {
            group = next(group);
        }
        return group;
    }

    public int channel(int group) {
        return rows[group * WIDTH + CHANNEL];
    }

    public int kbps(int group) {
        return rows[group * WIDTH + KBPS];
    }

    public long address(int group) {
        return addresses[group];
    }

    /** The IPv4 address of a source-specific group's sender, or 0. */
    public int source(int group) {
        return rows[group * WIDTH + SOURCE];
    }

    public int members(int group) {
        int members = 0;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            members += members(group, rank);
        }
        return members;
    }

    public int members(int group, int rank) {
        return rows[group * WIDTH + MEMBERS_BY_RANK + rank];
    }

    /** The rank of the highest-priority member. */
    public int topRank(int group) {
        int rank = 0;
        while (rank < Priorities.COUNT - 1 && members(group, rank) == 0) {
            rank++;
        }
        return rank;
    }

    /** A slot; {@link Ledger#nextMember} gives the others. */
    public int firstMember(int group) {
        return rows[group * WIDTH + FIRST_MEMBER];
    }

    long loadKbps() {
        return loadKbps;
    }

    /** What these groups would cost under other charges. */
    public long loadKbps(Charges others) {
        return ratesKbps + others.extraKbps((channel, kbps) -> find(channel, kbps) != NONE);
    }

    public Charges charges() {
        return charges;
    }

    void charge(SiteTiers tiers) {
        charges = charges.updatedTo(tiers);
        loadKbps = loadKbps(charges);
    }

    void setFirstMember(int group, int slot) {
        rows[group * WIDTH + FIRST_MEMBER] = slot;
    }

    /** Counts a member in, opening the group if need be. */
    int enter(int channel, int kbps, long address, int source, int rank) {
        int before = NONE;
        int group = first(channel);
        while (group != NONE && kbps(group) < kbps) {
            before = group;
            group = next(group);
        }
        if (group == NONE || kbps(group) != kbps) {
            group = open(channel, kbps, group);
            link(channel, before, group);
        }
        addresses[group] = address;
        rows[group * WIDTH + SOURCE] = source;
        rows[group * WIDTH + MEMBERS_BY_RANK + rank]++;
        return group;
    }

    /** Counts out a member that is already off the group's list, and closes the group after its last. */
    void leave(int group, int rank) {
        rows[group * WIDTH + MEMBERS_BY_RANK + rank]--;
        if (firstMember(group) != NONE) {
            return;
        }
        int before = NONE;
        for (int other = first(channel(group)); other != group; other = next(other)) {
            before = other;
        }
        link(channel(group), before, next(group));
        loadKbps -= charges.costKbps(channel(group), kbps(group));
        ratesKbps -= kbps(group);
        carried -= Integer.signum(kbps(group));
        rows[group * WIDTH + CHANNEL] = 0;
        rows[group * WIDTH + NEXT] = firstFree;
        firstFree = group;
    }

    private int open(int channel, int kbps, int next) {
        int group = firstFree;
        if (group != NONE) {
            firstFree = next(group);
        } else {
            group = limit++;
            if (group == addresses.length) {
                addresses = Arrays.copyOf(addresses, group + group / 2);
                rows = Arrays.copyOf(rows, addresses.length * WIDTH);
            }
        }
        rows[group * WIDTH + CHANNEL] = channel;
        rows[group * WIDTH + KBPS] = kbps;
        rows[group * WIDTH + NEXT] = next;
        setFirstMember(group, NONE);
        loadKbps += charges.costKbps(channel, kbps);
        ratesKbps += kbps;
        carried += Integer.signum(kbps);
        return group;
    }

    private void link(int channel, int before, int group) {
        if (before != NONE) {
            rows[before * WIDTH + NEXT] = group;
        } else if (group != NONE) {
            firstOfChannel.put(channel, group);
        } else {
            firstOfChannel.remove(channel);
        }
    }

    int prefetch() {
        return Prefetch.of(rows) + Prefetch.of(addresses);
    }

    int[] copyRates() {
        int[] channelThenKbps = new int[2 * limit];
        for (int group = 0; group < limit; group++) {
            channelThenKbps[2 * group] = channel(group);
            channelThenKbps[2 * group + 1] = kbps(group);
        }
        return channelThenKbps;
    }

    int[] copySources() {
        int[] sources = new int[limit];
        Arrays.setAll(sources, group -> isOpen(group) ? source(group) : 0);
        return sources;
    }

    long[] copyAddresses() {
        return Arrays.copyOf(addresses, limit);
    }
}
