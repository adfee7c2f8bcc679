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

    /**
     * What a rank's step may bring the {@link TreePlan#leastKbps least} of each link to; empty if nothing is claimed. A floor is only a
     * bound on that, so a step that is within {@link #limitKbps} may still take claimed room.
     */
    long[] mostLeastKbps(TreePlan plan, int rank) {
        long[] kbps = new long[claimedKbps.length];
        Arrays.setAll(
                kbps,
                link -> claimedKbps[link] == 0
                        ? Long.MAX_VALUE
                        : Math.max(plan.budgetKbps(link) - claimedKbps[link], plan.leastKbps(link, rank)));
        return kbps;
    }

    /** What a step may bring each link to; empty if no link is held. Nobody is lowered for a hold, so it spends only what is free. */
    long[] mostLoadsKbps(TreePlan plan) {
        long[] kbps = isHeld() ? new long[capsKbps.length] : NONE;
        Arrays.setAll(kbps, link -> Math.max(capsKbps[link], plan.loadKbps(link)));
        return kbps;
    }
}
