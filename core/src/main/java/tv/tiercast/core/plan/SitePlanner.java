package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Reserves;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.draft.BarredRises;
import tv.tiercast.core.plan.draft.CohortRoster;
import tv.tiercast.core.plan.draft.Decision;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.DraftRepairs;
import tv.tiercast.core.plan.draft.LinkSource;
import tv.tiercast.core.plan.draft.MoveReasons;
import tv.tiercast.core.plan.draft.RecordWriter;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.ration.AmplePlan;
import tv.tiercast.core.plan.ration.FreeRequests;
import tv.tiercast.core.plan.ration.OfferBar;
import tv.tiercast.core.plan.ration.Rationing;
import tv.tiercast.core.plan.ration.SiteSurvey;
import tv.tiercast.core.plan.tree.TreeRationing;
import tv.tiercast.core.plan.tree.TreeSurvey;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * Makes one site's records, as docs/planner.md describes. It never changes the ledger. Its own state is only a cache
 * and its timers: a new planner can take over at any record, and one whose record was lost notices. Others may write
 * records between its own, which cost it nothing unless they change the ledger's {@link Ledger#planVersion}.
 * Each ledger that it is given must come from the earlier ones by records, copies or snapshots, which all keep the slots.
 */
public final class SitePlanner {
    /** Joins past this many viewers are refused. */
    public static final int MAX_VIEWERS = Ledger.MAX_VIEWERS;

    private static final int LOWEST_RANK = Priorities.COUNT - 1;

    /** Enough of a ledger, and of what it is planned with, to tell whether it is the one that was expected. */
    private record Basis(long planVersion, long loadKbps, int size, long budgetKbps, long lineupVersion) {}

    /** What one record is planned from. {@code changed} has the viewers whose links have; null if anything may have. */
    private record Occasion(
            Ledger ledger,
            Lineup lineup,
            LinkSource links,
            CohortRoster roster,
            Work work,
            @Nullable LongList changed,
            OfferBar bar,
            BarredRises barred) {
        Draft draft() {
            return new Draft(ledger, lineup, links, roster, barred);
        }

        /** With more viewers whose links have changed, or null. */
        Occasion with(@Nullable LongList more) {
            roster.noteChanges(ledger, more);
            LongList all = null;
            if (changed != null && more != null) {
                all = new LongArrayList(changed);
                all.addAll(more);
            }
            return new Occasion(ledger, lineup, links, roster, work, all, bar, barred);
        }
    }

    /** Tests hold the planner against one that takes fewer. */
    enum Shortcuts {
        ALL,
        NO_COHORTS,
        NONE
    }

    private final Shortcuts shortcuts;

    private @Nullable Basis expected;
    private @Nullable SiteHolds holds;
    private @Nullable SiteSurvey survey;

    private @Nullable TreeSurvey treeSurvey;
    private @Nullable CohortRoster roster;
    private boolean wasFresh;

    /** The last record left too little room for the dearest tier, or someone waiting for uplink. */
    private boolean wasTight;

    /** The last record may have changed who should be parked. */
    private boolean mayResume;

    /** It may have made room for a tier that waits to be reserved. */
    private boolean mayReserve;

    private int lastRiders;

    public SitePlanner() {
        this(Shortcuts.ALL);
    }

    SitePlanner(Shortcuts shortcuts) {
        this.shortcuts = shortcuts;
    }

