package tv.tiercast.core.lineup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.FavouredChannel;

/**
 * The channels that have a least priority or a reserved tier at one site, for a span of time in which no rule starts or ends.
 * Each site works this out from its catalog and its clock, so no message starts or ends a rule.
 *
 * @param channels by rising number
 */
public record FavouredChannels(List<FavouredChannel> channels, long fromWallMs, long untilWallMs) {
    /** From the channels' own settings, and the rules that hold in this region at this time. */
    public static FavouredChannels of(NetworkConfig catalog, String region, long wallMs) {
        Map<Integer, FavouredChannel.Builder> byNumber = new TreeMap<>();
        long fromMs = Long.MIN_VALUE;
        long untilMs = Long.MAX_VALUE;
        for (ChannelRule rule : rulesIn(catalog, region)) {
            for (long edgeMs : new long[] {rule.getFromWallMs(), endMs(rule.getUntilWallMs())}) {
                fromMs = edgeMs <= wallMs ? Math.max(fromMs, edgeMs) : fromMs;
                untilMs = edgeMs > wallMs ? Math.min(untilMs, edgeMs) : untilMs;
            }
            if (rule.getFromWallMs() <= wallMs && !hasEnded(rule, wallMs)) {
                add(
                        rule,
                        byNumber.computeIfAbsent(
                                rule.getChannel(),
                                number -> FavouredChannel.newBuilder().setChannel(number)));
            }
        }
        return new FavouredChannels(
                byNumber.values().stream().map(FavouredChannel.Builder::build).toList(), fromMs, untilMs);
    }

    public static boolean hasEnded(ChannelRule rule, long wallMs) {
        return endMs(rule.getUntilWallMs()) <= wallMs;
    }

    public boolean holdAt(long wallMs) {
        return fromWallMs <= wallMs && wallMs < untilWallMs;
    }

    /** The budget for the site's next record, which is the very same one if it lists these. The planner then follows with its {@link Reserves}. */
    public Budget applyTo(Budget budget) {
        return channels.equals(budget.getTiers().getFavouredList())
                ? budget
                : TierFacts.withTiers(
                        budget,
                        budget.getTiers().toBuilder()
                                .clearFavoured()
                                .addAllFavoured(channels)
                                .build());
    }

    /** Throws unless a channel or a rule may have this as its priority. */
    static void check(String priority) {
        if (!priority.isEmpty()) {
            Priorities.labelled(priority);
        }
    }

    /** A channel's own settings count as a rule for everywhere and always. */
    private static List<ChannelRule> rulesIn(NetworkConfig catalog, String region) {
        Stream<ChannelRule> standing = catalog.getChannelsList().stream()
                .filter(channel -> !channel.getPriority().isEmpty() || channel.getReserveKbps() != 0)
                .map(channel -> ChannelRule.newBuilder()
                        .setChannel(channel.getNumber())
                        .setPriority(channel.getPriority())
                        .setReserveKbps(channel.getReserveKbps())
                        .build());
        String key = Regions.key(region);
        return Stream.concat(standing, catalog.getChannelRulesList().stream())
                .filter(rule -> rule.getRegion().isEmpty()
                        || Regions.key(rule.getRegion()).equals(key))
                .toList();
    }

    private static void add(ChannelRule rule, FavouredChannel.Builder sum) {
        if (!rule.getPriority().isEmpty()) {
            int rank = Priorities.rank(Priorities.labelled(rule.getPriority()));
            sum.setPriority(Priorities.ofRank(Math.min(rank, Priorities.rankOrLowest(sum.getPriority()))));
        }
        if (rule.getReserveKbps() != 0) {
            if (sum.getReserveKbps() == 0 || endMs(rule.getUntilWallMs()) > endMs(sum.getReserveUntilWallMs())) {
                sum.setReserveUntilWallMs(rule.getUntilWallMs());
            }
            sum.setReserveKbps(Math.max(sum.getReserveKbps(), rule.getReserveKbps()));
        }
    }

    /** A rule without an end lasts for ever. */
    public static long endMs(long untilWallMs) {
        return untilWallMs == 0 ? Long.MAX_VALUE : untilWallMs;
    }
}
