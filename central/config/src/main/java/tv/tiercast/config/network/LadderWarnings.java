package tv.tiercast.config.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tv.tiercast.core.lineup.CodecRule;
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
        Map<String, List<String>> devicesByLoss = new LinkedHashMap<>();
        for (DeviceConfig device : devices) {
            lostPicture(channel, device)
                    .ifPresent(loss -> devicesByLoss
                            .computeIfAbsent(loss, first -> new ArrayList<>())
                            .add(device.getName()));
        }
        devicesByLoss.forEach((loss, names) -> warnings.accept("channel " + channel.getName() + ": viewers on "
                + String.join(", ", names) + " " + loss
                + ". Give such a device 'switches_codec: true' if it can switch, or name its best codec in 'codecs'"));
    }

    /** A list that has HD and SD under different numbers reads as this. */
    static void findInLineUp(List<ChannelConfig> channels, Consumer<String> warnings) {
        if (channels.size() > 1 && channels.stream().allMatch(channel -> channel.getTiersCount() == 1)) {
            warnings.accept(
                    "each of the " + channels.size() + " channels has only one tier, so a shortage can lower nobody,"
                            + " and parks viewers instead. Give a programme's HD and SD streams the same channel");
        }
    }

    /** Keeping to one codec costs no picture if each codec has a whole ladder. */
    private static Optional<String> lostPicture(ChannelConfig channel, DeviceConfig device) {
        int kept = CodecRule.tiersFor(CodecRule.settled(device), channel);
        Comparator<TierConfig> byLines = Comparator.comparingInt(Pictures::lines);
        return IntStream.range(0, channel.getTiersCount())
                .filter(tier -> (kept >> tier & 1) != 0)
                .mapToObj(channel::getTiers)
                .max(byLines)
                .flatMap(best -> channel.getTiersList().stream()
                        .filter(tier -> Pictures.canPlay(device, tier) && byLines.compare(tier, best) > 0)
                        .max(byLines)
                        .map(lost -> "keep to " + best.getCodec() + ", so they never get " + describe(lost)));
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
