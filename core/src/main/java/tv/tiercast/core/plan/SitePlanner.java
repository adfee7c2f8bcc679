package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.LinkSource;
import tv.tiercast.core.plan.draft.MoveReasons;
import tv.tiercast.core.plan.draft.RecordWriter;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.draft.Upheavals;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.ration.AmplePlan;
import tv.tiercast.core.plan.ration.Rationing;
import tv.tiercast.core.plan.ration.SiteSurvey;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Makes one site's records, as docs/planner.md describes. It never changes the ledger. Its own state is only a cache
 * and its timers: a new planner can take over at any record, and one whose record was lost notices.
 */
public final class SitePlanner {
    /** Joins past this many viewers are refused. */
    public static final int MAX_VIEWERS = Ledger.MAX_VIEWERS;

    /** In place of the site time, before the site's agent has been heard. Nothing is then fresh. */
    public static final long NO_SITE_TIME = Long.MAX_VALUE;

    /** Enough of a ledger, and of what it is planned with, to tell whether it is the one that was expected. */
    private record Basis(long version, long loadKbps, int size, long budgetKbps, long lineupVersion) {}

    /** Tests set this, to hold the short cuts against a planner that takes none. */
    private final boolean exhaustive;

    private @Nullable Basis expected;
    private @Nullable SiteHolds holds;
    private @Nullable SiteSurvey survey;
    private boolean wasFresh;

    /** Some are parked, and the last record may have changed who should be. */
    private boolean mayResume;

    public SitePlanner() {
        this(false);
    }

    SitePlanner(boolean exhaustive) {
        this.exhaustive = exhaustive;
    }

    /**
     * The ledger's next record, or null if there is nothing to say. The caller adds {@code wall_ms}. Any work gives a
     * record.
     */
    public SiteRecord.@Nullable Builder plan(
            Ledger ledger, Lineup lineup, Measurements measurements, Work offered, long siteNowMs) {
        Work work = offered.forOneRecord();
        long budgetKbps = work.budget() == null ? ledger.budgetKbps() : Budgets.effectiveKbps(work.budget());
        boolean cut = ledger.loadKbps() > budgetKbps;
        boolean newLineup = ledger.configVersion() != lineup.version();
        boolean upheaval = newLineup || work.mend() != null;
        boolean timed = siteNowMs != NO_SITE_TIME;
        boolean fresh = timed && measurements.isFresh(ledger.owner().getClockId(), siteNowMs);
        LinkSource links = measurements.asSource(fresh, siteNowMs);

        boolean asExpected = basisOf(ledger, lineup).equals(expected);
        SiteHolds holds = holdsFor(ledger, asExpected);
        holds.observe(ledger, budgetKbps, timed ? OptionalLong.of(siteNowMs) : OptionalLong.empty());
        LongList listed = measurements.takeChanges();
        LongList changed = asExpected && fresh == wasFresh ? listed : null;
        noteChanges(ledger, holds, fresh ? measurements : null, upheaval ? null : changed);
        boolean scarce = holds.wasScarce();
        boolean review = fresh && !cut && holds.startReview(ledger);
        boolean recovering = holds.isWave();

        Draft draft = new Draft(ledger, lineup, links, cut);
        boolean ample = !(scarce || cut || upheaval || ledger.parked() > 0);
        if (ample && !AmplePlan.plan(draft, changed, work.requests(), holds.placingCapKbps(Priorities.COUNT - 1))) {
            ample = false;
            draft = new Draft(ledger, lineup, links, false);
        }
        survey = ample ? null : survey;
        int favouredRank = Priorities.COUNT;
        if (!ample || review || exhaustive) {
            if (work.mend() != null) {
                Upheavals.mend(draft, work.mend(), scarce);
            }
            if (newLineup) {
                Upheavals.followLineup(draft);
            }
            survey = survey == null ? new SiteSurvey() : survey;
            Rationing rationing = new Rationing(draft, survey, holds);
            rationing.settle(cut);
            if (!ample && rationing.changesPictures()) {
                // Requests would change who should have a picture. They wait for the next record.
                work = new Work(List.of(), work.budget(), work.mend());
            }
            rationing.receive(ample ? List.of() : work.requests());
            if (review
                    || newLineup
                    || (fresh && !cut && holds.isRaiseDue())
                    || (!ample && !scarce && !cut && changed == null)) {
                rationing.review();
            } else if (!ample && !scarce && !cut && changed != null) {
                rationing.raiseChanged(new LongLinkedOpenHashSet(changed));
            }
            boolean wasteLeft = review && rationing.consolidate();
            rationing.admit();

            favouredRank = cut ? Priorities.COUNT : rationing.favouredRank();
            if (review) {
                holds.reviewed(ledger, rationing.denied(), wasteLeft);
            } else if (rationing.denied()) {
                holds.noteShortage();
            }
            rationing.finish();
        }
        survey = (holds.wasScarce() || !ample) && !exhaustive ? survey : null;

        SiteRecord.Builder record =
                RecordWriter.write(draft, new MoveReasons(newLineup, favouredRank, recovering), holds.wasScarce());
        boolean silent = record.getChangesCount() == 0 && work.isEmpty() && !newLineup && !holds.mustSave(ledger);
        expected = new Basis(
                ledger.version() + (silent ? 0 : 1), draft.loadKbps(), draft.size(), budgetKbps, lineup.version());
        wasFresh = fresh;
        mayResume = !silent;
        if (silent) {
            return null;
        }
        work.describeIn(record);
        if (newLineup) {
            record.setConfigVersion(lineup.version());
        }
        for (Seat seat : holds.wasScarce() ? draft.edited() : List.<Seat>of()) {
            if (!seat.isMeasured()) {
                holds.noteSilent(seat.viewer);
            }
        }
        holds.save(ledger, record);
        return record;
    }

