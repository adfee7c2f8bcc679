package tv.tiercast.core.sharing;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.LongStream;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.protocol.ledger.LinkGrant;

/**
 * What a link's sites should be granted. The shared groups and every site's room together fit the budget.
 *
 * @param pictures the shared groups without which someone has no picture, the most urgent first
 * @param others the other shared groups, likewise
 */
public record LinkPlan(
        String link, long budgetKbps, LongList pictures, LongList others, GroupSet lowest, long roomKbps) {
    public GroupSet shared() {
        return GroupSet.of(LongStream.concat(pictures.longStream(), others.longStream()));
    }

    public LinkGrant toGrant() {
        return grantOf(shared(), lowest, roomKbps);
    }

    LinkGrant grantOf(GroupSet sharedPart, GroupSet lowestPart, long ownKbps) {
        return LinkGrant.newBuilder()
                .setLink(link)
                .setBudgetKbps(budgetKbps)
                .setShared(sharedPart.toMessage())
                .setLowest(lowestPart.toMessage())
                .setRoomKbps(ownKbps)
                .build();
    }
}
