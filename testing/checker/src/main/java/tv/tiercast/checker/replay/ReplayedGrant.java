package tv.tiercast.checker.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import tv.tiercast.protocol.ledger.GroupList;
import tv.tiercast.protocol.ledger.GroupsAlike;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.BadInputException;

/** What a site's table says that its shared link allows. A group is its channel << 32 | its rate. */
public final class ReplayedGrant {
    private final boolean behindLink;
    private final LongSet shared;
    private final LongSet lowest;

    public ReplayedGrant(SiteTiers tiers) {
        behindLink = tiers.hasLink();
        shared = groupsOf(tiers.getLink().getShared());
        lowest = groupsOf(tiers.getLink().getLowest());
    }

    public boolean opens(long group) {
        return !behindLink || shared.contains(group) || lowest.contains(group);
    }

    public long sharedKbps() {
        return shared.longStream().map(group -> (int) group).sum();
    }

    /** Whether a join to the channel needs nothing more of the link. */
    boolean paysFor(int channel, int lowestKbps) {
        return !behindLink
                || (shared.contains((long) channel << 32 | lowestKbps)
                        && lowest.longStream()
                                .filter(group -> group >> 32 == channel)
                                .allMatch(shared::contains));
    }

    private static GroupList parse(ByteString listed) {
        try {
            return GroupList.parseFrom(listed);
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException("the history has a damaged grant", e);
        }
    }

    private static LongSet groupsOf(ByteString listed) {
        LongSet groups = new LongOpenHashSet(0);
        for (GroupsAlike alike : parse(listed).getAlikeList()) {
            alike.getChannelList()
                    .forEach(channel -> alike.getKbpsList().forEach(kbps -> groups.add((long) channel << 32 | kbps)));
        }
        return groups;
    }
}
