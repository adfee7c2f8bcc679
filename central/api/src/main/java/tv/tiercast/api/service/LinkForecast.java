package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.sharing.CensusTaker;
import tv.tiercast.core.sharing.LinkAudience;
import tv.tiercast.core.sharing.LinkHoldings;
import tv.tiercast.core.sharing.LinkPlanner;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.sharing.SiteOnLink;

/** The grants that shared links would give their sites under a change. Each link is planned when it is first asked about. */
final class LinkForecast {
    private final ShardQueries shards;
    private final SiteIndex present;
    private final Lineup next;
    private final Replanner.NextBudget budgets;
    private final Map<Integer, LinkConfig> linkBySite = new HashMap<>();
    private final Map<String, LinkGrant> grants = new HashMap<>();

    LinkForecast(ShardQueries shards, SiteIndex present, Lineup next, Replanner.NextBudget budgets) {
        this.shards = shards;
        this.present = present;
        this.next = next;
        this.budgets = budgets;
        next.config().getLinksList().forEach(link -> link.getSitesList().forEach(site -> linkBySite.put(site, link)));
    }

    /** It has no name if the site would be behind no link. */
    LinkGrant grantAt(int site) {
        LinkConfig link = linkBySite.get(site);
        return link == null
                ? LinkGrant.getDefaultInstance()
                : grants.computeIfAbsent(link.getName(), unplanned -> plan(link));
    }

    private LinkGrant plan(LinkConfig link) {
        List<Supplier<ShardQueries.Answer>> copies = link.getSitesList().stream()
                .filter(site -> present.find(site) != null)
                .map(site -> shards.copy(site, false))
                .toList();
        CensusTaker taker = new CensusTaker(next);
        List<SiteOnLink> sites = new ArrayList<>();
        long budgetKbps = copies.isEmpty() ? LinkBudgets.normalKbps(link) : Long.MAX_VALUE;
        for (Supplier<ShardQueries.Answer> answer : copies) {
            SiteCopy copy = answer.get().reply().getCopy();
            Ledger ledger = Ledger.fromSnapshot(copy.getLedger());
            int[] links = SiteCalls.linksBySlot(SiteCalls.withLikelyLinks(copy, ledger), ledger);
            taker.add(ledger, viewer -> links[ledger.slotOf(viewer)], copy.getRefusedList().stream());
            sites.add(SiteOnLink.newBuilder()
                    .setGrant(ledger.budget().getTiers().getLink())
                    .build());
            budgetKbps = Math.min(budgetKbps, budgets.linkKbps(link, copy.getDueBudget()));
        }
        LinkAudience audience =
                new LinkAudience(next, taker.census().toBuilder().clearLagging().build());
        return LinkPlanner.plan(audience, new LinkHoldings(link, sites), budgetKbps, budgetKbps)
                .toGrant();
    }
}
