package tv.tiercast.core.plan;

import java.util.List;
import java.util.SplittableRandom;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.NetworkConfig;

/** The kinds of site that the fuzzer plays. Those after the first are busier, and make one rare fault frequent. */
enum FuzzMix {
    /** Tiny sites of every shape, under any budget. */
    DEFAULT,
    /** Viewers fall silent just as the leader changes, and are then lowered. */
    SILENCE,
    /** Everyone is measured, and the budget keeps dipping, so that many are raised and ride up in one record. */
    RIDES,
    /** Devices play different tiers, budgets are near the lowest ones and wobble, and viewers change priority. */
    WOBBLE,
    /** The last few records keep being voided, often by a cut, and their requests are planned again. */
    VOIDS,
    /** Channels keep gaining and losing a least priority and a reserved tier. */
    FAVOURED,
    /** The same with budgets near the lowest tiers, and requests that may park lower priorities. */
    PARKING,
    /** Several viewers at a time keep asking for their channels under new tickets. */
    RENEWALS;

    boolean favoursChannels() {
        return this == FAVOURED || this == PARKING;
    }

    /** Built-in or odd ladders, and at times devices that share no codec. */
    Lineup lineup(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int channels = this == DEFAULT ? 1 + random.nextInt(5) : 4 + random.nextInt(4);
        NetworkConfig.Builder network = (random.nextBoolean() && this != WOBBLE
                        ? BuiltIn.network(channels)
                        : Crowd.oddLineup(seed, channels).config())
                .toBuilder();
        network.getPolicyBuilder().setMaxGroups(this == DEFAULT ? 1 + random.nextInt(4) : 3 + random.nextInt(2));
        if (this == PARKING) {
            network.getPolicyBuilder()
                    .addAllJoinsMayPark(
                            List.of("critical", "premium", "standard").subList(0, 1 + random.nextInt(3)));
        }
        if (random.nextInt(4) == 0 || this == WOBBLE) {
            network.getDevicesBuilder(0).addCodecs("h264");
            network.getDevicesBuilder(1).addCodecs("hevc").setMaxHeight(720);
        }
        return Lineup.of(network.build());
    }

    int crowd(SplittableRandom random) {
        return (this == DEFAULT ? 2 : 10) + random.nextInt(12);
    }

    long budgetKbps(SplittableRandom random, int crowd, int channels) {
        if (this == PARKING) {
            return channels * random.nextLong(100, random.nextBoolean() ? 600 : 2_000);
        }
        if (this == WOBBLE) {
            return channels * random.nextLong(400, random.nextBoolean() ? 1_500 : 6_000);
        }
        if (this != DEFAULT) {
            return channels * random.nextLong(1_000, 6_000);
        }
        long scaleKbps = 3_000L * Math.min(crowd, 2 * channels);
        long kbps = (long) (scaleKbps * (random.nextInt(8) == 0 ? 20 : 1.5) * Math.pow(random.nextDouble(), 2.5));
        return random.nextBoolean() ? kbps : kbps / 100 * 100;
    }
}
