package tv.tiercast.core.lineup;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntPredicate;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.ledger.SiteTiers;

/** A {@link LinkGrant}, ready for a site's planner. Immutable. */
public final class GrantedTiers {
    /** For a site that is behind no shared link. */
    static final GrantedTiers ALL = new GrantedTiers(LinkGrant.getDefaultInstance());

    private final boolean all;
    private final GroupSet shared;
    private final GroupSet fromRoom;
    private final Int2IntMap roomKbpsByChannel = new Int2IntOpenHashMap(0);
    private final long roomKbps;

    GrantedTiers(LinkGrant grant) {
        all = grant.getLink().isEmpty();
        shared = GroupSet.of(grant.getShared());
        fromRoom = GroupSet.of(grant.getLowest()).without(shared);
        fromRoom.stream()
                .forEach(group ->
                        roomKbpsByChannel.mergeInt(GroupSet.channel(group), GroupSet.kbps(group), Integer::sum));
        roomKbps = grant.getRoomKbps();
    }

    /** The budget for a site's next record, which is the very same one if it has this grant. One without a name ends the site's. */
    public static Budget applyTo(Budget budget, LinkGrant grant) {
        if (grant.equals(budget.getTiers().getLink())) {
            return budget;
        }
        SiteTiers.Builder tiers = budget.getTiers().toBuilder();
        return TierFacts.withTiers(
                budget, (grant.getLink().isEmpty() ? tiers.clearLink() : tiers.setLink(grant)).build());
    }

    /** Whether a site may take a group from upstream that has no member there. */
    public static boolean isPaidFor(SiteTiers site, int channel, int kbps) {
        return !site.hasLink() || GroupSet.of(site.getLink().getShared()).contains(GroupSet.group(channel, kbps));
    }

    /** What a channel's first member at the site takes of its room. */
    public int roomKbpsFor(int channel) {
        return all ? 0 : roomKbpsByChannel.get(channel);
    }

    /** Whether the channel may get a member, beside those that have some. */
    public boolean hasRoomFor(int channel, IntPredicate isWatched) {
        int neededKbps = roomKbpsFor(channel);
        return neededKbps == 0 || isWatched.test(channel) || neededKbps <= freeKbps(isWatched);
    }

    /** What is left of the room beside the channels that have members. */
    public long freeKbps(IntPredicate isWatched) {
        return Math.max(
                0,
                roomKbps
                        - roomKbpsByChannel
                                .keySet()
                                .intStream()
                                .filter(isWatched)
                                .mapToLong(roomKbpsByChannel::get)
                                .sum());
    }

    /** The tiers that the link has not paid for, as bits. */
    int unpaid(Ladder ladder) {
        return all ? 0 : missing(ladder, shared);
    }

    /** Those of them that the site's room does not pay for either. */
    int closed(Ladder ladder) {
        return all ? 0 : unpaid(ladder) & missing(ladder, fromRoom);
    }

    private static int missing(Ladder ladder, GroupSet groups) {
        int tiers = 0;
        for (int tier = 0; tier < ladder.size(); tier++) {
            tiers |= groups.contains(GroupSet.group(ladder.number(), ladder.kbps(tier))) ? 0 : 1 << tier;
        }
        return tiers;
    }
}
