package tv.tiercast.controller.site;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.sharing.GrantTerms;
import tv.tiercast.protocol.sharing.GrantWrite;
import tv.tiercast.protocol.sharing.SiteOnLink;
import tv.tiercast.protocol.site.TableTerms;

/** A site at its leader, as far as its shared link is concerned. */
public final class LinkMember {
    private final SiteLog log;
    private final SiteRevisions revisions;
    private final WriteQueue writes;

    LinkMember(SiteLog log, SiteRevisions revisions, WriteQueue writes) {
        this.log = log;
        this.revisions = revisions;
        this.writes = writes;
    }

    /** The terms of a write that is planned under these settings. */
    public static GrantTerms stamp(long id, ClusterView fleet) {
        return GrantTerms.newBuilder()
                .setId(id)
                .setGeneration(fleet.settings().getGeneration())
                .setConfigVersion(fleet.lineup().version())
                .build();
    }

    public List<Declaration> declarationsFor(String link) {
        return LinkBudgets.knownTo(revisions.committed(), link);
    }

    /** Queues whatever the site lacks of its link's declarations. */
    public void catchUp(String link, List<Declaration> newest) {
        List<Declaration> news = LinkBudgets.newsFor(declarationsFor(link), newest);
        if (!news.isEmpty()) {
            writes.addRevision(
                    SiteWrite.newBuilder().setFromLink(TableTerms.newBuilder().addAllDeclarations(news)));
        }
    }

    /** Returns false, and queues nothing, if the site's grant is from later settings or may be. */
    public boolean queue(GrantWrite write) {
        GrantTerms present = log.grantTerms();
        boolean current = !revisions.isUnreported()
                && Comparator.comparingLong(GrantTerms::getGeneration)
                                .thenComparingLong(GrantTerms::getConfigVersion)
                                .compare(write.getTerms(), present)
                        >= 0;
        if (current) {
            writes.addRevision(SiteWrite.newBuilder().setLinkGrant(write));
        }
        return current;
    }

    /** Gives a site that the network no longer has behind any link all its tiers back. */
    public void releaseIfUnlinked(ClusterView fleet) {
        if (!grant().getLink().isEmpty() && !fleet.isBehindLink(log.site())) {
            long id = log.grantTerms().getId();
            queue(GrantWrite.newBuilder()
                    .setReplacesId(id)
                    .setTerms(stamp(id + 1, fleet))
                    .build());
        }
    }

    /** Whether there is no use in waiting longer for what comes of this write. */
    public boolean hasSettled(GrantWrite write) {
        long id = log.grantTerms().getId();
        return id != write.getReplacesId()
                && (id != write.getTerms().getId() || hasConfirmed() || !revisions.canConfirm());
    }

    public SiteOnLink describe(String link) {
        SiteOnLink.Builder site = SiteOnLink.newBuilder()
                .setSite(log.site())
                .setConfirmed(hasConfirmed())
                .setAbsent(wasClaimed() && !revisions.canConfirm())
                .addAllDeclarations(declarationsFor(link));
        // Whatever channel the tail adds is within the site's room.
        IntStream.of(log.base().groups().channels()).forEach(site::addWatched);
        GrantTerms.Builder bare = GrantTerms.newBuilder().setId(log.grantTerms().getId());
        if (grant().getLink().equals(link)) {
            return site.setGrant(grant())
                    .setTerms(hasConfirmed() ? bare.build() : log.grantTerms())
                    .build();
        }
        return site.setTerms(bare.setUnbound(wasClaimed())
                        .setClosing(GroupSet.carriedBy(List.of(log.base(), log.end()))
                                .toMessage()))
                .build();
    }

    private LinkGrant grant() {
        return log.declared().grantFor(log.base().budget());
    }

    /** A site's first owner opens it under the grant that stands then. */
    private boolean hasConfirmed() {
        return !wasClaimed() || revisions.isInForce(log.grantTerms().getRevision());
    }

    private boolean wasClaimed() {
        return log.keeper().granted().getEpoch() != 0;
    }
}
