package tv.tiercast.core.sharing;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tv.tiercast.core.ledger.DeclarationJoin;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.sharing.SiteOnLink;

/** What a link's sites have been granted, and so the most that they can bring over it. */
public final class LinkHoldings {
    private final LinkConfig link;
    private final List<SiteOnLink> sites;

    /** Most sites have the same grant. */
    private final Map<LinkGrant, GroupSet> fromRoom = new HashMap<>();

    private final Map<Integer, GroupSet> outsideBySite = new HashMap<>();
    private final GroupSet shared;
    private final List<Declaration> declarations;

    /** @param sites those that are known, which may not be all */
    public LinkHoldings(LinkConfig link, List<SiteOnLink> sites) {
        this.link = link;
        this.sites = sites;
        this.declarations = sites.stream().map(SiteOnLink::getDeclarationsList).reduce(List.of(), DeclarationJoin::of);
        this.shared = unionOf(site -> site.getGrant().getShared());
    }

    public LinkConfig link() {
        return link;
    }

    public List<SiteOnLink> sites() {
        return sites;
    }

    public boolean knowsAll() {
        return sites.size() == siteCount();
    }

    /** Each source's newest call. A site may have missed one, or have joined the link since. */
    public List<Declaration> declarations() {
        return declarations;
    }

    public long budgetKbps() {
        return LinkBudgets.budgetKbps(link, declarations);
    }

    /** Whether every site that is known has them. */
    public boolean agreeOnDeclarations() {
        return sites.stream().allMatch(this::hasDeclarations);
    }

    /** Whether what is declared would still stand if the link had only these sites. */
    public boolean keepsDeclarationsAt(List<Integer> staying) {
        return LinkBudgets.live(declarations).isEmpty()
                || sites.stream().anyMatch(site -> staying.contains(site.getSite()) && hasDeclarations(site));
    }

    private boolean hasDeclarations(SiteOnLink site) {
        return LinkBudgets.newsFor(site.getDeclarationsList(), declarations).isEmpty();
    }

    /** Whether the sites stay within the budget, whatever their viewers do. */
    public boolean isFitted(LinkAudience audience) {
        // A round that has written under a higher budget may have more writes on their way.
        long budgetKbps = budgetKbps();
        return knowsAll()
                && sites.stream()
                        .allMatch(site -> site.hasGrant()
                                && site.getGrant().getBudgetKbps() <= budgetKbps
                                && !site.getTerms().getUnbound())
                && mostKbps(audience, held()) <= budgetKbps;
    }

    int siteCount() {
        return link.getSitesCount();
    }

    GroupSet shared() {
        return shared;
    }

    GroupSet lowest() {
        return unionOf(site -> site.getGrant().getLowest());
    }

    /** The shared groups, with those that were withdrawn from a site that has yet to confirm it. */
    GroupSet held() {
        return shared.with(unionOf(site -> site.getTerms().getClosing()));
    }

    /** The most that the link can carry: these groups, which must include the {@link #held} ones, and what each site may add. */
    long mostKbps(LinkAudience audience, GroupSet paid) {
        return audience.costKbps(paid)
                + sites.stream()
                        .mapToLong(site -> ownKbps(site, audience, paid))
                        .sum();
    }

    /** A site is above its room if a viewer joined a channel just as that ceased to be shared. It then adds no other. */
    long ownKbps(SiteOnLink site, LinkAudience audience, GroupSet paid) {
        return Math.max(
                Math.max(site.getGrant().getRoomKbps(), site.getTerms().getClosingRoomKbps()),
                audience.costKbps(outside(site).without(paid)));
    }

    /** The groups that a site pays for from its room. */
    GroupSet outside(SiteOnLink site) {
        return outsideBySite.computeIfAbsent(site.getSite(), unseen -> {
            BitSet watched = watchedAt(site);
            return fromRoom.computeIfAbsent(
                            site.getGrant(),
                            grant -> GroupSet.of(grant.getLowest()).without(GroupSet.of(grant.getShared())))
                    .where(group -> watched.get(GroupSet.channel(group)));
        });
    }

    static BitSet watchedAt(SiteOnLink site) {
        BitSet watched = new BitSet();
        for (int i = 0; i < site.getWatchedCount(); i++) {
            watched.set(site.getWatched(i));
        }
        return watched;
    }

    private GroupSet unionOf(Function<SiteOnLink, ByteString> part) {
        return sites.stream()
                .map(part)
                .distinct()
                .map(GroupSet::of)
                .reduce(GroupSet::with)
                .orElse(GroupSet.NONE);
    }
}
