package tv.tiercast.forwarder.plane;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long each flow falls silent while it is being sent. Many encoders send a picture at a time, and a left flow must not
 * pass for stopped between two. The switch gives only counts, so they are read closely for a moment now and then.
 */
final class BurstGaps {
    static final long POLL_US = 3_000;

    private static final long WATCH_US = 250_000;
    private static final long WATCH_EVERY_US = 5_000_000;

    private final UplinkMeter meter;
    private Map<Flow, Long> gapsUs = Map.of();
    private long usualUs;
    private Map<Flow, Long> watchedUs = new HashMap<>();
    private long beganUs;
    private boolean watching;

    BurstGaps(UplinkMeter meter) {
        this.meter = meter;
    }

    /** Call it about once a second, with the flows that are joined and arrive. Returns whether to {@link #poll} from now. */
    boolean beginWatch(List<Flow> flowing, long nowUs) {
        if (watching || (!gapsUs.isEmpty() && nowUs - beganUs < WATCH_EVERY_US)) {
            return false;
        }
        beganUs = nowUs;
        flowing.forEach(flow -> watchedUs.put(flow, 0L));
        watching = !flowing.isEmpty();
        return watching;
    }

    /** The silence of a flow that has been left is no gap. */
    void onLeft(Flow flow) {
        watchedUs.remove(flow);
    }

    /** Returns whether to call it again in {@link #POLL_US}. A late call can only make a gap look shorter. */
    boolean poll(long nowUs) {
        meter.read(nowUs);
        watchedUs.replaceAll((flow, gapUs) -> Math.max(gapUs, nowUs - Math.max(beganUs, meter.movedUs(flow))));
        if (nowUs - beganUs < WATCH_US) {
            return true;
        }
        watching = false;
        gapsUs = watchedUs;
        usualUs = gapsUs.values().stream()
                .sorted()
                .skip(gapsUs.size() / 2)
                .findFirst()
                .orElse(usualUs);
        watchedUs = new HashMap<>();
        return false;
    }

    /** With room for what the polls miss. A flow that has not been watched is taken to be like the site's others. */
    long gapUs(Flow flow) {
        return Math.min(WATCH_US, gapsUs.getOrDefault(flow, usualUs)) * 9 / 8 + 2 * POLL_US;
    }
}
