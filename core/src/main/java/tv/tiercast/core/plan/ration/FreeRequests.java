package tv.tiercast.core.plan.ration;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Decision;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.MoveReasons;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Settles the requests that take no uplink, while the budget binds: renewals, leaves, and those of <em>riders</em>, whom a group
 * that is sent anyway can serve. They need no claim worked out and no offer, and their order matters to nobody, so several
 * share a record. At a large site nearly all requests are such, and a record costs far more than a seat.
 */
public final class FreeRequests {
    private final SiteSurvey survey;
    private final Draft draft;
    private final SiteHolds holds;
    /** What each rank could be offered. Null if nobody waits behind the request, which then gets its offer in any case. */
    private final long @Nullable [] roomKbps;

    private final IntSet changedChannels = new IntLinkedOpenHashSet(2);

    // By the ledger's groups.
    private final IntSet entered = new IntOpenHashSet(2);
    private final Int2IntOpenHashMap leavers = new Int2IntOpenHashMap(2);

    private int riders;

    FreeRequests(Draft draft, SiteSurvey survey, SiteHolds holds, long @Nullable [] roomKbps) {
        this.roomKbps = roomKbps;
        this.holds = holds;
        this.survey = survey;
        this.draft = draft;
    }

    /**
     * A record of those with which the requests begin, made without a look at any channel's viewers. Call it only if the survey
     * has seen every link state, and no offer is due. The draft has moved nobody, and stays so if this returns null.
     */
    public static @Nullable Decision decideUnsurveyed(
            Draft draft, SiteSurvey survey, SiteHolds holds, List<SiteRequest> requests, int mostRiders) {
        long[] roomKbps = requests.size() > 1 ? survey.unclaimedKbps : null;
        if (!survey.stands || (requests.size() > 1 && roomKbps == null) || !holds.mayLeaveTimers()) {
            return null;
        }
        FreeRequests free = new FreeRequests(draft, survey, holds, roomKbps);
        int settled = free.settle(requests, mostRiders);
        if (settled == 0) {
            return null;
        }
        survey.outdated.addAll(free.changedChannels);
        holds.leaveTimers();
        return new Decision(draft, new MoveReasons(Priorities.COUNT, holds.isWave()), settled, free.riders);
    }

    /** Settles those with which these requests begin, in a draft that has moved nobody, and returns how many. */
    int settle(List<SiteRequest> requests, int mostRiders) {
        LongSet askers = new LongOpenHashSet(2);
        int settled = 0;
        while (settled < requests.size()
                && askers.add(requests.get(settled).getViewer())
                && settle(requests.get(settled), riders < mostRiders)) {
            settled++;
        }
        return settled;
    }

    /** The survey is out of date for these. */
    IntSet changedChannels() {
        return changedChannels;
    }

    /** How many of those were no renewals. */
    int riders() {
        return riders;
    }

    private boolean settle(SiteRequest request, boolean mayRide) {
        if (draft.onlyRenews(request)) {
            RequestScreening.renew(draft, request);
            return true;
        }
        Seat present = draft.seatOf(request.getViewer());
        if (draft.asksAgain(request)) {
            return keepInPlace(request, present);
        }
        // Room that comes free goes at once to those who are parked, or left above their links.
        if (!mayRide
                || draft.beganWithParked()
                || !survey.isServed()
                || draft.keepsPlace(request)
                || leavesGroupToRiders(present)) {
            return false;
        }
        boolean settled = request.getChannel() == 0 ? leave(request, present) : ride(request, present);
        riders += settled ? 1 : 0;
        return settled;
    }

    /** It asks for nothing new. Reviews raise its viewer like any other. */
    private boolean keepInPlace(SiteRequest request, Seat present) {
        Seat seat = draft.seatFor(request);
        if (seat.kbps() != present.kbps() || seat.rank != present.rank) {
            return false;
        }
        if (RequestScreening.passes(draft, request, present)) {
            replace(present, seat);
            draft.classify(seat, requireNonNull(draft.lineup.ladder(seat.channel)));
        }
        return true;
    }

    private boolean leave(SiteRequest request, Seat present) {
        if (RequestScreening.passes(draft, request, present)) {
            leavers.addTo(groupOf(present), 1);
            replace(present, draft.seatFor(request));
        }
        return true;
    }

    /** Where devices have different lowest tiers, even a rider adds to what its channel must cost. */
    private boolean ride(SiteRequest request, Seat present) {
        Ladder ladder = draft.lineup.ladder(request.getChannel());
        if (ladder == null
                || !ladder.hasCommonLowestTier()
                || present.channel == request.getChannel()
                || draft.openTiers(ladder) == 0) {
            return false;
        }
        if (!RequestScreening.passes(draft, request, present)) {
            return true;
        }
        Seat seat = draft.seatFor(request);
        draft.classify(seat, ladder);
        int tier = seat.wish().bestOf(draft.openTiers(ladder) & seat.hope().options(), Preference.PARKED);
        if (tier == Preference.PARKED || isWorthAnOffer(seat, ladder, tier)) {
            return false;
        }
        leavers.addTo(groupOf(present), 1);
        replace(present, seat);
        draft.seatCheaply(seat, ladder);
        entered.add(groupOf(seat));
        if (!seat.isAtGoal(ladder)) {
            holds.noteShortage();
        }
        return true;
    }

    /** Whether a step up from this tier seems to fit, and to be worth its priority's going price. If not, reviews see to it. */
    private boolean isWorthAnOffer(Seat seat, Ladder ladder, int tier) {
        Preference wish = seat.wish();
        for (int rest = wish.betterThan(tier); rest != 0; rest &= rest - 1) {
            int better = Integer.numberOfTrailingZeros(rest);
            int extraKbps = ladder.costKbps(better) - ladder.costKbps(tier);
            long gain = wish.penalty(tier) - wish.penalty(better);
            if (roomKbps == null || (extraKbps <= roomKbps[seat.rank] && gain > holds.price(seat.rank) * extraKbps)) {
                return true;
            }
        }
        return false;
    }

    /** The group would then be sent for this record's riders alone, as if they had opened it. */
    private boolean leavesGroupToRiders(Seat present) {
        int group = groupOf(present);
        return entered.contains(group)
                && leavers.get(group) + 1 == draft.ledger.groups().members(group);
    }

    private int groupOf(Seat seat) {
        return seat.isAbsent() ? Ledger.NONE : draft.ledger.groups().find(seat.channel, seat.kbps());
    }

    private void replace(Seat present, Seat next) {
        draft.replace(present, next);
        changedChannels.add(present.channel);
        changedChannels.add(next.channel);
    }
}
