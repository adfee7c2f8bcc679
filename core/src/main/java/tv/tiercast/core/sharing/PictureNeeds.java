package tv.tiercast.core.sharing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.protocol.sharing.LinkCensus;

/**
 * The groups without which some viewer behind a link has no picture. Each needs its device's lowest tier, or its site parks it.
 * Where that tier shows nothing, it also needs a stand-in, which is the lowest of its options that does.
 *
 * @param byUrgency the lowest tiers, and the stand-ins of broadcasts
 * @param standIns the others. As within a site, these are goals, and so yield to those of higher priorities.
 */
record PictureNeeds(List<LongList> byUrgency, GroupSet standIns) {
    /** @param shown the lowest option that shows them anything, as a bit, or 0 */
    private record Viewers(int channel, int device, int rank, int shown) {}

    /** Only the viewers with the strongest claim on these groups are counted. */
    private record Need(LongList groups, boolean standIn, int rank, int viewers, boolean parked) {
        static final Comparator<Need> BY_CLAIM =
                Comparator.comparing(Need::standIn).thenComparingInt(Need::rank);

        Need with(Need other) {
            int order = BY_CLAIM.compare(this, other);
            Need first = order <= 0 ? this : other;
            return new Need(
                    groups,
                    first.standIn,
                    first.rank,
                    order == 0 ? viewers + other.viewers : first.viewers,
                    parked && other.parked);
        }
    }

    /**
     * Broadcasts come first, and then priority decides. Among equals nobody is
     * parked for another, and otherwise the most viewers for the cost come first.
     */
    static PictureNeeds of(LinkAudience audience) {
        Set<Integer> alerts = Set.copyOf(audience.census().getAlertsList());
        Map<LongList, Need> needs = new HashMap<>();
        count(audience, alerts).forEach((who, count) -> {
            Ladder ladder = audience.catalog().ladder(who.channel);
            LongList lowest = LongArrayList.toList(audience.lowestFor(who.channel, who.device));
            if (ladder == null || lowest.isEmpty()) {
                return;
            }
            boolean parked =
                    LinkAudience.groupsOf(ladder, ladder.playable(who.device)).noneMatch(audience.carried()::contains);
            needs.merge(lowest, new Need(lowest, false, who.rank, count, parked), Need::with);
            LongList shown = LongArrayList.toList(LinkAudience.groupsOf(ladder, who.shown));
            if (!lowest.containsAll(shown)) {
                boolean dark = !audience.carried().contains(shown.getLong(0));
                needs.merge(shown, new Need(shown, true, who.rank, count, dark), Need::with);
            }
        });
        Predicate<Need> isAlert = need -> alerts.contains(GroupSet.channel(need.groups.getLong(0)));
        Predicate<Need> isUrgent = isAlert.or(need -> !need.standIn);
        List<LongList> urgent = needs.values().stream()
                .filter(isUrgent)
                .sorted(Comparator.comparing((Need need) -> !isAlert.test(need))
                        .thenComparing(Need.BY_CLAIM)
                        .thenComparing(Need::parked)
                        .thenComparingDouble(need -> (double) need.groups
                                        .longStream()
                                        .map(audience::costKbps)
                                        .sum()
                                / need.viewers)
                        .thenComparingLong(need -> need.groups.getLong(0)))
                .map(Need::groups)
                .toList();
        return new PictureNeeds(
                urgent,
                GroupSet.of(needs.values().stream()
                        .filter(isUrgent.negate())
                        .flatMapToLong(need -> need.groups.longStream())));
    }

    private static Map<Viewers, Integer> count(LinkAudience audience, Set<Integer> alerts) {
        LinkCensus census = audience.census();
        Map<Viewers, Integer> counts = new HashMap<>();
        for (int i = 0; i < census.getKindCount(); i++) {
            long kind = census.getKind(i);
            int channel = ViewerKind.channel(kind);
            Ladder alert = alerts.contains(channel) ? audience.catalog().ladder(channel) : null;
            int options = ViewerKind.options(kind);
            int shown = alert == null ? Integer.lowestOneBit(options) : alert.leastShowing(options);
            counts.merge(
                    new Viewers(channel, ViewerKind.device(kind), ViewerKind.rank(kind), shown),
                    census.getViewers(i),
                    Integer::sum);
        }
        return counts;
    }
}
