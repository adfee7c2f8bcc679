package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.ration.LinkAdmission;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.site.SiteRequest;

/** Judges one request during an emergency broadcast by the lowest tiers that the site must carry when that ends. */
final class ReturnAdmission {
    private final Ledger ledger;
    private final Lineup lineup;

    /** The highest rank that returns to each group. */
    private final Long2IntMap rankByGroup = new Long2IntOpenHashMap();

    ReturnAdmission(Ledger ledger, Lineup lineup) {
        this.ledger = ledger;
        this.lineup = lineup;
    }

    /** Null if the way back parks nobody for it that the policy protects, and it takes no room that is kept. */
    @Nullable
    Refusal refusalOf(SiteRequest request, Collection<Reservation> kept) {
        long wanted = lowestGroup(request.getChannel(), request.getDevice());
        int asker = ledger.slotOf(request.getViewer());
        for (int slot = 0; slot < ledger.size(); slot++) {
            int channel = ledger.ownChannel(slot) == 0 ? ledger.channel(slot) : ledger.ownChannel(slot);
            long group = lowestGroup(channel, ledger.device(slot));
            if (group == wanted) {
                return null;
            }
            if (slot != asker) {
                rankByGroup.mergeInt(group, lineup.rankOn(channel, ledger.rank(slot)), Math::min);
            }
        }
        Refusal byLink = LinkAdmission.refusalOf(
                lineup, request, GroupSet.of(rankByGroup.keySet().longStream())::hasChannel);
        if (byLink != null) {
            return byLink;
        }
        int rank = lineup.rankOn(request.getChannel(), Priorities.rankOrLowest(request.getPriority()));
        for (Reservation room : kept) {
            long group = lowestGroup(room.getChannel(), room.getDevice());
            int higher = Priorities.rank(room.getPriority());
            if (higher < rank
                    && group != wanted
                    && room.getViewer() != request.getViewer()
                    && costKbps(group) <= freeKbps(higher)) {
                rankByGroup.mergeInt(group, higher, Math::min);
            }
        }
        long freeKbps = freeKbps(lineup.mayPark(rank) ? rank : Priorities.COUNT - 1);
        return costKbps(wanted) <= freeKbps
                ? null
                : Refusal.newBuilder()
                        .setViewer(request.getViewer())
                        .setRequestKey(request.getRequestKey())
                        .setChannel(request.getChannel())
                        .setPriority(Priorities.ofRank(rank))
                        .setDevice(request.getDevice())
                        .setReason(Reason.BUDGET)
                        .setNeededKbps(costKbps(wanted))
                        .setFreeKbps((int) Math.max(0, freeKbps))
                        .build();
    }

    /** Beside the groups of this rank and those above it. */
    private long freeKbps(int rank) {
        long kbps = ledger.budgetKbps();
        for (Long2IntMap.Entry group : rankByGroup.long2IntEntrySet()) {
            kbps -= group.getIntValue() <= rank ? costKbps(group.getLongKey()) : 0;
        }
        return kbps;
    }

    private int costKbps(long group) {
        return lineup.charges().wholeKbps(GroupSet.channel(group), GroupSet.kbps(group));
    }

    /** The channel's slate if the device cannot play it. */
    private long lowestGroup(int channel, String device) {
        Ladder ladder = lineup.hasTierFor(channel, device) ? lineup.ladder(channel) : null;
        return GroupSet.group(
                channel, ladder == null ? 0 : ladder.kbps(Diversion.returnTier(ladder, lineup.device(device))));
    }
}
