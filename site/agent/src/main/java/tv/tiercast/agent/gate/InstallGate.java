package tv.tiercast.agent.gate;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.Mend;

/**
 * Decides which of a site's committed steps may take effect. A step that has expired waits for the record that answers
 * a {@link Mend}; one that would raise the load past the link's capacity waits for the refit. Each is then installed
 * together with what mends it, so that only their net effect is ever delivered. A cut counts as expired if it has
 * ended, follows a silence or is late. While a fallback stands, every step waits for the answer that takes it into the ledger.
 */
public final class InstallGate {
    /** After this many answers in a row have expired too, the next is asked for without measurements. */
    private static final int MENDS_BEFORE_BLIND = 2;

    /** For how long after a record's measurements have expired on its way the path counts as slow. */
    private static final long SLOW_FOR_MS = 20_000;

    /** What became of a record. */
    public enum Receipt {
        TAKEN,
        REPEAT,
        GAP
    }

    private final InstallBacklog backlog;
    private @Nullable Mend mend;
    private long lastMendId;
    private int mendsInARow;
    private int mendsBeforeRelease;
    private long slowUntilMs = Long.MIN_VALUE;

    /** Of the answer to the newest question; never, once that is out of date. */
    private long answerVersion = Long.MAX_VALUE;

    public InstallGate(InstallBacklog backlog) {
        this.backlog = backlog;
    }

    public Receipt receive(SiteRecord record, long ownClockId) {
        if (!backlog.isFollowedBy(record)) {
            return record.getVersion() <= backlog.version() ? Receipt.REPEAT : Receipt.GAP;
        }
        InstallStep step = backlog.add(record, ownClockId);
        if (!step.isAnswer()) {
            return Receipt.TAKEN;
        }
        if (mend != null
                && record.getMendId() == mend.getId()
                && backlog.owner().getClockId() == ownClockId) {
            // A leader of 0.3.0 plans again only the records that the question spoke of.
            long mendedThrough = record.getMendsFrom() != 0 ? step.version - 1 : mend.getHeldThrough();
            backlog.steps()
                    .subList(0, backlog.countThrough(mendedThrough))
                    .forEach(held -> held.mendedBy = step.version);
            answerVersion = step.version;
            mend = null;
        } else {
            // It was planned from what viewers held at some other time.
            step.deadlineMs = InstallStep.EXPIRED;
        }
        return Receipt.TAKEN;
    }

    public void receive(SiteSnapshot snapshot) {
        if (snapshot.getVersion() > backlog.version()) {
            backlog.add(snapshot);
            forgetMend(); // its answer may be inside the snapshot
        }
    }

    /** The steps after this version have come just after a silence, so the end of a cut may still be behind them. */
    public void doubtCutsAfter(long version) {
        expireCuts(backlog.countThrough(version), step -> !step.isAnswer());
    }

    /** The question that the controllers have not answered yet. */
    public @Nullable Mend mend() {
        return mend;
    }

    /** Whether digests must carry no measurement, so that the next answer cannot expire however slow the path. */
    public boolean blind() {
        return mendsInARow > MENDS_BEFORE_BLIND;
    }

    /** Whether a record has lately come too late for its measurements, so that the next needs younger ones. */
    public boolean isPathSlow(long nowMs) {
        return nowMs < slowUntilMs;
    }

    /** Call when what viewers hold, or who owns the site, changes by other means than a release. */
    public void forgetMend() {
        answerVersion = Long.MAX_VALUE;
        mend = null;
        backlog.steps().forEach(step -> step.mendedBy = 0);
    }

