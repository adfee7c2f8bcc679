package tv.tiercast.cli.operate;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ChannelRequest;
import tv.tiercast.api.wire.HistoryEndpoints;

@Command(name = "channel", description = "Shows one channel's audience by tier, and plots its last hour.")
public final class ChannelCommand extends HistoryCommand {
    @Parameters(paramLabel = "CHANNEL", description = "The channel's number or name.")
    private String channel;

    @Mixin
    private PeriodOptions period;

    @Override
    int run(OperatorClient client) {
        ChannelRequest request = ChannelRequest.newBuilder()
                .setChannel(channel)
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .build();
        return showPast(client.call(HistoryEndpoints.CHANNEL, request), AudienceReport::print);
    }
}
