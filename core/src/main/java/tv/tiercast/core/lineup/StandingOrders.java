package tv.tiercast.core.lineup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;

/** The part of a catalog that is in no network's file: disabled tiers and channels' rules. */
public final class StandingOrders {
    private StandingOrders() {}

    /** Gives a network those of another, as far as it has their channels and tiers. */
    public static NetworkConfig carriedOver(NetworkConfig from, NetworkConfig to) {
        SetMultimap<Integer, Integer> rates = HashMultimap.create();
        for (ChannelConfig channel : to.getChannelsList()) {
            channel.getTiersList().forEach(tier -> rates.put(channel.getNumber(), tier.getKbps()));
        }
        return to.toBuilder()
                .clearDisabledTiers()
                .addAllDisabledTiers(Iterables.filter(
                        from.getDisabledTiersList(), tier -> rates.containsEntry(tier.getChannel(), tier.getKbps())))
                .clearChannelRules()
                .addAllChannelRules(
                        Iterables.filter(from.getChannelRulesList(), rule -> rates.containsKey(rule.getChannel())))
                .build();
    }
}
