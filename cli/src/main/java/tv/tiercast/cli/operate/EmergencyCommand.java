package tv.tiercast.cli.operate;

import static com.google.common.base.Strings.nullToEmpty;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Broadcast;
import tv.tiercast.api.model.Broadcasts;
import tv.tiercast.api.model.EmergencyEnd;
import tv.tiercast.api.model.EmergencyStart;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "emergency",
        description = {
            "Moves a region's viewers to one channel, and later back.",
            "",
            "Without a channel or --end, it lists the broadcasts that run, and whom they reach."
        })
public final class EmergencyCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "CHANNEL", description = "Its number or name.")
    private @Nullable String channel;

    @Option(names = "--region", paramLabel = "NAME", description = "The region whose sites show it.")
    private @Nullable String region;

    @Option(names = "--everywhere", description = "Every site, in place of a region.")
    private boolean everywhere;

    @Option(
            names = "--for",
            paramLabel = "TIME",
            description = "It ends by itself after this long, such as 10m. At most 1d.")
    private @Nullable String lasts;

    @Option(names = "--end", description = "End the region's broadcast now, or with --everywhere all of them.")
    private boolean end;

    @Override
    int run(OperatorClient client) {
        return show(call(client), EmergencyCommand::print);
    }

    private Broadcasts call(OperatorClient client) {
        if (channel != null && !end) {
            return client.call(
                    Endpoints.EMERGENCY_BEGIN,
                    EmergencyStart.newBuilder()
                            .setChannel(channel)
                            .setRegion(nullToEmpty(region))
                            .setEverywhere(everywhere)
                            .setExpiresInS(Durations.seconds(lasts))
                            .build());
        }
        if (channel != null || lasts != null || (!end && (region != null || everywhere))) {
            throw new BadInputException("give a CHANNEL and --for, or else --end");
        }
        return end
                ? client.call(
                        Endpoints.EMERGENCY_END,
                        EmergencyEnd.newBuilder()
                                .setRegion(nullToEmpty(region))
                                .setEverywhere(everywhere)
                                .build())
                : client.call(Endpoints.EMERGENCIES, Endpoints.EMERGENCIES.request());
    }

    private static void print(Broadcasts all, Screen screen) {
        if (all.getBroadcastsCount() == 0) {
            screen.line("No emergency broadcast is running.");
        }
        for (Broadcast each : all.getBroadcastsList()) {
            screen.line(each.getChannelName() + " is broadcast "
                    + (each.getRegion().isEmpty() ? "everywhere" : "in " + each.getRegion()) + " until "
                    + Screen.time(each.getUntilWallMs()) + ". It reaches " + Screen.count(each.getViewersReached())
                    + " of " + Screen.count(each.getViewers()) + " viewers.");
            if (!each.getPendingSites().isEmpty()) {
                screen.line(
                        "  It is PENDING at sites " + each.getPendingSites() + ", which show it as soon as they can.");
            }
        }
        if (!all.getEndingSites().isEmpty()) {
            screen.line(
                    "Sites " + all.getEndingSites()
                            + " have not reported the end of theirs. A cut-off site ends it at the time that it was last told.");
        }
    }
}
