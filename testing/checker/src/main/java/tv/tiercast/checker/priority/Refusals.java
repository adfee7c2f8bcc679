package tv.tiercast.checker.priority;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.ByLink;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Commit.Placement;
import tv.tiercast.checker.replay.Commit.Refused;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;

/** Judges refusals for budget, and the 10 s after each in which the room that comes free is kept for its priority. */
final class Refusals {
    private static final long KEPT_US = 10_000_000;

    /** {@code lacked} is how much more room the request needed, on each link of its way. */
    private record Claim(Refused request, ByLink lacked, int requestsSent, long decidedAfterUs, long acceptedUs) {}

    /** A request that may have been refused in a record that went by unseen, before {@code byUs}. */
    private record Hidden(Refused request, long byUs) {}

    private final ReplayedSite site;
    private final ArrayDeque<Claim> claims = new ArrayDeque<>();

    private final ArrayDeque<Hidden> hidden = new ArrayDeque<>();

    Refusals(ReplayedSite site) {
        this.site = site;
    }

    void remember(Refused request, PassedOver state, Commit commit) {
        claims.add(new Claim(
                request,
                site.byLink(link ->
                        request.viewer().isBehind(link.number()) ? lackKbps(request, state.on(link.number())) : 0),
                requestsUpTo(request, commit.acceptedUs()),
                commit.decidedAfterUs(),
                commit.acceptedUs()));
    }

    /** A refusal that a restart has hidden is seen only with the opening. Its viewer may have heard it, and asked again, by then. */
    private static int requestsUpTo(Refused refused, long seenUs) {
        int sent = refused.viewer().requestsSentBy(seenUs);
        for (int count = sent; count > 0; count--) {
            Request request = refused.viewer().requests().get(count - 1);
            if (request.channel() == refused.channel()) {
                return request.settledUs() < seenUs ? count : sent;
            }
        }
        return sent;
    }

    /** Records have gone by unseen, and room may be kept for any request of that time that was not admitted. */
    void onJump(Commit jump) {
        for (ReplayedViewer viewer : site.table().viewers()) {
            viewer.requests().stream()
                    .filter(request -> !request.isAdmitted() && request.settledUs() >= jump.decidedAfterUs() - KEPT_US)
                    .forEach(request -> hidden.add(
                            new Hidden(new Refused(viewer, request.channel(), jump.catalog()), jump.acceptedUs())));
        }
    }

    void forgetBefore(long decidedAfterUs) {
        while (!hidden.isEmpty() && hidden.element().byUs + KEPT_US < decidedAfterUs) {
            hidden.remove();
        }
        while (!claims.isEmpty() && claims.element().acceptedUs + KEPT_US + ReplayedSite.SLACK_US < decidedAfterUs) {
            claims.remove();
        }
    }

    private Stream<Refused> keptFrom(int priority) {
        return Stream.concat(
                        claims.stream().map(Claim::request), hidden.stream().map(Hidden::request))
                .filter(request -> request.priority() < priority);
    }

    /** The most that the site may keep from this priority's requests, for higher ones that it has refused. */
    private ByLink kept(int priority, PassedOver state) {
        return site.byLink(link -> keptFrom(priority)
                .filter(request -> request.viewer().isBehind(link.number())
                        && state.alongWayOf(request.viewer())
                                .allMatch(each -> groupKbps(request, each) <= each.budgetKbps()))
                .mapToLong(request -> groupKbps(request, state.on(link.number())))
                .sum());
    }

    private static int groupKbps(Refused request, PassedOver link) {
        return link.occupancy().groupKbps(request.channel(), lowestKbps(request, link));
    }

    /**
     * A request may be refused only if its lowest tier does not fit with its own and lower priorities on their lowest
     * tiers, or if a higher priority could really use that uplink.
     */
    void check(Refused request, PassedOver state, long decidedAfterUs, long atUs) {
        ReplayedViewer viewer = request.viewer();
        int lowestKbps = lowestKbps(request, state);
        site.judge(Check.REFUSAL);
        if (lowestKbps == 0) {
            return;
        }
        Squeeze squeeze = request.priority() == 1 && state.occupancy().catalog().mayPark(1)
                ? Squeeze.toResume(1)
                : Squeeze.below(request.priority() - 1);
        long costKbps = state.occupancy().costWithKbps(squeeze, viewer, request.channel(), lowestKbps);
        Predicate<PassedOver> fits = room -> costKbps <= room.budgetKbps()
                && room.occupancy()
                        .fitsTree(
                                squeeze,
                                viewer,
                                request.channel(),
                                lowestKbps,
                                link -> (viewer.isBehind(link) ? room : state)
                                        .budgets()
                                        .kbps(link));
        PassedOver unkept = state.less(kept(request.priority(), state));
        if (!fits.test(unkept)) {
            if (isAmple(request, state, decidedAfterUs, atUs)) {
                site.report(
                        Promise.PRIORITY,
                        viewer,
                        atUs,
                        "at priority " + request.priority() + " it was refused channel " + request.channel()
                                + " for max_groups, though the budget did not bind, " + state.describeLoad(viewer));
            }
            return;
        }
        PassedOver unwanted = unkept.less(HigherClaims.most(site, request.priority(), state, decidedAfterUs, atUs));
        if (fits.test(unwanted)) {
            site.report(
                    Promise.PRIORITY,
                    viewer,
                    atUs,
                    "at priority " + request.priority() + " it was refused channel " + request.channel()
                            + ", though its lowest tier and all that higher priorities could use cost "
                            + (costKbps + state.budgetKbps() - unwanted.budgetKbps()) + " kbit/s of a budget of "
                            + state.budgetKbps() + (viewer.way().size() == 1 ? "" : ", " + state.describeLoad(viewer)));
        }
    }

