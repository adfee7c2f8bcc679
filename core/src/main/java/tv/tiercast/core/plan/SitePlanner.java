package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Makes one site's records, as docs/planner.md describes. It never changes the ledger. Its own state is only a cache
 * and the memory behind its hold-downs: a new planner can take over at any record, and one whose record was lost notices.
 */
public final class SitePlanner {
    /** Joins past this many viewers are refused. */
    public static final int MAX_VIEWERS = 100_000;

    /** Enough of a ledger, and of what it is planned with, to tell whether it is the one that was expected. */
    private record Basis(long version, long loadKbps, int size, long budgetKbps, long lineupVersion, boolean fresh) {}

    private final SurveyCache surveys = new SurveyCache();
    private @Nullable Basis expected;
    private long clockId;
    private UplinkDamper damper = new UplinkDamper(0);
    private @Nullable ReviewClock reviews;

    /**
     * The ledger's next record, or null if there is nothing to say. The caller adds {@code wall_ms}. Any work gives a
     * record.
     */
    public SiteRecord.@Nullable Builder plan(
            Ledger ledger, Lineup lineup, Measurements measurements, Work offered, long siteNowMs) {
        Work work = offered.forOneRecord();
        ReviewClock clock = clockFor(ledger, siteNowMs);
        long budgetKbps = work.budget() == null ? ledger.budgetKbps() : Budgets.effectiveKbps(work.budget());
        boolean fresh = measurements.isFresh(clockId, siteNowMs);
        boolean scarce = surveys.isScarce();
        boolean cut = ledger.loadKbps() > budgetKbps;
        boolean newLineup = ledger.configVersion() != lineup.version();
        boolean upheaval = newLineup || work.mend() != null;
        boolean wave = damper.observe(budgetKbps, ledger.loadKbps(), scarce, siteNowMs);
        boolean review = !cut && (wave || siteNowMs >= clock.dueMs(ledger.version()));
        LongList changed = takeChanges(ledger, lineup, measurements, fresh, clock);

        Draft draft = new Draft(ledger, lineup, fresh ? measurements : null, siteNowMs, cut);
        boolean routine = !(scarce || cut || upheaval);
        if (routine && !Routine.plan(draft, changed, work.requests(), damper.placingCapKbps(Levels.LAST))) {
            routine = false;
            draft = new Draft(ledger, lineup, fresh ? measurements : null, siteNowMs, false);
        }
        Reasons reasons = Reasons.ROUTINE;
        if (!routine || review) {
            Refit refit = surveys.startRefit(draft, upheaval || review ? null : changed, work.mend(), damper);
            refit.settle(cut);
            if (!routine && refit.parksAnyone()) {
                // Requests would change who should have been parked. They wait for the next record.
                work = new Work(List.of(), work.budget(), work.mend());
            } else if (!routine && !work.requests().isEmpty()) {
                refit.admit(work.requests());
                refit.settle(false);
            }
            if (review || newLineup || !(scarce || cut)) {
                refit.recover();
            }
            if (review) {
                refit.consolidate(clock.settledVersion());
                clock.reviewed(ledger.version(), siteNowMs);
            }
            reasons = refit.finish(cut, newLineup, scarce);
            surveys.keepIfScarce(draft, damper.capKbps(Levels.LAST));
        }

        SiteRecord.Builder record = RecordWriter.write(draft, work, reasons);
        long version = ledger.version() + (record == null ? 0 : 1);
        expected = new Basis(version, draft.loadKbps(), draft.size(), budgetKbps, lineup.version(), fresh);
        return record;
    }

    /**
     * The site time from which {@link #plan} may have something to say without any work, or {@link Long#MAX_VALUE}.
     * Takes constant time; ask again after each digest, record and change of lineup.
     */
    public long dueAtMs(Ledger ledger, Lineup lineup, Measurements measurements) {
        if (ledger.size() == 0) {
            return Long.MAX_VALUE;
        }
        if (reviews == null
                || expected == null
                || clockId != ledger.owner().getClockId()
                || ledger.configVersion() != lineup.version()
                || measurements.hasChanges()
                || surveys.mayResumeMore()
                || (!expected.fresh() && measurements.hasNews())) {
            return 0;
        }
        return Math.min(damper.nextWaveMs(), reviews.dueMs(ledger.version()));
    }

    /** The ledger has gone on by a record that this planner did not make, however like its own. */
    public void forgetLastPlan() {
        expected = null;
    }

    /** Site time starts anew with each agent, and so does all that is kept in it. */
    private ReviewClock clockFor(Ledger ledger, long siteNowMs) {
        if (reviews == null || clockId != ledger.owner().getClockId()) {
            // From 0 to 1, and far apart for neighbouring sites.
            double phase = ((ledger.site() * 0x9E3779B9) >>> 8) / (double) (1 << 24);
            clockId = ledger.owner().getClockId();
            damper = new UplinkDamper(phase);
            reviews = new ReviewClock(phase, siteNowMs);
            expected = null;
        }
        return reviews;
    }

    /** The viewers to look at again; null for all. */
    private @Nullable LongList takeChanges(
            Ledger ledger, Lineup lineup, Measurements measurements, boolean fresh, ReviewClock clock) {
        Basis basis = new Basis(
                ledger.version(), ledger.loadKbps(), ledger.size(), ledger.budgetKbps(), lineup.version(), fresh);
        LongList listed = measurements.takeChanges();
        LongList changed = basis.equals(expected) ? listed : null;
        if (changed == null || !changed.isEmpty()) {
            clock.noteLinkChanges();
        }
        return changed;
    }
}
