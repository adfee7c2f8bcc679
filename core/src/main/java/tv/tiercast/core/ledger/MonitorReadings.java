package tv.tiercast.core.ledger;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;

/** The readings that a budget keeps beside its lowest, so that a forwarder which loses its disk gets every monitor's back. */
public final class MonitorReadings {
    /** The name of the reading that a forwarder infers from loss. No certificate can have it. */
    public static final String INFERRED = "(congestion)";

    private static final int MOST_KEPT = 16;
    private static final int MAX_NAME_CHARS = 255;

    /** A rise by less than one part in this many is not worth a record, since readings wobble. */
    private static final long LEAST_RISE_DIVISOR = 20;

    private MonitorReadings() {}

    /** The lower of what a monitor allows TV, and the site's share of its link if that is known. */
    public static long tvKbps(long kbps, long uplinkKbps, double share) {
        return uplinkKbps > 0 ? Math.min(kbps, Budgets.tvKbps((double) uplinkKbps, share)) : kbps;
    }

    /** Whether the budget is what it is because the uplink has lost packets. */
    public static boolean isInferred(Budget budget) {
        return budget.getLinkMonitor().equals(INFERRED) && budget.getLinkKbps() == Budgets.effectiveKbps(budget);
    }

    /** The very same budget if it has them already, or as good as. */
    public static Budget withHigher(Budget budget, List<MonitorReading> readings) {
        List<MonitorReading> kept = budget.getHigherReadingsList();
        if (!budget.hasLinkKbps() || (readings.isEmpty() && kept.isEmpty())) {
            return budget;
        }
        List<MonitorReading> next = readings.stream()
                .filter(reading -> reading.getMonitor().length() <= MAX_NAME_CHARS && reading.getKbps() >= 0)
                .limit(MOST_KEPT)
                .toList();
        boolean known = next.size() == kept.size()
                && IntStream.range(0, next.size()).allMatch(i -> standsFor(kept.get(i), next.get(i)));
        return known
                ? budget
                : budget.toBuilder()
                        .clearHigherReadings()
                        .addAllHigherReadings(next)
                        .build();
    }

    /** Whether the budget has this monitor's reading, or as good as, beside its lowest. */
    public static boolean keepsAsHigher(Budget budget, String monitor, long kbps) {
        MonitorReading reading =
                MonitorReading.newBuilder().setMonitor(monitor).setKbps(kbps).build();
        return budget.getHigherReadingsList().stream().anyMatch(kept -> standsFor(kept, reading));
    }

    /**
     * The monitors whose last word to a forwarder is older than what this budget knows, as when the site has been elsewhere.
     *
     * @param unheardWallMs when that forwarder last heard each monitor that it hears no more
     * @param stamp of that forwarder's readings
     */
    public static List<String> outdatedBy(Budget budget, Map<String, Long> unheardWallMs, long stamp) {
        return unheardWallMs.entrySet().stream()
                .filter(heard -> outdates(budget, heard.getKey(), heard.getValue(), stamp))
                .map(Map.Entry::getKey)
                .toList();
    }

    public static boolean outdates(Budget budget, String monitor, long heardWallMs, long stamp) {
        return budget.getLinkStamp() > Math.max(stamp, heardWallMs) || wallMsOf(budget, monitor) > heardWallMs;
    }

    /** 0 unless the budget has a dated reading of that monitor. */
    private static long wallMsOf(Budget budget, String monitor) {
        return budget.hasLinkKbps() && budget.getLinkMonitor().equals(monitor)
                ? budget.getLinkWallMs()
                : budget.getHigherReadingsList().stream()
                        .filter(kept -> kept.getMonitor().equals(monitor))
                        .mapToLong(MonitorReading::getWallMs)
                        .max()
                        .orElse(0);
    }

    private static boolean standsFor(MonitorReading kept, MonitorReading next) {
        long riseKbps = next.getKbps() - kept.getKbps();
        return kept.getMonitor().equals(next.getMonitor())
                && riseKbps >= 0
                && riseKbps <= kept.getKbps() / LEAST_RISE_DIVISOR;
    }
}
