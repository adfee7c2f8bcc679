package tv.tiercast.api.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tv.tiercast.api.model.SharedLink;
import tv.tiercast.api.model.SharedLinkList;
import tv.tiercast.api.model.SharedLinkRequest;
import tv.tiercast.api.model.SharedLinkSummary;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.sharing.LinkAudience;
import tv.tiercast.core.sharing.LinkHoldings;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.sharing.LinkReply;
import tv.tiercast.protocol.sharing.SiteOnLink;
import tv.tiercast.runtime.SiteSet;

/** Shows the links that several sites share. */
public final class SharedLinkQueries {
    private final Backend backend;
    private final FleetQueries fleet;

    public SharedLinkQueries(Backend backend, FleetQueries fleet) {
        this.backend = backend;
        this.fleet = fleet;
    }

    public SharedLinkList list() {
        List<LinkConfig> links = backend.index().config().getLinksList();
        return SharedLinkList.newBuilder()
                .addAllLinks(links.isEmpty() ? List.of() : summaries(links))
                .build();
    }

    public SharedLink link(SharedLinkRequest request) {
        SiteIndex index = backend.index();
        LinkConfig link = index.link(request.getLink());
        LinkReply reply = Backend.await(backend.callsFor(link).read(true));
        if (reply.getSitesCount() == 0) {
            throw ApiException.unavailable("no site of link " + link.getName() + " can be read now");
        }
        LinkAudience audience = new LinkAudience(index.lineup(), reply.getCensus());
        LinkHoldings holdings = new LinkHoldings(link, reply.getSitesList());
        SiteSet confirmed = SiteSet.of(reply.getSitesList().stream()
                .filter(site -> site.hasGrant() && site.getConfirmed())
                .mapToInt(SiteOnLink::getSite));
        SiteSet awaited = SiteSet.of(
                link.getSitesList().stream().mapToInt(site -> site).filter(site -> !confirmed.contains(site)));
        return SharedLink.newBuilder()
                .setSummary(summaries(List.of(link)).get(0).toBuilder().setBudgetKbps(holdings.budgetKbps()))
                .setFitted(holdings.isFitted(audience))
                .setAwaited(awaited.size() == 0 ? "" : awaited.toString())
                .setCarriedKbps(audience.carriedKbps())
                .setNeedKbps(audience.needKbps())
                .addAllDeclarations(LinkBudgets.live(holdings.declarations()))
                .build();
    }

    private List<SharedLinkSummary> summaries(List<LinkConfig> links) {
        Map<Integer, SiteState> states = new HashMap<>();
        fleet.view().states().forEach(site -> states.put(site.getSite(), site));
        return links.stream()
                .map(link -> summary(
                        link,
                        link.getSitesList().stream()
                                .map(states::get)
                                .filter(Objects::nonNull)
                                .toList()))
                .toList();
    }

    private static SharedLinkSummary summary(LinkConfig link, List<SiteState> sites) {
        return SharedLinkSummary.newBuilder()
                .setName(link.getName())
                .setSites(SiteSet.of(link.getSitesList().stream().mapToInt(site -> site))
                        .toString())
                .setNormalKbps(LinkBudgets.normalKbps(link))
                .setBudgetKbps(sites.stream()
                        .filter(SiteState::hasLinkBudgetKbps)
                        .mapToLong(SiteState::getLinkBudgetKbps)
                        .min()
                        .orElse(LinkBudgets.normalKbps(link)))
                .setViewers(sites.stream().mapToLong(SiteState::getViewers).sum())
                .setLowered(sites.stream().mapToLong(SiteState::getLowered).sum())
                .setParked(sites.stream().mapToLong(SiteState::getParked).sum())
                .setSitesUnknown(link.getSitesCount() - sites.size())
                .build();
    }
}
