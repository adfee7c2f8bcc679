package tv.tiercast.core.plan.tree;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Budget;

/**
 * Where a site's viewers are while a record is planned, and what that costs each link. On a tree, a move down can cost more:
 * the links above a branch then carry the lower tier beside the higher. So no step is safe by its kind. Each is made, checked
 * on every link, and taken back if need be.
 */
final class TreePlan {
    private record Move(TreeCohort cohort, int from, int to, int entitled, boolean regrouped, long version) {}

    final LinkTree tree;
    final int maxGroups;
    final List<FedChannel> channels = new ArrayList<>();

    private final Long2ObjectMap<LinkFeed> feeds;
    private final List<List<LinkFeed>> feedsByLink = new ArrayList<>();
    private final List<TreeCohort> claimants = new ArrayList<>();
    private final long[] budgetsKbps;
    private final long[] loadsKbps;
    private final long reservedKbps;
    private final long[][] floorsKbps;

    /** The feeds that the floors may not count rightly. */
    private final List<LinkFeed> uncounted = new ArrayList<>();

    private final List<Move> moves = new ArrayList<>();

    /** Those that may be riding. */
    private final List<TreeCohort> risen = new ArrayList<>();

    private long versions;

    /** As they were at the first ride of this record. */
    private int @Nullable [] wantingRanks;

    /** @param tree that of the budget */
    TreePlan(LinkTree tree, Budget budget, Lineup lineup, int expectedViewers) {
        this.tree = tree;
        maxGroups = lineup.maxGroups();
        feeds = new Long2ObjectOpenHashMap<>(expectedViewers / 2);
        budgetsKbps = LinkBudgets.effectiveKbps(budget);
        loadsKbps = new long[tree.size()];
        floorsKbps = new long[tree.size()][Levels.COUNT];
        reservedKbps = lineup.charges().reservedKbps();
        loadsKbps[LinkTree.UPLINK] = reservedKbps;
        Arrays.fill(floorsKbps[LinkTree.UPLINK], loadsKbps[LinkTree.UPLINK]);
        for (int link = 0; link < tree.size(); link++) {
            feedsByLink.add(new ArrayList<>());
        }
    }

    /** That of the multicast groups themselves. */
    LinkFeed feed(Ladder ladder, int link) {
        return feed(ladder, link, Copies.MULTICAST);
    }

    /** It is made if need be, with those above it. The uplink has one for all {@link Copies}. */
    LinkFeed feed(Ladder ladder, int link, long copy) {
        long key = keyOf(ladder, link, copy);
        LinkFeed feed = feeds.get(key);
        if (feed == null) {
            if (link == LinkTree.UPLINK) {
                feed = new FedChannel(ladder).uplink;
                channels.add(feed.channel);
            } else {
                LinkFeed above = feed(ladder, tree.parent(link), copy);
                feed = new LinkFeed(above.channel, link, copy, above);
                above.branches.add(feed);
            }
            feeds.put(key, feed);
            feedsByLink.get(link).add(feed);
        }
        return feed;
    }

    private static long keyOf(Ladder ladder, int link, long copy) {
        return ((long) link << Character.SIZE | ladder.number()) ^ (link == LinkTree.UPLINK ? 0 : copy);
    }

    List<LinkFeed> feedsOn(int link) {
        return feedsByLink.get(link);
    }

    /** Adds a viewer to the cohort of its like, before anyone has moved or has been added {@link #addAlone alone}. */
    @SuppressWarnings("ReferenceEquality") // a cache shares equal preferences, and a miss only splits a cohort
    TreeCohort add(LinkFeed feed, long copy, int rank, int heldKbps, int tier, Preference wish, Preference claim) {
        for (int i = 0; i < feed.own.size(); i++) {
            TreeCohort cohort = feed.own.get(i);
            if (cohort.wish == wish
                    && cohort.heldKbps == heldKbps
                    && cohort.claim == claim
                    && cohort.rank == rank
                    && cohort.copy == copy) {
                cohort.viewers++;
                return cohort;
            }
        }
        return addAlone(feed, copy, rank, heldKbps, tier, wish, claim);
    }

    /** Only on the slate may one be added after a {@link #mark} that is then returned to. */
    TreeCohort addAlone(LinkFeed last, long copy, int rank, int heldKbps, int tier, Preference wish, Preference claim) {
        TreeCohort cohort = new TreeCohort(last, copy, rank, heldKbps, tier, wish, claim);
        cohort.viewers = 1;
        cohort.entitled = tier;
        last.own.add(cohort);
        if (cohort.stream != null) {
            cohort.stream.cohorts.add(cohort);
        }
        for (LinkFeed feed = last; feed != null; feed = feed.above) {
            feed.behind.add(cohort);
        }
        if (!claim.equals(wish)) {
            claimants.add(cohort);
        }
        place(cohort, tier);
        last.channel.version = ++versions;
        return cohort;
    }