    /**
     * The ledger's next record, or null if there is nothing to say. The caller adds {@code wall_ms}. Any work gives a
     * record, but not every record settles requests: the caller applies it and asks again.
     */
    public SiteRecord.@Nullable Builder plan(
            Ledger ledger, Lineup catalog, Measurements measurements, Work given, long siteNowMs) {
        Budget budget = given.budget() == null ? ledger.budget() : given.budget();
        Lineup lineup = catalog.under(budget);
        long budgetKbps = given.budget() == null ? ledger.budgetKbps() : Budgets.effectiveKbps(budget);
        boolean asExpected = basisOf(ledger, lineup).equals(expected);
        SiteHolds holds = holdsFor(ledger, asExpected);

        boolean fresh = measurements.isFresh(ledger.owner().getClockId(), siteNowMs);

        holds.observe(ledger, budget, budgetKbps, siteNowMs, fresh);
        Work work = given;
        if (budget.hasTiers()) {
            Budget fitted = Reserves.of(lineup).fit(ledger, budget, given.requests(), holds.raisingCapKbps(0));
            if (!fitted.equals(budget)) {
                work = given.withBudget(fitted);
                lineup = catalog.under(fitted);
            }
        }
        measurements.expireRequests(siteNowMs);
        LongList listed = measurements.takeChanges(ledger.size());
        LongList changed = asExpected && fresh == wasFresh && !work.upsets(ledger, lineup) ? listed : null;
        treeSurvey = changed == null || work.budget() != null ? null : treeSurvey;
        wasFresh = fresh;
        boolean marked = holds.wasScarce() || (wasTight && changed != null);

        if (budget.getLinksCount() == 0) {
            holds.expect(ledger, work.requests());
        }
        BarredRises barred = new BarredRises(holds.visitedChannels(ledger));
        CohortRoster roster = rosterFor(lineup);
        roster.noteChanges(ledger, changed);
        LinkSource links = measurements.asSource(fresh, siteNowMs);
        Occasion now = new Occasion(ledger, lineup, links, roster, work, changed, new OfferBar(), barred);
        Decision decision = decide(now, holds);
        while (decision == null) {
            treeSurvey = null;
            now = now.with(measurements.takeChanges(ledger.size()));
            decision = decide(now, holds);
        }
        Draft draft = decision.draft();
        // A viewer that max_groups holds down may come to lack uplink instead, before any review sees a shortage.
        wasTight = holds.wasScarce() || draft.loadKbps() > AmplePlan.maxLoadKbps(draft, budgetKbps);
        if (wasTight && !marked) {
            holds.markWaiting(draft);
        }
        SiteRecord.Builder record = RecordWriter.write(draft, decision.reasons(), wasTight);
        Work done = work.withFirstRequests(decision.settled());
        boolean newLineup = draft.hasNewLineup();
        boolean silent = record.getChangesCount() == 0 && done.isEmpty() && !newLineup && !holds.mustSave(ledger);
        if (!silent) {
            done.describeIn(record);
            if (newLineup) {
                record.setConfigVersion(lineup.version());
            }
            holds.save(draft, record);
            roster.noteRecord(ledger, record);
            noteClaimsOfTheUnmeasured(ledger, record, measurements);
            measurements.onPlanned(ledger, record);
            measurements.onSettled(ledger, record, done.requests());
        }
        if (survey == null && treeSurvey == null) {
            roster.forgetSmallChannels();
        }
        long planVersion = silent ? ledger.planVersion() : ledger.planVersionAfter(record);
        expected = new Basis(planVersion, draft.loadKbps(), draft.size(), budgetKbps, lineup.version());
        treeSurvey = work.budget() == null ? treeSurvey : null; // the ledger will have a tree of its own
        lastRiders = decision.riders();
        mayResume = !silent;
        mayReserve = !silent && budget.hasTiers() && !Reserves.of(lineup).areComplete();
        links.lines().onPlanned(silent ? ledger.version() : record.getVersion());
        return silent ? null : record;
    }

    /**
     * The {@link FallbackPlanner}'s record for a cut, which also starts the uplink's hold. It reads no measurement, and
     * surveys no viewer.
     *
     * @param catalog one that {@link FallbackPlanner#knows} the ledger
     */
    public SiteRecord.Builder cut(Ledger ledger, Lineup catalog, Budget budget, long siteNowMs) {
        return cut(ledger, FallbackPlanner.plan(ledger, catalog, budget), budget, siteNowMs);
    }

    /** The same with the {@link FallbackPlanner}'s record for that budget. */
    public SiteRecord.Builder cut(Ledger ledger, SiteRecord planned, Budget budget, long siteNowMs) {
        SiteHolds holds = holdsFor(ledger, false);

        holds.observe(ledger, budget, Budgets.effectiveKbps(budget), siteNowMs, false);
        holds.noteCut();
        expected = null;
        SiteRecord.Builder record = planned.toBuilder();
        holds.saveUplink(record);
        return record;
    }

    /** Settles one request as if uplink and groups had no limit. The caller must confine the record to the open groups. */
    public static SiteRecord.Builder planUnrationed(
            Ledger ledger, Lineup catalog, SiteRequest request, long siteNowMs) {
        Lineup lineup = catalog.under(ledger.budget());
        LinkSource links = new Measurements().asSource(false, siteNowMs);
        Draft draft;
        do {
            draft = new Draft(ledger, lineup, links, new CohortRoster(lineup, false), new BarredRises());
            AmplePlan.plan(draft, null, List.of(request), Long.MAX_VALUE);
        } while (draft.overfillsLine() || draft.misusesLine());
        return RecordWriter.write(draft, new MoveReasons(Priorities.COUNT, false), true)
                .setThroughSeq(request.getSeq());
    }

