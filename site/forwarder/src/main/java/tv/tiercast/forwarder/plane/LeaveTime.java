package tv.tiercast.forwarder.plane;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long the upstream switch goes on sending a flow that the site has left. Unless the operator has stated that, every
 * leave is a trial of the switch. A stream that stalls looks like one that has ended, so the switch counts as a slow one until
 * it has passed a {@link LeaveChallenge}. See journal/leave-time.md.
 */
final class LeaveTime {
    private static final Logger LOG = LoggerFactory.getLogger(LeaveTime.class);

    /** What comes this soon after a leave may have been in the uplink's queue. */
    static final long PROMPT_US = 250_000;

    /** IGMP's timers keep a left group for 2 s, and a busy switch may take one more of their intervals. */
    private static final long STANDARD_US = 3_000_000;

    /** One stay that is shorter than those 2 s may have been cut short by a stall. */
    private static final long PLAUSIBLE_US = 1_900_000;

    /** A flow with longer pauses could be silent for most of a standard switch's 2 s, and so proves nothing. */
    private static final long TELLING_PAUSE_US = 1_000_000;

    private static final long UNKNOWN = -1;
    private static final long DATAGRAM_KBIT_MICROS = 1_374 * 8_000;
    static final long JITTER_US = 3_000;

    private final @Nullable Duration stated;
    private final UplinkMeter meter;
    /** When each flow on trial was left. */
    private final Map<Flow, Long> trials = new LinkedHashMap<>();

    private final Queue<Long> slowStaysUs = EvictingQueue.create(3);
    private LongConsumer saver = stayUs -> {};
    private long savedStayUs;
    private long usualStayUs = UNKNOWN;
    private @Nullable LeaveChallenge challenge;

    LeaveTime(@Nullable Duration stated, UplinkMeter meter) {
        this.stated = stated;
        this.meter = meter;
    }

    /** Fast leave is never taken on trust from before a start, since the switch may have been changed meanwhile. */
    void keep(long earlierStayUs, LongConsumer save) {
        usualStayUs = earlierStayUs > 0 ? earlierStayUs : UNKNOWN;
        savedStayUs = earlierStayUs;
        saver = save;
    }

    /** No flow should outstay this. */
    long longestUs() {
        return stated == null ? STANDARD_US : MICROSECONDS.convert(stated);
    }

    /** How long after its leave a flow counts, whatever the counters show. */
    long stayUs() {
        return stated == null && usualStayUs != UNKNOWN ? usualStayUs : longestUs();
    }

    /** How long a flow must be silent after that to count as ended. It is at least the time of two datagrams. */
    long silenceUs(int kbps, long pauseUs) {
        long doubtUs = stated != null || usualStayUs == 0
                ? 0
                : Math.min(LeaveChallenge.beyond(pauseUs), STANDARD_US - stayUs());
        return Math.max(twoDatagramsUs(kbps), doubtUs) + JITTER_US;
    }

    /** How long after its leave a flow is likely to free its room. A switch that is unknown is hoped to pass its challenge. */
    long drainUs(Flow flow, int kbps, long pauseUs) {
        long drainUs = stayUs() + silenceUs(kbps, pauseUs);
        LeaveChallenge hoped = challengeOf(flow, kbps, pauseUs, 0);
        return hoped == null ? drainUs : Math.min(drainUs, hoped.likelyUs(twoDatagramsUs(kbps)));
    }

    /** The one that is under way. Its flow counts against the link until it has ended. */
    @Nullable
    LeaveChallenge challenge() {
        return challenge;
    }

    /** Null unless this flow's challenge is under way. */
    LeaveChallenge.@Nullable Stage stageOf(Flow flow) {
        return challenge != null && challenge.flow.equals(flow) ? challenge.stage() : null;
    }

    void endChallenge(boolean passed) {
        challenge = null;
        if (passed && trials.keySet().stream().allMatch(flow -> stayedUs(flow) <= PROMPT_US)) {
            slowStaysUs.clear();
            settleOn(0);
        }
    }

    void onLeft(Flow flow, int kbps, long pauseUs, long nowUs) {
        long latelyUs = (pauseUs == Pauses.UNKNOWN_US ? PROMPT_US : pauseUs) + 2 * UplinkMeter.EVERY_US;
        trials.remove(flow);
        if (!meter.hasMovedSince(flow, nowUs - latelyUs)) {
            return;
        }
        if (pauseUs < TELLING_PAUSE_US) {
            trials.put(flow, nowUs);
        }
        LeaveChallenge next = challengeOf(flow, kbps, pauseUs, nowUs);
        if (next != null && (challenge == null || challenge.yieldsTo(next))) {
            challenge = next;
        }
    }

    void onLeftAgain(Flow flow, long nowUs) {
        trials.replace(flow, nowUs);
    }

    void onJoined(Flow flow) {
        trials.remove(flow);
        if (stageOf(flow) != null) {
            challenge = null;
        }
    }

    /** Call it after each regular reading of the meter. */
    void look(long nowUs) {
        trials.entrySet().removeIf(trial -> {
            boolean ended = nowUs - trial.getValue() > STANDARD_US;
            if (ended && stayedUs(trial.getKey()) > PROMPT_US) {
                learn(stayedUs(trial.getKey()));
            } else if (ended && usualStayUs == 0) {
                slowStaysUs.clear();
            } else if (ended) {
                usualStayUs = UNKNOWN; // it may have gained fast leave, which a challenge will show
            }
            return ended;
        });
    }

    private @Nullable LeaveChallenge challengeOf(Flow flow, int kbps, long pauseUs, long leftUs) {
        boolean unknown = pauseUs == Pauses.UNKNOWN_US;
        if (stated != null || usualStayUs != UNKNOWN || (!unknown && pauseUs >= TELLING_PAUSE_US)) {
            return null;
        }
        long silenceUs = unknown ? LeaveChallenge.WARY_SILENCE_US : LeaveChallenge.beyond(pauseUs);
        return new LeaveChallenge(flow, Math.max(silenceUs, twoDatagramsUs(kbps)) + JITTER_US, leftUs);
    }

    private long stayedUs(Flow flow) {
        long movedUs = meter.movedUs(flow);
        return movedUs - Math.min(movedUs, trials.getOrDefault(flow, movedUs));
    }

    /** The median of three passes over a leave that was lost, or one that a stall cut short. One ends the trust in fast leave. */
    private void learn(long stayUs) {
        slowStaysUs.add(Math.min(STANDARD_US, stayUs));
        if (slowStaysUs.size() > 1 || stayUs >= PLAUSIBLE_US) {
            settleOn(slowStaysUs.stream().sorted().toList().get(slowStaysUs.size() / 2));
        } else if (usualStayUs == 0) {
            usualStayUs = UNKNOWN;
        }
    }

    private void settleOn(long stayUs) {
        if (usualStayUs == UNKNOWN) {
            LOG.info(
                    "The upstream switch {}",
                    stayUs == 0 ? "has fast leave" : "keeps a left group for " + stayUs / 1_000 + " ms");
        }
        usualStayUs = stayUs;
        if (Math.abs(stayUs - savedStayUs) > PROMPT_US) {
            savedStayUs = stayUs;
            saver.accept(stayUs);
        }
    }

    private static long twoDatagramsUs(int kbps) {
        return 2 * DATAGRAM_KBIT_MICROS / kbps;
    }
}