    /** Gives one member a cohort of its own, in the same place. No earlier {@link #mark} may be returned to. */
    TreeCohort singleOut(TreeCohort cohort, long viewer) {
        if (cohort.viewers == 1) {
            return cohort;
        }
        cohort.viewers--;
        cohort.members.rem(viewer);
        TreeCohort single = addAlone(
                cohort.feed, cohort.copy, cohort.rank, cohort.heldKbps, cohort.firstTier, cohort.wish, cohort.claim);
        single.members.add(viewer);
        moveAlone(single, cohort.tier, cohort.regrouped);
        single.entitled = cohort.entitled;
        return single;
    }

    /** Takes all of a channel's viewers out. */
    void empty(FedChannel channel) {
        if (!channel.uplink.behind.isEmpty()) {
            channel.uplink.behind.forEach(cohort -> place(cohort, Preference.PARKED));
            dropCopies(channel);
            channel.uplink.forgetCohorts();
            claimants.removeIf(cohort -> cohort.feed.channel.equals(channel));
            channel.version = ++versions;
        }
    }

    /** A relay's streams come and go with their viewers, so their feeds would pile up. */
    private void dropCopies(FedChannel channel) {
        BitSet links = new BitSet();
        for (TreeCohort cohort : channel.uplink.behind) {
            for (LinkFeed feed = cohort.feed; feed.above != null && feed.copy != Copies.MULTICAST; feed = feed.above) {
                feeds.remove(keyOf(channel.ladder, feed.link, feed.copy));
                links.set(feed.link);
            }
        }
        Predicate<LinkFeed> dropped = feed ->
                feed.channel.equals(channel) && !feed.equals(feeds.get(keyOf(channel.ladder, feed.link, feed.copy)));
        links.stream().forEach(link -> feedsByLink.get(link).removeIf(dropped));
        channel.uplink.branches.removeIf(feed -> feed.copy != Copies.MULTICAST && dropped.test(feed));
        channel.streams.clear();
    }

    /** Puts the boxes of each of a channel's shared streams on one tier, which all their lines can carry. */
    void joinStreams(FedChannel channel) {
        for (SharedStream stream : channel.streams.values()) {
            if (stream.tier() != Preference.PARKED) {
                moveAll(stream, stream.optionNear(stream.tier()), true);
            }
        }
    }

    /** The channels that may differ from the ledger. */
    List<FedChannel> touched() {
        List<FedChannel> touched = new ArrayList<>();
        for (FedChannel channel : channels) {
            if (channel.isTouched()) {
                touched.add(channel);
            }
        }
        return touched;
    }

    /** Starts a record. */
    void forgetMoves() {
        moves.clear();
        risen.clear();
        wantingRanks = null;
        countFloors();
    }

    /** Those that share its stream go with it, except to the slate. */
    void move(TreeCohort cohort, int tier, boolean regrouped) {
        moveAlone(cohort, tier, regrouped);
        if (cohort.stream != null && tier != Preference.PARKED) {
            moveAll(cohort.stream, tier, regrouped);
        }
    }

    private void moveAll(SharedStream stream, int tier, boolean regrouped) {
        for (TreeCohort mate : stream.cohorts) {
            if (mate.tier != Preference.PARKED && mate.tier != tier && mate.wish.accepts(tier)) {
                moveAlone(mate, tier, regrouped);
            }
        }
    }

    private void moveAlone(TreeCohort cohort, int tier, boolean regrouped) {
        FedChannel channel = cohort.feed.channel;
        moves.add(new Move(cohort, cohort.tier, tier, cohort.entitled, cohort.regrouped, channel.version));
        place(cohort, tier);
        if (cohort.isRiding()) {
            risen.add(cohort);
        }
        cohort.regrouped = regrouped;
        cohort.entitled = cohort.wish.penalty(tier) < cohort.wish.penalty(cohort.entitled) ? tier : cohort.entitled;
        channel.version = ++versions;
    }

    /** A point that {@link #undo} can return to. */
    int mark() {
        return moves.size();
    }

    void undo(int mark) {
        while (moves.size() > mark) {
            Move move = moves.remove(moves.size() - 1);
            place(move.cohort, move.from);
            move.cohort.entitled = move.entitled;
            move.cohort.regrouped = move.regrouped;
            move.cohort.feed.channel.version = move.version;
        }
    }

    /** What the moves since a mark have cost those who lose by them, for each of the {@link Levels}. */
    long[] harmSince(int mark) {
        return changeSince(mark, false);
    }

    /** Whether those moves have lowered nobody through this rank. */
    boolean sparesSince(int mark, int rank) {
        return Arrays.stream(harmSince(mark), Levels.shortfall(0), Levels.shortfall(rank + 1))
                .allMatch(harm -> harm == 0);
    }

