package tv.tiercast.checker.priority;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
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
     * The cost of a plan that is certainly open to the site: the squeezed viewers all fall or, if that is cheaper, all stay.
     *
     * @param extraKbps a group that the plan must also carry; 0 for none
     */
    long costKbps(Squeeze squeeze, int extraKbps, int maxGroups) {
        return Math.min(costKbps(squeeze, extraKbps, maxGroups, true), costKbps(squeeze, extraKbps, maxGroups, false));
    }

    private long costKbps(Squeeze squeeze, int extraKbps, int maxGroups, boolean fall) {
        IntArrayList open = new IntArrayList(8);
        if (extraKbps != 0) {
            open.add(extraKbps);
        }
        for (Kind kind : kinds) {
            if (kind.priority <= (fall ? squeeze.keepThrough() : squeeze.pictureThrough())
                    && !open.contains(kind.kbps)) {
                open.add(kind.kbps);
            }
        }
        for (Kind kind : kinds) {
            if (kind.priority <= squeeze.pictureThrough() && !canRide(kind, open)) {
                open.add(kind.menu.offers(kind.kbps) ? kind.menu.lowestKbps() : kind.kbps);
            }
        }
        long costKbps = 0;
        for (int i = 0; i < open.size(); i++) {
            costKbps += open.getInt(i);
        }
        return open.size() <= maxGroups ? costKbps : IMPOSSIBLE;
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
