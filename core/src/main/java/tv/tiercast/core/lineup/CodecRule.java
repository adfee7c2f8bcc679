package tv.tiercast.core.lineup;

import java.util.HashMap;
import java.util.Map;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/**
 * Most players freeze when the codec changes under them. So a device that cannot switch keeps, on each channel, to the
 * codec of the lowest tier that it decodes, since that tier must always be an option.
 */
public final class CodecRule {
    private CodecRule() {}

    /** The tiers that a device may be given: bit t for tier t. Tiers of sound alone have a codec of their own. */
    public static int tiersFor(DeviceConfig device, ChannelConfig channel) {
        Map<Boolean, String> decoderByHasPicture = new HashMap<>();
        int tiers = 0;
        for (int index = 0; index < channel.getTiersCount(); index++) {
            TierConfig tier = channel.getTiers(index);
            if (Pictures.canPlay(device, tier)) {
                String kept = decoderByHasPicture.computeIfAbsent(tier.getHeight() > 0, first -> decoderOf(tier));
                tiers |= switches(device) || kept.equals(decoderOf(tier)) ? 1 << index : 0;
            }
        }
        return tiers;
    }

    /**
     * Call on a network that an operator gives, before it is stored. If some channel mixes codecs, the devices that do
     * not say whether they switch are taken not to. Any other network stays as it is.
     */
    public static NetworkConfig settle(NetworkConfig network) {
        return matters(network)
                ? network.toBuilder()
                        .clearDevices()
                        .addAllDevices(network.getDevicesList().stream()
                                .map(CodecRule::settled)
                                .toList())
                        .build()
                : network;
    }

    /** The device, saying that it does not switch unless it says that it does. */
    public static DeviceConfig settled(DeviceConfig device) {
        return device.toBuilder().setSwitchesCodec(device.getSwitchesCodec()).build();
    }

    /** Whether some device decodes more than one codec of a channel. */
    public static boolean matters(NetworkConfig network) {
        for (DeviceConfig device : network.getDevicesList()) {
            DeviceConfig switching = device.toBuilder().setSwitchesCodec(true).build();
            DeviceConfig keeping = device.toBuilder().setSwitchesCodec(false).build();
            if (network.getChannelsList().stream()
                    .anyMatch(channel -> tiersFor(switching, channel) != tiersFor(keeping, channel))) {
                return true;
            }
        }
        return false;
    }

    /** A network that was stored unsettled has ledgers in which viewers switch, and every node must read them alike. */
    public static boolean switches(DeviceConfig device) {
        return device.getSwitchesCodec() || !device.hasSwitchesCodec();
    }

    private static String decoderOf(TierConfig tier) {
        return tier.getCodec().equals("he-aac") ? "aac" : tier.getCodec();
    }
}
