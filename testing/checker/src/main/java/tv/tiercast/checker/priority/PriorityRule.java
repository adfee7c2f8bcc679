package tv.tiercast.checker.priority;

import static tv.tiercast.checker.replay.Promise.PRIORITY;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.replay.Branches;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Commit.Refused;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.LineMates.Purpose;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/**
 * No record lowers, parks or refuses a viewer so that it is {@link PassedOver}, whatever reason it gives. {@link Raising}
 * and {@link Refusals} judge what happens afterwards. A priority's number is lower, the higher it is.
 */
public final class PriorityRule implements PromiseRule {
    private record HeardRefusal(ReplayedViewer viewer, Request request) {}

    private final ReplayedSite site;
    private final Ceilings ceilings = new Ceilings();
    private final Refusals refusals;
    private final Raising raising;
    private final Progress progress;
    private final ForcedPlaces forced;
    private final ArrayDeque<HeardRefusal> heard = new ArrayDeque<>();

    /** Null while the catalog is not known. */
    private @Nullable PassedOver state;

    private long committedUs = Long.MIN_VALUE / 2;

    /** Each link's newest budget that was not one of the {@link EndedCuts}. */
    private final long[] heardKbps;

    /** The loads before the fallback that the next commit answers, if it does. */
    private @Nullable ByLink unfallen;

    /** What the groups cost after the last step. */
    private ByLink carried;

    /** Those whom the present install lowers by a record that stands, and has been judged by itself. */
    private final Set<ReplayedViewer> loweredAnyway = new HashSet<>();

    public PriorityRule(ReplayedSite site) {
        this.site = site;
        this.refusals = new Refusals(site);
        this.raising = new Raising(site, ceilings);
        this.progress = new Progress(site, ceilings);
        this.forced = new ForcedPlaces(site);
        this.heardKbps = new long[site.links().size()];
        this.carried = site.byLink(ReplayedLink::assignedKbps);
    }

    @Override
    public void onCommit(Commit commit) {
        PassedOver before = state;
        committedUs = commit.acceptedUs();
        commit.placements().stream()
                .filter(move -> move.isMove()
                        || (!commit.kind().isOneRecord() && (move.staysOnChannel() || move.heardOfDropBeforeChange())))
                .forEach(move -> ceilings.onMove(commit, move));
        Catalog catalog = commit.catalog();
        if (catalog == null) {
            state = null;
            return;
        }
        site.links().forEach(link -> followBudget(link, commit, before));
        unfallen = before != null && commit.kind() == Commit.Kind.FALLBACK
                ? before.occupancy().loads()
                : null;
        boolean sameCatalog = before != null && before.occupancy().catalog().equals(catalog);
        PassedOver after = before != null && sameCatalog ? apply(commit, before) : rebuild(commit, catalog);
        state = after;
        progress.onCommit(commit, sameCatalog);
        if (commit.kind() == Commit.Kind.FALLBACK) {
            return;
        }
        refusals.forgetBefore(commit.decidedAfterUs());
        if (commit.kind() == Commit.Kind.JUMP) {
            refusals.onJump(commit);
            raising.forgetWaits();
            forced.afterCommit(commit, catalog, sameCatalog);
            return;
        }
        noteLoweredAnyway(commit, after);
        IntPredicate refit = link -> before == null
                || !sameCatalog
                || commit.budgets().kbps(link) < before.budgets().kbps(link);
        if (commit.kind() == Commit.Kind.OPENING) {
            site.judge(Check.OPENING);
        }
        checkLowerings(commit, after.holdingBack(refit));
        forced.afterCommit(commit, catalog, sameCatalog);
        if (commit.kind().isOneRecord()) {
            refusals.checkRoomWasKept(commit, after);
            if (commit.kind() == Commit.Kind.RECORD) {
                checkParkings(commit, after.occupancy(), refit);
            }
            if (sameCatalog) {
                raising.checkRoomWasKept(commit, after);
            }
        }
        commit.refusals().forEach(request -> refusals.remember(request, after, commit));
        commit.refusals()
                .forEach(request -> refusals.check(request, after, commit.decidedAfterUs(), commit.acceptedUs()));
        raising.afterCommit(after.holdingBackIfSpent());
    }

