package tv.tiercast.core.plan;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.lineup.GrantedTiers;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.sharing.CensusTaker;
import tv.tiercast.core.sharing.GrantSteps;
import tv.tiercast.core.sharing.LinkAudience;
import tv.tiercast.core.sharing.LinkHoldings;
import tv.tiercast.core.sharing.LinkPlan;
import tv.tiercast.core.sharing.LinkPlanner;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.LinkGrant;
import tv.tiercast.protocol.sharing.GrantTerms;
import tv.tiercast.protocol.sharing.GrantWrite;
import tv.tiercast.protocol.sharing.SiteOnLink;

/** Some sites with their planners behind one link, standing in for the controllers around them. */
final class TestLink {
    /** What a site's replicas keep. */
    private record Stored(LinkGrant grant, GrantTerms terms) {}

    final List<TestSite> sites;
    long budgetKbps;

    private final Stored[] stored;
    private final BitSet confirmed = new BitSet();
    private long lastId;

    TestLink(Lineup lineup, int siteCount, long budgetKbps) {
        this.budgetKbps = budgetKbps;
        sites = IntStream.range(0, siteCount)
                .mapToObj(site -> new TestSite(site, lineup, 1_000_000))
                .toList();
        stored = new Stored[siteCount];
        Arrays.fill(stored, new Stored(LinkGrant.getDefaultInstance(), GrantTerms.getDefaultInstance()));
        review();
    }

    /** One controller's round, which a test moves on one write at a time. */
    final class Round {
        private final LinkAudience audience = audience();
        private final LinkPlan plan = LinkPlanner.plan(audience, holdings(), budgetKbps, budgetKbps);
        private final List<SiteOnLink> replies = new ArrayList<>();
        private final List<GrantWrite> unsent =
                new ArrayList<>(new GrantSteps(plan, audience, holdings()).first(newTerms()));
        private boolean lost;

        boolean isOver() {
            return unsent.isEmpty();
        }

        /** @param prompt the site confirms before its leader answers */
        void write(int which, boolean prompt) {
            GrantWrite write = unsent.remove(which % unsent.size());
            int site = write.getSite();
            if (stored[site].terms.getId() == write.getReplacesId()) {
                confirmed.set(site, confirmed.get(site) && write.getGrant().equals(stored[site].grant));
                stored[site] = new Stored(write.getGrant(), write.getTerms());
            } else {
                lost = true;
            }
            if (prompt) {
                deliver(site);
            }
            replies.add(describe(site));
            if (unsent.isEmpty() && !lost) {
                unsent.addAll(new GrantSteps(plan, audience, new LinkHoldings(config(), List.copyOf(replies)))
                        .next(newTerms()));
                replies.clear();
            }
        }
    }

    /** A whole round, with every site in touch. */
    void review() {
        IntStream.range(0, sites.size()).forEach(this::deliver);
        for (Round round = new Round(); !round.isOver(); ) {
            round.write(0, true);
        }
        sites.forEach(site -> site.run(1_000));
    }

    void deliver(int number) {
        TestSite site = sites.get(number);
        site.takeSurvey();
        site.commit(Work.of(GrantedTiers.applyTo(site.ledger.budget(), stored[number].grant)));
        confirmed.set(number);
    }

    boolean isFitted() {
        return holdings().isFitted(audience());
    }

    long carriedKbps() {
        return GroupSet.carriedBy(sites.stream().map(site -> site.ledger).toList()).stream()
                .map(GroupSet::kbps)
                .sum();
    }

    private LinkAudience audience() {
        Lineup catalog = sites.get(0).lineup;
        CensusTaker taker = new CensusTaker(catalog);
        sites.forEach(site -> taker.add(
                site.ledger, site.measurements::link, site.ledger.refusals().forLackOfRoom(site.wallMs())));
        return new LinkAudience(catalog, taker.census());
    }

    private LinkHoldings holdings() {
        return new LinkHoldings(
                config(),
                IntStream.range(0, sites.size()).mapToObj(this::describe).toList());
    }

    private LinkConfig config() {
        return LinkConfig.newBuilder()
                .setName("ring")
                .setKbps(budgetKbps)
                .setTvShare(1)
                .addAllSites(IntStream.range(0, sites.size()).boxed().toList())
                .build();
    }

    private SiteOnLink describe(int site) {
        GrantTerms terms = stored[site].terms;
        SiteOnLink.Builder state = SiteOnLink.newBuilder()
                .setSite(site)
                .setConfirmed(confirmed.get(site))
                .setTerms(
                        confirmed.get(site)
                                ? GrantTerms.newBuilder().setId(terms.getId()).build()
                                : terms)
                .addAllWatched(Ints.asList(sites.get(site).ledger.groups().channels()));
        return (terms.getId() == 0 ? state : state.setGrant(stored[site].grant)).build();
    }

    private GrantTerms newTerms() {
        return GrantTerms.newBuilder().setId(++lastId).build();
    }
}
