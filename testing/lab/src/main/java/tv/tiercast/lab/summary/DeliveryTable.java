package tv.tiercast.lab.summary;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;

/** What one site's forwarder delivers, and the uplink that this takes, rebuilt from its Deliveries. */
public final class DeliveryTable {
    private static final Holding NOTHING = Holding.getDefaultInstance();

    private final Long2ObjectOpenHashMap<Holding> holdings = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<int[]> membersByRank = new Long2ObjectOpenHashMap<>();
    private final long[] loadByPrecedenceKbps = new long[Priorities.COUNT];
    private long loadKbps;

    /** Hears of each viewer that a Delivery names or leaves out. Channel 0 stands for no membership. */
    public interface Observer {
        void onHolding(long viewer, Holding before, Holding after);
    }

    /** Whether the viewer's tier changed without its asking for another channel. */
    public static boolean isMove(Holding before, Holding after) {
        return before.getChannel() != 0
                && before.getChannel() == after.getChannel()
                && before.getKbps() != after.getKbps();
    }

    public void apply(Delivery delivery, Observer observer) {
        if (delivery.getWhole()) {
            LongSet absent = new LongOpenHashSet(holdings.keySet());
            delivery.getHoldingsList().forEach(holding -> absent.remove(holding.getViewer()));
            absent.forEach((long viewer) -> replace(viewer, NOTHING, observer));
        }
        for (Holding holding : delivery.getHoldingsList()) {
            replace(holding.getViewer(), holding, observer);
        }
    }

    public Collection<Holding> holdings() {
        return holdings.values();
    }

    /** Each group counts once, and so do the groups that handoffs are leaving. */
    public long loadKbps() {
        return loadKbps;
    }

    /** The load of the groups whose highest-priority member has this rank. */
    public long loadKbps(int precedence) {
        return loadByPrecedenceKbps[precedence];
    }

    /** The rank of a group's highest-priority member. */
    public int precedence(int channel, int kbps) {
        int[] members = membersByRank.get(group(channel, kbps));
        return members == null ? Priorities.COUNT - 1 : topRank(members);
    }

    private void replace(long viewer, Holding after, Observer observer) {
        Holding old = after.getChannel() == 0 ? holdings.remove(viewer) : holdings.put(viewer, after);
        Holding before = old == null ? NOTHING : old;
        count(after, 1);
        count(before, -1);
        observer.onHolding(viewer, before, after);
    }

    private void count(Holding holding, int members) {
        if (holding.getChannel() == 0) {
            return;
        }
        int rank = Priorities.isValid(holding.getPriority())
                ? Priorities.rank(holding.getPriority())
                : Priorities.COUNT - 1;
        count(holding.getChannel(), holding.getKbps(), rank, members);
        for (int i = 0; i < holding.getHandoffKbpsCount(); i++) {
            count(holding.getChannel(), holding.getHandoffKbps(i), rank, members);
        }
    }

    private void count(int channel, int kbps, int rank, int change) {
        long group = group(channel, kbps);
        int[] members = membersByRank.get(group);
        if (members == null) {
            members = new int[Priorities.COUNT];
            membersByRank.put(group, members);
        } else {
            charge(topRank(members), -kbps);
        }
        members[rank] += change;
        int precedence = topRank(members);
        if (precedence == Priorities.COUNT) {
            membersByRank.remove(group);
        } else {
            charge(precedence, kbps);
        }
    }

    private void charge(int precedence, long kbps) {
        loadByPrecedenceKbps[precedence] += kbps;
        loadKbps += kbps;
    }

    private static int topRank(int[] members) {
        int rank = 0;
        while (rank < members.length && members[rank] == 0) {
            rank++;
        }
        return rank;
    }

    private static long group(int channel, int kbps) {
        return (long) channel << Integer.SIZE | kbps;
    }
}
