package tv.tiercast.core.sharing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.Refusal;

/** Spends a shared link's budget: on pictures, then on each site's room for joins, then on goals, and the rest on what may be wanted next. */
public final class LinkPlanner {
    /** A site's room is for so many channels, and for one more for each so many viewers. See journal/shared-links.md. */
    private static final int ROOM_CHANNELS = 4;

    private static final int VIEWERS_PER_ROOM_CHANNEL = 200;

    private final LinkAudience audience;
    private final LinkHoldings present;
    private final LongLinkedOpenHashSet taken = new LongLinkedOpenHashSet();
    private long leftKbps;

    private LinkPlanner(LinkAudience audience, LinkHoldings present, long budgetKbps) {
        this.audience = audience;
        this.present = present;
        this.leftKbps = budgetKbps;
    }

    /** What the budget has beyond {@code lastingKbps}, which has outlasted its hold, goes only to pictures. */
    public static LinkPlan plan(LinkAudience audience, LinkHoldings present, long budgetKbps, long lastingKbps) {
        return new LinkPlanner(audience, present, budgetKbps).spend(budgetKbps, Math.min(budgetKbps, lastingKbps));
    }

    private LinkPlan spend(long budgetKbps, long lastingKbps) {
        PictureNeeds needs = PictureNeeds.of(audience);
        GroupSet everyLowest = givePictures(needs.byUrgency());
        LongList pictures = new LongArrayList(taken);
        // Nobody stays on a dead tier for the sake of joins that may never come.
        long standInsKbps =
                Math.min(leftKbps, audience.costKbps(needs.standIns().where(group -> !taken.contains(group))));
        leftKbps -= standInsKbps;
        long roomKbps = leaveRoom(usable(everyLowest));
        // So a site whose own budget returns need not wait for a review.
        audience.census()
                .getIdleList()
                .forEach(channel -> take(everyLowest.ofChannel(channel).toArray()));
        GroupSet lowest = usable(everyLowest);
        leftKbps = Math.max(0, leftKbps + standInsKbps - (budgetKbps - lastingKbps));
        favoured().forEach(channel -> take(GroupSet.group(channel.getChannel(), channel.getReserveKbps())));
        serveGoals();
        // What is left spares viewers a move, and newcomers a wait.
        takeEach(audience.carried());
        if (roomKbps > 0) {
            leftKbps += roomKbps * present.siteCount();
            roomKbps = take(lowest.stream().toArray())
                    ? 0
                    : Math.max(roomKbps, Long.highestOneBit(leftKbps / 2 / present.siteCount()));
            leftKbps -= roomKbps * present.siteCount();
        }
        takeEach(present.shared());
        takeEach(GroupSet.of(
                audience.catalog().ladders().stream().flatMapToLong(ladder -> LinkAudience.groupsOf(ladder, -1))));
        LongList all = new LongArrayList(taken);
        return new LinkPlan(
                present.link().getName(),
                budgetKbps,
                pictures,
                all.subList(pictures.size(), all.size()),
                lowest,
                roomKbps);
    }

    /** Returns the lowest tiers of all channels. */
    private GroupSet givePictures(List<LongList> needs) {
        // A site keeps a channel's earlier ladder until the new one's lowest tiers are open to it.
        GroupSet earlier = audience.census().getLagging() ? present.lowest() : GroupSet.NONE;
        GroupSet lowest = audience.lowest().with(earlier);
        for (LongList need : needs) {
            int channel = GroupSet.channel(need.getLong(0));
            take(earlier.hasChannel(channel) ? earlier.ofChannel(channel).toArray() : need.toLongArray());
        }
        // The catalog may have nothing for those who still watch an earlier ladder.
        Set<Integer> watched = audience.viewersByChannelAndRank().keySet();
        watched.forEach(channel -> take(earlier.ofChannel(channel).toArray()));
        needs.forEach(need -> take(need.toLongArray()));
        Stream.of(
                        audience.census().getWaysBackList().stream()
                                .sorted(Comparator.comparing(
                                        channel -> !present.shared().hasChannel(channel))),
                        audience.catalog().config().getEmergenciesList().stream()
                                .map(Emergency::getChannel),
                        favoured().map(FavouredChannel::getChannel))
                .flatMap(channels -> channels)
                .forEach(channel -> take(lowest.ofChannel(channel).toArray()));
        audience.census().getRefusedList().stream()
                .sorted(Comparator.comparingInt(Refusal::getPriorityValue))
                .forEach(join -> take(LongStream.concat(
                                earlier.ofChannel(join.getChannel()),
                                audience.lowestFor(
                                        join.getChannel(), audience.catalog().device(join.getDevice())))
                        .distinct()
                        .toArray()));
        // So any other device can join a watched channel at once.
        watched.forEach(channel -> lowest.ofChannel(channel).forEach(this::take));
        return lowest;
    }

