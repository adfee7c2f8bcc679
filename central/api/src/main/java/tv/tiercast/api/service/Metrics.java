package tv.tiercast.api.service;

import static tv.tiercast.api.service.Series.PREFIX;
import static tv.tiercast.api.service.Series.gauges;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;

/**
 * This controller's Prometheus metrics. A site is reported only by its leader, though a former one's last scrape may linger.
 * Regions and alarms are reported by every controller, so that alerts outlive a failed scrape.
 */
public final class Metrics {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final String COUNTER_SUFFIX = "_total";

    // For each alarm, so that a fleet-wide one adds few series.
    private static final int SITES_NAMED_IN_A_REGION = 5;
    private static final int SITES_NAMED = 500;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Backend backend;
    private final FleetQueries fleet;
    private final StatusCalls status;
    private final Credentials credentials;

    public Metrics(Backend backend, FleetQueries fleet, StatusCalls status, Credentials credentials) {
        this.backend = backend;
        this.fleet = fleet;
        this.status = status;
        this.credentials = credentials;
        new JvmMemoryMetrics().bindTo(registry);
        new JvmGcMetrics().bindTo(registry);
        bindProcessorMetrics();
        new UptimeMetrics().bindTo(registry);
        registry.getPrometheusRegistry().register((MultiCollector) this::collect);
    }

    /** Two of Micrometer's names break Prometheus's conventions. */
    private void bindProcessorMetrics() {
        registry.config()
                .meterFilter(MeterFilter.deny(
                        id -> Set.of("system.cpu.count", "process.cpu.time").contains(id.getName())));
        new ProcessorMetrics().bindTo(registry);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Gauge.builder("system.cpus", system::getAvailableProcessors)
                .description("The cores that this controller may use")
                .register(registry);
        FunctionCounter.builder("process.cpu.seconds", system, process -> process.getProcessCpuTime() / 1e9)
                .description("The processor time that this controller has used")
                .register(registry);
    }

    public String scrape() {
        return registry.scrape(CONTENT_TYPE);
    }

    private MetricSnapshots collect() {
        MetricSnapshots.Builder all = MetricSnapshots.builder();
        backend.operator().counters().forEach((name, count) -> {
            String help =
                    "This controller's " + name.replace(COUNTER_SUFFIX, "").replace('_', ' ');
            all.metricSnapshot(name.endsWith(COUNTER_SUFFIX) ? counter(name, help, count) : gauge(name, help, count));
        });
        FleetQueries.View view = fleet.view();
        ClusterStatus replication = backend.cluster().status();
        Directory directory = backend.directory();
        all.metricSnapshot(gauge(
                        "config_version",
                        "The configuration's version",
                        backend.index().config().getVersion()))
                .metricSnapshot(gauge(
                        "shards_unserved",
                        "Shards with no leader that this controller can reach",
                        directory.shardCount() - view.servedBy().size()))
                .metricSnapshot(gauge("log_bytes", "The replicated log on disk", replication.logBytes()))
                .metricSnapshot(gauge("disk_free_bytes", "Free space in the data folder", replication.freeDiskBytes()))
                .metricSnapshot(gauge(
                        "certificate_expiry_timestamp_seconds",
                        "When this controller's certificate expires",
                        credentials.notAfter().getEpochSecond()))
                .metricSnapshot(gauges(
                        "controller_reachable",
                        "Whether this controller hears that one",
                        directory.members(),
                        member -> Labels.of("controller", "" + member.id()),
                        member -> replication.reachable().contains(member.id()) ? 1 : 0))
                .metricSnapshot(gauges(
                        "check_passing",
                        "The named checks of /readyz",
                        status.health().getChecksList(),
                        check -> Labels.of("check", check.getName()),
                        check -> check.getPassing() ? 1 : 0));
        List<SiteSummary> led = view.sites().stream()
                .filter(site -> Objects.equals(view.servedBy().get(backend.shardOf(site.getSite())), backend.id()))
                .toList();
        addSites(all, led);
        QualityMetrics.add(
                all,
                backend.operator().figures(),
                led,
                backend::shardOf,
                backend.index().config());
        addRegions(all, view.sites());
        addAlarms(all, status.status().getAlarmsList(), view.sites());
        return all.build();
    }

    static String severity(Alarm alarm) {
        return alarm.getCritical() ? "critical" : alarm.getAdvice() ? "advice" : "warning";
    }

