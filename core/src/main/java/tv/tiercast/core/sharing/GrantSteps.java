package tv.tiercast.core.sharing;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.sharing.GrantTerms;
import tv.tiercast.protocol.sharing.GrantWrite;
import tv.tiercast.protocol.sharing.SiteOnLink;

/**
 * One step from what a link's sites hold towards a plan. It adds only what fits beside all that any site may still use, so the
 * link is within its budget whichever of the step's writes take effect, and whenever.
 */
public final class GrantSteps {
    /** All that a site's next grant depends on. */
    private record Case(LinkGrant grant, boolean confirmed, BitSet watchedOfUnlisted) {}

    private final LinkPlan plan;
    private final LinkAudience audience;
    private final LinkHoldings present;
    private final GroupSet planned;
    private final boolean overspent;
    private final Map<LinkGrant, BitSet> unlistedChannels = new HashMap<>();

    // As much of the plan as any site may be given now.
    private final GroupSet affordable;
    private final long affordableRoomKbps;

    private long freeKbps;

    public GrantSteps(LinkPlan plan, LinkAudience audience, LinkHoldings present) {
        this.plan = plan;
        this.audience = audience;
        this.present = present;
        planned = plan.shared();
        long budgetKbps = Math.min(plan.budgetKbps(), present.budgetKbps());
        GroupSet held = present.held();
        overspent = present.mostKbps(audience, held) > budgetKbps;
        // What sites bring from their rooms may cost nothing more once it is shared.
        GroupSet adopted =
                held.with(GroupSet.of(present.sites().stream().flatMapToLong(site -> present.outside(site).stream()))
                        .where(planned::contains));
        GroupSet paid = present.mostKbps(audience, adopted) <= budgetKbps ? adopted : held;
        freeKbps = Math.max(0, budgetKbps - present.mostKbps(audience, paid));
        GroupSet pictures = buy(plan.pictures(), paid);
        long roomsKbps = present.sites().stream()
                .mapToLong(site -> Math.max(0, plan.roomKbps() - present.ownKbps(site, audience, paid)))
                .sum();
        affordableRoomKbps = spend(roomsKbps) ? plan.roomKbps() : 0;
        affordable = pictures.with(buy(plan.others(), paid));
    }

    /**
     * A round's first step, which adds nothing, since another controller may be at work too. It has a write for every site, so that
     * such a rival's later ones fail. While the link fits, it leaves viewers their groups until others have been opened for them.
     *
     * @return empty if no step would change anything
     */
    public List<GrantWrite> first(GrantTerms stamp) {
        if (present.sites().stream().allMatch(SiteOnLink::hasGrant)
                && !changesAny(writes(stamp, planned, present.knowsAll()))) {
            return List.of();
        }
        return writes(stamp, overspent ? planned : planned.with(audience.carried()), false);
    }

    /** A further step, for a round whose writes have all taken effect. Empty if it would change nothing. */
    public List<GrantWrite> next(GrantTerms stamp) {
        List<GrantWrite> writes = writes(stamp, planned, true);
        return changesAny(writes) ? writes : List.of();
    }

    private GroupSet buy(LongList groups, GroupSet paid) {
        LongList bought = new LongArrayList(groups.size());
        groups.forEach((long group) -> {
            if (paid.contains(group) || spend(audience.costKbps(group))) {
                bought.add(group);
            }
        });
        return GroupSet.of(bought.longStream());
    }

    private boolean spend(long kbps) {
        boolean fits = kbps <= freeKbps;
        freeKbps -= fits ? kbps : 0;
        return fits;
    }

    private boolean changesAny(List<GrantWrite> writes) {
        return IntStream.range(0, writes.size())
                .anyMatch(i ->
                        !writes.get(i).getGrant().equals(present.sites().get(i).getGrant()));
    }

    private List<GrantWrite> writes(GrantTerms stamp, GroupSet kept, boolean adds) {
        // What an absent site holds stays paid for, so taking it from the others would gain nothing.
        boolean withdraws =
                overspent || (present.knowsAll() && present.sites().stream().noneMatch(SiteOnLink::getAbsent));
        Map<Case, LinkGrant> grants = new HashMap<>();
        Map<List<?>, ByteString> closings = new HashMap<>();
        List<GrantWrite> writes = new ArrayList<>();
        for (SiteOnLink site : present.sites()) {
            LinkGrant next = grants.computeIfAbsent(
                    caseOf(site),
                    same -> site.hasGrant() ? nextGrant(same, withdraws ? kept : null, adds) : firstGrant());
            GroupSet before = GroupSet.of(site.getGrant().getShared());
            ByteString unconfirmed = site.getTerms().getClosing();
            ByteString closing = closings.computeIfAbsent(
                    List.of(site.getGrant(), unconfirmed, next),
                    same -> before.with(GroupSet.of(unconfirmed))
                            .without(GroupSet.of(next.getShared()))
                            .toMessage());
            writes.add(GrantWrite.newBuilder()
                    .setSite(site.getSite())
                    .setReplacesId(site.getTerms().getId())
                    .setGrant(next)
                    .setTerms(stamp.toBuilder()
                            .setClosing(closing)
                            .setClosingRoomKbps(present.ownKbps(site, audience, before))
                            .setUnbound(site.getTerms().getUnbound()))
                    .build());
        }
        return writes;
    }

    /** A site that joins a link in use starts with no more than the others have. */
    private LinkGrant firstGrant() {
        return present.knowsAll() && present.sites().stream().noneMatch(SiteOnLink::hasGrant)
                ? plan.toGrant()
                : plan.grantOf(planned.where(present.held()::contains), plan.lowest(), 0);
    }

    /** @param kept the shared groups that it may keep; null if nothing is withdrawn */
    private LinkGrant nextGrant(Case site, @Nullable GroupSet kept, boolean adds) {
        GroupSet sharedBefore = GroupSet.of(site.grant.getShared());
        GroupSet lowestBefore = GroupSet.of(site.grant.getLowest());
        GroupSet shared = kept == null ? sharedBefore : sharedBefore.where(kept::contains);
        GroupSet lowest = kept == null ? lowestBefore : lowestBefore.where(plan.lowest()::contains);
        long roomKbps = Math.min(site.grant.getRoomKbps(), kept == null ? Long.MAX_VALUE : plan.roomKbps());
        if (adds) {
            shared = shared.with(affordable);
            roomKbps = Math.max(roomKbps, affordableRoomKbps);
        }
        // A lowest tier can be listed unpaid only while its channel has no member, and can get none. So the site's room
        // goes first.
        GroupSet listable = plan.lowest()
                .without(lowestBefore)
                .where(group -> affordable.contains(group)
                        || !(site.watchedOfUnlisted.get(GroupSet.channel(group))
                                || sharedBefore.hasChannel(GroupSet.channel(group))));
        boolean listsAll = adds && site.confirmed && site.grant.getRoomKbps() == 0;
        boolean waits = !listsAll && !listable.stream().allMatch(affordable::contains);
        return plan.grantOf(
                shared, lowest.with(listsAll ? listable : listable.where(shared::contains)), waits ? 0 : roomKbps);
    }

    private Case caseOf(SiteOnLink site) {
        BitSet watched = LinkHoldings.watchedAt(site);
        watched.and(unlistedChannels.computeIfAbsent(
                site.getGrant(),
                grant -> plan.lowest().without(GroupSet.of(grant.getLowest())).stream()
                        .mapToInt(GroupSet::channel)
                        .collect(BitSet::new, BitSet::set, BitSet::or)));
        return new Case(site.getGrant(), site.getConfirmed(), watched);
    }
}