    /** How many of its {@link Work#mostRiders} the last plan has settled. */
    public int lastRiders() {
        return lastRiders;
    }

    /** The caller has changed the last record, in ways that its load and size need not show. */
    public void onRecordAltered() {
        expected = null;
    }

    /**
     * Drafts the first kind of record that there is cause for. While the budget binds, a record is of one kind only.
     *
     * @return null if the draft gave a higher priority's room away, or overfilled a line. It must then be made again, under
     *     the new {@link OfferBar} and link states.
     */
    private @Nullable Decision decide(Occasion now, SiteHolds holds) {
        Ledger ledger = now.ledger;
        Draft draft = now.draft();
        boolean cut = draft.loadKbps() > holds.budgetKbps();
        noteChanges(draft, holds, now.changed);
        Budget budget = now.work.budget() == null ? ledger.budget() : now.work.budget();
        if (budget.getLinksCount() > 0) {
            return decideOnTree(now, draft, holds, budget);
        }
        if (cut || now.work.upsets(ledger, now.lineup)) {
            return refit(now, draft, holds, cut);
        }
        if (!holds.wasScarce() && ledger.parked() == 0) {
            int settled = AmplePlan.plan(draft, now.changed, now.work.requests(), holds.placingCapKbps(LOWEST_RANK));
            if (settled != AmplePlan.NO_ROOM) {
                return ample(now, draft, holds, settled);
            }
            draft = now.draft();
            holds.followWaiting(draft, now.changed);
        }
        Decision free = survey != null && onlyRequestsAreNew(now, holds)
                ? FreeRequests.decideUnsurveyed(draft, survey, holds, now.work.requests(), now.work.mostRiders())
                : null;
        if (free != null) {
            return draft.misusesLine() ? null : free;
        }
        Rationing rationing = rationing(now, draft, holds);
        rationing.settle(false);
        if (draft.changesPictures()) {
            return rationing.finish(0);
        }
        if (!rationing.reviewIfDue() && !holds.wasScarce() && now.changed != null) {
            rationing.raiseChanged(new LongLinkedOpenHashSet(now.changed));
        }
        boolean idle = now.work.budget() == null && !draft.movesAnyone();
        if (!idle && !now.work.requests().isEmpty() && now.links.lines().areMakingRoom()) {
            rationing.raiseClaimants();
            if (now.work.budget() == null && now.links.lines().onlyMakeRoom(draft)) {
                return rationing.finish(rationing.admitBesideMates(now.work.requests(), now.work.frugal()));
            }
        }
        return rationing.finish(
                idle ? rationing.admit(now.work.requests(), now.work.frugal(), now.work.mostRiders()) : 0);
    }

    /** Whether a survey could find nothing to do before the requests, at a site that is short. */
    private static boolean onlyRequestsAreNew(Occasion now, SiteHolds holds) {
        return now.changed != null
                && now.changed.isEmpty()
                && now.work.budget() == null
                && now.ledger.parked() == 0
                && holds.wasScarce()
                && !holds.isReviewDue(now.ledger)
                && !holds.isRaiseDue();
    }

    /** A cut, an opening or a new lineup: everyone is placed anew, and requests wait. */
    private @Nullable Decision refit(Occasion now, Draft draft, SiteHolds holds, boolean cut) {

        repair(now, draft, holds);
        Rationing rationing = rationing(now, draft, holds);
        rationing.settle(cut);
        if (draft.hasNewLineup() || !(cut || holds.wasScarce())) {
            rationing.raiseAll();
        }
        return rationing.finish(0);
    }

    /** A record that fits, resumes or raises takes no request. */
    private @Nullable Decision decideOnTree(Occasion now, Draft draft, SiteHolds holds, Budget budget) {
        survey = null;
        repair(now, draft, holds);
        treeSurvey = treeSurvey == null || shortcuts == Shortcuts.NONE ? new TreeSurvey(draft, budget) : treeSurvey;
        TreeRationing rationing = new TreeRationing(draft, treeSurvey, holds);
        boolean refits = rationing.settle() && (now.work.budget() != null || now.work.upsets(now.ledger, now.lineup));
        boolean moves = (refits && !draft.hasNewLineup()) || rationing.offerIfDue(draft.hasNewLineup());
        boolean idle = !moves && now.work.budget() == null && !draft.hasNewLineup();
        return rationing.finish(idle ? rationing.admit(now.work.requests(), now.work.frugal()) : 0);
    }

