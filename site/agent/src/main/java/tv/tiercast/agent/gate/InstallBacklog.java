package tv.tiercast.agent.gate;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.FollowedTable;

/** A site's ledger as the forwarder has confirmed it, and the committed steps that are not installed yet. */
public final class InstallBacklog {
    /** The promise is 5 s. The rest is for the forwarder's write and for drift between clocks. */
    static final long FRESH_FOR_MS = 4_950;

    /** A cut that has taken longer may have ended, though news of that is still on its way. */
    static final long CUT_FRESH_FOR_MS = 2_000;

    /** Past this, waiting steps are folded into one snapshot. */
    static final int MAX_STEPS = 2_048;

    private final List<InstallStep> steps = new ArrayList<>();
    private final TableWitness witness = new TableWitness();
    private Ledger installed;
    private @Nullable FallbackOverlay fallback;
    private long version;
    private long stamp;
    private Owner owner = Owner.getDefaultInstance();
    private long throughSeq;
    private Budget budget = Budget.getDefaultInstance();
    private long budgetKbps;
    private @Nullable Predecessor predecessor;

    /** The owner whom this agent stands by for: at {@code theirMs} on its clock, ours showed at least {@code ourMs}. */
    private record Predecessor(long clockId, long theirMs, long ourMs) {
        long toOurMs(long atMs) {
            return ourMs + (atMs - theirMs) - Math.abs(atMs - theirMs) / 1_000;
        }
    }

    public InstallBacklog(int site) {
        installed = new Ledger(site);
    }

    /** The forwarder's committed table. */
    public Ledger installed() {
        return installed;
    }

    /** The fallback that stands over that table, if any. */
    public @Nullable FallbackOverlay fallback() {
        return fallback;
    }

    /** What viewers hold. */
    public Ledger delivered() {
        return fallback == null ? installed : fallback.delivered();
    }

    void lay(FallbackOverlay confirmed) {
        fallback = confirmed;
    }

    /** The newest version received without a gap. The next four getters describe it too. */
    public long version() {
        return version;
    }

    public long stamp() {
        return stamp;
    }

    public Owner owner() {
        return owner;
    }

    public long throughSeq() {
        return throughSeq;
    }

    public long budgetKbps() {
        return budgetKbps;
    }

    public Budget budget() {
        return budget;
    }

    /** The budget that the controllers will commit once they have this reading of the link. */
    long budgetKbpsAt(long capacityKbps) {
        return Budgets.effectiveKbps(Budgets.withLink(budget, OptionalLong.of(capacityKbps)));
    }

    /** The ledger with every waiting step applied. */
    public Ledger newest() {
        return after(steps.size());
    }

    /** The ledger once the first {@code count} steps are installed. */
    Ledger after(int count) {
        List<InstallStep> head = steps.subList(0, count);
        SiteSnapshot snapshot = InstallStep.lastSnapshot(head);
        Ledger ledger = snapshot == null ? new Ledger(installed) : Ledger.fromSnapshot(snapshot);
        InstallStep.recordsAfterLastSnapshot(head).forEach(ledger::apply);
        return ledger;
    }

    public TableTrust trust() {
        return witness.trust();
    }

    /** What the site's other agents should know of this agent's table. */
    public FollowedTable followed() {
        return witness.followed(installed.version());
    }

    /** Takes the same from them. */
    public void onRoster(AgentRoster roster) {
        witness.onRoster(roster);
    }

    TableWitness witness() {
        return witness;
    }

    /**
     * Whether viewers may have heard of a fallback that was lost with the forwarder's disk and the agent that made it. The
     * next records or fallback could then bear its numbers, and those viewers would ignore them.
     */
    public boolean mayHaveLostFallback() {
        return witness.mayHaveMissedFallback() && newest().size() > 0;
    }

    /** From now on, the measurements behind that owner's records have an age that we can trust. */
    public void notePredecessor(long clockId, long theirMs, long ourMs) {
        predecessor = new Predecessor(clockId, theirMs, ourMs);
    }

    /** Whether these holds count a cut that the installed ones do not. A cut may start a hold without moving anyone. */
    boolean countsNewCut(Holds holds) {
        return holds.getUplink().getLastCutMs()
                > installed.holds().saved().getUplink().getLastCutMs();
    }

    List<InstallStep> steps() {
        return steps;
    }

    /** Whether the record was planned on this history. A release that sets no stamps leaves only the version to go by. */
    boolean isFollowedBy(SiteRecord record) {
        long before = record.hasFollows() ? record.getFollows() : record.getStamp();
        return record.getVersion() == version + 1 && (before == stamp || before == 0 || stamp == 0);
    }