    /**
     * The site time from which {@link #plan} may have something to say without any work, or {@link Long#MAX_VALUE}.
     * Takes constant time; ask again after each digest, record and change of lineup.
     */
    public long dueAtMs(Ledger ledger, Lineup lineup, Measurements measurements) {
        if (ledger.size() == 0 && ledger.holds().nextLapseMs(0) == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        if (holds == null
                || !holds.isFor(ledger)
                || !basisOf(ledger, lineup).equals(expected)
                || ledger.configVersion() != lineup.version()
                || measurements.hasChanges()
                || (mayResume && ledger.parked() > 0)
                || (!wasFresh && measurements.hasNews())) {
            return 0;
        }
        return holds.dueAtMs(ledger, wasFresh);
    }

    private SiteHolds holdsFor(Ledger ledger, boolean asExpected) {
        if (holds == null || !holds.isFor(ledger)) {
            holds = new SiteHolds(ledger);
        } else if (!asExpected) {
            holds.reload(ledger);
        }
        return holds;
    }

    /** {@code changed} is null if anything may have changed, and {@code measurements} unless they are fresh. */
    private void noteChanges(
            Ledger ledger, SiteHolds holds, @Nullable Measurements measurements, @Nullable LongList changed) {
        if (changed == null || !changed.isEmpty()) {
            holds.noteLinkChanges();
        }
        SiteSurvey kept = changed == null ? null : survey;
        survey = kept;
        if (kept != null && changed != null) {
            changed.forEach((long viewer) -> kept.noteChange(ledger, viewer));
        }
        holds.followSilences(
                ledger,
                changed,
                viewer -> measurements != null && LinkState.isFresh(measurements.link(viewer)),
                viewer -> {
                    if (kept != null) {
                        kept.noteChange(ledger, viewer);
                    }
                });
    }

    private static Basis basisOf(Ledger ledger, Lineup lineup) {
        return new Basis(ledger.version(), ledger.loadKbps(), ledger.size(), ledger.budgetKbps(), lineup.version());
    }
}