    @Override
    public void onStep(DeliveryStep step) {
        PassedOver now = state;
        if (step.fellBack()
                && now != null
                && step.versionBefore() == site.table().version()) {
            checkFallback(step, now.occupancy().catalog());
        }
        step.moves().stream()
                .filter(move -> !move.from().sameGroup(move.to()))
                .forEach(move -> raising.onDelivered(move.viewer()));
        checkEndedCuts(step);
        loweredAnyway.clear();
    }

    /** Without a cut on its way, a viewer is parked only for a higher priority that resumes, or whose requests the policy lets park. */
    private void checkParkings(Commit commit, Occupancy occupancy, IntPredicate refit) {
        for (Placement move : commit.placements()) {
            if (move.isMove()
                    && move.to().isParked()
                    && !move.from().isParked()
                    && !move.viewer().isBehindAny(refit)) {
                site.judge(Check.PARKING_WITHOUT_A_CUT);
                if (commit.placements().stream()
                        .noneMatch(other -> other.to().kbps() > 0
                                && occupancy.priorityOf(other) < occupancy.priorityOf(move)
                                && (other.isMove()
                                        ? other.from().isParked()
                                        : occupancy.catalog().mayPark(occupancy.priorityOf(other))))) {
                    site.report(
                            Promise.NEVER_DROPPED,
                            move.viewer(),
                            commit.acceptedUs(),
                            "it was parked without a cut, and for nobody who has that right");
                    return;
                }
            }
        }
    }

    private void followBudget(ReplayedLink link, Commit commit, @Nullable PassedOver before) {
        int number = link.number();
        long budgetKbps = commit.budgets().kbps(number);
        if (before == null) {
            heardKbps[number] = budgetKbps;
            return;
        }
        long loadKbps = before.occupancy().on(number).costKbps(Squeeze.NOBODY);
        if (commit.kind() == Commit.Kind.FALLBACK && isOnlyTheSitesCut(link, budgetKbps)) {
            raising.onBudget(number, heardKbps[number], link.budgetKbps(), loadKbps, commit.acceptedUs());
            heardKbps[number] = link.budgetKbps();
        } else if (budgetKbps != heardKbps[number]
                && budgetKbps
                        >= EndedCuts.leastBudgets(site, commit.acceptedUs())
                                .map(least -> least.kbps(number))
                                .orElse(0L)) {
            // A fallback has already lowered the load, but the dip counts by what it was.
            long unfallenKbps = unfallen == null ? 0 : unfallen.kbps(number);
            raising.onBudget(
                    number, heardKbps[number], budgetKbps, Math.max(unfallenKbps, loadKbps), commit.acceptedUs());
            heardKbps[number] = budgetKbps;
        }
    }

    /** Whether the site fell back for a cut that no record has carried yet. It counts for the hold all the same. */
    private boolean isOnlyTheSitesCut(ReplayedLink link, long committedKbps) {
        return site.table().fallbackNumber() != 0
                && link.budgetKbps() < Math.min(heardKbps[link.number()], committedKbps);
    }

    private void noteLoweredAnyway(Commit commit, PassedOver after) {
        Optional<ByLink> uncut = EndedCuts.leastBudgets(site, commit.acceptedUs());
        if (!commit.kind().isOneRecord() || uncut.isEmpty() || commit.budgets().isAnywhereBelow(uncut.get())) {
            return;
        }
        for (Placement move : commit.placements()) {
            // A cut or an opening has not been judged against the tier that was held, and a later record may free the
            // room for it.
            boolean anyway = commit.kind() == Commit.Kind.RECORD
                    ? move.to().kbps() < move.from().kbps()
                    : move.to().kbps() < move.heldKbps()
                            && after.holdingBack().tierKbps(move.viewer(), new Ceiling(move.heldKbps(), 0)) == 0;
            if (anyway) {
                loweredAnyway.add(move.viewer());
            }
        }
    }

