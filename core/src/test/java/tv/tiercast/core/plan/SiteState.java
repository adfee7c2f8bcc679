package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;

/** A site at one moment, with "passed over" worked out by trying every set of tiers. None of the planner's code. */
final class SiteState {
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

    /** What has been worked out for a list of viewers, whatever the budget. Sites of hundreds would be too slow without it. */
    private static final class Memo {
        Long2ObjectMap<Watcher> byId;
        Int2ObjectMap<List<Watcher>> byChannel;
        final Map<Squeeze, Costs> least = new HashMap<>();
        long loadKbps = -1;
    }

    /** The ranks before {@code firstMoved} stay. The others fall but keep a picture, or else have none. */
    private record Squeeze(int firstMoved, boolean keepPictures) {
        static Squeeze below(Watcher viewer) {
            return new Squeeze(viewer.rank + 1, viewer.kbps != 0);
        }

        boolean stays(Watcher viewer) {
            return viewer.rank < firstMoved;
        }
    }

    private record Costs(long loadKbps, Int2LongMap ofChannel) {}

    private final Lineup lineup;
    private final List<Watcher> viewers;
    private final long budgetKbps;
    private final Memo memo;

    SiteState(Lineup lineup, List<Watcher> viewers, long budgetKbps) {
        this(lineup, viewers, budgetKbps, new Memo());
    }

    private SiteState(Lineup lineup, List<Watcher> viewers, long budgetKbps, Memo memo) {
        this.lineup = lineup;
        this.viewers = viewers;
        this.budgetKbps = budgetKbps;
        this.memo = memo;
    }

    Lineup lineup() {
        return lineup;
    }

    List<Watcher> viewers() {
        return viewers;
    }

    long budgetKbps() {
        return budgetKbps;
    }

    static SiteState of(Lineup lineup, Ledger ledger, LongToIntFunction links) {
        List<Watcher> viewers = new ArrayList<>(ledger.size());
        for (int slot = 0; slot < ledger.size(); slot++) {
            long id = ledger.viewer(slot);
            viewers.add(new Watcher(
                    id,
                    ledger.channel(slot),
                    lineup.device(ledger.device(slot)),
                    lineup.rankAt(ledger, slot),
                    links.applyAsInt(id),
                    ledger.kbps(slot)));
        }
        return new SiteState(lineup, viewers, ledger.budgetKbps());
    }

    Watcher find(long id) {
        if (memo.byId == null) {
            memo.byId = new Long2ObjectOpenHashMap<>(viewers.size());
            viewers.forEach(viewer -> memo.byId.put(viewer.id, viewer));
        }
        return memo.byId.get(id);
    }

    List<Watcher> audience(int channel) {
        return audiences().getOrDefault(channel, List.of());
    }

    private Int2ObjectMap<List<Watcher>> audiences() {
        if (memo.byChannel == null) {
            memo.byChannel = new Int2ObjectOpenHashMap<>(viewers.size() / 2);
            for (Watcher viewer : viewers) {
                memo.byChannel
                        .computeIfAbsent(viewer.channel, first -> new ArrayList<>())
                        .add(viewer);
            }
        }
        return memo.byChannel;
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
        return new SiteState(lineup, viewers, kbps, memo);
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
        for (Watcher viewer : audience(ladder.number())) {
            tiers |= who.test(viewer) ? ladder.bitOf(viewer.kbps) : 0;
        }
        return tiers;
    }

    long loadKbps() {
        if (memo.loadKbps < 0) {
            memo.loadKbps = totalKbps(ladder -> costKbps(ladder, openTiers(ladder, viewer -> true)));
        }
        return memo.loadKbps;
    }

    private long totalKbps(ToLongFunction<Ladder> ofWatchedChannel) {
        long kbps = lineup.charges().reservedKbps();
        for (IntIterator channels = audiences().keySet().iterator(); channels.hasNext(); ) {
            Ladder ladder = lineup.ladder(channels.nextInt());
            kbps += ladder == null ? 0 : ofWatchedChannel.applyAsLong(ladder);
        }
        return kbps;
    }

    /** What a site may leave unspent rather than raise this viewer, or fit a cut exactly. */
    long unspentKbps(Watcher viewer) {
        return viewer.kbps == 0 ? 0 : budgetKbps / 100;
    }

    /** Whether a viewer has a picture, and the free uplink is too little for any better one. */
    boolean lacksUplink(Watcher viewer) {
        SiteState unbounded = withBudget(NEVER / 128);
        int tiers = viewer.kbps == 0 ? 0 : unbounded.passedOverFor(viewer, 0);
        if (tiers == 0) {
            return false;
        }
        Ladder ladder = ladder(viewer);
        int raised = openTiers(ladder, other -> other.id != viewer.id) | Integer.lowestOneBit(tiers);
        return loadKbps() - costKbps(ladder, openTiers(ladder, other -> true)) + costKbps(ladder, raised) > budgetKbps;
    }

