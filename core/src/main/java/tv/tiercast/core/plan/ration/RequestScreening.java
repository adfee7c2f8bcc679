package tv.tiercast.core.plan.ration;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.site.SiteRequest;

/** Settles the requests that have nothing to do with the budget. */
public final class RequestScreening {
    private RequestScreening() {}

    /** Whether the request may go on. If not, the draft has its refusal or its renewal. */
    public static boolean passes(Draft draft, SiteRequest request, Seat present) {
        if (draft.onlyRenews(request)) {
            renew(draft, request);
            return false;
        }
        if (request.getChannel() == 0 || (draft.keepsPlace(request) && Priorities.isValid(request.getPriority()))) {
            return true;
        }
        Lineup offered = draft.lineup.offered();
        Reason reason;
        if (offered.ladder(request.getChannel()) == null) {
            reason = Reason.UNKNOWN_CHANNEL;
        } else if (!plays(offered, request)
                || !plays(draft.lineup, request)
                || !Priorities.isValid(request.getPriority())) {
            reason = Reason.UNPLAYABLE;
        } else if (draft.ledger.budget().getDraining()) {
            reason = Reason.BUDGET;
        } else if (present.isAbsent()
                && draft.size() >= (draft.ledger.tree().isEmpty() ? Ledger.MAX_VIEWERS : LinkTree.MAX_VIEWERS)) {
            reason = Reason.SITE_FULL;
        } else {
            return true;
        }
        draft.refusals.add(refusal(request, reason).build());
        return false;
    }

    /**
     * Whether the asker can have a group within max_groups, with nobody parked and no higher priority lowered. If not, the draft has
     * its refusal. One that asks for what it has always passes, since its link would be followed anyway.
     */
    static boolean findsGroup(Draft draft, SiteRequest request, Seat asker) {
        Ladder ladder = draft.lineup.ladder(asker.channel);
        int open = ladder == null ? 0 : draft.openTiers(ladder);
        if (ladder == null
                || Integer.bitCount(open) < draft.lineup.maxGroups()
                || draft.keepsPlace(request)
                || draft.asksAgain(request)) {
            return true;
        }
        draft.classify(asker, ladder);
        if ((open & asker.wish().options()) != 0) {
            return true;
        }
        Census census = new ChannelAudience(draft, ladder).census;
        Seat present = draft.seatOf(asker.viewer);
        if (present.channel == asker.channel) {
            census.add(draft.classify(present, ladder), -1);
        }
        MenuSearch search = new MenuSearch();
        Menu without = draft.cache.menu(ladder, census, search);
        census.add(asker.wish(), 1);
        if (without.beats(draft.cache.menu(ladder, census, search), Levels.shortfall(asker.rank) - 1)) {
            draft.refusals.add(refusal(request, Reason.CONSOLIDATION).build());
            return false;
        }
        return true;
    }

    /** Settles a request that {@link Draft#onlyRenews only renews}. */
    static void renew(Draft draft, SiteRequest request) {
        draft.renewals.add(Renewal.newBuilder()
                .setViewer(request.getViewer())
                .setTicket(request.getTicket())
                .build());
    }

    private static boolean plays(Lineup lineup, SiteRequest request) {
        return lineup.hasTierFor(request.getChannel(), request.getDevice());
    }

    public static Refusal.Builder refusal(SiteRequest request, Reason reason) {
        return Refusal.newBuilder()
                .setViewer(request.getViewer())
                .setRequestKey(request.getRequestKey())
                .setChannel(request.getChannel())
                .setReason(reason);
    }
}