    /** A fallback uses no measurement, so each viewer's ceiling is the tier that it had. */
    private void checkFallback(DeliveryStep step, Catalog catalog) {
        site.judge(Check.LOWERING_BY_FALLBACK);
        PassedOver delivered = new PassedOver(
                        new Occupancy(catalog, site.links().size(), ReplayedViewer::place),
                        site.table().budgets())
                .holdingBack(link -> step.afterGap() || site.table().budgets().kbps(link) < carried.kbps(link));
        site.table().viewers().forEach(viewer -> delivered.occupancy().count(viewer, viewer.place(), 1));
        for (DeliveryStep.Move move : step.moves()) {
            int kbps = move.to().kbps() < move.from().kbps()
                    ? delivered.tierKbps(move.viewer(), new Ceiling(move.from().kbps(), 0))
                    : 0;
            if (kbps != 0) {
                site.report(
                        PRIORITY,
                        move.viewer(),
                        step.atUs(),
                        "at priority " + move.viewer().priority() + " a fallback lowered it from " + move.from()
                                + " to " + move.to() + ", though it could have had " + kbps + ", "
                                + delivered.describeLoad(move.viewer()));
                return;
            }
        }
    }

    /** A site that returns is given the net result, so nobody is lowered for a cut that is over. */
    private void checkEndedCuts(DeliveryStep step) {
        ByLink before = carried;
        carried = site.byLink(ReplayedLink::assignedKbps);
        PassedOver now = state;
        ByLink least = EndedCuts.leastBudgets(site, step.acceptedUs()).orElse(null);
        if (now == null
                || !step.installed()
                || site.table().fallbackNumber() != 0
                || least == null
                || least.kbps(Branches.UPLINK) < before.kbps(Branches.UPLINK)) {
            return;
        }
        site.judge(Check.ENDED_CUT);
        PassedOver uncut = new PassedOver(now.occupancy(), least).holdingBack();
        long decidedAfterUs = site.outages().decidedAfterUs(step.acceptedUs(), step.acceptedUs());
        step.moves().stream()
                .filter(move -> move.isDown()
                        && !move.viewer().isBehindAny(link -> least.kbps(link) < before.kbps(link))
                        && !loweredAnyway.contains(move.viewer())
                        && move.to().sameGroup(move.viewer().committed()))
                .filter(move -> uncut.tierKbps(
                                move.viewer(),
                                Ceilings.toKeep(
                                                move.settledKbps(),
                                                move.viewer().link().between(decidedAfterUs, step.acceptedUs()))
                                        .atMost(move.viewer()
                                                .lineShareKbps(Purpose.KEEP, decidedAfterUs, step.acceptedUs())))
                        != 0)
                .findFirst()
                .ifPresent(move -> site.report(
                        PRIORITY,
                        move.viewer(),
                        step.atUs(),
                        "it was lowered from " + move.from() + " to " + move.to()
                                + " by a cut that had ended before the site heard of it, "
                                + uncut.describeLoad(move.viewer())));
    }

    @Override
    public void onAnswer(ReplayedViewer viewer, Request request, Answer answer, long atUs) {
        if (request.isRefused()
                && request.settledUs() == atUs
                && (request.reason() == Reason.BUDGET || request.reason() == Reason.PRIORITY)) {
            heard.add(new HeardRefusal(viewer, request));
        }
    }

    @Override
    public void onTime(long atUs) {
        // Under a fallback the ledger is out of date, and nobody is raised until it has been answered.
        PassedOver now = site.table().fallbackNumber() == 0 ? state : null;
        if (now == null) {
            raising.skipTo(atUs);
        }
        while (!heard.isEmpty() && heard.element().request.settledUs() + ReplayedSite.SLACK_US < atUs) {
            HeardRefusal refusal = heard.remove();
            long sentUs = refusal.request.sentUs();
            // A refusal that no record showed is judged on the ledger, if that stood still meanwhile.
            if (now != null && committedUs < sentUs - ReplayedSite.SLACK_US && site.watched(sentUs, atUs)) {
                refusals.check(
                        new Refused(
                                refusal.viewer,
                                refusal.request.channel(),
                                now.occupancy().catalog()),
                        now,
                        sentUs,
                        atUs);
            }
        }
        if (now != null) {
            refusals.forgetBefore(site.outages().decidedAfterUs(atUs, atUs));
            raising.checkWaits(now.holdingBackIfSpent(), committedUs, atUs);
            progress.check(now.occupancy(), atUs);
        }
    }

    private PassedOver apply(Commit commit, PassedOver before) {
        PassedOver after = new PassedOver(before.occupancy(), commit.budgets());
        for (Placement placement : commit.placements()) {
            if (!placement.from().sameGroup(placement.to())) {
                after.occupancy().move(placement.viewer(), placement.from(), placement.to());
                if (placement.isMove() && (commit.carried() || commit.kind() == Commit.Kind.OPENING)) {
                    raising.onPlacedOnPaper(placement.viewer(), after);
                } else {
                    raising.onPlaced(placement.viewer(), after);
                }
            }
        }
        return after;
    }