    /** Only while a budget on its way binds may a request be refused because {@code max_groups} would lower a higher priority. */
    private boolean isAmple(Refused request, PassedOver state, long decidedAfterUs, long atUs) {
        ByLink wanted = state.occupancy().loads().with(kept(request.priority(), state), Long::sum);
        int highestKbps = state.occupancy().catalog().highestKbps();
        return request.viewer().way().stream()
                        .allMatch(link -> wanted.kbps(link) + highestKbps
                                <= state.on(link).usableKbps())
                && HigherClaims.most(site, Squeeze.LOWEST + 1, state, decidedAfterUs, atUs)
                        .equals(site.byLink(link -> 0));
    }

    /** No lower priority's request may take room that has come free for a refused request. A resumption may. */
    void checkRoomWasKept(Commit commit, PassedOver state) {
        for (Claim claim : claims) {
            ReplayedViewer viewer = claim.request.viewer();
            List<Placement> lower = stands(claim, commit, state)
                    ? commit.placements().stream()
                            .filter(taker -> state.occupancy().priorityOf(taker) > claim.request.priority()
                                    && taker.to().isMember()
                                    && !taker.isMove())
                            .toList()
                    : List.of();
            if (lower.isEmpty()) {
                continue;
            }
            site.judge(Check.ROOM_OF_THE_REFUSED);
            if (state.alongWayOf(viewer).anyMatch(link -> takeRoom(lower, claim, link)) && couldEverFit(claim, state)) {
                site.report(
                        Promise.PRIORITY,
                        viewer,
                        commit.acceptedUs(),
                        "at priority " + claim.request.priority() + " its request for channel "
                                + claim.request.channel()
                                + " had failed under 10 s before, yet record " + commit.version()
                                + " gave room that had come free to viewer "
                                + lower.get(0).viewer().id());
                return;
            }
        }
    }

    private static boolean takeRoom(List<Placement> takers, Claim claim, PassedOver link) {
        LongSupplier floor = () -> link.occupancy().costKbps(Squeeze.EVERYONE);
        LongSupplier lack = () -> lackKbps(claim.request, link);
        long wouldLackKbps = link.occupancy().without(takers, lack);
        boolean cameFree = wouldLackKbps <= 0
                || wouldLackKbps < claim.lacked.kbps(link.occupancy().link());
        return cameFree
                && floor.getAsLong() > link.occupancy().without(takers, floor)
                && lack.getAsLong() > Math.max(0, wouldLackKbps);
    }

    /** The viewer's next request takes its place. */
    private static boolean stands(Claim claim, Commit commit, PassedOver state) {
        return lowestKbps(claim.request, state) != 0
                && commit.acceptedUs() <= claim.decidedAfterUs + KEPT_US
                && claim.request.viewer().requestsSentBy(commit.acceptedUs()) == claim.requestsSent;
    }

    private static boolean couldEverFit(Claim claim, PassedOver state) {
        ReplayedViewer viewer = claim.request.viewer();
        Squeeze lowerOnesGone = new Squeeze(claim.request.priority() - 1, claim.request.priority());
        return state.alongWayOf(viewer)
                .allMatch(link -> link.occupancy()
                                .costWithKbps(
                                        lowerOnesGone,
                                        viewer,
                                        claim.request.channel(),
                                        lowestKbps(claim.request, state))
                        <= link.budgetKbps());
    }

    /** Uplink alone. A group too many would make every other request look like a taking of its room. */
    private static long lackKbps(Refused request, PassedOver link) {
        return link.occupancy()
                        .costWithKbps(
                                Squeeze.EVERYONE,
                                request.viewer(),
                                request.channel(),
                                lowestKbps(request, link),
                                Integer.MAX_VALUE)
                - link.budgetKbps();
    }

    /** In the present catalog, which may be newer than the refusal. */
    private static int lowestKbps(Refused request, PassedOver state) {
        return state.occupancy().menu(request.viewer(), request.channel()).lowestKbps();
    }
}
