package tv.tiercast.core.plan;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.SiteRequest;

/** Decides requests while the budget binds. It seats a viewer for the least uplink; making room comes afterwards. */
final class Admission {
    private final Worksheet sheet;
    private final Draft draft;
    private final Survey survey;
    private final long budgetKbps;

    Admission(Worksheet sheet, long budgetKbps) {
        this.sheet = sheet;
        this.draft = sheet.draft;
        this.survey = sheet.survey;
        this.budgetKbps = budgetKbps;
    }

    /** Carries a request out and returns the viewer's new seat, or refuses it and leaves the draft as it was. */
    @Nullable
    Seat decide(SiteRequest request) {
        Seat present = draft.seatOf(request.getViewer());
        if (!Screening.passes(draft, request, present)) {
            return null;
        }
        long loadBeforeKbps = draft.loadKbps();
        Seat seat = draft.seatFor(request);
        swap(present, seat);
        long extraKbps = draft.loadKbps() - loadBeforeKbps;
        Reason objection = seat.isAbsent() ? null : objection(seat, extraKbps);
        if (objection == null) {
            return seat;
        }
        swap(seat, present);
        long freeKbps = budgetKbps - (objection == Reason.PRIORITY ? higherNeedKbps(seat.rank) : floorKbps());
        draft.refusals.add(Screening.refusal(request, objection)
                .setNeededKbps((int) Math.max(0, extraKbps))
                .setFreeKbps((int) Math.max(0, Math.min(freeKbps, Integer.MAX_VALUE)))
                .build());
        return null;
    }

    private @Nullable Reason objection(Seat seat, long extraKbps) {
        Standing standing = Objects.requireNonNull(survey.get(seat.channel));
        int differing = standing.firstDifference(standing.menu.last());
        if (differing <= Levels.LAST_PARKING && standing.shortLevel() != differing) {
            // Its device shares no tier with the others', and the channel may have no more groups.
            return Reason.UNPLAYABLE;
        }
        if (floorKbps() > budgetKbps) {
            return Reason.BUDGET;
        }
        return extraKbps > 0 && higherWouldBeShort(seat.rank) ? Reason.PRIORITY : null;
    }

    private boolean higherWouldBeShort(int rank) {
        if (survey.needKbps(Levels.LAST_PARKING) <= budgetKbps) {
            return higherNeedKbps(rank) > budgetKbps;
        }
        // Some are parked, so every need is over the budget, and only the present penalties tell.
        for (int higher = 0; higher < rank; higher++) {
            if (survey.penalty(Levels.parking(higher)) + survey.penalty(Levels.shortfall(higher)) > 0) {
                return true;
            }
        }
        return false;
    }

    /** The least load that parks nobody who has a picture. */
    private long floorKbps() {
        return survey.keptKbps(Levels.LAST_PARKING);
    }

    /** The least load with the higher priorities at goal. */
    private long higherNeedKbps(int rank) {
        return survey.needKbps(Levels.shortfall(rank) - 1);
    }

    /** Edits the rosters in place: building them anew for each request of a burst would take quadratic time. */
    private void swap(Seat present, Seat next) {
        Roster left = rosterOf(present);
        Roster entered = rosterOf(next);
        draft.replace(present, next);
        if (left != null) {
            left.remove(present.viewer);
        }
        if (entered != null) {
            entered.add(next);
            if (next.request != null) {
                sheet.seatSomewhere(next, entered.ladder);
            }
            sheet.resurvey(entered);
        }
        if (left != null && next.channel != present.channel) {
            sheet.resurvey(left);
        }
    }

    private @Nullable Roster rosterOf(Seat seat) {
        return draft.lineup.ladder(seat.channel) == null ? null : sheet.roster(seat.channel);
    }
}
