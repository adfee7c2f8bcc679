package tv.tiercast.controller.operator;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/**
 * A network that is applied after a loss decides all that it names, and removes only what its operator could see. Channels
 * that the controllers had lost are added to it when a site hands them back.
 */
public final class LostChannels {
    private LostChannels() {}

    /** Whether that is a version of the lost catalog which an operator has gone past without seeing it. */
    public static boolean mayBeIn(long version, Settings settings) {
        return settings.hasUnheardCatalog()
                && version > settings.getUnheardCatalog().getFromVersion()
                && version < settings.getGeneration();
    }

    /** The present network with those channels of the lost one whose number, name and groups are all free. */
    public static NetworkConfig addTo(Settings settings, NetworkConfig lost) {
        NetworkConfig present = settings.getConfig();
        Set<Integer> known = new HashSet<>(settings.getUnheardCatalog().getRemovedChannelsList());
        known.addAll(numbers(present));
        Set<String> names =
                present.getChannelsList().stream().map(ChannelConfig::getName).collect(Collectors.toSet());
        Set<String> devices =
                present.getDevicesList().stream().map(DeviceConfig::getName).collect(Collectors.toSet());
        Multimap<Long, Integer> sources = HashMultimap.create();
        present.getChannelsList()
                .forEach(channel -> channel.getTiersList().forEach(tier -> sources.put(group(tier), tier.getSource())));
        NetworkConfig.Builder merged = present.toBuilder();
        for (ChannelConfig channel : lost.getChannelsList()) {
            if (!known.contains(channel.getNumber())
                    && !names.contains(channel.getName())
                    && channel.getTiersList().stream().noneMatch(tier -> clashes(tier, sources.get(group(tier))))) {
                merged.addChannels(scoredOnlyFor(devices, channel));
            }
        }
        return merged.build();
    }

    /** Notes what an operator's network removes. */
    static Settings.Builder onConfig(Settings.Builder settings, NetworkConfig next) {
        if (settings.getGeneration() == 0) {
            return settings;
        }
        UnheardCatalog before = settings.getUnheardCatalog();
        Set<Integer> removed = new TreeSet<>(before.getRemovedChannelsList());
        removed.addAll(Sets.difference(numbers(settings.getConfig()), numbers(next)));
        return settings.setUnheardCatalog(UnheardCatalog.newBuilder()
                .setFromVersion(
                        settings.hasUnheardCatalog()
                                ? before.getFromVersion()
                                : SettingsEdits.catalogVersion(settings.build()))
                .addAllRemovedChannels(removed));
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

    private static Set<Integer> numbers(NetworkConfig network) {
        return network.getChannelsList().stream().map(ChannelConfig::getNumber).collect(Collectors.toSet());
    }
}
