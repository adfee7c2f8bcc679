package tv.tiercast.core.plan.ration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.ledger.SavedHolds;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.site.SiteRequest;

/** Decides one record's requests. It seats a viewer for the least uplink; making room comes afterwards. */
final class Admission {
    private final SurveyedDraft site;
    private final Draft draft;
    private final WaitingClaims claims;
    private final long budgetKbps;
    private final List<SiteRequest> waiting = new ArrayList<>();
    private final Map<Long, Refusal> refusals = new LinkedHashMap<>();

    Admission(SurveyedDraft site, WaitingClaims claims, long budgetKbps) {
        this.site = site;
        this.draft = site.draft;
        this.claims = claims;
        this.budgetKbps = budgetKbps;
    }

    /**
     * Carries out the departures and changes of priority, which need no uplink, and keeps the other requests waiting.
     *
     * @return whether it carried any out
     */
    boolean receive(List<SiteRequest> requests) {
        for (SiteRequest request : requests) {
            Seat present = draft.seatOf(request.getViewer());
            if (request.getChannel() != 0 && !draft.keepsPlace(request)) {
                waiting.add(request);
            } else if (Screening.passes(draft, request, present)) {
                swap(present, draft.seatFor(request));
            }
        }
        return waiting.size() < requests.size();
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    boolean isWaiting(int rank) {
        return waiting.stream().anyMatch(request -> rankOf(request) == rank);
    }

    /** Tries the waiting requests of one rank, in order, and returns the seats of those that it admits. */
    List<Seat> admit(int rank, WaitingClaims.Above above, Collection<Reservation> earlier) {
        List<SiteRequest> requests =
                waiting.stream().filter(request -> rankOf(request) == rank).toList();
        List<Seat> admitted = new ArrayList<>();
        if (requests.isEmpty()) {
            return admitted;
        }
        waiting.removeIf(request -> rankOf(request) == rank);

        // With higher priorities where they are, and everyone else on its lowest tier.
        int level = Levels.shortfall(rank) - 1;
        long roomKbps = budgetKbps - site.survey.keptKbps(level);
        List<Reservation> reservations = new ArrayList<>(earlier);
        refusals.values()
                .forEach(refusal -> SavedHolds.reservationFor(refusal, 0).ifPresent(reservations::add));
        long reservedKbps = claims.reservedKbps(reservations, rank);

        boolean freedAny = false;
        long unclaimedKbps = WaitingClaims.limitKbps(budgetKbps) - above.stayKbps() - above.keptKbps() - reservedKbps;
        for (SiteRequest request : requests) {
            Seat present = draft.seatOf(request.getViewer());
            refusals.remove(request.getViewer());
            if (!Screening.passes(draft, request, present)) {
                continue;
            }
            Seat seat = draft.seatFor(request);
            boolean closesGroup = draft.isAlone(present);
            long extraKbps = -keptKbps(present, seat, level);
            long enteredKbps = keptKbps(seat.channel, level);
            swap(present, seat);
            extraKbps += keptKbps(present, seat, level);
            long neededKbps = Math.max(extraKbps, keptKbps(seat.channel, level) - enteredKbps);
            long freedKbps = neededKbps - extraKbps;
            long takenKbps = above.keptKbps() > 0 && (neededKbps > 0 || closesGroup || draft.isAlone(seat))
                    ? takenKbps(present, seat, rank)
                    : 0;
            Menu menu = site.surveyOf(seat.channel).menu;
            if (freedAny && neededKbps > 0) {
                // A higher priority may have a claim to what was freed, which the next round will know.
                swap(seat, present);
                waiting.add(request);
                continue;
            }
            Refusal.Builder refusal;
            if (!menu.parksNobody(menu.last())) {
                // Its device shares no tier with the others', and the channel may have no more groups.
                refusal = Screening.refusal(request, Reason.UNPLAYABLE);
            } else if (extraKbps > roomKbps) {
                refusal = refusal(request, Reason.BUDGET, neededKbps, roomKbps + freedKbps);
            } else if (extraKbps > Math.max(0, roomKbps - reservedKbps)) {
                refusal = refusal(request, Reason.PRIORITY, neededKbps, roomKbps + freedKbps - reservedKbps);
            } else if (takenKbps > Math.max(0, unclaimedKbps)) {
                refusal = refusal(request, Reason.PRIORITY, takenKbps, unclaimedKbps);
            } else {
                roomKbps -= extraKbps;
                freedAny |= rank > 0 && (extraKbps < 0 || closesGroup);
                unclaimedKbps -= Math.max(0, takenKbps);
                admitted.add(seat);
                continue;
            }
            swap(seat, present);
            waiting.add(request);
            refusals.put(request.getViewer(), refusal.build());
        }
        refresh(admitted);
        return admitted;
    }

    /** Those that are refused, as things stand. */
    Collection<Refusal> refusals() {
        return refusals.values();
    }

    private static Refusal.Builder refusal(SiteRequest request, Reason reason, long neededKbps, long freeKbps) {
        return Screening.refusal(request, reason)
                .setPriority(request.getPriority())
                .setNeededKbps((int) neededKbps)
                .setFreeKbps((int) Math.max(0, Math.min(freeKbps, neededKbps)));
    }

    /** What a swap that was just made takes from the room by which claims are measured. */
    private long takenKbps(Seat present, Seat next, int rank) {
        long afterKbps = stayKbps(present, next, rank);
        swap(next, present);
        long beforeKbps = stayKbps(present, next, rank);
        swap(present, next);
        return afterKbps - beforeKbps;
    }

    /** The cost of two seats' channels if the ranks above this one stay, and all others fall. */
    private long stayKbps(Seat present, Seat next, int rank) {
        return IntStream.of(present.channel, next.channel)
                .distinct()
                .mapToObj(site.survey::get)
                .filter(Objects::nonNull)
                .mapToLong(channel -> claims.of(channel).stayKbps[rank - 1])
                .sum();
    }

    private long keptKbps(Seat present, Seat next, int level) {
        return keptKbps(next.channel, level) + (present.channel == next.channel ? 0 : keptKbps(present.channel, level));
    }

    private long keptKbps(int channel, int level) {
        ChannelSurvey survey = site.survey.get(channel);
        return survey == null ? 0 : survey.keptKbps(level);
    }

    /** Edits the audiences in place: building them anew for each request of a burst would take quadratic time. */
    private void swap(Seat present, Seat next) {
        ChannelAudience left = audienceOf(present);
        ChannelAudience entered = audienceOf(next);
        draft.replace(present, next);
        if (left != null) {
            left.remove(present.viewer);
        }
        if (entered != null) {
            if (next.heldKbps == Seat.ARRIVING && next.slot() == Ledger.NONE) {
                draft.seatCheaply(next, entered.ladder);
            }
            entered.add(next);
            site.survey(entered);
        }
        if (left != null && next.channel != present.channel) {
            site.survey(left);
        }
    }

    private void refresh(List<Seat> seats) {
        seats.stream().map(this::audienceOf).filter(Objects::nonNull).distinct().forEach(site::refresh);
    }

    private @Nullable ChannelAudience audienceOf(Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        return ladder == null ? null : site.audience(ladder);
    }

    private static int rankOf(SiteRequest request) {
        return Priorities.isValid(request.getPriority()) ? Priorities.rank(request.getPriority()) : 0;
    }
}