    private static void repair(Occasion now, Draft draft, SiteHolds holds) {
        UnheardCut opening = now.work.opening();
        if (opening != null && (opening.getCutKbps() < opening.getLoadKbps() || opening.getLinksCount() > 0)) {
            holds.followFallback(opening);
            holds.noteShortage();
        }
        if (draft.hasNewLineup() || opening != null) {
            DraftRepairs.followLineup(draft);
        }
    }

    /** Nobody waits for uplink, so the order of requests does not matter, and one record takes many. */
    private @Nullable Decision ample(Occasion now, Draft draft, SiteHolds holds, int settled) {
        survey = null;
        if (draft.overfillsLine()) {
            return null;
        }
        if (!holds.isReviewDue(draft.ledger) && shortcuts != Shortcuts.NONE) {
            return draft.misusesLine()
                    ? null
                    : new Decision(draft, new MoveReasons(Priorities.COUNT, false), settled, 0);
        }
        Rationing rationing = rationing(now, draft, holds);
        rationing.settle(false);
        rationing.reviewIfDue();
        survey = null;
        return rationing.finish(settled);
    }

    private Rationing rationing(Occasion now, Draft draft, SiteHolds holds) {
        survey = survey == null || shortcuts == Shortcuts.NONE ? new SiteSurvey(now.lineup) : survey;
        return new Rationing(draft, survey, holds, now.bar);
    }

    /**
     * The site time from which {@link #plan} may have something to say without any work, or {@link Long#MAX_VALUE}.
     * Takes constant time; ask again after each survey, record and change of lineup.
     */
    public long dueAtMs(Ledger ledger, Lineup lineup, Measurements measurements) {
        if (ledger.size() == 0
                && ledger.budget().getTiers().getFavouredCount() == 0
                && ledger.holds().nextLapseMs(0) == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        if (holds == null
                || !holds.isFor(ledger)
                || !basisOf(ledger, lineup).equals(expected)
                || ledger.configVersion() != lineup.version()
                || measurements.hasChanges()
                || (mayResume && ledger.parked() > 0)
                || mayReserve
                || (!wasFresh && measurements.hasNews())) {
            return 0;
        }
        return holds.dueAtMs(ledger);
    }

    private SiteHolds holdsFor(Ledger ledger, boolean asExpected) {
        if (holds == null || !holds.isFor(ledger)) {
            holds = new SiteHolds(ledger);
        } else if (!asExpected) {
            holds.reload(ledger);
        }
        return holds;
    }

    private CohortRoster rosterFor(Lineup lineup) {
        if (roster == null || !roster.isFor(lineup) || shortcuts != Shortcuts.ALL) {
            roster = new CohortRoster(lineup, shortcuts == Shortcuts.ALL);
        }
        return roster;
    }

    private void noteChanges(Draft draft, SiteHolds holds, @Nullable LongList changed) {
        survey = changed == null ? null : survey;
        for (int i = 0; changed != null && survey != null && i < changed.size(); i++) {
            survey.noteChange(draft.ledger, changed.getLong(i));
        }
        for (int i = 0; changed != null && treeSurvey != null && i < changed.size(); i++) {
            treeSurvey.noteChange(draft.ledger, changed.getLong(i));
        }
        holds.followLinks(draft, changed);
    }

    /** Their channels were surveyed before the record marked them. */
    private void noteClaimsOfTheUnmeasured(Ledger ledger, SiteRecord.Builder record, Measurements measurements) {
        for (int i = 0; survey != null && i < record.getNewClaimsCount(); i++) {
            if (LinkState.wantsMore(measurements.link(record.getNewClaims(i)))) {
                survey.noteChange(ledger, record.getNewClaims(i));
            }
        }
    }

    private static Basis basisOf(Ledger ledger, Lineup lineup) {
        return new Basis(ledger.planVersion(), ledger.loadKbps(), ledger.size(), ledger.budgetKbps(), lineup.version());
    }
}
