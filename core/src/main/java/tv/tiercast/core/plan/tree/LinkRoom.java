package tv.tiercast.core.plan.tree;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** How much of each link's budget an offer may use. It leaves what higher priorities wait for, and what a hold keeps back. */
final class LinkRoom {
    private static final long[] NONE = {};

    static final LinkRoom ALL = new LinkRoom(NONE, NONE);

    private final long[] claimedKbps;
    private final long[] capsKbps;

    /** Each is by link, or else empty. */
    private LinkRoom(long[] claimedKbps, long[] capsKbps) {
        this.claimedKbps = claimedKbps;
        this.capsKbps = capsKbps;
    }

    /** Readings that wobble keep a cap a little below the budget for good, which must not pass for a hold. */
    static LinkRoom under(TreePlan plan, IntToLongFunction capKbps) {
        long[] capsKbps = new long[plan.tree.size()];
        boolean any = false;
        for (int link = 0; link < capsKbps.length; link++) {
            boolean held = capKbps.applyAsLong(link) < plan.budgetKbps(link) - plan.budgetKbps(link) / 100;
            capsKbps[link] = held ? capKbps.applyAsLong(link) : Long.MAX_VALUE;
            any |= held;
        }
        return any ? new LinkRoom(NONE, capsKbps) : ALL;
    }

    LinkRoom beside(long[] claimsKbps) {
        return new LinkRoom(claimsKbps, capsKbps);
    }

    boolean isHeld() {
        return capsKbps.length > 0;
    }

    /** For the levels through the one that is offered it. */
    long limitKbps(TreePlan plan, int link) {
        long kbps = plan.budgetKbps(link) - (claimedKbps.length == 0 ? 0 : claimedKbps[link]);
        return isHeld() ? Math.min(kbps, capsKbps[link]) : kbps;
    }

    /** Ask before a rank's step is made. */
    Bounds boundsOfStep(TreePlan plan, int rank) {
        return new Bounds(plan, rank);
    }

    /** What one step may bring each link to. A floor is only a bound, so a step within {@link #limitKbps} may still go too far. */
    final class Bounds {
        private final TreePlan plan;
        private final int rank;

        /** Nobody is lowered for a hold, so it spends only what is free. */
        private final long[] loadsKbps = new long[capsKbps.length];

        private final long[] leastKbps = new long[claimedKbps.length];

        private Bounds(TreePlan plan, int rank) {
            this.plan = plan;
            this.rank = rank;
            Arrays.setAll(loadsKbps, link -> Math.max(capsKbps[link], plan.loadKbps(link)));
            Arrays.setAll(
                    leastKbps, link -> Math.max(plan.budgetKbps(link) - claimedKbps[link], claimedLeastKbps(link)));
        }

        /** The first link on which the plan has gone past them, or {@link TreeShedding#FITS}. */
        int exceededOn() {
            for (int link = 0; link < Math.max(loadsKbps.length, leastKbps.length); link++) {
                if ((link < loadsKbps.length && plan.loadKbps(link) > loadsKbps[link])
                        || (link < leastKbps.length && claimedLeastKbps(link) > leastKbps[link])) {
                    return link;
                }
            }
            return TreeShedding.FITS;
        }

        /** It is dear to find, and matters only where something is claimed. */
        private long claimedLeastKbps(int link) {
            return claimedKbps[link] == 0 ? 0 : plan.leastKbps(link, rank);
        }
    }
}