    private PassedOver rebuild(Commit commit, Catalog catalog) {
        PassedOver after = new PassedOver(
                new Occupancy(catalog, site.links().size(), ReplayedViewer::committed), commit.budgets());
        for (ReplayedViewer viewer : site.table().viewers()) {
            after.occupancy().count(viewer, viewer.committed(), 1);
            raising.onPlaced(viewer, after);
        }
        return after;
    }

    /** A lost table may take a raise with it that its viewer has not heard of, or any if the controllers have lost it too. */
    private static int keptKbps(ReplayedViewer viewer, long forgottenUs, long opening) {
        int heardKbps = viewer.heard().stream()
                .filter(heard -> heard.number() < opening && forgottenUs != Long.MIN_VALUE)
                .max(Comparator.comparingLong(Place::number))
                .filter(heard -> heard.channel() == viewer.committed().channel())
                .map(heard -> Math.min(heard.kbps(), viewer.place().kbps()))
                .orElse(0);
        return Math.max(heardKbps, viewer.lowestKbpsSince(forgottenUs));
    }

    /** A higher tier that the ring carries anyway is not free on a branch, and may not have the room that is waited for there. */
    private PassedOver besideClaimsOnBranches(ReplayedViewer viewer, Commit commit, PassedOver state) {
        ByLink claimed = HigherClaims.most(
                site, state.occupancy().priorityOf(viewer), state, commit.decidedAfterUs(), commit.acceptedUs());
        return state.under(ByLink.of(
                claimed.links(),
                link -> link == Branches.UPLINK
                        ? state.budgets().kbps(link)
                        : Math.max(
                                state.budgets().kbps(link) - claimed.kbps(link),
                                state.occupancy().on(link).costKbps(state.squeezeFor(viewer)))));
    }

    private void checkLowerings(Commit commit, PassedOver after) {
        long forgottenUs =
                commit.kind() == Commit.Kind.OPENING ? site.forgottenSinceUs(commit.acceptedUs()) : History.NEVER_US;
        for (Placement move : commit.placements()) {
            int presentKbps = commit.presentKbps(move);
            if (!move.isMove()
                    || !after.occupancy()
                            .menu(move.viewer(), move.to().channel())
                            .lowers(presentKbps, move.to().kbps())) {
                continue;
            }
            ReplayedViewer viewer = move.viewer();
            Ceiling shown = ceilings.toRise(viewer, commit.decidedAfterUs(), commit.acceptedUs());
            int sureKbps = Math.min(
                    Math.max(forced.ownKbps(viewer), shown.kbps()),
                    forgottenUs == History.NEVER_US ? presentKbps : keptKbps(viewer, forgottenUs, commit.version()));
            Ceiling kept = ceilings.toKeep(move, commit).atMost(sureKbps);
            raising.onLowered(move, kept, after);
            boolean measured = site.outages().reportsReachedPlanner(commit.decidedAfterUs(), commit.acceptedUs());
            Ceiling ceiling = commit.kind().isUnmeasured()
                    ? new Ceiling(Math.min(presentKbps, sureKbps), 0)
                    : measured
                            ? kept.orHigher(ceilings.toRise(viewer, commit.decidedAfterUs(), commit.acceptedUs()))
                            : kept;
            site.judge(commit.kind() == Commit.Kind.CUT ? Check.LOWERING_BY_CUT : Check.LOWERING);
            if (viewer.way().size() > 1) {
                site.judge(Check.LOWERING_ON_A_BRANCH);
            }
            int kbps = after.tierKbps(viewer, ceiling);
            if (kbps > presentKbps) {
                kbps = besideClaimsOnBranches(viewer, commit, after).tierKbps(viewer, ceiling);
            }
            if (kbps != 0) {
                site.report(
                        PRIORITY,
                        viewer,
                        commit.acceptedUs(),
                        "at priority " + viewer.priority() + " it was lowered from " + presentKbps + " to " + move.to()
                                + ", though it could have had " + kbps + ", " + after.describeLoad(viewer));
                return; // one finding for a record, or a single cut would crowd out all others
            }
        }
    }
}
