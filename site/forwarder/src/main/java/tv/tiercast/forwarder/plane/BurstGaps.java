package tv.tiercast.forwarder.plane;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each flow falls silent while it is being sent. Many encoders send a picture at a time, and a left flow must not
 * pass for stopped between two. The switch gives only counts, so they are read closely for a moment: when a flow first
 * comes, and then now and again. What was learnt of a flow stands until it has been watched anew. A watch may fall
 * within one long burst, and {@link LongPauses} makes up for that.
 */
final class BurstGaps {
    static final long POLL_US = 3_000;
    static final long LONGEST_GAP_US = 1_000_000;

    private static final long SHORTEST_WATCH_US = 250_000;
    private static final long WATCH_EVERY_US = 5_000_000;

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
    private final LongPauses pauses;
    private final Map<Flow, Long> gapsUs = new HashMap<>();
    private final Map<Flow, Watch> watches = new HashMap<>();
    private long usualUs;
    private long watchAllAtUs = Long.MIN_VALUE;

    BurstGaps(UplinkMeter meter) {
        this.meter = meter;
        pauses = new LongPauses(meter);
    }

    /** Call it about once a second, with the flows that are joined and arrive. */
    void onFlowing(Collection<Flow> flows, long nowUs) {
        if (nowUs >= watchAllAtUs) {
            watchAllAtUs = nowUs + WATCH_EVERY_US;
            flows.forEach(flow -> watches.putIfAbsent(flow, new Watch(nowUs)));
        }
        onJoined(flows, nowUs);
        pauses.findUsual();
    }

    void onJoined(Collection<Flow> flows, long nowUs) {
        for (Flow flow : flows) {
            pauses.onJoined(flow, nowUs);
            if (!gapsUs.containsKey(flow)) {
                watches.putIfAbsent(flow, new Watch(nowUs));
            }
        }
    }

    /** How often {@link #poll} is due at present; {@link Long#MAX_VALUE} for never. */
    long pollEveryUs() {
        if (!watches.isEmpty()) {
            return POLL_US;
        }
        return pauses.isWatching() ? LongPauses.POLL_US : Long.MAX_VALUE;
    }

    /** A watch that is cut short may have missed the longest silence, so it can only raise the gap. */
    void onLeft(Flow flow) {
        pauses.onLeft(flow);
        Watch watch = watches.remove(flow);
        if (watch != null && watch.gapUs() > learntUs(flow)) {
            gapsUs.put(flow, watch.gapUs());
        }
    }

    /** Returns whether a watch has ended. */
    boolean poll(long nowUs) {
        meter.read(nowUs);
        pauses.look(nowUs);
        watches.forEach((flow, watch) -> {
            watch.look(meter.movedUs(flow), nowUs);
            if (watch.isOver(nowUs) && watch.hasBegun()) {
                gapsUs.put(flow, watch.gapUs());
            }
        });
        boolean ended = watches.values().removeIf(watch -> watch.isOver(nowUs));
        if (ended) {
            usualUs = median(gapsUs.values());
        }
        return ended;
    }

    /** The rough figure counts only where it shows that the close watch has missed the gap. */
    long gapUs(Flow flow) {
        long closeUs = withRoom(learntUs(flow), POLL_US);
        long pauseUs = pauses.pauseUs(flow);
        return pauseUs > closeUs ? withRoom(pauseUs, LongPauses.POLL_US) : closeUs;
    }

    /** 0 of none. */
    static long median(Collection<Long> figures) {
        return figures.stream().sorted().skip(figures.size() / 2).findFirst().orElse(0L);
    }

    /** For jitter, and for what the polls miss. */
    private static long withRoom(long gapUs, long pollUs) {
        return gapUs * 9 / 8 + 2 * pollUs;
    }

    /** A flow that has not been watched is taken to be like the site's others. */
    private long learntUs(Flow flow) {
        return gapsUs.getOrDefault(flow, usualUs);
    }
}
