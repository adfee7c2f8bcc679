package tv.tiercast.config.network;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/**
 * Checks that a network can deliver each tier by itself. Switches forward by group, never by port, so a viewer of one
 * of two tiers on a group would get both, and the uplink would carry one that nobody is charged for.
 */
public final class AddressPlan {
    /** Only the low 23 bits of a group go into its Ethernet address. */
    private static final int MAC_BITS = (1 << 23) - 1;

    private static final int LINK_LOCAL = 0xE00000;
    private static final int SOURCE_SPECIFIC = 232;

    private record Use(GroupAddress address, String tier) {}

    private final boolean required;
    private final Map<Integer, Map<Integer, Use>> byGroupAndSource = new HashMap<>();
    private final Map<Integer, Use> byMac = new HashMap<>();

    /** @param required whether every tier must have an address */
    AddressPlan(boolean required) {
        this.required = required;
    }

    /** For a new configuration. One that is already stored stays usable, whatever rules came after it. */
    public static void check(NetworkConfig network) {
        AddressPlan plan = new AddressPlan(network.getPolicy().getRequireAddresses());
        network.getChannelsList().forEach(channel -> plan.add(channel, warning -> {}));
    }

    static int mac(GroupAddress address) {
        return address.group() & MAC_BITS;
    }

    /** Checks one more channel, by itself and against those before it. */
    void add(ChannelConfig channel, Consumer<String> warnings) {
        for (TierConfig tier : channel.getTiersList()) {
            Use use = new Use(
                    GroupAddress.of(tier), "channel " + channel.getName() + " at " + tier.getKbps() + " kbit/s");
            if (tier.getAddress() != 0) {
                checkAlone(use);
                checkAgainstOthers(use, warnings);
            } else if (required || tier.getSource() != 0) {
                throw new BadInputException(use.tier() + " has no address, "
                        + (required ? "and require_addresses is set" : "only a source"));
            }
        }
    }

    private static void checkAlone(Use use) {
        GroupAddress address = use.address();
        require(address.isMulticast(), use, "is not a multicast address with a port");
        require(
                address.group() >>> 8 != LINK_LOCAL,
                use,
                "is in 224.0.0.0/24, which is for the local link's control traffic");
        if (address.source() == 0) {
            require(
                    address.group() >>> 24 != SOURCE_SPECIFIC,
                    use,
                    "is in 232.0.0.0/8, which routers forward only from a named source; write SOURCE@" + address);
        } else {
            require(address.source() >>> 24 > 0 && address.source() >>> 24 < 224, use, "needs a unicast source");
        }
    }

    private void checkAgainstOthers(Use use, Consumer<String> warnings) {
        GroupAddress address = use.address();
        Map<Integer, Use> bySource = byGroupAndSource.computeIfAbsent(address.group(), group -> new HashMap<>());
        // A join that names no source gets every source's packets.
        Use clash = address.source() == 0
                ? bySource.values().stream().findFirst().orElse(null)
                : bySource.getOrDefault(address.source(), bySource.get(0));
        if (clash != null) {
            throw new BadInputException(use.tier() + ": " + address + " is already the group of " + clash.tier()
                    + (clash.address().equals(address)
                            ? ""
                            : " (" + clash.address() + "); switches do not look at ports"));
        }
        bySource.put(address.source(), use);
        Use alike = byMac.putIfAbsent(mac(address), use);
        if (alike != null) {
            warnings.accept(use.tier() + ": " + address + " has the same Ethernet address as " + alike.address()
                    + " of " + alike.tier() + ", so some switches send a viewer both");
        } else if (mac(address) <= 0xFF) {
            warnings.accept(use.tier() + ": " + address
                    + " has the Ethernet address of a group in 224.0.0.0/24, so some switches send it to every port");
        }
    }

    private static void require(boolean condition, Use use, String problem) {
        if (!condition) {
            throw new BadInputException(use.tier() + ": " + use.address() + " " + problem);
        }
    }
}
