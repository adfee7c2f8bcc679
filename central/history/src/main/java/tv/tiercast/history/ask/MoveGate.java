package tv.tiercast.history.ask;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica in its shard while it has the best copy of a minute that is still being recorded. The replica's recording
 * ends as it leaves, and the parts of a minute cannot be joined. No call waits, and any thread may make one.
 */
public final class MoveGate {
    private static final Logger LOG = LoggerFactory.getLogger(MoveGate.class);

    /** By then the others have begun a minute of their own, unless they cannot record, and no wait would help. */
    public static final long LONGEST_HOLD_MS = 90_000;

    private static final long SURVEY_LASTS_MS = 1_000;

    private record Hold(long sinceMs, long askedMs) {}

    private final Supplier<Investigation> newestMinutes;
    private final Executor surveyor;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Hold> holds = new HashMap<>();
    private @Nullable Investigation survey;
    private long surveyedMs = Long.MIN_VALUE / 2;
    private boolean surveying;

    /** @param newestMinutes finds out who has the minutes that may not be written yet. It runs on the surveyor. */
    public MoveGate(Supplier<Investigation> newestMinutes, Executor surveyor, LongSupplier monotonicMs) {
        this.newestMinutes = newestMinutes;
        this.surveyor = surveyor;
        this.monotonicMs = monotonicMs;
    }

    /** Ask again until it agrees. */
    public synchronized boolean mayLeave(int shard, int leaving, List<Integer> staying) {
        long nowMs = monotonicMs.getAsLong();
        if (!surveying && nowMs - surveyedMs > SURVEY_LASTS_MS) {
            survey = null;
            surveying = true;
            surveyor.execute(this::survey);
        }
        if (survey != null && survey.canSpare(shard, leaving, staying)) {
            holds.remove(shard);
            return true;
        }
        Hold before = holds.get(shard);
        long sinceMs = before == null || nowMs - before.askedMs > LONGEST_HOLD_MS ? nowMs : before.sinceMs;
        holds.put(shard, new Hold(sinceMs, nowMs));
        return nowMs - sinceMs >= LONGEST_HOLD_MS;
    }

    private void survey() {
        Investigation found = null;
        try {
            found = newestMinutes.get();
        } catch (RuntimeException e) {
            LOG.debug("The history's newest minutes cannot be surveyed: {}", e.getMessage());
        } finally {
            onSurvey(found);
        }
    }

    private synchronized void onSurvey(@Nullable Investigation found) {
        survey = found;
        surveyedMs = monotonicMs.getAsLong();
        surveying = false;
    }
}
