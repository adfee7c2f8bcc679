package tv.tiercast.core.plan;

import java.util.List;
import java.util.Set;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.SiteState.Watcher;

/** Each tier that a passed-over viewer could have must stay within its reach, without lowering those who have just risen. */
final class RiseOracle {
    private final SiteState held;
    private final SiteState after;
    private final List<Watcher> risen;

    RiseOracle(SiteState held, SiteState after, Set<Long> admitted) {
        this.held = held;
        this.after = after;
        risen = after.viewers().stream()
                .filter(viewer -> !admitted.contains(viewer.id()) && hasRisen(viewer) && !isDisplaced(viewer))
                .toList();
    }

    boolean anyBelow(int rank) {
        return risen.stream().anyMatch(taker -> taker.rank() > rank);
    }

    /** The tiers that lower priorities' rises have put out of a viewer's reach, as bits. */
    int lostBy(Watcher claimant) {
        List<Watcher> takers =
                risen.stream().filter(taker -> taker.rank() > claimant.rank()).toList();
        int tiers = after.passedOverFor(claimant, 0) & after.worthwhile(claimant);
        SiteState unrisen = after;
        SiteState pinned = after;
        for (Watcher taker : tiers == 0 ? List.<Watcher>of() : takers) {
            unrisen = unrisen.with(taker.at(Math.max(held.find(taker.id()).kbps(), lowestKbps(taker))));
            pinned = pinned.with(
                    new Watcher(taker.id(), taker.channel(), taker.device(), 0, taker.link(), taker.kbps()));
        }
        int lost = 0;
        for (int rest = tiers == 0 ? 0 : tiers & unrisen.passedOverFor(claimant, 0); rest != 0; rest &= rest - 1) {
            long loadKbps = pinned.loadWith(claimant, Integer.numberOfTrailingZeros(rest));
            boolean lacksOnlyUplink = loadKbps > after.budgetKbps() && loadKbps < SiteState.NEVER / 64;
            lost |= lacksOnlyUplink ? Integer.lowestOneBit(rest) : 0;
        }
        return lost;
    }

    private boolean hasRisen(Watcher viewer) {
        Watcher was = held.find(viewer.id());
        return was != null && viewer.kbps() > was.kbps() && viewer.kbps() > lowestKbps(viewer);
    }

    /** It entered others' group. There is no room for its own, and lowering it would have passed it over. */
    private boolean isDisplaced(Watcher viewer) {
        Ladder ladder = after.ladder(viewer);
        int open = after.openTiers(ladder, any -> true);
        int hadKbps = held.find(viewer.id()).kbps();
        int closed = ladder.bitOf(hadKbps) & ~open;
        boolean sentForOthers = after.audience(viewer.channel()).stream()
                .anyMatch(other -> other.kbps() == viewer.kbps() && (other.rank() < viewer.rank() || !hasRisen(other)));
        return hadKbps > lowestKbps(viewer)
                && sentForOthers
                && (after.loadKbps() + SiteState.costKbps(ladder, closed) > after.budgetKbps()
                        || Integer.bitCount(open | closed) > after.lineup().maxGroups());
    }

    private int lowestKbps(Watcher viewer) {
        return after.ladder(viewer).kbps(Integer.numberOfTrailingZeros(after.options(viewer)));
    }
}
