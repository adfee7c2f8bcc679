package tv.tiercast.forwarder;

import java.util.List;
import java.util.OptionalLong;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.forwarder.plane.Arrivals;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.vitals.Concern;

/**
 * Gives the figure of the {@link CongestionControl} to the site's readings, as one more monitor would. So it is saved, handed
 * back, fitted and damped like any other.
 */
final class InferredReading {
    private static final long RUN = 1;

    private final SiteReadings readings;
    private final CongestionControl control = new CongestionControl();

    InferredReading(SiteReadings readings) {
        this.readings = readings;
    }

    /** Call it every 100 ms. Returns whether there is news of the reading. */
    boolean review(Arrivals arrivals, Fanout fanout, long nowUs, long wallMs) {
        OptionalLong standing = readings.kbpsOf(MonitorReadings.INFERRED);
        boolean inherits = !standing.equals(control.kbps());
        if (inherits) {
            // The disk, an agent or the table has given or ended it. It is not repeated, so it stays an assumed one, on
            // which no early cut rests.
            control.inherit(standing, nowUs);
        } else if (control.kbps().isEmpty() && !fanout.plane().measuresLoss()) {
            return false;
        }
        control.onTick(arrivals, fanout.loadKbps() + fanout.idleKbps(), fanout.limitKbps(), nowUs);
        if (control.kbps().equals(standing)) {
            return inherits;
        }
        readings.onReading(this, MonitorReadings.INFERRED, reading(), wallMs);
        return true;
    }

    LinkCapacity reading() {
        LinkCapacity.Builder reading = LinkCapacity.newBuilder().setRun(RUN);
        control.kbps().ifPresent(reading::setKbps);
        return reading.build();
    }

    boolean judges() {
        return control.judges();
    }

    List<Concern> concerns() {
        return control.kbps().stream()
                .mapToObj(kbps -> Concern.newBuilder()
                        .setName(Concerns.UPLINK_CONGESTED)
                        .setDetail("its uplink has lost packets of several channels together, so TV keeps to " + kbps
                                + " kbit/s until a probe finds more")
                        .build())
                .toList();
    }
}
