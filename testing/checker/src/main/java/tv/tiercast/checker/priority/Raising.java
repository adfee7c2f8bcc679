package tv.tiercast.checker.priority;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * When room comes free, a passed-over viewer is raised within its site's stated hold plus 2 s. Until then no lower
 * priority takes that room. A viewer that falls silent keeps its {@link Shortfall#claim} for a while.
 */
final class Raising {
    private static final long LOOK_US = 900_000;

    private final ReplayedSite site;
    private final Ceilings ceilings;

    /** By link. */
    private final List<StatedHold> holds;

    private final Waiting waiting = new Waiting();
    private final Map<ReplayedViewer, Shortfall> shortfalls = new LinkedHashMap<>();
    private long lookedUs = Long.MIN_VALUE / 2;

    Raising(ReplayedSite site, Ceilings ceilings) {
        this.site = site;
        this.ceilings = ceilings;
        this.holds = site.links().stream().map(link -> new StatedHold()).toList();
    }

    void onBudget(int link, long oldKbps, long newKbps, long loadKbps, long atUs) {
        StatedHold hold = holds.get(link);
        hold.onBudget(oldKbps, newKbps, loadKbps, atUs);
        if (hold.isFlapping() && newKbps < (1 - Progress.WOBBLE) * oldKbps) {
            waiting.forgetBehind(link);
        }
    }

    /** Starts afresh for a viewer whose place or catalog has changed. */
    void onPlaced(ReplayedViewer viewer, PassedOver state) {
        waiting.forget(viewer);
        onPlacedOnPaper(viewer, state);
    }

    /** The move may be taken back before it is delivered, or take such a move back, so the viewer waits on. */
    void onPlacedOnPaper(ReplayedViewer viewer, PassedOver state) {
        waiting.onMoved(viewer);
        if (state.isShort(viewer)) {
            shortfalls.put(viewer, new Shortfall());
        } else {
            shortfalls.remove(viewer);
        }
    }

    /** The viewer receives another group now. */
    void onDelivered(ReplayedViewer viewer) {
        waiting.forget(viewer);
    }

    /** The viewer lost a tier that its link could carry. It was for budget if that tier's rate is not free. */
    void onLowered(Placement move, Ceiling kept, PassedOver state) {
        Shortfall shortfall = shortfalls.get(move.viewer());
        if (shortfall != null
                && state.alongWayOf(move.viewer())
                        .anyMatch(
                                link -> link.occupancy().costKbps(Squeeze.NOBODY) + kept.kbps() > link.usableKbps())) {
            shortfall.blameBudget();
        }
    }

    /** The time until then does not count. */
    void skipTo(long atUs) {
        lookedUs = atUs;
    }

    void forgetWaits() {
        waiting.clear();
    }

    void afterCommit(PassedOver state) {
        waiting.keepThoseWithRoom(state);
    }

    /** Looks at everyone who is short, about once a second. Time in which a fault may stop the site does not count. */
    void checkWaits(PassedOver state, long unchangedSinceUs, long atUs) {
        if (atUs < lookedUs + LOOK_US) {
            return;
        }
        boolean served = site.outages().served(lookedUs, atUs);
        long elapsedUs = served && site.watched(lookedUs, atUs) ? atUs - lookedUs : 0;
        boolean reportsArrived = site.outages().reportsReachedAgent(atUs - elapsedUs, atUs);
        lookedUs = atUs;
        holds.forEach(hold -> hold.forgive(atUs));
        Map<Integer, ByLink> claimedAbove = new HashMap<>();
        shortfalls.forEach((viewer, shortfall) -> {
            Ceiling ceiling = reportsArrived ? ceilings.toRise(viewer, atUs - elapsedUs, atUs) : Ceiling.LOWEST;
            if (ceiling.kbps() > 0 && served) {
                shortfall.onMeasured(ceiling, atUs);
                if (state.alongWayOf(viewer).anyMatch(link -> link.lacksUplink(viewer, ceiling))) {
                    shortfall.blameBudget();
                }
            }
            int kbps = state.tierKbps(viewer, ceiling);
            // A picture comes before any higher priority's shortfall.
            if (kbps != 0 && !viewer.committed().isParked()) {
                ByLink claimed = claimedAbove.computeIfAbsent(
                        state.occupancy().priorityOf(viewer),
                        priority -> HigherClaims.most(site, priority, state, atUs - elapsedUs, atUs));
                kbps = state.less(claimed).tierKbps(viewer, ceiling);
            }
            long waitedUs = waiting.note(viewer, kbps, state.budgets(), elapsedUs, atUs - unchangedSinceUs);
            if (kbps != 0) {
                site.judge(Check.WAIT);
            }
            if (viewer.way().stream()
                    .allMatch(link -> waitedUs
                            > holds.get(link)
                                    .longestWaitUs(viewer, state.occupancy().priorityOf(viewer)))) {
                waiting.forget(viewer);
                report(viewer, atUs, "it could have had " + kbps + " for " + waitedUs / 1_000 + " ms", state);
            }
        });
    }

    void checkRoomWasKept(Commit commit, PassedOver state) {
        site.links().forEach(link -> checkRoomWasKeptOn(state.on(link.number()), commit));
    }

    private void checkRoomWasKeptOn(PassedOver state, Commit commit) {
        long freeKbps = state.budgetKbps() - state.occupancy().costKbps(Squeeze.NOBODY);
        if (shortfalls.isEmpty() || freeKbps >= state.occupancy().catalog().highestKbps()) {
            return;
        }
        RequestOrders orders = new RequestOrders(commit, state);
        for (int priority = 1; priority < Squeeze.LOWEST; priority++) {
            Takings takings = new Takings(commit, priority, state);
            if (!takings.isEmpty()) {
                site.judge(Check.ROOM_OF_THE_WAITING);
            }
            Optional<Takings.Loss> loss =
                    takings.isEmpty() ? Optional.empty() : takings.from(claims(priority, commit, state));
            if (loss.isPresent()) {
                report(loss.get().viewer(), commit.acceptedUs(), describe(loss.get(), commit), state);
            } else if (orders.canBeTried(shortfalls.size()) && orders.hasRequestBelow(priority)) {
                site.judge(Check.ORDER_OF_REQUESTS);
                if (orders.sparesAll(priority)) {
                    continue;
                }
                claims(priority, commit, state).entrySet().stream()
                        .filter(claim -> !orders.canSpare(claim.getKey(), claim.getValue()))
                        .findFirst()
                        .ifPresent(claim -> report(
                                claim.getKey(),
                                commit.acceptedUs(),
                                "in any order, the requests of record " + commit.version()
                                        + " give its room to a lower priority",
                                state));
            }
        }
    }

    /** The ceilings of those of a priority who are short, and behind the link. */
    private Map<ReplayedViewer, Ceiling> claims(int priority, Commit commit, PassedOver state) {
        boolean measured = site.outages().reportsReachedPlanner(commit.decidedAfterUs(), commit.acceptedUs());
        Map<ReplayedViewer, Ceiling> claims = new LinkedHashMap<>();
        shortfalls.forEach((viewer, shortfall) -> {
            if (state.occupancy().priorityOf(viewer) == priority
                    && viewer.isBehind(state.occupancy().link())) {
                Ceiling now = measured
                        ? ceilings.toRise(viewer, commit.decidedAfterUs(), commit.acceptedUs())
                        : Ceiling.LOWEST;
                claims.put(viewer, now.orHigher(shortfall.claim(viewer, commit, site.outages())));
            }
        });
        return claims;
    }

    private static String describe(Takings.Loss loss, Commit commit) {
        return "in record " + commit.version() + " the room for " + loss.kbps() + " went to lower priorities: "
                + loss.takers().stream()
                        .limit(3)
                        .map(taker -> "viewer " + taker.viewer().id() + " got " + taker.to())
                        .toList();
    }

    private void report(ReplayedViewer viewer, long atUs, String what, PassedOver state) {
        site.report(
                Promise.PRIORITY,
                viewer,
                atUs,
                "at priority " + state.occupancy().priorityOf(viewer) + " it was left at " + viewer.committed()
                        + ", though " + what + ", " + state.describeLoad(viewer));
    }
}
