package tv.tiercast.cli.monitor;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.cli.monitor.CapacityGauge.Reading;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.forwarder.LinkCapacity;

/** Follows the gauges of one uplink, for a monitor or a forwarder, and tells what the lowest of them leaves for TV. */
public final class UplinkReader {
    static final double USUAL_TV_SHARE = 0.94;

    private static final Logger LOG = LoggerFactory.getLogger(UplinkReader.class);

    private final Map<CapacityGauge, Reading> readings = new LinkedHashMap<>();
    private final double tvShare;
    private final String proviso;

    /** Throws if a gauge has no first reading. */
    UplinkReader(List<CapacityGauge> gauges, double tvShare) {
        this(gauges, tvShare, "");
    }

    private UplinkReader(List<CapacityGauge> gauges, double tvShare, String proviso) {
        this.tvShare = tvShare;
        this.proviso = proviso;
        gauges.forEach(gauge -> readings.put(gauge, gauge.first()));
    }

    /**
     * Follows an interface for a forwarder, which must go on whatever becomes of the gauge.
     *
     * @param chosen whether the operator gave the setting, which is then refused as a monitor would refuse it
     */
    public static void followForForwarder(String setting, boolean chosen, Consumer<LinkCapacity> forwarder) {
        InterfaceGauge gauge = new InterfaceGauge("--read-uplink", setting, chosen);
        new UplinkReader(List.of(gauge), USUAL_TV_SHARE, ", unless the site has a monitor")
                .follow(forwarder, failure -> {
                    LOG.error("The uplink is no longer read", failure);
                    forwarder.accept(LinkCapacity.newBuilder()
                            .setDoubt(failure.toString())
                            .build());
                });
    }

    /** Tells the listener now and at each change, on a thread for each gauge. */
    synchronized void follow(Consumer<LinkCapacity> listener, Consumer<Exception> onFailure) {
        listener.accept(lowest());
        readings.forEach((gauge, first) -> {
            log(first);
            Thread thread = new Thread(
                    () -> {
                        try {
                            while (true) {
                                take(gauge, gauge.next(), listener);
                            }
                        } catch (InterruptedException | RuntimeException e) {
                            onFailure.accept(e);
                        }
                    },
                    "gauge");
            thread.setDaemon(true);
            thread.start();
        });
    }

    synchronized LinkCapacity lowest() {
        long kbps = readings.values().stream().mapToLong(Reading::kbps).min().orElse(CapacityGauge.UNLIMITED);
        LinkCapacity.Builder lowest = LinkCapacity.newBuilder();
        readings.values().stream()
                .filter(Reading::inDoubt)
                .findFirst()
                .ifPresent(old -> lowest.setDoubt(old.grounds()));
        if (kbps != CapacityGauge.UNLIMITED) {
            lowest.setUplinkKbps(kbps).setKbps(Budgets.tvKbps((double) kbps, tvShare));
        }
        return lowest.build();
    }

    private synchronized void take(CapacityGauge gauge, Reading reading, Consumer<LinkCapacity> listener) {
        if (!reading.equals(readings.put(gauge, reading))) {
            listener.accept(lowest());
            log(reading);
        }
    }

    private void log(Reading reading) {
        LinkCapacity tv = lowest();
        LOG.info(
                "{}; TV {}{}",
                reading.grounds(),
                tv.hasKbps() ? "may use " + CapacityGauge.rate(tv.getKbps()) : "has no known limit",
                proviso);
    }
}
