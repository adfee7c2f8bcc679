package tv.tiercast.config.network;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/**
 * Chooses the multicast addresses that the operator left out. A tier keeps the address that it has, so
 * that adding another to its ladder moves nobody, and a new tier never gets one that is on the air.
 */
public final class TierAddresses {
    /** Higher ones would share Ethernet addresses with these. */
    private static final int CHOICES = 127;

    private final Set<Integer> usedGroups = new HashSet<>();
    private final Set<Integer> takenMacs = new HashSet<>();

    private TierAddresses(NetworkConfig next, NetworkConfig running) {
        addresses(next).forEach(address -> usedGroups.add(address.group()));
        Stream.concat(addresses(next), addresses(running)).forEach(address -> takenMacs.add(AddressPlan.mac(address)));
    }

    public static NetworkConfig fill(NetworkConfig next, NetworkConfig running) {
        Map<Integer, List<TierConfig>> onAir = new HashMap<>();
        running.getChannelsList().forEach(channel -> onAir.put(channel.getNumber(), channel.getTiersList()));
        TierAddresses addresses = new TierAddresses(next, running);
        NetworkConfig.Builder filled = next.toBuilder();
        filled.getChannelsBuilderList()
                .forEach(channel -> addresses.fill(channel, onAir.getOrDefault(channel.getNumber(), List.of())));
        if (next.getPolicy().getRequireAddresses()) { // all were written out, so the operator vouches for them
            filled.getChannelsBuilderList()
                    .forEach(channel -> channel.getTiersBuilderList().forEach(TierConfig.Builder::clearInvented));
        }
        return filled.build();
    }

    /** The built-in catalog, with its addresses left for {@link #fill} to invent. */
    public static NetworkConfig builtInCatalog() {
        NetworkConfig.Builder network = BuiltIn.network(BuiltIn.CHANNELS).toBuilder();
        network.getChannelsBuilderList()
                .forEach(channel -> channel.getTiersBuilderList().forEach(TierConfig.Builder::clearAddress));
        return network.build();
    }

    private void fill(ChannelConfig.Builder channel, List<TierConfig> onAir) {
        for (TierConfig.Builder tier : channel.getTiersBuilderList()) {
            // A program that edits what the API gave it sends the mark back, even with a real address.
            if (onAir.stream().noneMatch(old -> old.getInvented() && old.getAddress() == tier.getAddress())) {
                tier.clearInvented();
            }
            inherit(tier, onAir.stream().filter(old -> old.getKbps() == tier.getKbps()));
        }
        // The same picture at another rate is the same encoder, which still sends to the same group.
        for (TierConfig.Builder tier : channel.getTiersBuilderList()) {
            inherit(
                    tier,
                    onAir.stream()
                            .filter(old -> old.getHeight() == tier.getHeight()
                                    && old.getFps() == tier.getFps()
                                    && old.getCodec().equals(tier.getCodec()))
                            .sorted(Comparator.comparingInt(old -> Math.abs(old.getKbps() - tier.getKbps()))));
            if (tier.getAddress() == 0) {
                tier.setAddress(free(channel.getNumber())).setInvented(true);
            }
        }
    }

    private void inherit(TierConfig.Builder tier, Stream<TierConfig> candidates) {
        Optional<TierConfig> kept = candidates
                .filter(old -> tier.getAddress() == 0
                        && !usedGroups.contains(GroupAddress.of(old).group()))
                .findFirst();
        kept.ifPresent(old -> {
            usedGroups.add(GroupAddress.of(old).group());
            GroupAddress.of(old).setIn(tier);
            if (old.getInvented()) {
                tier.setInvented(true);
            }
        });
    }

    private long free(int channel) {
        for (int choice = 0; choice < CHOICES; choice++) {
            long address = BuiltIn.address(channel, choice);
            if (takenMacs.add(AddressPlan.mac(new GroupAddress(address, 0)))) {
                return address;
            }
        }
        throw new BadInputException("no default address is free for channel " + channel + "; give its tiers addresses");
    }

    private static Stream<GroupAddress> addresses(NetworkConfig network) {
        return network.getChannelsList().stream()
                .flatMap(channel -> channel.getTiersList().stream())
                .filter(tier -> tier.getAddress() != 0)
                .map(GroupAddress::of);
    }
}
