package tv.tiercast.core.lineup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/**
 * The part of a catalog that is in no network's file: disabled tiers and channels' rules. They name a tier by its rate, but
 * mean its stream, and so follow it to another rate.
 */
public final class StandingOrders {
    /** The signs that two tiers of a channel are one stream, the surest first. */
    private static final List<BiPredicate<TierConfig, TierConfig>> SIGNS = List.of(
            (one, other) -> isSamePicture(one, other) && one.getKbps() == other.getKbps(),
            (one, other) -> isSamePicture(one, other) && one.getAddress() == other.getAddress(),
            (one, other) -> one.getKbps() == other.getKbps(),
            StandingOrders::isSamePicture,
            (one, other) -> one.getAddress() == other.getAddress());

    private record Tier(int channel, int kbps) {}

    private StandingOrders() {}

    /**
     * Gives a network the rules of the running one, even those that it has no channel for. Each of its tiers is disabled if
     * it was so in the newest network that had it.
     *
     * @param newestFirst the running network, and for a rollback the earlier ones
     */
    public static NetworkConfig carriedOver(List<NetworkConfig> newestFirst, NetworkConfig to) {
        NetworkConfig.Builder next = to.toBuilder().clearDisabledTiers().clearChannelRules();
        Map<Tier, Tier> fromRunning = successors(newestFirst.get(0), to);
        for (ChannelRule rule : newestFirst.get(0).getChannelRulesList()) {
            Tier reserved = new Tier(rule.getChannel(), rule.getReserveKbps());
            next.addChannelRules(rule.toBuilder().setReserveKbps(fromRunning.getOrDefault(reserved, reserved).kbps));
        }

        List<DisabledTier> disabled = new ArrayList<>();
        Set<Tier> decided = new HashSet<>();
        for (NetworkConfig from : newestFirst) {
            Map<Tier, Tier> successors = successors(from, to);
            for (DisabledTier order : from.getDisabledTiersList()) {
                Tier now = successors.get(new Tier(order.getChannel(), order.getKbps()));
                if (now != null && !decided.contains(now)) {
                    disabled.add(order.toBuilder().setKbps(now.kbps).build());
                }
            }
            decided.addAll(successors.values());
        }
        disabled.sort(Comparator.comparingInt(DisabledTier::getChannel).thenComparingInt(DisabledTier::getKbps));
        return next.addAllDisabledTiers(disabled).build();
    }

    /** Whether the network has the rule's channel, and any tier that it reserves. */
    public static boolean canHold(ChannelRule rule, NetworkConfig network) {
        return network.getChannelsList().stream()
                .filter(channel -> channel.getNumber() == rule.getChannel())
                .flatMap(channel -> channel.getTiersList().stream())
                .anyMatch(tier -> rule.getReserveKbps() == 0 || tier.getKbps() == rule.getReserveKbps());
    }

    /** What each tier of one network has become in the other, unless it is gone. */
    private static Map<Tier, Tier> successors(NetworkConfig from, NetworkConfig to) {
        Map<Integer, List<TierConfig>> ladders = new HashMap<>();
        to.getChannelsList().forEach(channel -> ladders.put(channel.getNumber(), channel.getTiersList()));
        Map<Tier, Tier> successors = new HashMap<>();
        from.getChannelsList().forEach(channel -> {
            int number = channel.getNumber();
            pairRates(channel.getTiersList(), ladders.getOrDefault(number, List.of()))
                    .forEach((was, now) -> successors.put(new Tier(number, was), new Tier(number, now)));
        });
        return successors;
    }

    private static Map<Integer, Integer> pairRates(List<TierConfig> before, List<TierConfig> after) {
        Map<Integer, Integer> pairs = new HashMap<>();
        for (BiPredicate<TierConfig, TierConfig> sign : SIGNS) {
            for (TierConfig old : before) {
                after.stream()
                        .filter(tier -> sign.test(old, tier) && !pairs.containsValue(tier.getKbps()))
                        .min(Comparator.comparingInt(tier -> Math.abs(tier.getKbps() - old.getKbps())))
                        .ifPresent(tier -> pairs.putIfAbsent(old.getKbps(), tier.getKbps()));
            }
        }
        return pairs;
    }

    private static boolean isSamePicture(TierConfig one, TierConfig other) {
        return one.getHeight() == other.getHeight()
                && one.getFps() == other.getFps()
                && one.getCodec().equals(other.getCodec());
    }
}
