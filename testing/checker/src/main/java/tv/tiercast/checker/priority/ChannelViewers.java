package tv.tiercast.checker.priority;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import tv.tiercast.checker.replay.PlayableTiers;

/** The viewers who have a picture of one channel at one site, counted by kind, and what carrying them costs. */
final class ChannelViewers {
    /** A cost that no budget covers, for a plan with too many groups. */
    static final long IMPOSSIBLE = Long.MAX_VALUE / 4;

    private static final class Kind {
        final int priority;
        final int kbps;
        final PlayableTiers menu;
        int viewers;

        Kind(int priority, int kbps, PlayableTiers menu) {
            this.priority = priority;
            this.kbps = kbps;
            this.menu = menu;
        }
    }

    private final List<Kind> kinds = new ArrayList<>(2);
    private final IntUnaryOperator costOfRate;

    ChannelViewers(IntUnaryOperator costOfRate) {
        this.costOfRate = costOfRate;
    }

    void count(int priority, int kbps, PlayableTiers menu, int viewers) {
        int at = 0;
        while (at < kinds.size() && !isKind(kinds.get(at), priority, kbps, menu)) {
            at++;
        }
        if (at == kinds.size()) {
            kinds.add(new Kind(priority, kbps, menu));
        }
        kinds.get(at).viewers += viewers;
        if (kinds.get(at).viewers == 0) {
            kinds.remove(at);
        }
    }

    /**
     * The cost of the cheapest plan in which the squeezed viewers stay or fall. It must be exact: too high a figure would hide a
     * viewer that is passed over, and would also dismiss a claim that fits.
     *
     * @param extraKbps a group that the plan must also carry; 0 for none
     */
    long costKbps(Squeeze squeeze, int extraKbps, int maxGroups) {
        IntArrayList open = new IntArrayList(8);
        long costKbps = costOfRate.applyAsInt(extraKbps);
        if (extraKbps != 0) {
            open.add(extraKbps);
        }
        for (Kind kind : kinds) {
            if (kind.priority <= squeeze.keepThrough() && !open.contains(kind.kbps)) {
                open.add(kind.kbps);
                costKbps += costOfRate.applyAsInt(kind.kbps);
            }
        }
        return Math.min(IMPOSSIBLE, costKbps + leastMoreKbps(0, squeeze, open, maxGroups));
    }

    /** The least that further groups must cost, for the kinds from this one on to keep their pictures. */
    private long leastMoreKbps(int first, Squeeze squeeze, IntArrayList open, int maxGroups) {
        if (open.size() > maxGroups) {
            return IMPOSSIBLE;
        }
        int at = first;
        while (at < kinds.size()
                && (kinds.get(at).priority > squeeze.pictureThrough() || canRide(kinds.get(at), open))) {
            at++;
        }
        if (at == kinds.size()) {
            return 0;
        }
        Kind kind = kinds.get(at);
        long leastKbps = IMPOSSIBLE;
        for (int tier = 0, kbps = 0; kbps < kind.kbps; tier++) {
            kbps = kind.menu.offers(kind.kbps) ? kind.menu.kbps(tier) : kind.kbps;
            if (kbps >= leastKbps) {
                break;
            }
            open.add(kbps);
            leastKbps =
                    Math.min(leastKbps, costOfRate.applyAsInt(kbps) + leastMoreKbps(at + 1, squeeze, open, maxGroups));
            open.popInt();
        }
        return leastKbps;
    }

    private static boolean canRide(Kind kind, IntArrayList open) {
        for (int i = 0; i < open.size(); i++) {
            int kbps = open.getInt(i);
            if (kbps == kind.kbps || (kbps < kind.kbps && kind.menu.offers(kbps))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isKind(Kind kind, int priority, int kbps, PlayableTiers menu) {
        return kind.priority == priority && kind.kbps == kbps && kind.menu.equals(menu);
    }
}
