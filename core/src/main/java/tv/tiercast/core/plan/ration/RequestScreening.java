package tv.tiercast.core.plan.ration;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.site.SiteRequest;

/** Settles the requests that have nothing to do with the budget. */
final class RequestScreening {
    private RequestScreening() {}

    /** Whether the request may go on. If not, the draft has its refusal or its renewal. */
    static boolean passes(Draft draft, SiteRequest request, Seat present) {
        if (draft.onlyRenews(request)) {
            draft.renewals.add(Renewal.newBuilder()
                    .setViewer(request.getViewer())
                    .setTicket(request.getTicket())
                    .build());
            return false;
        }
        if (request.getChannel() == 0 || (draft.keepsPlace(request) && Priorities.isValid(request.getPriority()))) {
            return true;
        }
        Ladder ladder = draft.lineup.ladder(request.getChannel());
        int device = draft.lineup.device(request.getDevice());
        Reason reason;
        if (ladder == null) {
            reason = Reason.UNKNOWN_CHANNEL;
        } else if (device < 0 || ladder.playable(device) == 0 || !Priorities.isValid(request.getPriority())) {
            reason = Reason.UNPLAYABLE;
        } else if (present.isAbsent() && draft.size() >= Ledger.MAX_VIEWERS) {
            reason = Reason.SITE_FULL;
        } else {
            return true;
        }
        draft.refusals.add(refusal(request, reason).build());
        return false;
    }

    static Refusal.Builder refusal(SiteRequest request, Reason reason) {
        return Refusal.newBuilder()
                .setViewer(request.getViewer())
                .setRequestKey(request.getRequestKey())
                .setChannel(request.getChannel())
                .setReason(reason);
    }
}
