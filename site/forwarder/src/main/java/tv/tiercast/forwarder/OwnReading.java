package tv.tiercast.forwarder;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.vitals.Concern;

/**
 * What the forwarder itself reads of a site's uplink. It counts only where there is no monitor, since whoever runs one has
 * said how the link is to be read. See journal/reading-its-own-uplink.md.
 */
final class OwnReading {
    /** No certificate can have this name. */
    static final String NAME = "(forwarder)";

    /** A monitor that knows of no limit leaves nothing on the disk, so it is given time to dial. */
    private static final long MONITORS_DIAL_US = 10_000_000;

    private static final long MONITORED = Long.MAX_VALUE;
    private static final long RUN = 1;
    private static final LinkCapacity NO_FIGURE =
            LinkCapacity.newBuilder().setRun(RUN).build();

    private final SiteReadings readings;
    private @Nullable LinkCapacity newest;
    private long countsFromUs;
    private boolean counts;

    /** The disk was empty, and neither an agent nor a monitor has since given cause to wait for a monitor. */
    private boolean knowsOfNoMonitor;

    private boolean hasTable;

    OwnReading(SiteReadings readings, boolean emptyDisk, long nowUs) {
        this.knowsOfNoMonitor = emptyDisk;
        this.readings = readings;
        this.countsFromUs = nowUs + MONITORS_DIAL_US;
    }

    void set(LinkCapacity reading) {
        newest = reading.toBuilder().setRun(RUN).build();
    }

    /** Takes what an agent remembers from before the start. */
    void onHandedBack(Open open) {
        knowsOfNoMonitor &= open.getHaveVersion() == 0 || open.getReadings().getOwnCounts();
    }

    /** A whole table has come, which names every monitor that has a figure. */
    void onTable() {
        hasTable = true;
    }

    void onMonitor(LinkCapacity reading, long nowUs) {
        knowsOfNoMonitor = false;
        countsFromUs = SiteReadings.withdraws(reading) ? nowUs + MONITORS_DIAL_US : MONITORED;
    }

    /** Gives the reading or takes it back, and returns whether it has done either. */
    boolean review(long nowUs, long wallMs) {
        boolean stands = readings.has(NAME) || (readings.ownCounts() && readings.isEmpty());
        boolean waited = nowUs >= countsFromUs || (hasTable && knowsOfNoMonitor);
        LinkCapacity due = countsFromUs != MONITORED && (stands || (waited && readings.isEmpty())) ? newest : null;
        counts = due != null;
        readings.setOwnCounts(counts || (stands && countsFromUs != MONITORED && nowUs < countsFromUs));
        // A saved reading outlasts a restart, unless it turns out that nothing reads the uplink any more.
        if (!counts && !(stands && (countsFromUs == MONITORED || nowUs >= countsFromUs))) {
            return false;
        }
        readings.onReading(this, NAME, due != null ? due : NO_FIGURE, wallMs);
        return true;
    }

    List<Concern> concerns() {
        if (!counts || newest == null || newest.getDoubt().isEmpty()) {
            return List.of();
        }
        return List.of(Concern.newBuilder()
                .setName(Concerns.MONITOR_SILENT)
                .setDetail("its forwarder cannot read the uplink, so see --read-uplink: " + newest.getDoubt())
                .build());
    }
}