    private long[] changeSince(int mark, boolean withGains) {
        long[] change = new long[Levels.COUNT];
        for (int i = mark; i < moves.size(); i++) {
            Move move = moves.get(i);
            Preference wish = move.cohort.wish;
            if (withGains || wish.penalty(move.to) > wish.penalty(move.from)) {
                wish.addTo(change, move.to, move.cohort.viewers);
                wish.addTo(change, move.from, -move.cohort.viewers);
            }
        }
        return change;
    }

    /** Whether anyone has moved up since a mark, or has moved at all though its shortfall is at a kept level. */
    boolean anyRodeSince(int mark, int keptLevel) {
        return moves.subList(mark, moves.size()).stream()
                .anyMatch(move -> move.to > move.from || Levels.shortfall(move.cohort.rank) <= keptLevel);
    }

    boolean isBetterThanAt(int mark) {
        for (long harm : changeSince(mark, true)) {
            if (harm != 0) {
                return harm < 0;
            }
        }
        return false;
    }

    boolean hasSilentClaimants() {
        return !claimants.isEmpty();
    }

    /** Plans with the silent viewers' claims in place of their wishes, or no longer. Undo all moves in between. */
    void countClaims(boolean counted) {
        for (TreeCohort cohort : claimants) {
            cohort.wish = counted ? cohort.claim : cohort.ownWish;
            if (cohort.stream != null) {
                cohort.stream.noteChange();
            }
            cohort.feed.channel.version = (counted ? -1 : 1) * Math.abs(cohort.feed.channel.version);
        }
    }

    long budgetKbps(int link) {
        return budgetsKbps[link];
    }

    long loadKbps(int link) {
        return loadsKbps[link];
    }

    boolean isOver(int link) {
        return loadsKbps[link] > budgetsKbps[link];
    }

    /** The sum of the link's {@link LinkFeed#floorKbps floors}. What is above it is free, or is spent on later levels. */
    long floorKbps(int link, int level) {
        countFloors();
        return floorsKbps[link][level];
    }

    private void countFloors() {
        if (!uncounted.isEmpty()) {
            uncounted.forEach(feed -> feed.countIn(floorsKbps[feed.link]));
            uncounted.clear();
        }
    }

    /** What the link would carry if the ranks after this one fell as far as they can with a picture. */
    long leastKbps(int link, int rank) {
        long kbps = link == LinkTree.UPLINK ? reservedKbps : 0;
        for (LinkFeed feed : feedsOn(link)) {
            kbps += feed.leastKbps(rank);
        }
        return kbps;
    }

    /** Whether a tier is above a cohort's own, and is carried just for such riders on a link where a higher priority may want more. */
    boolean ridesPastWaiting(TreeCohort cohort, int tier) {
        for (LinkFeed feed = cohort.feed;
                tier > cohort.entitled && feed != null && !feed.hasOwnerOf(tier);
                feed = feed.above) {
            wantingRanks = wantingRanks == null ? firstWantingRanks() : wantingRanks;
            if (wantingRanks[feed.link] < cohort.rank) {
                return true;
            }
        }
        return false;
    }

    /** The cohorts that this record has put above their own tiers. */
    Collection<List<TreeCohort>> ridersByGroup() {
        return risen.stream()
                .filter(TreeCohort::isRiding)
                .distinct()
                .collect(Collectors.groupingBy(
                        rider -> List.of(rider.feed.channel.ladder.number(), rider.tier),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    /** Whether every link is within its budget, and every channel within max_groups. */
    boolean fits() {
        return IntStream.range(0, tree.size()).noneMatch(this::isOver)
                && channels.stream().allMatch(channel -> Integer.bitCount(channel.uplink.tiers()) <= maxGroups);
    }

    /** By link, the first rank behind it that may want a better tier. */
    private int[] firstWantingRanks() {
        int[] ranks = new int[tree.size()];
        Arrays.fill(ranks, Priorities.COUNT);
        for (FedChannel channel : channels) {
            for (TreeCohort cohort : channel.uplink.behind) {
                if (cohort.mayWantMore()) {
                    for (LinkFeed feed = cohort.feed; feed != null; feed = feed.above) {
                        ranks[feed.link] = Math.min(ranks[feed.link], cohort.rank);
                    }
                }
            }
        }
        return ranks;
    }

    private void place(TreeCohort cohort, int tier) {
        for (LinkFeed feed = cohort.feed; feed != null; feed = feed.above) {
            boolean wasCounted = feed.isCounted();
            loadsKbps[feed.link] += feed.move(cohort.rank, cohort.tier, tier);
            if (wasCounted && !feed.isCounted()) {
                uncounted.add(feed);
            }
        }
        if (cohort.stream != null && (tier == Preference.PARKED || cohort.tier == Preference.PARKED)) {
            cohort.stream.noteChange();
        }
        cohort.tier = tier;
    }
}
