package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;

/**
 * Which agents' lanes are alive. Each sends a pulse every 20 ms, on a link of its own. Silence is counted in checks on
 * that link's loop and not by the clock, so that the forwarder's own pause blames nobody.
 */
final class Pulses {
    private static final long CHECK_MS = 10;
    private static final int SILENT_CHECKS = 10;

    /** The name keeps one agent from vouching for another. */
    private record LaneKey(String agent, long laneId) {}

    private final Map<Link, Monitor> monitors = new ConcurrentHashMap<>();
    private final Map<LaneKey, Link> beating = new ConcurrentHashMap<>();
    private final LongConsumer onChange;

    /** {@code onChange} hears, on any thread, of a lane that has fallen silent or begun to beat. */
    Pulses(LongConsumer onChange) {
        this.onChange = onChange;
    }

    /** Any thread may ask. */
    boolean isBeating(Link agent, long laneId) {
        return beating.containsKey(new LaneKey(agent.peer().name(), laneId));
    }

    /** Call it, and {@link #onClose}, on the link's loop. */
    void onPulse(Link link, long laneId) {
        monitors.computeIfAbsent(link, first -> new Monitor(link, laneId)).onPulse();
    }

    void onClose(Link link) {
        Monitor monitor = monitors.remove(link);
        if (monitor != null) {
            monitor.timer.cancel();
            monitor.onSilence();
        }
    }

    private final class Monitor {
        private final Link link;
        private final LaneKey key;
        private final Loop.Timer timer;
        private int silentChecks;

        Monitor(Link link, long laneId) {
            this.link = link;
            this.key = new LaneKey(link.peer().name(), laneId);
            this.timer = link.loop().every(CHECK_MS, MILLISECONDS, this::check);
        }

        void onPulse() {
            silentChecks = 0;
            if (beating.put(key, link) == null) {
                onChange.accept(key.laneId());
            }
        }

        void onSilence() {
            if (beating.remove(key, link)) {
                onChange.accept(key.laneId());
            }
        }

        private void check() {
            if (++silentChecks == SILENT_CHECKS) {
                onSilence();
            }
        }
    }
}
