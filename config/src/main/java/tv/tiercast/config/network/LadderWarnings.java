package tv.tiercast.config.network;

import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.core.lineup.Pictures;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.TierConfig;

/** What is allowed in a ladder, but is probably a mistake. */
final class LadderWarnings {
    private LadderWarnings() {}

    static void find(ChannelConfig channel, List<DeviceConfig> devices, Consumer<String> warnings) {
        for (TierConfig tier : channel.getTiersList()) {
            String which = "channel " + channel.getName() + ": " + describe(tier);
            channel.getTiersList().stream()
                    .filter(other -> other.getKbps() < tier.getKbps() && isBetter(other, tier))
                    .findFirst()
                    .ifPresent(other -> warnings.accept(which + " costs more than " + describe(other)));
            if (devices.stream().noneMatch(device -> Pictures.canPlay(device, tier))) {
                warnings.accept(which + " is for no device");
            }
        }
    }

    /** Another codec, range or a higher frame rate is a reason to cost more. */
    private static boolean isBetter(TierConfig tier, TierConfig than) {
        return tier.getCodec().equals(than.getCodec())
                && tier.getHdr().equals(than.getHdr())
                && Pictures.lines(tier) > Pictures.lines(than)
                && Pictures.perSecond(tier) >= Pictures.perSecond(than);
    }

    private static String describe(TierConfig tier) {
        return Pictures.label(tier) + " at " + tier.getKbps() + " kbit/s";
    }
}
