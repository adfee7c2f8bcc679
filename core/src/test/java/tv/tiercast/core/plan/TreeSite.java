package tv.tiercast.core.plan;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.SiteRequest;

/** A {@link TestSite} with a tree of links. The uplink's name is empty. */
final class TreeSite {
    static final long AMPLE_KBPS = 100_000_000;

    final TestSite site;

    TreeSite(Lineup lineup, long uplinkKbps, List<LinkConfig> links) {
        site = new TestSite(lineup, uplinkKbps);
        site.commit(Work.of(LinkBudgets.withLinks(site.ledger.budget(), links)));
    }

    static LinkConfig link(String name, String under, long kbps) {
        return LinkConfig.newBuilder()
                .setName(name)
                .setUnder(under)
                .setKbps(kbps)
                .setTvShare(1)
                .build();
    }

    /** Viewers 1 to {@code count}, spread evenly over branches b0, b1 and so on, with ample room and time to settle. */
    static TreeSite ring(Lineup lineup, long seed, int branches, int count) {
        TreeSite tree = new TreeSite(
                lineup,
                AMPLE_KBPS,
                IntStream.range(0, branches)
                        .mapToObj(i -> link("b" + i, "", AMPLE_KBPS))
                        .toList());
        Crowd crowd = new Crowd(lineup, seed);
        List<SiteRequest> joins = LongStream.rangeClosed(1, count)
                .mapToObj(id -> behind("b" + id % branches, crowd.join(tree.site, id)))
                .toList();
        Lists.partition(joins, 128).forEach(tree.site::submit);
        tree.site.run(15_000);
        return tree;
    }

    static SiteRequest behind(String link, SiteRequest request) {
        String port = (link.isEmpty() ? "" : link + "/") + "home" + request.getViewer();
        return request.toBuilder()
                .setTicket(TicketTerm.newBuilder().setPort(port))
                .build();
    }

    SiteRecord join(long viewer, String link, int channel, Priority priority) {
        return site.submit(List.of(behind(link, site.request(viewer, channel, "tv", priority, TestSite.FAST))));
    }

    /** The site's budget, with a monitor's reading for one link. */
    Budget reading(String name, long kbps) {
        Budget now = site.ledger.budget();
        return name.isEmpty()
                ? Budgets.withLink(now, OptionalLong.of(kbps))
                : LinkBudgets.changed(
                        now,
                        (link, budget) ->
                                link.getName().equals(name) ? Budgets.withLink(budget, OptionalLong.of(kbps)) : budget);
    }

    /** As an owner does: by an early cut if the reading is below the load. */
    SiteRecord read(String name, long kbps) {
        Budget budget = reading(name, kbps);
        if (site.ledger.fits(budget)) {
            return site.commit(Work.of(budget));
        }
        SiteRecord cut = site.planner
                .cut(site.ledger, site.lineup, budget, site.nowMs)
                .setWallMs(site.wallMs())
                .setEarly(true)
                .build();
        CutRecord.applyTo(site.ledger, cut);
        site.records.add(cut);
        site.afterRecord.accept(cut);
        return cut;
    }

    long loadKbps(String name) {
        return site.ledger.loadKbps(site.ledger.tree().named(name));
    }

    /** The present audience as if all were measured. */
    TreeOracle oracle() {
        return new TreeOracle(site.lineup, site.ledger, site.audience());
    }
}
