package tv.tiercast.forwarder.plane;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How long the upstream switch goes on sending a flow that the site has left. Unless the operator has stated that, every
 * leave is a trial of the switch. A stream that stalls looks like one that has ended, so the switch counts as a slow one until
 * trials have shown better. See journal/leave-time.md.
 */
final class LeaveTime {
    /** IGMP's timers keep a left group for 2 s, and a busy switch may take one more of their intervals. */
    private static final long STANDARD_US = 3_000_000;

    /** What comes this soon after a leave may have been in the uplink's queue. */
    private static final long PROMPT_US = 250_000;

    /** A flow with longer pauses could be silent for most of a standard switch's 2 s, and so proves nothing. */
    private static final long TELLING_PAUSE_US = 1_000_000;

    private static final class Trial {
        final long leftUs;

        /** Groups are left just when the uplink fails, and then every switch looks fast. */
        boolean uplinkLived;

        Trial(long leftUs) {
            this.leftUs = leftUs;
        }
    }

    private final @Nullable Duration stated;
    private final UplinkMeter meter;
    private final Map<Flow, Trial> trials = new LinkedHashMap<>();
    private final Queue<Long> staysUs = EvictingQueue.create(3);
    private LongConsumer saver = stayUs -> {};
    private long savedStayUs;
    private long usualStayUs = STANDARD_US;

    /** When a trial ended that looked fast while the uplink had nothing else to bring. A later one can bear it out. */
    private long lookedFastUs = Long.MAX_VALUE;

    LeaveTime(@Nullable Duration stated, UplinkMeter meter) {
        this.stated = stated;
        this.meter = meter;
    }

    /** Fast leave is never taken on trust from before a start, since the switch may have been changed meanwhile. */
    void keep(long earlierStayUs, LongConsumer save) {
        usualStayUs = earlierStayUs > 0 ? earlierStayUs : STANDARD_US;
        savedStayUs = earlierStayUs;
        saver = save;
    }

    /** No flow should outstay this. */
    long longestUs() {
        return stated == null ? STANDARD_US : MICROSECONDS.convert(stated);
    }

    /** How long after its leave a flow counts, whatever the counters show. */
    long stayUs() {
        return stated == null ? usualStayUs : longestUs();
    }

    /** How long a silence of a flow with such pauses may be a mere pause. */
    long doubtUs(long pauseUs) {
        return stated != null || usualStayUs == 0 ? 0 : Math.min(pauseUs + pauseUs / 4, STANDARD_US - usualStayUs);
    }

    void onLeft(Flow flow, long pauseUs, long nowUs) {
        if (pauseUs < TELLING_PAUSE_US && meter.hasMovedSince(flow, nowUs - pauseUs - 2 * UplinkMeter.EVERY_US)) {
            trials.put(flow, new Trial(nowUs));
        }
    }

    void onJoined(Flow flow) {
        trials.remove(flow);
    }

    /** A switch forgets a port's groups with its carrier, so it looks fast to the very leaves that an outage causes. */
    void onUplinkDown() {
        trials.clear();
        lookedFastUs = Long.MAX_VALUE;
    }

    /** Call it after each regular reading of the meter. */
    void look(long nowUs) {
        trials.entrySet().removeIf(each -> {
            Trial trial = each.getValue();
            long sinceUs = nowUs - trial.leftUs;
            trial.uplinkLived |= sinceUs < PROMPT_US + TELLING_PAUSE_US && meter.movedUs() > trial.leftUs + PROMPT_US;
            if (sinceUs > STANDARD_US) {
                judge(trial, meter.movedUs(each.getKey()) - trial.leftUs, nowUs);
            }
            return sinceUs > STANDARD_US;
        });
    }

    private void judge(Trial trial, long lastUs, long nowUs) {
        if (lastUs > PROMPT_US) {
            lookedFastUs = Long.MAX_VALUE;
            learn(lastUs);
        } else if (trial.uplinkLived || trial.leftUs > lookedFastUs) {
            learn(0);
        } else {
            lookedFastUs = Math.min(lookedFastUs, nowUs);
        }
    }

    /** The median of three passes over a leave that was lost on its way. But one slow leave ends the trust in fast leave. */
    private void learn(long stayUs) {
        staysUs.add(stayUs);
        long medianUs =
                staysUs.size() < 3 ? stayUs : staysUs.stream().sorted().toList().get(1);
        usualStayUs = Math.min(STANDARD_US, medianUs == 0 ? stayUs : medianUs);
        if (Math.abs(usualStayUs - savedStayUs) > PROMPT_US) {
            savedStayUs = usualStayUs;
            saver.accept(usualStayUs);
        }
    }
}