    /** Adds the record that follows {@link #version}. A measurement on an unknown clock has no age that we can trust. */
    InstallStep add(SiteRecord record, long ownClockId) {
        if (record.hasOwner()) {
            owner = record.getOwner();
            throughSeq = 0;
        }
        version = record.getVersion();
        stamp = record.getStamp();
        throughSeq = Math.max(throughSeq, record.getThroughSeq());
        long beforeKbps = budgetKbps;
        if (record.hasBudget()) {
            setBudget(record.getBudget());
        }
        InstallStep step = new InstallStep(version, record, null, budgetKbps);
        // An answer starts from what is delivered, so it makes any cut that is in force.
        step.cut = step.isAnswer()
                ? budgetKbps < delivered().loadKbps()
                : (record.hasBudget() && budgetKbps < installed.loadKbps())
                        || (budgetKbps < beforeKbps && countsNewCut(record.getHolds()));
        if (record.hasOldestMeasurementMs()) {
            step.deadlineMs = record.hasOwner()
                    ? InstallStep.EXPIRED
                    : onOurClock(record.getOldestMeasurementMs() + FRESH_FOR_MS, ownClockId);
        }
        if (step.cut && !step.isAnswer() && record.getHolds().hasSiteMs()) {
            long staleMs = onOurClock(record.getHolds().getSiteMs() + CUT_FRESH_FOR_MS, ownClockId);
            step.deadlineMs = Math.min(step.deadlineMs, staleMs);
        }
        steps.add(step);
        return step;
    }

    /** Adds a snapshot newer than {@link #version}. It does not say what its moves rest on, so it counts as expired. */
    void add(SiteSnapshot snapshot) {
        describe(snapshot);
        InstallStep step = new InstallStep(version, null, snapshot, budgetKbps);
        step.deadlineMs = InstallStep.EXPIRED;
        steps.add(step);
    }

    /** Bounds the backlog, leaving alone the steps that the forwarder may be applying. */
    void fold(long sentVersion) {
        if (steps.size() > MAX_STEPS && steps.size() - countThrough(sentVersion) > MAX_STEPS) {
            SiteSnapshot all = newest().snapshot();
            steps.removeIf(step -> step.version > sentVersion);
            add(all);
        }
    }

    /** Applies and returns the steps up to {@code through}. */
    List<InstallStep> confirm(long through) {
        List<InstallStep> head = steps.subList(0, countThrough(through));
        List<InstallStep> done = List.copyOf(head);
        head.clear();
        fallback = null;
        SiteSnapshot snapshot = InstallStep.lastSnapshot(done);
        if (snapshot != null) {
            installed = Ledger.fromSnapshot(snapshot);
        }
        InstallStep.recordsAfterLastSnapshot(done).forEach(installed::apply);
        return done;
    }

    /** Takes a forwarder's table that is newer than {@link #installed}. */
    void adopt(SiteSnapshot table) {
        installed = Ledger.fromSnapshot(table);
        fallback = null;
        steps.removeIf(step -> step.version <= table.getVersion());
        if (steps.isEmpty()) {
            describe(table);
        }
    }

    /** Returns whether any step was waiting. */
    boolean dropWaiting() {
        if (steps.isEmpty()) {
            return false;
        }
        steps.clear();
        describe(installed.snapshot());
        return true;
    }

    int countThrough(long through) {
        int count = 0;
        while (count < steps.size() && steps.get(count).version <= through) {
            count++;
        }
        return count;
    }

    @Nullable
    InstallStep stepAt(long wanted) {
        int count = countThrough(wanted);
        return count > 0 && steps.get(count - 1).version == wanted ? steps.get(count - 1) : null;
    }

    /** The load once the first {@code count} steps are installed. */
    long loadAfter(int count) {
        if (count == 0) {
            return delivered().loadKbps();
        }
        List<InstallStep> head = steps.subList(0, count);
        SiteSnapshot snapshot = InstallStep.lastSnapshot(head);
        Ledger base = snapshot == null ? installed : Ledger.fromSnapshot(snapshot);
        return base.loadAfter(InstallStep.recordsAfterLastSnapshot(head));
    }

    private long onOurClock(long ownersMs, long ownClockId) {
        if (owner.getClockId() == ownClockId) {
            return ownersMs;
        }
        return predecessor != null && predecessor.clockId == owner.getClockId()
                ? predecessor.toOurMs(ownersMs)
                : InstallStep.EXPIRED;
    }

    private void describe(SiteSnapshot snapshot) {
        version = snapshot.getVersion();
        stamp = snapshot.getStamp();
        owner = snapshot.getOwner();
        throughSeq = snapshot.getThroughSeq();
        setBudget(snapshot.getBudget());
    }

    private void setBudget(Budget next) {
        budget = next;
        budgetKbps = Budgets.effectiveKbps(next);
    }
}
