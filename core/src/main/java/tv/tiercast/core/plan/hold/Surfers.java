package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Iterator;
import java.util.function.IntPredicate;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * The viewers who step through the channels of a short site, and move others by that. Each visit leaves room behind that the next
 * will need, and opens a group that will soon close. Giving out either would move others up and down for as long as one finger
 * is on a button. So both are kept for the surfer, under a hold that grows with each step. The {@link RaiseTimers} still end every
 * wait on time.
 */
final class Surfers {
    private static final long FIRST_HOLD_MS = 1_000;
    private static final long HOLD_PER_STEP_MS = 500;
    /** Channel changes that are further apart are not steps of one run. */
    private static final long LONGEST_HOLD_MS = 6_000;
    /** A channel's moves are forgotten once it has had none for so long. */
    private static final long SHAKEN_MS = 30_000;

    /** One viewer's channel changes. */
    private record Run(long lastMs, int steps, boolean hasMovedOthers) {
        long holdMs() {
            return Math.max(FIRST_HOLD_MS, Math.min(LONGEST_HOLD_MS, steps * HOLD_PER_STEP_MS));
        }
    }

    private record Visit(int channel, long keptUntilMs) {}

    /** The records that have moved a channel's viewers unasked. */
    private record Shaking(int times, long lastMs, long lastVersion) {}

    /** The longest ago first. */
    private final Long2ObjectLinkedOpenHashMap<Run> runs = new Long2ObjectLinkedOpenHashMap<>(0);

    private final Long2ObjectOpenHashMap<Visit> visits = new Long2ObjectOpenHashMap<>(0);
    private final Int2ObjectOpenHashMap<Shaking> shakings = new Int2ObjectOpenHashMap<>(0);
    private long keptUntilMs = Long.MIN_VALUE;

    /** Takes the request that is about to be planned. Its viewer is a surfer if it steps again within its hold. */
    void expect(SiteRequest request, long nowMs) {
        Run run = runs.get(request.getViewer());
        if (run != null
                && (run.hasMovedOthers || nowMs < keptUntilMs)
                && nowMs - run.lastMs <= run.holdMs()
                && request.getChannel() != 0) {
            visits.put(request.getViewer(), new Visit(request.getChannel(), nowMs + run.holdMs()));
            keptUntilMs = Math.max(keptUntilMs, nowMs + run.holdMs());
        }
    }

    /** Takes each record of a short site, before it is applied. */
    void follow(Ledger before, SiteRecordOrBuilder record, long nowMs) {
        while (!runs.isEmpty() && nowMs - runs.get(runs.firstLongKey()).lastMs > LONGEST_HOLD_MS) {
            runs.removeFirst();
        }
        boolean movesOthers = false;
        for (Change change : record.getChangesList()) {
            if (isForUplink(change.getReason()) && (record.getThroughSeq() != 0 || nowMs < keptUntilMs)) {
                movesOthers = true;
                shake(change.getChannel(), record.getVersion(), nowMs);
            }
        }
        for (Change change : record.getChangesList()) {
            int slot = change.getReason() == Reason.REQUESTED ? before.slotOf(change.getViewer()) : Ledger.NONE;
            if (slot != Ledger.NONE && before.channel(slot) != change.getChannel()) {
                Run last = runs.getOrDefault(change.getViewer(), new Run(nowMs, 0, false));
                runs.putAndMoveToLast(
                        change.getViewer(), new Run(nowMs, last.steps + 1, movesOthers || last.hasMovedOthers));
            }
        }
    }

    private static boolean isForUplink(Reason reason) {
        return reason == Reason.PRIORITY
                || reason == Reason.BUDGET
                || reason == Reason.RECOVERY
                || reason == Reason.CONSOLIDATION;
    }

    private void shake(int channel, long version, long nowMs) {
        Shaking last = shakings.get(channel);
        if (last == null || last.lastVersion != version) {
            shakings.put(channel, new Shaking(timesShaken(channel, nowMs) + 1, nowMs, version));
        }
    }

    /** How often a channel's viewers have lately been moved for others' requests. */
    int timesShaken(int channel, long nowMs) {
        Shaking last = shakings.get(channel);
        return last == null || nowMs - last.lastMs > SHAKEN_MS ? 0 : last.times;
    }

    /** Those of the channels that they are on which pass a test. */
    IntSet visitedChannels(IntPredicate test, long nowMs) {
        IntSet channels = new IntOpenHashSet(visits.size());
        for (Iterator<Visit> each = visits.values().iterator(); each.hasNext(); ) {
            Visit visit = each.next();
            if (visit.keptUntilMs <= nowMs) {
                each.remove();
            } else if (test.test(visit.channel)) {
                channels.add(visit.channel);
            }
        }
        return channels;
    }

    /** When the last of their holds ends. */
    long keptUntilMs() {
        return keptUntilMs;
    }

    /** Ends the holds until the next step. */
    void release() {
        keptUntilMs = Long.MIN_VALUE;
        visits.clear();
    }
}
