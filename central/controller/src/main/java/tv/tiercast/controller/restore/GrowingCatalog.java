package tv.tiercast.controller.restore;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/** A catalog that takes in the devices and channels of ever earlier versions, as far as they can run beside what it has. */
final class GrowingCatalog {
    private NetworkConfig config;

    GrowingCatalog(NetworkConfig config) {
        this.config = config;
    }

    NetworkConfig config() {
        return config;
    }

    /** These were applied together, and so do not clash with each other. */
    void add(List<DeviceConfig> devices, List<ChannelConfig> channels) {
        for (DeviceConfig device : devices) {
            NetworkConfig alone =
                    config.toBuilder().clearDevices().addDevices(device).build();
            if (config.getDevicesCount() < Lineup.MAX_DEVICES
                    && config.getChannelsList().stream().allMatch(channel -> canBeScored(channel, alone))) {
                config = config.toBuilder().addDevices(device).build();
            }
        }
        if (!channels.isEmpty()) {
            config = config.toBuilder().addAllChannels(fitting(channels)).build();
        }
    }

    private List<ChannelConfig> fitting(List<ChannelConfig> channels) {
        Set<String> names =
                config.getChannelsList().stream().map(ChannelConfig::getName).collect(Collectors.toSet());
        Set<String> devices =
                config.getDevicesList().stream().map(DeviceConfig::getName).collect(Collectors.toSet());
        Multimap<Long, Integer> sources = HashMultimap.create();
        config.getChannelsList()
                .forEach(channel -> channel.getTiersList().forEach(tier -> sources.put(group(tier), tier.getSource())));
        return channels.stream()
                .filter(channel -> !names.contains(channel.getName())
                        && channel.getTiersList().stream().noneMatch(tier -> clashes(tier, sources.get(group(tier)))))
                .map(channel -> scoredOnlyFor(devices, channel))
                .filter(channel -> canBeScored(channel, config))
                .toList();
    }

    /** A tier in a codec without a formula needs a measured score for every device that plays it. */
    private static boolean canBeScored(ChannelConfig channel, NetworkConfig network) {
        try {
            Ladder.check(channel, network);
            return true;
        } catch (BadInputException e) {
            return false;
        }
    }

    /** A join that names no source gets every source's packets. */
    private static boolean clashes(TierConfig tier, Collection<Integer> sourcesOfItsGroup) {
        return sourcesOfItsGroup.stream()
                .anyMatch(source -> source == 0 || tier.getSource() == 0 || source == tier.getSource());
    }

    private static long group(TierConfig tier) {
        return tier.getAddress() >>> Short.SIZE;
    }

    private static ChannelConfig scoredOnlyFor(Set<String> devices, ChannelConfig channel) {
        ChannelConfig.Builder kept = channel.toBuilder();
        for (TierConfig.Builder tier : kept.getTiersBuilderList()) {
            Sets.difference(tier.getScoresMap().keySet(), devices)
                    .immutableCopy()
                    .forEach(tier::removeScores);
        }
        return kept.build();
    }
}
