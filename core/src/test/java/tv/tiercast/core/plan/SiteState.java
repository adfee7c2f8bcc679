package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;

/** A small site at one moment, with "passed over" worked out by trying every set of tiers. None of the planner's code. */
record SiteState(Lineup lineup, List<Watcher> viewers, long budgetKbps) {
    static final long NEVER = Long.MAX_VALUE / 4;

    /** {@code kbps} is 0 on the slate. */
    record Watcher(long id, int channel, int device, int rank, int link, int kbps) {
        boolean isMeasured() {
            return LinkState.isFresh(link);
        }

        Watcher at(int newKbps) {
            return new Watcher(id, channel, device, rank, link, newKbps);
        }

        Watcher withLink(int newLink) {
            return new Watcher(id, channel, device, rank, newLink, kbps);
        }
    }

    static SiteState of(Lineup lineup, Ledger ledger, LongToIntFunction links) {
        List<Watcher> viewers = new ArrayList<>(ledger.size());
        for (int slot = 0; slot < ledger.size(); slot++) {
            long id = ledger.viewer(slot);
            viewers.add(new Watcher(
                    id,
                    ledger.channel(slot),
                    lineup.device(ledger.device(slot)),
                    ledger.rank(slot),
                    links.applyAsInt(id),
                    ledger.kbps(slot)));
        }
        return new SiteState(lineup, viewers, ledger.budgetKbps());
    }

    Watcher find(long id) {
        for (Watcher viewer : viewers) {
            if (viewer.id == id) {
                return viewer;
            }
        }
        return null;
    }

    SiteState without(long id) {
        List<Watcher> others = new ArrayList<>(viewers);
        others.removeIf(viewer -> viewer.id == id);
        return new SiteState(lineup, others, budgetKbps);
    }

    /** These places, with the links of a later moment. */
    SiteState withLinksOf(SiteState later) {
        List<Watcher> relinked = viewers.stream()
                .map(viewer -> later.find(viewer.id) == null ? viewer : viewer.withLink(later.find(viewer.id).link))
                .toList();
        return new SiteState(lineup, relinked, budgetKbps);
    }

    /** Whether a viewer is above its link, and its own move to any option would exceed the budget or the groups. */
    boolean isStuck(Watcher viewer) {
        if (!isAboveItsLink(viewer)) {
            return false;
        }
        Ladder ladder = ladder(viewer);
        for (int rest = options(viewer); rest != 0; rest &= rest - 1) {
            SiteState moved = with(viewer.at(ladder.kbps(Integer.numberOfTrailingZeros(rest))));
            if (moved.loadKbps() <= budgetKbps
                    && Integer.bitCount(moved.openTiers(ladder, v -> true)) <= lineup.maxGroups()) {
                return false;
            }
        }
        return true;
    }

    boolean isAboveItsLink(Watcher viewer) {
        return viewer.kbps != 0 && (options(viewer) & ladder(viewer).bitOf(viewer.kbps)) == 0;
    }

    /** A viewer that is stuck above its link counts as having a link for its tier, and no more. */
    SiteState withStuckLinks() {
        return withLinksForTheirTiers(this::isStuck);
    }

    /** The same for everyone who is above its link. The uplink that it could take is still free. */
    SiteState followingNoLink() {
        return withLinksForTheirTiers(this::isAboveItsLink);
    }

    /** Whether a parked viewer's lowest tier fits beside those of its equals and betters, if nobody follows its link down. */
    boolean couldResumeAnyone() {
        SiteState site = followingNoLink();
        return viewers.stream()
                .filter(parked -> parked.kbps == 0 && options(parked) != 0)
                .anyMatch(parked -> site.floorKbps(other -> other.rank <= parked.rank)
                                + costKbps(ladder(parked), Integer.lowestOneBit(options(parked)))
                        <= budgetKbps);
    }

    private SiteState withLinksForTheirTiers(Predicate<Watcher> who) {
        List<Watcher> relinked = viewers.stream()
                .map(v -> who.test(v) ? v.withLink(LinkState.of(v.kbps, 0)) : v)
                .toList();
        return new SiteState(lineup, relinked, budgetKbps);
    }

    SiteState withBudget(long kbps) {
        return new SiteState(lineup, viewers, kbps);
    }

    SiteState with(Watcher viewer) {
        SiteState others = without(viewer.id);
        others.viewers.add(viewer);
        return others;
    }

    Ladder ladder(Watcher viewer) {
        return lineup.ladder(viewer.channel);
    }

    int options(Watcher viewer) {
        return ladder(viewer)
                .options(viewer.device, viewer.isMeasured() ? LinkState.ceilingKbps(viewer.link) : viewer.kbps);
    }

    double shortfall(Watcher viewer, int kbps) {
        double loss = LinkState.lossPpm(viewer.link) / 1e6;
        Ladder ladder = ladder(viewer);
        double goal = ladder.goal(viewer.device, options(viewer), loss, lineup.minScore(viewer.rank));
        return kbps == 0 ? 9 : Math.max(0, goal - ladder.score(viewer.device, ladder.tierOf(kbps), loss));
    }

    int openTiers(Ladder ladder, Predicate<Watcher> who) {
        int tiers = 0;
        for (Watcher viewer : viewers) {
            tiers |= viewer.channel == ladder.number() && who.test(viewer) ? ladder.bitOf(viewer.kbps) : 0;
        }
        return tiers;
    }

    long loadKbps() {
        return lineup.ladders().stream()
                .mapToLong(ladder -> costKbps(ladder, openTiers(ladder, viewer -> true)))
                .sum();
    }

