package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Planning while the budget does not bind: each viewer concerned takes an open group that puts it at goal, or opens the
 * cheapest that does. Nobody else is looked at, unless the channel then has too many groups, or its groups change while
 * viewers are still low from a shortage.
 */
final class Routine {
    private Routine() {}

    /**
     * False if that does not do, or raises the load past {@code capKbps}; the draft must then be thrown away.
     *
     * @param changedViewers null for all
     */
    static boolean plan(Draft draft, @Nullable LongList changedViewers, List<SiteRequest> requests, long capKbps) {
        if (changedViewers == null) {
            draft.prefetch();
            for (int slot = 0; slot < draft.ledger.size(); slot++) {
                if (!isPlainlyAtGoal(draft, slot)) {
                    serve(draft, draft.seatAt(slot, draft.ledger.kbps(slot)));
                }
            }
        } else {
            for (int i = 0; i < changedViewers.size(); i++) {
                serve(draft, draft.seatOf(changedViewers.getLong(i)));
            }
        }
        for (SiteRequest request : requests) {
            Seat present = draft.seatOf(request.getViewer());
            if (Screening.passes(draft, request, present)) {
                Seat seat = draft.seatFor(request);
                draft.replace(present, seat);
                serve(draft, seat);
            }
        }
        for (int channel : draft.editedChannels().toIntArray()) {
            serveThoseLeftLow(draft, channel);
            if (!keepWithinMaxGroups(draft, channel)) {
                return false;
            }
        }
        return draft.loadKbps() <= Math.max(capKbps, draft.ledger.loadKbps());
    }

    /**
     * A viewer lowered for budget may have missed the recovery because its channel had no group to spare. It must not
     * wait for the next review once there is one, while lower priorities rise around it.
     */
    private static void serveThoseLeftLow(Draft draft, int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder != null && draft.ledger.lowered() > 0 && draft.openTiers(ladder) != draft.ledgerTiers(ladder)) {
            List.copyOf(draft.roster(ladder).seats).forEach(seat -> serve(draft, seat));
        }
    }

    private static void serve(Draft draft, Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder == null) {
            return;
        }
        Demand demand = draft.classify(seat, ladder);
        if (demand.options() != 0 && demand.penalty(ladder.tierOf(seat.kbps)) != 0) {
            int open = demand.bestOf(draft.openTiers(ladder), Demand.PARKED);
            int tier = demand.penalty(open) == 0 ? open : demand.bestOf(demand.options(), Demand.PARKED);
            draft.move(seat, ladder.kbps(tier));
        }
    }

    /** Spares most viewers a seat, which counts when a new leader looks over all its sites. */
    private static boolean isPlainlyAtGoal(Draft draft, int slot) {
        Ladder ladder = draft.lineup.ladder(draft.ledger.channel(slot));
        int kbps = draft.ledger.kbps(slot);
        int tier = ladder == null ? -1 : ladder.tierOf(kbps);
        int device = draft.deviceAt(slot);
        int link = draft.linkAt(slot, kbps);
        return ladder != null
                && tier >= 0
                && device >= 0
                && kbps <= LinkState.ceilingKbps(link)
                && ladder.score(device, tier, LinkState.lossPpm(link) / 1e6)
                        > draft.lineup.minScore(draft.ledger.rank(slot));
    }

    /** False if that would park someone. */
    private static boolean keepWithinMaxGroups(Draft draft, int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder == null || Integer.bitCount(draft.openTiers(ladder)) <= draft.lineup.maxGroups()) {
            return true;
        }
        Roster roster = draft.roster(ladder);
        Menu menu = roster.menu(new MenuSearch());
        draft.arrange(roster, menu.tiers(menu.last()));
        return menu.parksNobody(menu.last());
    }
}
