package tv.tiercast.core.sharing;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tv.tiercast.core.ledger.Charges;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.TierCharge;
import tv.tiercast.protocol.sharing.LinkCensus;

/** Everyone behind a link, as if they were at one site. */
public final class LinkAudience {
    private final Lineup catalog;
    private final LinkCensus census;
    private final Charges charges;
    private final GroupSet carried;
    private final GroupSet lowest;
    private final SortedMap<Integer, int[]> viewersByChannelAndRank;

    /** The sites' lineup, in which the lowest tiers cost nothing: the link pays for those first. */
    private final Lineup lineup;

    /** The catalog, without its invented addresses if some site cannot use those. */
    private final Lineup addressed;

    private record LowestTiers(GroupSet groups) {}

    /** A channel's viewers, and the sets of tiers that are worth carrying for them. */
    record Watched(Ladder ladder, Census viewers, Menu menu) {}

    public LinkAudience(Lineup catalog, LinkCensus census) {
        this.catalog = catalog;
        this.census = census;
        carried = GroupSet.of(ByteString.copyFrom(census.getCarriedList()));
        addressed = catalog.under(Budget.newBuilder()
                .setRealAddressesOnly(census.getRealAddressesOnly())
                .build());
        lowest = lowestOf(catalog).with(lowestOf(addressed));
        Budget.Builder facts = Budget.newBuilder();
        // Of two charges for one tier, the later counts.
        facts.getTiersBuilder()
                .addAllCharges(census.getTiers().getChargesList().stream()
                        .distinct()
                        .sorted(Comparator.comparingInt(TierCharge::getChargedKbps))
                        .toList());
        charges = Charges.NONE.updatedTo(facts.getTiers());
        lowest.stream()
                .forEach(group -> facts.getTiersBuilder()
                        .addReserved(ReservedTier.newBuilder()
                                .setChannel(GroupSet.channel(group))
                                .setKbps(GroupSet.kbps(group))));
        lineup = catalog.under(facts.build());
        Int2ObjectMap<int[]> counts = new Int2ObjectOpenHashMap<>();
        for (int i = 0; i < census.getKindCount(); i++) {
            long kind = census.getKind(i);
            counts.computeIfAbsent(ViewerKind.channel(kind), unseen -> new int[Priorities.COUNT])[
                            ViewerKind.rank(kind)] +=
                    census.getViewers(i);
        }
        viewersByChannelAndRank = new TreeMap<>(counts);
    }

    /** What a group takes of the link. */
    public long costKbps(long group) {
        return charges.costKbps(GroupSet.channel(group), GroupSet.kbps(group));
    }

    long costKbps(GroupSet groups) {
        return groups.stream().map(this::costKbps).sum();
    }

    /** The union of the sites' groups. */
    public long carriedKbps() {
        return costKbps(carried);
    }

    /** What puts everyone at goal as far as its site allows, with each watched channel's lowest tier open. */
    public long needKbps() {
        return costKbps(lowest.where(group -> viewersByChannelAndRank.containsKey(GroupSet.channel(group))))
                + watched().stream()
                        .mapToLong(channel -> channel.menu.kbps(channel.menu.last()))
                        .sum();
    }

    public int viewers() {
        return viewersByChannelAndRank.values().stream()
                .flatMapToInt(IntStream::of)
                .sum();
    }

    Lineup catalog() {
        return catalog;
    }

    LinkCensus census() {
        return census;
    }

    GroupSet carried() {
        return carried;
    }

    /** Each device's lowest tier of each channel. */
    GroupSet lowest() {
        return lowest;
    }

    /** One device's lowest tier of a channel. There are two if the sites differ on it. */
    LongStream lowestFor(int channel, int device) {
        return Stream.of(catalog, addressed)
                .flatMap(each -> Stream.ofNullable(each.ladder(channel)))
                .flatMapToLong(ladder -> groupsOf(ladder, Integer.lowestOneBit(ladder.playable(device))))
                .distinct();
    }

    SortedMap<Integer, int[]> viewersByChannelAndRank() {
        return viewersByChannelAndRank;
    }

    /** By rising number. */
    List<Watched> watched() {
        MenuCache cache = MenuCache.of(lineup);
        Int2ObjectMap<Census> byChannel = new Int2ObjectOpenHashMap<>();
        for (int i = 0; i < census.getKindCount(); i++) {
            long kind = census.getKind(i);
            Ladder ladder = lineup.ladder(ViewerKind.channel(kind));
            int options = ViewerKind.options(kind);
            if (ladder != null) {
                byChannel
                        .computeIfAbsent(ladder.number(), unseen -> new Census(Priorities.COUNT))
                        .add(
                                cache.preference(
                                                ladder,
                                                ViewerKind.device(kind),
                                                ladder.kbps(31 - Integer.numberOfLeadingZeros(options | 1)),
                                                ViewerKind.lossPpm(kind),
                                                ViewerKind.rank(kind))
                                        .reachedBy(options),
                                census.getViewers(i));
            }
        }
        MenuSearch search = new MenuSearch();
        return byChannel
                .keySet()
                .intStream()
                .sorted()
                .mapToObj(number -> {
                    Ladder ladder = requireNonNull(lineup.ladder(number));
                    return new Watched(
                            ladder, byChannel.get(number), cache.menu(ladder, byChannel.get(number), search));
                })
                .toList();
    }

    private static GroupSet lowestOf(Lineup lineup) {
        return lineup.cache(
                        LowestTiers.class,
                        same -> new LowestTiers(GroupSet.of(same.ladders().stream()
                                .flatMapToLong(ladder -> groupsOf(ladder, ladder.lowestTiers())))))
                .groups();
    }

    static LongStream groupsOf(Ladder ladder, int tiers) {
        return IntStream.of(ladder.ratesOf(tiers)).mapToLong(kbps -> GroupSet.group(ladder.number(), kbps));
    }
}
