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
 * leave is a trial of the switch. Until one has shown fast leave, a flow's silence counts only once it is a quarter longer
 * than the flow's own pauses. See journal/leave-time.md.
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
    private long usualStayUs;
    private boolean isFast;

    LeaveTime(@Nullable Duration stated, UplinkMeter meter) {
        this.stated = stated;
        this.meter = meter;
    }

    /** Fast leave is never taken on trust from before a start, since the switch may have been changed meanwhile. */
    void keep(long earlierStayUs, LongConsumer save) {
        usualStayUs = earlierStayUs;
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
        return stated != null || isFast ? 0 : Math.min(pauseUs + pauseUs / 4, STANDARD_US - usualStayUs);
    }

    void onLeft(Flow flow, long pauseUs, long nowUs) {
        if (pauseUs < TELLING_PAUSE_US && meter.hasMovedSince(flow, nowUs - pauseUs - 2 * UplinkMeter.EVERY_US)) {
            trials.put(flow, new Trial(nowUs));
        }
    }

    void onJoined(Flow flow) {
        trials.remove(flow);
    }

    /** Call it after each regular reading of the meter. */
    void look(long nowUs) {
        trials.entrySet().removeIf(each -> {
            Trial trial = each.getValue();
            long sinceUs = nowUs - trial.leftUs;
            trial.uplinkLived |= sinceUs < PROMPT_US + TELLING_PAUSE_US && meter.movedUs() > trial.leftUs + PROMPT_US;
            if (sinceUs > STANDARD_US && trial.uplinkLived) {
                long lastUs = meter.movedUs(each.getKey()) - trial.leftUs;
                learn(lastUs <= PROMPT_US ? 0 : lastUs);
            }
            return sinceUs > STANDARD_US;
        });
    }

    /** The median of three passes over a leave that was lost on its way. */
    private void learn(long stayUs) {
        staysUs.add(stayUs);
        usualStayUs =
                staysUs.size() < 3 ? stayUs : staysUs.stream().sorted().toList().get(1);
        isFast = stayUs == 0 && usualStayUs == 0;
        if (Math.abs(usualStayUs - savedStayUs) > PROMPT_US) {
            savedStayUs = usualStayUs;
            saver.accept(usualStayUs);
        }
    }
}
