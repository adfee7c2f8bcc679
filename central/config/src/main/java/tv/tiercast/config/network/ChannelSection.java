package tv.tiercast.config.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Pictures;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.TierConfig;

/** One channel of a network file. Its ladder is written out, or comes from an HLS or DASH manifest. */
final class ChannelSection {
    private static final List<String> LADDERS = List.of("tiers", "hls", "dash");

    /** Finds the tiers that a key of {@code addresses} or {@code scores} stands for. */
    private interface Naming extends BiFunction<String, YamlValue, List<TierConfig.Builder>> {}

    private ChannelSection() {}

    static ChannelConfig read(
            YamlMap channel, List<DeviceConfig> devices, double overheadPercent, Consumer<String> warnings) {
        if (LADDERS.stream().filter(channel::has).count() != 1) {
            channel.allow(keys("tiers", "hls", "dash", "codec", "tracks", "period"));
            throw channel.error("a channel needs exactly one of " + String.join(", ", LADDERS));
        }
        List<TierConfig.Builder> tiers;
        Naming naming;
        if (channel.has("tiers")) {
            tiers = written(channel.allow(keys("tiers")));
            naming = (name, place) -> List.of(tiers.stream()
                    .filter(tier -> name.equals(String.valueOf(tier.getKbps())))
                    .findFirst()
                    .orElseThrow(() -> place.error("the channel has no tier of " + Written.quoted(name) + " kbit/s")));
        } else {
            channel.allow(
                    channel.has("hls") ? keys("hls", "codec", "tracks") : keys("dash", "codec", "tracks", "period"));
            ManifestLadder manifest = new ManifestLadder(channel, devices, overheadPercent, warnings);
            tiers = manifest.tiers();
            naming = manifest::named;
        }
        byTier(
                channel.map("addresses"),
                naming,
                (tier, address) -> address.parse(GroupAddress::parse).setIn(tier));
        byTier(channel.map("scores"), naming, (tier, scores) -> putScores(tier, scores.map()));
        if (!channel.has("tiers")) {
            tiers.forEach(tier -> requireScores(channel, tier.build(), devices));
        }
        List<String> deviceNames = devices.stream().map(DeviceConfig::getName).toList();
        return ChannelConfig.newBuilder()
                .setNumber(channel.integer("number", 1, Ledger.MAX_CHANNEL))
                .setName(channel.text("name"))
                .setComplexity(channel.number("complexity", 1, 0.01, 100))
                .setPriority(channel.get("priority")
                        .map(name -> Priorities.label(name.parse(Priorities::labelled)))
                        .orElse(""))
                .setReserveKbps(channel.integer("reserve_kbps", 0, 1, Ladder.MAX_KBPS))
                .addAllTiers(tiers.stream()
                        .map(tier -> TierFields.finish(tier, deviceNames))
                        .toList())
                .build();
    }

    /** A tier that is written out, with its scores. */
    static TierConfig.Builder tier(YamlMap tier, OptionalDouble usualFps) {
        return putScores(TierFields.read(tier, usualFps), tier.map("scores"));
    }

    private static List<String> keys(String... more) {
        return Stream.concat(
                        Stream.of(
                                "number",
                                "name",
                                "complexity",
                                "fps",
                                "addresses",
                                "scores",
                                "priority",
                                "reserve_kbps"),
                        Stream.of(more))
                .toList();
    }

    private static List<TierConfig.Builder> written(YamlMap channel) {
        OptionalDouble usualFps = channel.get("fps").stream()
                .mapToDouble(fps -> fps.number(1, Ladder.MAX_FPS))
                .findFirst();
        List<String> keys =
                Stream.concat(TierFields.NAMES.stream(), Stream.of("scores")).toList();
        List<TierConfig.Builder> tiers = new ArrayList<>();
        for (YamlValue written : channel.list("tiers")) {
            TierConfig.Builder tier = tier(written.map().allow(keys), usualFps);
            if (tiers.stream().anyMatch(other -> other.getKbps() == tier.getKbps())) {
                throw written.error("the channel already has a tier of " + tier.getKbps() + " kbit/s");
            }
            if (tiers.size() == Ladder.MAX_TIERS) {
                throw written.error("a channel may have at most " + Ladder.MAX_TIERS + " tiers");
            }
            tiers.add(tier);
        }
        tiers.sort(Comparator.comparingInt(TierConfig.Builder::getKbps));
        return tiers;
    }

    private static void byTier(YamlMap values, Naming naming, BiConsumer<TierConfig.Builder, YamlValue> setter) {
        for (String name : values.keys()) {
            YamlValue value = values.require(name);
            List<TierConfig.Builder> named = naming.apply(name, value);
            if (named.size() > 1) {
                throw value.error(
                        "several tracks answer to " + Written.quoted(name) + "; name each by an id of its own");
            }
            named.forEach(tier -> setter.accept(tier, value));
        }
    }

    private static TierConfig.Builder putScores(TierConfig.Builder tier, YamlMap scores) {
        scores.keys().forEach(device -> tier.putScores(device, scores.number(device, 1, 5)));
        return tier;
    }

    /** The ladder would refuse it too, but could not say what to write. */
    private static void requireScores(YamlMap channel, TierConfig tier, List<DeviceConfig> devices) {
        for (DeviceConfig device : devices) {
            if (tier.getHeight() > 0
                    && Codec.named(tier.getCodec()) == null
                    && Pictures.canPlay(device, tier)
                    && !tier.containsScores(device.getName())) {
                throw channel.error("the " + Pictures.label(tier) + " track in " + tier.getCodec()
                        + " needs a measured score for device '" + device.getName()
                        + "'. Give the channel 'scores: {TRACK: {"
                        + device.getName()
                        + ": 4.2}}', where TRACK is an id or a rate in the manifest, or leave the codec out"
                        + " with 'tracks: [h264]'");
            }
        }
    }
}