    /** If a channel has members or is partly paid for, each of its lowest tiers must be paid for, or else closed. */
    private GroupSet usable(GroupSet lowest) {
        Set<Integer> inUse = new HashSet<>(audience.census().getIdleList());
        inUse.addAll(audience.viewersByChannelAndRank().keySet());
        taken.forEach((long group) -> inUse.add(GroupSet.channel(group)));
        return lowest.where(group -> taken.contains(group) || !inUse.contains(GroupSet.channel(group)));
    }

    /** Provides for joins to channels that nobody watches: by each site's room, or by opening them for all if that is no dearer. */
    private long leaveRoom(GroupSet lowest) {
        GroupSet idle = lowest.where(group -> !taken.contains(group));
        List<Integer> channels = idle.stream()
                .mapToObj(GroupSet::channel)
                .distinct()
                .sorted(Comparator.comparing(channel -> !present.shared().hasChannel(channel)))
                .toList();
        long dearestKbps = channels.stream()
                .mapToLong(channel ->
                        idle.ofChannel(channel).map(audience::costKbps).sum())
                .max()
                .orElse(0);
        int sites = present.siteCount();
        long roomKbps = Math.min(
                leftKbps / sites,
                dearestKbps * (ROOM_CHANNELS + audience.viewers() / sites / VIEWERS_PER_ROOM_CHANNEL));
        if (roomKbps < dearestKbps || audience.costKbps(idle) <= roomKbps * sites) {
            channels.forEach(channel -> take(idle.ofChannel(channel).toArray()));
            return 0;
        }
        leftKbps -= roomKbps * sites;
        return roomKbps;
    }

    /** The sites' own knapsack. It starts from what is open, so nobody is lowered for a viewer of equal priority. */
    private void serveGoals() {
        GroupSet paid = GroupSet.of(taken.longStream());
        List<LinkAudience.Watched> channels = audience.watched().stream()
                .filter(channel -> paid.hasChannel(channel.ladder().number()))
                .toList();
        MenuPosition[] positions = channels.stream().map(this::positionOf).toArray(MenuPosition[]::new);
        int[] items = Knapsack.of(
                        channels.stream().map(LinkAudience.Watched::menu).toArray(Menu[]::new))
                .refill(positions, leftKbps, -1, true);
        for (int c = 0; c < items.length; c++) {
            LinkAudience.groupsOf(
                            channels.get(c).ladder(), channels.get(c).menu().tiers(items[c]))
                    .forEach(this::take);
        }
    }

    private MenuPosition positionOf(LinkAudience.Watched channel) {
        Ladder ladder = channel.ladder();
        int open = audience.carried()
                .ofChannel(ladder.number())
                .mapToInt(group -> ladder.bitOf(GroupSet.kbps(group)))
                .sum();
        return MenuPosition.of(channel.menu(), channel.viewers(), open | ladder.lowestTiers());
    }

    private Stream<FavouredChannel> favoured() {
        return audience.census().getTiers().getFavouredList().stream().filter(channel -> channel.getReserveKbps() > 0);
    }

    /** The cheapest first, and only on channels that have a picture. */
    private void takeEach(GroupSet groups) {
        GroupSet paid = GroupSet.of(taken.longStream());
        LongList fitting = LongArrayList.toList(groups.stream()
                .filter(group -> GroupSet.kbps(group) <= leftKbps
                        && paid.hasChannel(GroupSet.channel(group))
                        && (audience.census().getLagging() || isInCatalog(group))));
        fitting.sort((long one, long other) -> Integer.compare(GroupSet.kbps(one), GroupSet.kbps(other)));
        fitting.longStream().forEach(this::take);
    }

    private boolean isInCatalog(long group) {
        Ladder ladder = audience.catalog().ladder(GroupSet.channel(group));
        return ladder != null && ladder.tierOf(GroupSet.kbps(group)) >= 0;
    }

    /** All of them or none. */
    private boolean take(long... groups) {
        long kbps = 0;
        for (long group : groups) {
            kbps += taken.contains(group) ? 0 : audience.costKbps(group);
        }
        if (kbps > leftKbps) {
            return false;
        }
        leftKbps -= kbps;
        for (long group : groups) {
            taken.add(group);
        }
        return true;
    }
}
