package tv.tiercast.api.service;

import static tv.tiercast.api.service.Series.PREFIX;
import static tv.tiercast.api.service.Series.gauges;

import com.google.common.primitives.Longs;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.controller.operator.FleetFigures;
import tv.tiercast.core.figures.DurationTally;
import tv.tiercast.core.figures.ServiceTally;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.figures.AudienceFigures;
import tv.tiercast.protocol.figures.Durations;
import tv.tiercast.protocol.figures.ServiceCounts;
import tv.tiercast.protocol.ledger.Reason;

/** The metrics of what viewers get, from the figures that their sites report. */
final class QualityMetrics {
    private record Reported(int shard, Labels labels, AudienceFigures audience) {}

    private record Group(int channel, int kbps) {}

    private QualityMetrics() {}

    static void add(
            MetricSnapshots.Builder all,
            FleetFigures figures,
            List<SiteSummary> led,
            IntUnaryOperator shardOf,
            NetworkConfig network) {
        List<Reported> sites = new ArrayList<>();
        for (SiteSummary site : led) {
            AudienceFigures audience = figures.audienceOf(site.getSite());
            if (audience != null && isHeard(site)) {
                sites.add(new Reported(shardOf.applyAsInt(site.getSite()), Series.labelsOf(site), audience));
            }
        }
        List<Reported> watched =
                sites.stream().filter(site -> site.audience.getViewers() > 0).toList();
        ServiceCounts counts = figures.counts();
        all.metricSnapshot(gauges(
                        "site_need_kbps",
                        "The uplink that would put every viewer at its goal",
                        sites,
                        Reported::labels,
                        site -> site.audience.getNeedKbps()))
                .metricSnapshot(gauges(
                        "site_viewers_at_goal",
                        "Viewers whose score reaches their goal",
                        sites,
                        Reported::labels,
                        site -> site.audience.getAtGoal()))
                .metricSnapshot(gauges(
                        "site_score",
                        "The viewers' mean score, from 1 to 5",
                        watched,
                        Reported::labels,
                        site -> site.audience.getScoreSum() / site.audience.getViewers()))
                .metricSnapshot(gauges(
                        "channel_viewers",
                        "Viewers of each tier in each shard, where 0 is the slate",
                        sites.stream().collect(Collectors.groupingBy(Reported::shard)).entrySet().stream()
                                .flatMap(shard -> channelViewers(shard.getKey(), shard.getValue(), network).stream())
                                .toList(),
                        Map.Entry::getKey,
                        Map.Entry::getValue))
                .metricSnapshot(refusals(counts))
                .metricSnapshot(histogram(
                        "request_seconds",
                        "From a join's or change's arrival at its agent until the answer",
                        counts.getRequests()))
                .metricSnapshot(histogram(
                        "time_to_fit_seconds", "From an agent's news of a cut until its site fits", counts.getCuts()));
    }

    /** Nobody knows how the viewers of the other sites fare. */
    private static boolean isHeard(SiteSummary site) {
        return switch (site.getCondition()) {
            case UNKNOWN, BUDGET_PENDING, FORWARDER_DOWN, CUT_OFF, NO_AGENT -> false;
            default -> true;
        };
    }

    /** Only the catalog's tiers and the slate have series, so that no site can add any. */
    private static List<Map.Entry<Labels, Long>> channelViewers(
            int shard, List<Reported> sites, NetworkConfig network) {
        Map<Group, Long> members = new HashMap<>();
        for (Reported site : sites) {
            AudienceFigures audience = site.audience;
            for (int i = 0; i < audience.getChannelCount(); i++) {
                members.merge(
                        new Group(audience.getChannel(i), audience.getKbps(i)),
                        (long) audience.getMembers(i),
                        Long::sum);
            }
        }
        List<Map.Entry<Labels, Long>> series = new ArrayList<>();
        for (ChannelConfig channel : network.getChannelsList()) {
            IntStream.concat(IntStream.of(0), channel.getTiersList().stream().mapToInt(TierConfig::getKbps))
                    .forEach(kbps -> {
                        Long count = members.get(new Group(channel.getNumber(), kbps));
                        if (count != null) {
                            series.add(Map.entry(
                                    Labels.of(
                                            "channel",
                                            "" + channel.getNumber(),
                                            "name",
                                            channel.getName(),
                                            "kbps",
                                            "" + kbps,
                                            "shard",
                                            "" + shard),
                                    count));
                        }
                    });
        }
        return series;
    }

    /** The usual reasons start at 0, since Prometheus would not see a series' first rise. */
    private static CounterSnapshot refusals(ServiceCounts counts) {
        ServiceTally tally = new ServiceTally();
        for (Reason usual :
                List.of(Reason.BUDGET, Reason.PRIORITY, Reason.CUT_OFF, Reason.OVERLOAD, Reason.FORWARDER_DOWN)) {
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                tally.addRefusals(usual, Priorities.ofRank(rank), 0);
            }
        }
        tally.add(counts);
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + "refusals").help("Refused requests");
        for (ServiceCounts.Refused refused : tally.toMessage().getRefusedList()) {
            counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(Labels.of(
                            "reason",
                            JsonWriter.label(refused.getReason()),
                            "priority",
                            JsonWriter.label(refused.getPriority())))
                    .value((double) refused.getCount())
                    .build());
        }
        return counter.build();
    }

    private static HistogramSnapshot histogram(String name, String help, Durations durations) {
        double[] bounds = DoubleStream.concat(
                        DurationTally.BOUNDS_MS.stream().mapToDouble(ms -> ms / 1e3),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        return HistogramSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(
                                ClassicHistogramBuckets.of(bounds, Longs.toArray(durations.getCountsList())))
                        .sum(durations.getSumUs() / 1e6)
                        .build())
                .build();
    }
}
