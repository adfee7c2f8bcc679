package tv.tiercast.cli.operate;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ChannelFigures;
import tv.tiercast.api.model.ChannelRanking;
import tv.tiercast.api.model.ChannelsRequest;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.cli.Screen;

@Command(name = "channels", description = "Lists the channels by audience, with the mean and peak of the last hour.")
public final class ChannelsCommand extends HistoryCommand {
    private static final int SHOWN = 25;

    @Mixin
    private PeriodOptions period;

    @Option(names = "--all", description = "List every channel, not only the most watched.")
    private boolean all;

    @Override
    int run(OperatorClient client) {
        ChannelsRequest request = ChannelsRequest.newBuilder()
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .build();
        return showPast(client.call(HistoryEndpoints.CHANNELS, request), this::print);
    }

    private void print(ChannelRanking ranking, Screen screen) {
        List<ChannelFigures> shown = ranking.getChannelsList().stream()
                .limit(all ? ranking.getChannelsCount() : SHOWN)
                .toList();
        screen.table(
                ">CHANNEL|NAME|>VIEWERS|>LOWERED|>PARKED|>Mbit/s|>MEAN|>PEAK|PEAK AT",
                shown,
                channel -> List.of(
                        channel.getChannel(),
                        channel.getName(),
                        Screen.count(channel.getViewers()),
                        Screen.count(channel.getLowered()),
                        Screen.count(channel.getParked()),
                        Screen.mbps(channel.getLoadKbps()),
                        Screen.count(Math.round(channel.getMeanViewers())),
                        Screen.count(channel.getPeakViewers()),
                        channel.getPeakMs() == 0 ? "" : minute(channel.getPeakMs())));
        if (shown.size() < ranking.getChannelsCount()) {
            screen.line("and " + (ranking.getChannelsCount() - shown.size()) + " more channels; --all lists them");
        }
    }
}
