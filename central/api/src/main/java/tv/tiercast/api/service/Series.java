package tv.tiercast.api.service;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.function.Function;
import tv.tiercast.api.model.SiteSummary;

/** Makes the families of series that {@link Metrics} exports. */
final class Series {
    static final String PREFIX = "tiercast_";

    private Series() {}

    static Labels labelsOf(SiteSummary site) {
        return Labels.of("name", site.getName(), "region", site.getRegion(), "site", "" + site.getSite());
    }

    static <T> GaugeSnapshot gauges(
            String name, String help, List<T> items, Function<T, Labels> labels, Function<T, Number> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        items.forEach(item -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels.apply(item))
                .value(value.apply(item).doubleValue())
                .build()));
        return gauge.build();
    }
}
