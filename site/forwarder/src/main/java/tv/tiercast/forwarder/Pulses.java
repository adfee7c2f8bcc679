package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.PulsePatience.Verdict;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;

/**
 * Which agents' lanes are alive. Each sends a pulse every 20 ms, on a link of its own. Silence is counted in checks on
 * that link's loop and not by the clock, so that the forwarder's own pause blames nobody.
 */
final class Pulses {
    /** The name keeps one agent from vouching for another. */
    private record LaneKey(String agent, long laneId) {}

    private record Beat(Link link, boolean late) {}

    /** A loop checks all its links at once, since each wake-up costs more than the checks. */
    private final Map<Loop, Map<Link, Monitor>> monitorsByLoop = new ConcurrentHashMap<>();

    private final Map<LaneKey, Beat> beating = new ConcurrentHashMap<>();
    private final LongConsumer onChange;

    /** {@code onChange} hears, on any thread, of a lane that is late, has fallen silent or beats again. */
    Pulses(LongConsumer onChange) {
        this.onChange = onChange;
    }

    /** Any thread may ask. */
    Verdict verdictOn(Link agent, long laneId) {
        Beat beat = beating.get(new LaneKey(agent.peer().name(), laneId));
        return beat == null ? Verdict.SILENT : beat.late() ? Verdict.LATE : Verdict.PROMPT;
    }

    /** The link on which that lane's pulses come, unless it is silent. Any thread may ask. */
    @Nullable
    Link linkOf(Link agent, long laneId) {
        Beat beat = beating.get(new LaneKey(agent.peer().name(), laneId));
        return beat == null ? null : beat.link();
    }

    /** Call it, and {@link #onClose}, on the link's loop. */
    void onPulse(Link link, long laneId) {
        monitorsByLoop
                .computeIfAbsent(link.loop(), Pulses::startChecking)
                .computeIfAbsent(link, first -> new Monitor(link, laneId))
                .onPulse();
    }

    void onClose(Link link) {
        Map<Link, Monitor> monitors = monitorsByLoop.get(link.loop());
        Monitor monitor = monitors == null ? null : monitors.remove(link);
        if (monitor != null) {
            monitor.onSilence();
        }
    }

    private static Map<Link, Monitor> startChecking(Loop loop) {
        Map<Link, Monitor> monitors = new LinkedHashMap<>();
        loop.every(PulsePatience.CHECK_MS, MILLISECONDS, () -> monitors.values().forEach(Monitor::check));
        return monitors;
    }

    private final class Monitor {
        private final Beat prompt;
        private final Beat late;
        private final LaneKey key;
        private final PulsePatience patience = new PulsePatience();

        Monitor(Link link, long laneId) {
            this.prompt = new Beat(link, false);
            this.late = new Beat(link, true);
            this.key = new LaneKey(link.peer().name(), laneId);
        }

        void onPulse() {
            patience.onPulse();
            Beat before = beating.put(key, prompt);
            if (before == null || before.late()) {
                onChange.accept(key.laneId());
            }
        }

        void onSilence() {
            if (beating.remove(key, prompt) || beating.remove(key, late)) {
                onChange.accept(key.laneId());
            }
        }

        private void check() {
            Verdict verdict = patience.afterCheck();
            if (verdict == Verdict.SILENT) {
                onSilence();
            } else if (verdict == Verdict.LATE && beating.replace(key, prompt, late)) {
                onChange.accept(key.laneId());
            }
        }
    }
}
