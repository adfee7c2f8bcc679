package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Budget;

/**
 * What each link below a site's uplink carries. Each of a group's {@link Copies} costs once on each link that has one of its members behind it. Only the
 * uplink carries a reserved tier in advance, so these links pay for it like any other.
 */
public final class LinkLoads {
    private final LinkTree tree;
    private final Charges charges;

    /** For each link and group: the members whose last link it is, and the links right under it that carry the group. */
    private final Long2IntOpenHashMap takers;

    /** The loads that these differ from, if they are a {@link #preview}. */
    private final @Nullable LinkLoads beneath;

    private final long[] loadsKbps;

    LinkLoads(LinkTree tree, Charges charges) {
        this(tree, charges, new Long2IntOpenHashMap(), null, new long[tree.size()]);
    }

    private LinkLoads(
            LinkTree tree, Charges charges, Long2IntOpenHashMap takers, @Nullable LinkLoads beneath, long[] loadsKbps) {
        this.tree = tree;
        this.charges = charges;
        this.takers = takers;
        this.beneath = beneath;
        this.loadsKbps = loadsKbps;
    }

    LinkLoads copy() {
        return new LinkLoads(tree, charges, takers.clone(), beneath, loadsKbps.clone());
    }

    /** A copy that costs only as much as it is changed. It is good until these loads change. */
    LinkLoads preview(int expectedChanges) {
        return new LinkLoads(tree, charges, new Long2IntOpenHashMap(expectedChanges), this, loadsKbps.clone());
    }

    LinkTree tree() {
        return tree;
    }

    Charges charges() {
        return charges;
    }

    long loadKbps(int link) {
        return loadsKbps[link];
    }

    /** Not of a preview. */
    boolean carries(int link, long copy, int channel, int kbps) {
        return takers.containsKey(key(link, copy, channel, kbps));
    }

    private static long key(int link, long copy, int channel, int kbps) {
        return ((long) link << 48 | Charges.key(channel, kbps)) ^ copy;
    }

    /** Counts a member in with a step of 1, or out with -1. */
    public void count(int lastLink, long copy, int channel, int kbps, int step) {
        for (int link = lastLink; link != LinkTree.UPLINK && kbps > 0; link = tree.parent(link)) {
            long key = key(link, copy, channel, kbps);
            int own = takers.addTo(key, step);
            if (own + step == 0) {
                takers.remove(key);
            }
            int before = own + (beneath == null ? 0 : beneath.takers.get(key));
            if (before > 0 && before + step > 0) {
                return;
            }
            loadsKbps[link] += (long) step * charges.wholeKbps(channel, kbps);
        }
    }

    /** Whether any link between this one and the uplink carries more than its limit. */
    public boolean isOverOnTheWayTo(int lastLink, IntToLongFunction limitKbps) {
        for (int link = lastLink; link != LinkTree.UPLINK; link = tree.parent(link)) {
            if (loadsKbps[link] > limitKbps.applyAsLong(link)) {
                return true;
            }
        }
        return false;
    }

    private boolean isOver(int link, Budget budget) {
        return loadsKbps[link] > Budgets.effectiveKbps(LinkBudgets.of(budget, link));
    }

    /** The first link below the uplink that carries more than it would be allowed, or {@link Ledger#NONE}. */
    int firstOver(Budget budget) {
        for (int link = 1; link < loadsKbps.length; link++) {
            if (isOver(link, budget)) {
                return link;
            }
        }
        return Ledger.NONE;
    }
}
