package tv.tiercast.core.plan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Takes viewers to an emergency broadcast and back. It changes only which channel each is on, and which it asks for. The planner
 * then fits that by its usual rules. See journal/emergency-broadcast.md.
 */
final class Diversion {
    private final Ledger ledger;
    private final Lineup lineup;
    private final int alert;

    /** For each channel that a move has asked for, whether the site's room on its shared link had enough left. */
    private final Map<Integer, Boolean> entered = new HashMap<>();

    /** @param budget that of the next record */
    Diversion(Ledger ledger, Lineup catalog, Budget budget) {
        this.ledger = ledger;
        this.lineup = catalog.under(budget);
        this.alert = Emergencies.in(budget).getChannel();
    }

    static boolean concerns(Ledger ledger, Budget next) {
        return ledger.hasDiverted()
                || ledger.budget().getTiers().hasEmergency()
                || next.getTiers().hasEmergency();
    }

    /** The record that moves everyone who is due another channel; null if nobody is. It settles no request. */
    SiteRecord.@Nullable Builder moveAll(Work work, long siteNowMs) {
        Map<Long, Change.Builder> moves = new LinkedHashMap<>();
        for (int slot = work.upsets(ledger, lineup) ? 0 : ledger.size(); slot < ledger.size(); slot++) {
            Change.Builder move = moveOf(slot);
            if (move != null) {
                moves.put(move.getViewer(), move);
            }
        }
        if (moves.isEmpty()) {
            return null;
        }
        Ledger moved = ledger.amendedBy(
                moves.values().stream().map(Change.Builder::build).toList());
        Work refit = new Work(List.of(), requireNonNullElse(work.budget(), ledger.budget()), work.opening(), false);
        SiteRecord.Builder record =
                requireNonNull(new SitePlanner().place(moved, lineup, new Measurements(), refit, siteNowMs));
        for (Change fitted : record.getChangesList()) {
            moves.merge(
                    fitted.getViewer(),
                    fitted.toBuilder(),
                    (move, last) -> last.setOwnChannel(move.getOwnChannel())
                            .setReason(last.getKbps() == 0 ? last.getReason() : move.getReason()));
        }
        record.clearChanges();
        moves.values().forEach(record::addChanges);
        return record;
    }

    /** The refusal of the first request, if the way back has no room for it; otherwise null. */
    @Nullable
    Refusal refuseFirst(Work work, Collection<Reservation> kept) {
        SiteRequest request = work.requests().get(0);
        return isDiverted(request) ? new ReturnAdmission(ledger, lineup).refusalOf(request, kept) : null;
    }

    static int returnTier(Ladder ladder, int device) {
        int playable = ladder.playable(device);
        int arriving = playable & ~ladder.unavailable();
        return Integer.numberOfTrailingZeros(arriving == 0 ? playable : arriving);
    }

    /** The same work with only a request that {@link #refuseFirst} has let pass, which now asks for the broadcast. */
    Work redirected(Work work) {
        List<SiteRequest> requests = work.requests().stream()
                .limit(work.budget() == null ? 1 : 0)
                .map(request -> isDiverted(request)
                        ? request.toBuilder().setChannel(alert).build()
                        : request)
                .toList();
        return new Work(requests, work.budget(), work.opening(), work.frugal());
    }

    /** Notes in a record that was planned from {@link #redirected} work what its viewers really asked for. */
    void noteOwnChannels(SiteRecord.Builder record, Work work) {
        Map<Long, SiteRequest> asked = new HashMap<>();
        work.requests().forEach(request -> asked.putIfAbsent(request.getViewer(), request));
        for (int i = 0; i < record.getChangesCount(); i++) {
            Change change = record.getChanges(i);
            SiteRequest request = Priorities.isValid(change.getPriority()) ? asked.get(change.getViewer()) : null;
            int slot = ledger.slotOf(change.getViewer());
            // A new priority comes under the key of the last request, and changes the channel only of one that waits
            // for its own.
            if (request != null
                    && (slot == Ledger.NONE
                            || ledger.requestKey(slot) != request.getRequestKey()
                            || ledger.channel(slot) != change.getChannel())) {
                record.setChanges(i, change.toBuilder().setOwnChannel(isDiverted(request) ? request.getChannel() : 0));
            }
        }
    }

    private boolean isDiverted(SiteRequest request) {
        return enters(alert, request.getDevice())
                && lineup.offered().unshared().hasTierFor(request.getChannel(), request.getDevice());
    }

    /** These moves pass no admission, so this charges them to the site's room on its shared link. */
    private boolean enters(int channel, String device) {
        if (!lineup.hasTierFor(channel, device)) {
            return false;
        }
        if (!entered.containsKey(channel)) {
            entered.put(channel, lineup.granted().hasRoomFor(channel, this::isWatched));
        }
        return entered.get(channel);
    }

    private boolean isWatched(int channel) {
        return entered.getOrDefault(channel, false) || ledger.groups().first(channel) != Ledger.NONE;
    }

    /**
     * A viewer whose own channel has gone meanwhile stays on the broadcast's, and so keeps a picture. So does one whose channel a
     * shared link has yet to open, but only until it does.
     */
    private Change.@Nullable Builder moveOf(int slot) {
        String device = ledger.device(slot);
        int own = ledger.ownChannel(slot) == 0 ? ledger.channel(slot) : ledger.ownChannel(slot);
        int channel = enters(alert, device) ? alert : enters(own, device) ? own : ledger.channel(slot);
        boolean diverted = channel == alert;
        int returnsTo = diverted || (channel != own && lineup.unshared().hasTierFor(own, device)) ? own : 0;
        if (channel == ledger.channel(slot) && returnsTo == ledger.ownChannel(slot)) {
            return null;
        }
        Change.Builder move = LedgerDifference.stayOf(ledger, slot)
                .setOwnChannel(returnsTo)
                .setReason(diverted ? Reason.EMERGENCY : Reason.EMERGENCY_OVER);
        if (channel == ledger.channel(slot)) {
            return move;
        }
        Ladder ladder = requireNonNull(lineup.ladder(channel));
        int playable = ladder.playable(lineup.device(device));
        // A broadcast's ladder ends at its lowest tier with a picture.
        int tier = diverted ? 31 - Integer.numberOfLeadingZeros(playable) : returnTier(ladder, lineup.device(device));
        // Until it is measured again it has a claim on the room for more, which lower priorities must leave.
        return move.setChannel(channel)
                .setKbps(ladder.kbps(tier))
                .setAddress(ladder.address(tier))
                .setSource(ladder.source(tier))
                .setRationed(!diverted && playable >> tier > 1);
    }
}