    private static void addAlarms(MetricSnapshots.Builder all, List<Alarm> alarms, List<SiteSummary> fleet) {
        Set<Labels> names = new LinkedHashSet<>();
        Set<Labels> details = new LinkedHashSet<>();
        Set<Labels> sites = new LinkedHashSet<>();
        for (Alarm alarm : alarms) {
            Labels name = Labels.of("alarm", alarm.getName(), "severity", severity(alarm));
            names.add(name);
            details.add(name.add("detail", alarm.getDetail()));
            if (!alarm.getSites().isEmpty()) {
                SiteSet named = SiteSet.parse(alarm.getSites());
                Multiset<String> regions = HashMultiset.create();
                for (SiteSummary site : fleet) {
                    if (named.contains(site.getSite())
                            && regions.count(site.getRegion()) < SITES_NAMED_IN_A_REGION
                            && regions.size() < SITES_NAMED) {
                        regions.add(site.getRegion());
                        sites.add(Series.labelsOf(site).merge(name));
                    }
                }
            }
        }
        all.metricSnapshot(gauges(
                        "alarm",
                        "1 for each alarm of the cluster's status",
                        List.copyOf(names),
                        labels -> labels,
                        labels -> 1))
                .metricSnapshot(gauges(
                        "alarm_detail",
                        "1, with what the alarm says",
                        List.copyOf(details),
                        labels -> labels,
                        labels -> 1))
                .metricSnapshot(gauges(
                        "site_alarm",
                        "1 for the first sites of each alarm",
                        List.copyOf(sites),
                        labels -> labels,
                        labels -> 1));
    }

    private static void addRegions(MetricSnapshots.Builder all, List<SiteSummary> fleet) {
        Map<Labels, Long> sites = new HashMap<>();
        Map<Labels, Long> parked = new HashMap<>();
        for (SiteSummary site : fleet) {
            Labels region = Labels.of("region", site.getRegion());
            // These series page.
            String condition = site.getMaintenance() ? "maintenance" : JsonWriter.label(site.getCondition());
            sites.merge(region.add("condition", condition), 1L, Long::sum);
            parked.merge(region, site.getStale() || site.getMaintenance() ? 0L : site.getParked(), Long::sum);
        }
        all.metricSnapshot(gauges(
                        "region_sites",
                        "The region's sites in each condition",
                        List.copyOf(sites.entrySet()),
                        Map.Entry::getKey,
                        Map.Entry::getValue))
                .metricSnapshot(gauges(
                        "region_viewers_parked",
                        "The region's viewers on the slate, but for sites under maintenance",
                        List.copyOf(parked.entrySet()),
                        Map.Entry::getKey,
                        Map.Entry::getValue));
    }

    private static void addSites(MetricSnapshots.Builder all, List<SiteSummary> led) {
        Function<SiteSummary, Labels> labels = Series::labelsOf;
        List<SiteSummary> heard =
                led.stream().filter(site -> !site.getUnheard()).toList();
        List<SiteSummary> fallen = led.stream().filter(SiteSummary::hasFallback).toList();
        all.metricSnapshot(gauges(
                        "site_fallback_seconds",
                        "For how long the site has been on a fallback, as last heard",
                        fallen,
                        labels,
                        site -> site.getFallback().getLastedMs() / 1_000))
                .metricSnapshot(gauges(
                        "site_fallback_load_kbps",
                        "The groups' rates under that fallback",
                        fallen,
                        labels,
                        site -> site.getFallback().getLoadKbps()));
        all.metricSnapshot(gauges("site_viewers", "Admitted viewers", led, labels, SiteSummary::getViewers))
                .metricSnapshot(gauges(
                        "site_viewers_lowered", "Viewers lowered for budget", heard, labels, SiteSummary::getLowered))
                .metricSnapshot(
                        gauges("site_viewers_parked", "Viewers on the slate", heard, labels, SiteSummary::getParked))
                .metricSnapshot(gauges(
                        "site_viewers_dark", "Viewers with a tier but no picture", heard, labels, SiteSummary::getDark))
                .metricSnapshot(gauges(
                        "site_viewers_refused",
                        "Viewers that were lately refused",
                        heard,
                        labels,
                        SiteSummary::getRefused))
                .metricSnapshot(gauges("site_budget_kbps", "The budget", led, labels, SiteSummary::getBudgetKbps))
                .metricSnapshot(
                        gauges("site_committed_kbps", "The groups' rates", led, labels, SiteSummary::getCommittedKbps))
                .metricSnapshot(
                        gauges("site_sent_kbps", "From the forwarder's counter", led, labels, SiteSummary::getSentKbps))
                .metricSnapshot(gauges(
                        "site_simulated",
                        "1 if the forwarder steers no video, so that its counter is no real traffic",
                        led,
                        labels,
                        site -> site.getSimulated() ? 1 : 0))
                .metricSnapshot(gauges(
                        "site_condition",
                        "1 for the site's present condition",
                        led,
                        site -> labels.apply(site).add("condition", JsonWriter.label(site.getCondition())),
                        site -> 1));
    }

    private static CounterSnapshot counter(String name, String help, double value) {
        return CounterSnapshot.builder()
                .name(PREFIX + name.substring(0, name.length() - COUNTER_SUFFIX.length()))
                .help(help)
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value(value)
                        .build())
                .build();
    }

    private static GaugeSnapshot gauge(String name, String help, long value) {
        return gauges(name, help, List.of(value), only -> Labels.EMPTY, Long::longValue);
    }
}
