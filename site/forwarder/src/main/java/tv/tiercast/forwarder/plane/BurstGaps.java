package tv.tiercast.forwarder.plane;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each flow falls silent while it is being sent. Many encoders send a picture at a time, and a left flow must not
 * pass for stopped between two. The switch gives only counts, so they are read closely for a moment: when a flow first
 * comes, and then now and again. What was learnt of a flow stands until it has been watched anew.
 */
final class BurstGaps {
    static final long POLL_US = 3_000;

    private static final long SHORTEST_WATCH_US = 250_000;
    private static final long WATCH_EVERY_US = 5_000_000;
    private static final long LONGEST_GAP_US = 1_000_000;

    /** It runs from a flow's next packet, for long enough to see its longest silence twice. */
    private static final class Watch {
        private final long askedUs;
        private long firstUs;
        private long lastUs;
        private long silentUs;
        private long longestUs;
        private long secondUs;

        Watch(long nowUs) {
            askedUs = nowUs;
            firstUs = nowUs;
            lastUs = nowUs;
        }

        boolean hasBegun() {
            return firstUs > askedUs;
        }

        /** A late call can only make a silence look shorter. */
        void look(long movedUs, long nowUs) {
            if (movedUs > lastUs) {
                firstUs = hasBegun() ? firstUs : movedUs;
                lastUs = movedUs;
                secondUs = Math.max(secondUs, Math.min(longestUs, silentUs));
                longestUs = Math.max(longestUs, silentUs);
            }
            silentUs = hasBegun() ? nowUs - lastUs : 0;
        }

        boolean isOver(long nowUs) {
            long gapUs = hasBegun() ? Math.min(LONGEST_GAP_US, Math.max(longestUs, silentUs)) : LONGEST_GAP_US / 2;
            return nowUs - firstUs >= Math.max(SHORTEST_WATCH_US, 3 * gapUs);
        }

        /** A long silence that came only once is a stall, which must not slow the next swap by as much. */
        long gapUs() {
            return Math.max(Math.min(SHORTEST_WATCH_US, longestUs), Math.min(LONGEST_GAP_US, secondUs));
        }
    }

    private final UplinkMeter meter;
    private final Map<Flow, Long> gapsUs = new HashMap<>();
    private final Map<Flow, Watch> watches = new HashMap<>();
    private long usualUs;
    private long watchAllAtUs = Long.MIN_VALUE;

    BurstGaps(UplinkMeter meter) {
        this.meter = meter;
    }

    /** Call it about once a second, with the flows that are joined and arrive. */
    void onFlowing(Collection<Flow> flows, long nowUs) {
        if (nowUs >= watchAllAtUs) {
            watchAllAtUs = nowUs + WATCH_EVERY_US;
            flows.forEach(flow -> watches.putIfAbsent(flow, new Watch(nowUs)));
        }
        onJoined(flows, nowUs);
    }

    void onJoined(Collection<Flow> flows, long nowUs) {
        for (Flow flow : flows) {
            if (!gapsUs.containsKey(flow)) {
                watches.putIfAbsent(flow, new Watch(nowUs));
            }
        }
    }

    /** While this holds, {@link #poll} is due every {@link #POLL_US}. */
    boolean isWatching() {
        return !watches.isEmpty();
    }

    /** A watch that is cut short may have missed the longest silence, so it can only raise the gap. */
    void onLeft(Flow flow) {
        Watch watch = watches.remove(flow);
        if (watch != null && watch.gapUs() > learntUs(flow)) {
            gapsUs.put(flow, watch.gapUs());
        }
    }

    /** Returns whether a watch has ended. */
    boolean poll(long nowUs) {
        meter.read(nowUs);
        watches.forEach((flow, watch) -> {
            watch.look(meter.movedUs(flow), nowUs);
            if (watch.isOver(nowUs) && watch.hasBegun()) {
                gapsUs.put(flow, watch.gapUs());
            }
        });
        boolean ended = watches.values().removeIf(watch -> watch.isOver(nowUs));
        if (ended) {
            usualUs = gapsUs.values().stream()
                    .sorted()
                    .skip(gapsUs.size() / 2)
                    .findFirst()
                    .orElse(0L);
        }
        return ended;
    }

    /** With room for what the polls miss. */
    long gapUs(Flow flow) {
        return learntUs(flow) * 9 / 8 + 2 * POLL_US;
    }

    /** A flow that has not been watched is taken to be like the site's others. */
    private long learntUs(Flow flow) {
        return gapsUs.getOrDefault(flow, usualUs);
    }
}
