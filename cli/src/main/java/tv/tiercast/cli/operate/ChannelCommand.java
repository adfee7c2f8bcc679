package tv.tiercast.cli.operate;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ChannelRequest;
import tv.tiercast.api.model.DisabledTiers;
import tv.tiercast.api.wire.HistoryEndpoints;

@Command(
        name = "channel",
        description =
                "Shows one channel's audience by tier, and plots its last hour. It also disables and enables tiers.")
public final class ChannelCommand extends HistoryCommand {
    @Parameters(paramLabel = "CHANNEL", description = "The channel's number or name.")
    private String channel;

    @Mixin
    private PeriodOptions period;

    @Mixin
    private TierOptions tiers;

    @Override
    int run(OperatorClient client) {
        DisabledTiers changed = tiers.apply(client, channel);
        if (changed != null) {
            return show(changed, TierOptions::printChange);
        }
        ChannelRequest request = ChannelRequest.newBuilder()
                .setChannel(channel)
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .build();
        return showPast(client.call(HistoryEndpoints.CHANNEL, request), AudienceReport::print);
    }
}
