package tv.tiercast.cli.operate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.DisabledTiers;
import tv.tiercast.api.model.TierDisabling;
import tv.tiercast.api.model.TierRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.runtime.BadInputException;

/** The options that take a channel's tier out of service, and put it back. */
final class TierOptions {
    @Option(names = "--disable-tier", paramLabel = "KBPS", description = "Move viewers off this tier, at every site.")
    private @Nullable Integer disable;

    @Option(names = "--enable-tier", paramLabel = "KBPS", description = "Put a disabled tier back into service.")
    private @Nullable Integer enable;

    @Option(names = "--allow-parking", description = "Disable the tier even if viewers would be parked.")
    private boolean allowParking;

    boolean areGiven() {
        return disable != null || enable != null || allowParking;
    }

    /** Null if none of the options was given. */
    @Nullable
    DisabledTiers apply(OperatorClient client, String channel, @Nullable String lasts) {
        if (disable != null && enable != null) {
            throw new BadInputException("give --disable-tier or --enable-tier, not both");
        }
        if (disable != null) {
            return client.call(
                    Endpoints.TIER_DISABLE,
                    TierDisabling.newBuilder()
                            .setChannel(channel)
                            .setKbps(rate(disable))
                            .setExpiresInS(Durations.seconds(lasts))
                            .setAllowParking(allowParking)
                            .build());
        }
        if (allowParking) {
            throw new BadInputException("--allow-parking goes with --disable-tier");
        }
        if (lasts != null) {
            throw new BadInputException("--for goes with --disable-tier, --priority or --reserve");
        }
        return enable == null
                ? null
                : client.call(
                        Endpoints.TIER_ENABLE,
                        TierRequest.newBuilder()
                                .setChannel(channel)
                                .setKbps(rate(enable))
                                .build());
    }

    static void printChange(DisabledTiers after, Screen screen) {
        screen.line("Version " + after.getConfigVersion() + " of the network has "
                + (after.getTiersCount() == 0 ? "every tier in service." : "these tiers out of service."));
        print(after.getTiersList(), screen);
    }

    static void print(List<DisabledTier> tiers, Screen screen) {
        if (!tiers.isEmpty()) {
            screen.gap()
                    .table(
                            "CHANNEL|DISABLED KBIT/S|UNTIL",
                            tiers,
                            tier -> List.of(
                                    Integer.toString(tier.getChannel()),
                                    Integer.toString(tier.getKbps()),
                                    tier.getUntilWallMs() == 0 ? "--enable-tier" : Screen.time(tier.getUntilWallMs())));
        }
    }

    static int rate(int kbps) {
        if (kbps <= 0) {
            throw new BadInputException("a tier is named by its rate in kbit/s, which cannot be " + kbps);
        }
        return kbps;
    }
}