    /**
     * The steps after {@code sentVersion} that may go now, if any. When an expired step blocks the way and nothing is
     * on its way to the forwarder, it prepares a {@link #mend}.
     */
    List<InstallStep> release(long sentVersion, long nowMs, long capacityKbps) {
        List<InstallStep> steps = backlog.steps();
        int from = backlog.countThrough(sentVersion);
        FallbackOverlay fallback = backlog.fallback();
        if (mend != null || (fallback != null && from > 0)) {
            return List.of();
        }
        if (from == 0 && answerVersion == Long.MAX_VALUE && backlog.mayHaveLostFallback()) {
            askForMend(capacityKbps);
            return List.of();
        }
        long newestKbps = backlog.budgetKbpsAt(capacityKbps);
        expireCuts(from, step -> step.budgetKbps < newestKbps);
        int fresh = from; // the steps before this one are fresh, or come with their mend
        int withinLink = from; // and those before this one end on a budget that the link can carry
        long mustReach = 0;
        int next = from;
        for (; next < steps.size() && steps.get(next).mayGoAt(nowMs); next++) {
            InstallStep step = steps.get(next);
            mustReach = Math.max(mustReach, step.mendedBy);
            if (step.version >= mustReach) {
                fresh = next + 1;
                withinLink = step.budgetKbps <= capacityKbps ? fresh : withinLink;
            }
        }
        int to = fresh > withinLink && overloads(withinLink, fresh, capacityKbps) ? withinLink : fresh;
        // Any record but the answer was planned from the tiers before the fallback, and could raise a viewer
        // unmeasured.
        if (to > from
                && (fallback == null
                        || (steps.get(to - 1).version >= answerVersion && fallback.isEndedBy(backlog.after(to))))) {
            mendsBeforeRelease = mendsInARow;
            mendsInARow = next == steps.size() ? 0 : mendsInARow;
            return List.copyOf(steps.subList(from, to));
        }
        boolean needsMend = (next < steps.size() || fallback != null) && from == 0;
        if (needsMend
                && next < steps.size()
                && steps.get(next).restsOnMeasurements()
                && !steps.get(next).awaitedForwarder) {
            slowUntilMs = nowMs + SLOW_FOR_MS;
        }
        return needsMend && !askForMend(capacityKbps) ? release(sentVersion, nowMs, capacityKbps) : List.of();
    }

    /** Call when the forwarder has shown its table, before which no step could go. */
    void onForwarderBack() {
        backlog.steps().forEach(step -> step.awaitedForwarder |= step.deadlineMs != InstallStep.EXPIRED);
    }

    /** The forwarder found that steps which we had let through expired before it could apply them. */
    void expire(long throughVersion) {
        mendsInARow = Math.max(mendsInARow, mendsBeforeRelease);
        for (InstallStep step : backlog.steps().subList(0, backlog.countThrough(throughVersion))) {
            step.deadlineMs = step.deadlineMs == InstallStep.NEVER ? InstallStep.NEVER : InstallStep.EXPIRED;
        }
    }

    /** Gives up once mends have failed too often, since a site that is really cut must not wait for ever. */
    private void expireCuts(int from, Predicate<InstallStep> mayBeOver) {
        List<InstallStep> steps = backlog.steps();
        for (int i = from; i < steps.size() && !blind(); i++) {
            InstallStep step = steps.get(i);
            step.deadlineMs = step.cut && mayBeOver.test(step) ? InstallStep.EXPIRED : step.deadlineMs;
        }
    }

    private boolean overloads(int before, int after, long capacityKbps) {
        long loadKbps = backlog.loadAfter(after);
        return loadKbps > capacityKbps && loadKbps > backlog.loadAfter(before);
    }

    /** Returns false, and clears the way, if the waiting steps leave nothing to mend. */
    private boolean askForMend(long capacityKbps) {
        Mend.Builder question = MendQuestions.about(backlog, capacityKbps);
        boolean needed = question != null;
        for (InstallStep step : backlog.steps()) {
            step.cut &= needed;
            step.deadlineMs = needed ? InstallStep.EXPIRED : InstallStep.NEVER;
            step.mendedBy = needed || step.version == backlog.version() ? 0 : backlog.version();
        }
        if (question != null) {
            mend = question.setId(++lastMendId).build();
            mendsInARow++;
        }
        return needed;
    }
}
