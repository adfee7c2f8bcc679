package tv.tiercast.agent.site;

import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.figures.AudienceCount;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.figures.AudienceFigures;
import tv.tiercast.protocol.figures.SiteFigures;
import tv.tiercast.protocol.site.FromSite;

/** Times a site's cuts, and sends its owner's figures for the metrics. */
final class FigureReports {
    private static final int PERIODS_PER_REPORT = 20;
    private static final long FITS = Long.MAX_VALUE;

    private final AgentSite site;
    private int periods;
    private long overloadedSinceUs = FITS;
    private LinkKbps overload = LinkKbps.NOTHING;

    FigureReports(AgentSite site, int id) {
        this.site = site;
        this.periods = id; // so that a lane's sites take turns
    }

    /** Call it whenever the site's limit or its load may have changed. A cut that ends before it is fitted is not timed. */
    void timeCut() {
        boolean overloaded = site.ownership.owned() && site.records.isOverloaded();
        if (overloaded && overloadedSinceUs == FITS) {
            overloadedSinceUs = site.lane.clock().nowUs();
            overload = LinkKbps.carriedBy(site.delivered());
        } else if (!overloaded && overloadedSinceUs != FITS) {
            if (overload.isAbove(LinkKbps.carriedBy(site.delivered()))) {
                site.audience.tally().cuts().add(site.lane.clock().nowUs() - overloadedSinceUs);
            }
            overloadedSinceUs = FITS;
        }
    }

    /** Call it only while the site is served, so that the counts of a cut-off wait for its end. */
    void onPeriod() {
        Lineup catalog = site.lane.viewers().ladders().lineup();
        if (++periods % PERIODS_PER_REPORT != 0 || site.shard().route() == null || catalog == null) {
            return;
        }
        Ledger delivered = new Ledger(site.delivered());
        int[] links = site.audience.linksOf(delivered);
        long wallMs = site.lane.clock().wallMs();
        // In a shortage this plans the whole site afresh, which no request or cut should wait for.
        site.lane.counting().execute(() -> {
            try {
                AudienceFigures audience = AudienceCount.of(catalog, delivered, links, wallMs);
                site.lane.loop().execute(() -> send(audience));
            } catch (RuntimeException e) {
                site.lane.platform().survive("the audience of site " + site.id + " could not be counted", e);
            }
        });
    }

    private void send(AudienceFigures audience) {
        ShardRoute.Route way = site.shard().route();
        if (way == null || !site.ownership.owned()) {
            return;
        }
        for (ControllerLink replica : site.shard().replicas()) {
            SiteFigures.Builder figures = SiteFigures.newBuilder().setAudience(audience);
            if (replica.equals(way.link())) {
                figures.setCounts(site.audience.takeTally());
            }
            replica.send(
                    FromSite.newBuilder().setSite(site.id).setFigures(figures).build());
        }
    }
}
