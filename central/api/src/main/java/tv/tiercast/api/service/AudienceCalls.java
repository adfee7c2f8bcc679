package tv.tiercast.api.service;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tv.tiercast.api.model.ChannelFigures;
import tv.tiercast.api.model.ChannelHistory;
import tv.tiercast.api.model.ChannelRanking;
import tv.tiercast.api.model.ChannelRequest;
import tv.tiercast.api.model.ChannelsRequest;
import tv.tiercast.api.model.TierFigures;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Pictures;
import tv.tiercast.history.ask.AudienceTotal;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.TierConfig;

/** Who watches which channel at which tier, from the counts that the history keeps of each minute. */
public final class AudienceCalls {
    private static final Duration USUAL = Duration.ofHours(1);

    private final HistoryAccess history;

    public AudienceCalls(HistoryAccess history) {
        this.history = history;
    }

    public ChannelRanking channels(ChannelsRequest request) {
        HistoryAccess.Period period = history.period(request.getFromMs(), request.getToMs(), USUAL);

        Investigation past = history.open(List.of(), period);
        Map<Integer, AudienceTotal> counts = new TreeMap<>(past.audiences(0));
        Map<Integer, List<AudienceMinute>> tiers = byChannel(past.lastTiers());
        int taken = past.recordedMinutes();
        history.index().lineup().ladders().forEach(ladder -> counts.putIfAbsent(ladder.number(), AudienceTotal.NONE));
        return ChannelRanking.newBuilder()
                .addAllChannels(counts.entrySet().stream()
                        .map(channel -> figures(
                                channel.getKey(),
                                tiers.getOrDefault(channel.getKey(), List.of()),
                                channel.getValue(),
                                taken))
                        .sorted(Comparator.comparingLong(ChannelFigures::getViewers)
                                .thenComparingLong(ChannelFigures::getPeakViewers)
                                .reversed())
                        .toList())
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .setStepMs(HistoryTable.MINUTE_MS)
                .addAllGaps(past.gaps())
                .build();
    }

    public ChannelHistory channel(ChannelRequest request) {
        Ladder ladder = history.index().ladder(request.getChannel());
        HistoryAccess.Period period = history.period(request.getFromMs(), request.getToMs(), USUAL);
        long stepMs = period.stepMs(request.getSteps());
        Investigation past = history.open(List.of(), period);
        List<AudienceMinute> counts = past.tiers(ladder.number(), stepMs).stream()
                .sorted(Comparator.comparingLong(AudienceMinute::getMinuteMs).thenComparingInt(AudienceMinute::getKbps))
                .toList();
        List<AudienceMinute> last = counts.stream()
                .filter(count -> count.getMinuteMs() == past.lastMinuteMs())
                .toList();

        return ChannelHistory.newBuilder()
                .addAllCounts(counts)
                .setFigures(figures(
                        ladder.number(),
                        last,
                        past.audiences(ladder.number()).getOrDefault(ladder.number(), AudienceTotal.NONE),
                        past.recordedMinutes()))
                .addAllTiers(tiers(ladder, last))
                .addAllDisabledTiers(history.disabledTiers().stream()
                        .filter(tier -> tier.getChannel() == ladder.number())
                        .toList())
                .addAllRules(history.channelRules().stream()
                        .filter(rule -> rule.getChannel() == ladder.number())
                        .toList())
                .setFromMs(period.fromWholeMinute().fromMs())
                .setToMs(period.toMs())
                .setStepMs(stepMs)
                .addAllGaps(past.gaps())
                .build();
    }

    private ChannelFigures figures(int channel, List<AudienceMinute> lastTiers, AudienceTotal total, int taken) {
        ChannelFigures.Builder figures = ChannelFigures.newBuilder()
                .setChannel(channel)
                .setName(history.index().channelName(channel));
        for (AudienceMinute tier : lastTiers) {
            figures.setViewers(figures.getViewers() + tier.getViewers())
                    .setLowered(figures.getLowered() + tier.getLowered())
                    .setParked(figures.getParked() + (tier.getKbps() == 0 ? tier.getViewers() : 0))
                    .setLoadKbps(figures.getLoadKbps() + tier.getSites() * tier.getKbps());
        }
        // The running minute may have grown between the two questions.
        boolean peaksNow = figures.getViewers() > total.peakViewers();
        return figures.setPeakViewers(peaksNow ? figures.getViewers() : total.peakViewers())
                .setPeakMs(peaksNow ? lastTiers.get(0).getMinuteMs() : total.peakMs())
                .setMeanViewers(Math.round(10.0 * total.viewerMinutes() / Math.max(1, taken)) / 10.0)
                .build();
    }

    private static List<TierFigures> tiers(Ladder ladder, List<AudienceMinute> counts) {
        Map<Integer, TierFigures.Builder> tiers = new TreeMap<>(Comparator.reverseOrder());
        for (TierConfig tier : ladder.config().getTiersList()) {
            tiers.put(
                    tier.getKbps(),
                    TierFigures.newBuilder()
                            .setKbps(tier.getKbps())
                            .setPicture(Pictures.label(tier))
                            .setAddress(GroupAddress.format(tier.getAddress(), tier.getSource())));
        }
        for (AudienceMinute count : counts) {
            tiers.computeIfAbsent(count.getKbps(), TierFigures.newBuilder()::setKbps)
                    .setViewers(count.getViewers())
                    .setLowered(count.getLowered())
                    .setSites(count.getSites());
        }
        return tiers.values().stream().map(TierFigures.Builder::build).toList();
    }

    private static Map<Integer, List<AudienceMinute>> byChannel(List<AudienceMinute> counts) {
        return counts.stream()
                .collect(Collectors.groupingBy(AudienceMinute::getChannel, TreeMap::new, Collectors.toList()));
    }
}
