package tv.tiercast.cli.operate;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tv.tiercast.api.model.ChannelFigures;
import tv.tiercast.api.model.ChannelHistory;
import tv.tiercast.cli.Screen;
import tv.tiercast.history.row.AudienceMinute;

/** Prints one channel's audience. */
final class AudienceReport {
    private AudienceReport() {}

    static void print(ChannelHistory history, Screen screen) {
        ChannelFigures channel = history.getFigures();
        screen.line("Channel " + channel.getChannel() + " (" + channel.getName() + ") at "
                        + HistoryCommand.minute(history.getToMs()) + ": " + Screen.count(channel.getViewers())
                        + " watching, with " + Screen.mbps(channel.getLoadKbps()) + " Mbit/s on all uplinks")
                .gap()
                .table(
                        ">kbit/s|PICTURE|ADDRESS|>VIEWERS|>LOWERED|>SITES",
                        history.getTiersList(),
                        tier -> List.of(
                                tier.getKbps() == 0 ? "slate" : Screen.count(tier.getKbps()),
                                tier.getPicture(),
                                tier.getAddress(),
                                Screen.count(tier.getViewers()),
                                Screen.count(tier.getLowered()),
                                Screen.count(tier.getSites())));
        TierOptions.print(history.getDisabledTiersList(), screen);
        ChannelRuleOptions.print(history.getRulesList(), screen);
        if (history.getCountsCount() > 0) {
            Sparklines plot = new Sparklines(
                    history.getCounts(0).getMinuteMs(), history.getToMs(), history.getStepMs(), history.getGapsList());
            new TreeMap<>(history.getCountsList().stream().collect(Collectors.groupingBy(AudienceMinute::getKbps)))
                    .descendingMap()
                    .forEach((kbps, counts) -> plot.add(
                            kbps == 0 ? "Parked" : "At " + Screen.count(kbps) + " kbit/s",
                            counts,
                            AudienceMinute::getMinuteMs,
                            count -> (double) count.getViewers()));
            plot.print(screen.gap());
        }
    }
}
