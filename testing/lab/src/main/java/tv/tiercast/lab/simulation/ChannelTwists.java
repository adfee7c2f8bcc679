package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;

/** The operator's rules for channels, in a plot. */
final class ChannelTwists {
    private static final List<String> PRIORITIES = List.of("", "critical", "critical", "premium");

    private static final String REGION = "north";

    /** The most watched come first. */
    private static final int LIKELY_CHANNELS = 6;

    private ChannelTwists() {}

    static List<Twist> draw(Script script) {
        List<Twist> twists = new ArrayList<>();
        for (int count = script.random.nextInt(1, 5); count > 0; count--) {
            double atS = count == 1 ? 0.1 : script.moment();
            twists.add(new Twist(
                    Twist.Kind.CHANNEL_RULE,
                    atS,
                    Script.round(script.random.nextDouble(Script.DURATION_S - atS)),
                    script.random.nextInt(1_000)));
            script.add(
                    script.moment(),
                    script.one("tune", "arrive") + ", channel: " + script.one(1, 2)
                            + ", sites: all, share: 0.4, over_s: " + script.one(0, 2));
        }
        // Critical viewers come to a site that is full of lowest tiers.
        if (script.random.nextBoolean()) {
            double atS = script.moment();
            script.add(atS, 5, "budget, sites: all, to_share_of_need: " + script.one(0.05, 0.1) + ", by: operator");
            script.add(
                    Math.min(atS + 1, Script.DURATION_S - 1),
                    "arrive, priority: critical, sites: all, share: 0.5, over_s: 1");
        }
        return twists;
    }

    static NetworkConfig ruled(NetworkConfig network, Twist twist, long wallMs) {
        SplittableRandom random = new SplittableRandom(twist.pick());
        ChannelConfig channel =
                network.getChannels(random.nextInt(Math.min(LIKELY_CHANNELS, network.getChannelsCount())));
        String priority = PRIORITIES.get(random.nextInt(PRIORITIES.size()));
        long fromMs = wallMs + random.nextInt(2) * random.nextLong(4_000);
        NetworkConfig.Builder next = network.toBuilder();
        next.getSitesBuilder(0).setRegion(REGION);
        next.addChannelRulesBuilder()
                .setChannel(channel.getNumber())
                .setPriority(priority)
                .setReserveKbps(
                        !priority.isEmpty() && random.nextInt(4) == 0
                                ? 0
                                : channel.getTiers(random.nextInt(channel.getTiersCount()))
                                        .getKbps())
                .setRegion(random.nextInt(3) == 0 ? REGION : "")
                .setFromWallMs(fromMs)
                .setUntilWallMs(random.nextInt(3) == 0 ? 0 : fromMs + Math.round(twist.forS() * 1_000));
        next.getPolicyBuilder()
                .clearJoinsMayPark()
                .addAllJoinsMayPark(List.of("critical", "premium").subList(0, Math.max(0, random.nextInt(-1, 3))));
        return next.build();
    }
}