    /** What a site may leave unspent rather than raise this viewer, or fit a cut exactly. */
    long unspentKbps(Watcher viewer) {
        return viewer.kbps == 0 ? 0 : budgetKbps / 100;
    }

    /** Whether a viewer has a picture, and the free uplink is too little for any better one. */
    boolean lacksUplink(Watcher viewer) {
        SiteState unbounded = withBudget(NEVER / 128);
        int tiers = viewer.kbps == 0 ? 0 : unbounded.passedOverFor(viewer, 0);
        return tiers != 0
                && with(viewer.at(ladder(viewer).kbps(Integer.numberOfTrailingZeros(tiers))))
                                .loadKbps()
                        > budgetKbps;
    }

    /** The better tiers that a viewer alone could have, as bits, if so much more is kept for others. */
    int passedOverFor(Watcher viewer, long keptKbps) {
        return reachable(viewer, keptKbps, 1e-4);
    }

    /** The same, for tiers that gain more than so many points. The planner rounds gains that nobody could see. */
    int reachable(Watcher viewer, long keptKbps, double leastGain) {
        int tiers = 0;
        double shortfall = shortfall(viewer, viewer.kbps);
        for (int rest = shortfall == 0 ? 0 : options(viewer); rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            if (shortfall(viewer, ladder(viewer).kbps(tier)) < shortfall - leastGain
                    && loadWith(viewer, tier) + keptKbps <= budgetKbps) {
                tiers |= 1 << tier;
            }
        }
        return tiers;
    }

    /** The options that are better than every cheaper one, as bits. */
    int worthwhile(Watcher viewer) {
        int tiers = 0;
        double least = Double.MAX_VALUE;
        for (int rest = options(viewer); rest != 0; rest &= rest - 1) {
            double shortfall = shortfall(viewer, ladder(viewer).kbps(Integer.numberOfTrailingZeros(rest)));
            tiers |= shortfall < least ? Integer.lowestOneBit(rest) : 0;
            least = Math.min(least, shortfall);
        }
        return tiers;
    }

    /** Its equals and betters stay, and lower priorities fall: to the slate only if it is parked itself. */
    long loadWith(Watcher viewer, int tier) {
        return leastLoad(
                viewer,
                tier,
                other -> other.rank <= viewer.rank,
                other -> other.rank > viewer.rank && viewer.kbps != 0);
    }

    /** The least load with a newcomer on its lowest tier, its betters where they are and all others fallen. */
    long loadAdmitting(Watcher newcomer) {
        int lowest = Integer.numberOfTrailingZeros(ladder(newcomer).playable(newcomer.device));
        return leastLoad(newcomer, lowest, other -> other.rank < newcomer.rank, other -> true);
    }

    /** The least load if the ranks above this one stay, and all others fall. */
    long stayKbps(int rank) {
        return leastLoad(null, 0, other -> other.rank < rank, other -> true);
    }

    /** The least load that keeps a picture for these viewers, without moving any of them up. */
    long fallenKbps(Predicate<Watcher> who) {
        return leastLoad(null, 0, other -> false, who);
    }

    /** The least load that keeps a picture for these viewers, if they have one. */
    long floorKbps(Predicate<Watcher> who) {
        List<Watcher> free = viewers.stream()
                .map(v -> v.kbps == 0 || !v.isMeasured() ? v : v.at(Integer.MAX_VALUE))
                .toList();
        return new SiteState(lineup, free, budgetKbps).leastLoad(null, 0, other -> false, who);
    }

    /** The least load with a picture for everyone, parked or not. One may fall only as far as another's lowest tier. */
    long lowestTiersKbps() {
        List<Watcher> all = viewers.stream()
                .filter(v -> options(v) != 0)
                .map(v -> v.kbps > 0 ? v : v.at(ladder(v).kbps(Integer.numberOfTrailingZeros(options(v)))))
                .toList();
        return new SiteState(lineup, all, budgetKbps).leastLoad(null, 0, other -> false, other -> true);
    }

    /** {@code mover} takes {@code tier}. Of the others, some stay, some fall but keep a picture, and the rest have none. */
    private long leastLoad(Watcher mover, int tier, Predicate<Watcher> stays, Predicate<Watcher> falls) {
        long loadKbps = 0;
        int[] choices = new int[viewers.size()];
        for (Ladder ladder : lineup.ladders()) {
            int fixed = mover != null && mover.channel == ladder.number() ? 1 << tier : 0;
            int count = 0;
            int any = 0;
            for (Watcher other : viewers) {
                if (other.channel == ladder.number() && other.kbps > 0 && (mover == null || other.id != mover.id)) {
                    if (stays.test(other)) {
                        fixed |= ladder.bitOf(other.kbps);
                    } else if (falls.test(other)) {
                        choices[count] = options(other) & ladder.upTo(other.kbps);
                        any |= choices[count++];
                    }
                }
            }
            long least = NEVER / 64;
            any &= ~fixed;
            for (int extra = any; ; extra = (extra - 1) & any) {
                boolean serves = Integer.bitCount(fixed | extra) <= lineup.maxGroups();
                for (int i = 0; i < count && serves; i++) {
                    serves = (choices[i] & (fixed | extra)) != 0;
                }
                least = serves ? Math.min(least, costKbps(ladder, fixed | extra)) : least;
                if (extra == 0) {
                    break;
                }
            }
            loadKbps += least;
        }
        return loadKbps;
    }

    static long costKbps(Ladder ladder, int tiers) {
        long kbps = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            kbps += ladder.kbps(Integer.numberOfTrailingZeros(rest));
        }
        return kbps;
    }
}