    /** The better tiers that a viewer alone could have, as bits, if so much more is kept for others. */
    int passedOverFor(Watcher viewer, long keptKbps) {
        return reachable(viewer, keptKbps, 1e-4);
    }

    /** The same, for tiers that gain more than so many points. The planner rounds gains that nobody could see. */
    int reachable(Watcher viewer, long keptKbps, double leastGain) {
        int tiers = 0;
        double shortfall = shortfall(viewer, viewer.kbps);
        long roomKbps = shortfall == 0 ? 0 : budgetKbps - keptKbps - besideKbps(viewer);
        for (int rest = shortfall == 0 ? 0 : options(viewer); rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            if (ladder(viewer).costKbps(tier) <= roomKbps
                    && shortfall(viewer, ladder(viewer).kbps(tier)) < shortfall - leastGain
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
        for (int kbps : ladder(viewer).ratesOf(options(viewer) & ladder(viewer).reserved())) {
            tiers |= ladder(viewer).bitOf(kbps);
            least = Math.min(least, shortfall(viewer, kbps));
        }
        for (int rest = options(viewer); rest != 0; rest &= rest - 1) {
            double shortfall = shortfall(viewer, ladder(viewer).kbps(Integer.numberOfTrailingZeros(rest)));
            tiers |= shortfall < least ? Integer.lowestOneBit(rest) : 0;
            least = Math.min(least, shortfall);
        }
        return tiers;
    }

    /** Its equals and betters stay, and lower priorities fall: to the slate only if it is parked itself. */
    long loadWith(Watcher viewer, int tier) {
        Squeeze squeeze = Squeeze.below(viewer);
        return besideKbps(viewer)
                + leastCost(ladder(viewer), viewer, tier, squeeze::stays, other -> squeeze.keepPictures);
    }

    /** The other channels' part of that. */
    private long besideKbps(Watcher viewer) {
        Watcher present = find(viewer.id);
        SiteState site = present != null && present.channel != viewer.channel ? without(viewer.id) : this;
        Costs costs = site.least(Squeeze.below(viewer));
        return costs.loadKbps - costs.ofChannel.get(viewer.channel);
    }

    /** The least load with a newcomer on its lowest tier, its betters where they are and all others fallen. */
    long loadAdmitting(Watcher newcomer) {
        int lowest = Integer.numberOfTrailingZeros(ladder(newcomer).playable(newcomer.device));
        return leastLoad(newcomer, lowest, other -> other.rank < newcomer.rank, other -> true);
    }

    /** The least load if the ranks above this one stay, and all others fall. */
    long stayKbps(int rank) {
        return least(new Squeeze(rank, true)).loadKbps;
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

    private Costs least(Squeeze squeeze) {
        return memo.least.computeIfAbsent(squeeze, first -> {
            Int2LongMap ofChannel = new Int2LongOpenHashMap(audiences().size());
            long loadKbps = totalKbps(ladder -> {
                long kbps = leastCost(ladder, null, 0, squeeze::stays, other -> squeeze.keepPictures);
                ofChannel.put(ladder.number(), kbps);
                return kbps;
            });
            return new Costs(loadKbps, ofChannel);
        });
    }

    /** {@code mover} takes {@code tier}. Of the others, some stay, some fall but keep a picture, and the rest have none. */
    private long leastLoad(Watcher mover, int tier, Predicate<Watcher> stays, Predicate<Watcher> falls) {
        ToLongFunction<Ladder> cost = ladder -> leastCost(ladder, mover, tier, stays, falls);
        boolean opensChannel = mover != null && audience(mover.channel).isEmpty();
        return totalKbps(cost) + (opensChannel ? cost.applyAsLong(ladder(mover)) : 0);
    }

    /** One channel's part of that. */
    private long leastCost(Ladder ladder, Watcher mover, int tier, Predicate<Watcher> stays, Predicate<Watcher> falls) {
        List<Watcher> audience = audience(ladder.number());
        int[] choices = new int[audience.size()];
        int fixed = mover != null && mover.channel == ladder.number() ? 1 << tier : 0;
        int count = 0;
        int any = 0;
        for (Watcher other : audience) {
            if (other.kbps > 0 && (mover == null || other.id != mover.id)) {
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
                return least;
            }
        }
    }

    static long costKbps(Ladder ladder, int tiers) {
        long kbps = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            kbps += ladder.costKbps(Integer.numberOfTrailingZeros(rest));
        }
        return kbps;
    }
}
