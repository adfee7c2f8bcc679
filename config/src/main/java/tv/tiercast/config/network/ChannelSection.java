package tv.tiercast.config.network;

import java.util.List;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;

/** One channel of a network file. Its ladder is written out, or comes from an HLS or DASH manifest. */
final class ChannelSection {
    private static final List<String> LADDERS = List.of("tiers", "hls", "dash");

    private ChannelSection() {}

    static ChannelConfig read(YamlMap channel) {
        channel.allow("number", "name", "complexity", "tiers", "hls", "dash", "fps", "addresses");
        if (LADDERS.stream().filter(channel::has).count() != 1) {
            throw channel.error("a channel needs exactly one of " + String.join(", ", LADDERS));
        }
        SortedMap<Integer, TierConfig> tiers = new TreeMap<>();
        OptionalDouble usualFps = channel.get("fps").stream()
                .mapToDouble(fps -> fps.number(1, Ladder.MAX_FPS))
                .findFirst();
        for (YamlValue written : channel.list("tiers")) {
            TierConfig tier = tier(written.map(), usualFps);
            if (tiers.put(tier.getKbps(), tier) != null) {
                throw written.error("the channel already has a tier of " + tier.getKbps() + " kbit/s");
            }
        }
        channel.get("hls")
                .ifPresent(
                        file -> tiers.putAll(HlsLadder.read(new ManifestLadder(NetworkFile.existing(file), usualFps))));
        channel.get("dash")
                .ifPresent(file ->
                        tiers.putAll(DashLadder.read(new ManifestLadder(NetworkFile.existing(file), usualFps))));
        setAddresses(channel.map("addresses"), tiers);
        return ChannelConfig.newBuilder()
                .setNumber(channel.require("number").integer(1, Ledger.MAX_CHANNEL))
                .setName(channel.require("name").text())
                .setComplexity(channel.number("complexity", 1, 0.01, 100))
                .addAllTiers(tiers.values())
                .build();
    }

    private static TierConfig tier(YamlMap tier, OptionalDouble usualFps) {
        tier.allow("kbps", "height", "fps", "codec", "address", "scores");
        TierConfig.Builder config = TierConfig.newBuilder()
                .setKbps(tier.require("kbps").integer(1, Ladder.MAX_KBPS))
                .setHeight(tier.require("height").integer(1, Ladder.MAX_LINES))
                .setFps(
                        tier.has("fps") || usualFps.isEmpty()
                                ? tier.require("fps").number(1, Ladder.MAX_FPS)
                                : usualFps.getAsDouble())
                .setCodec(Codec.spelling(tier.require("codec").text()));
        tier.get("address")
                .ifPresent(address -> address.parse(GroupAddress::parse).setIn(config));
        YamlMap scores = tier.map("scores");
        scores.keys()
                .forEach(device ->
                        config.putScores(device, scores.require(device).number(1, 5)));
        return config.build();
    }

    private static void setAddresses(YamlMap addresses, SortedMap<Integer, TierConfig> tiers) {
        addresses.allow(tiers.keySet().stream().map(String::valueOf).toList());
        tiers.replaceAll((kbps, tier) -> addresses
                .get(kbps.toString())
                .map(address -> address.parse(GroupAddress::parse)
                        .setIn(tier.toBuilder())
                        .build())
                .orElse(tier));
    }
}
