package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.declaration;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Declaration;

/** The sites of a shared link each keep its declarations, and are given those that they have missed. */
class LinkDeclarationsTest {
    private static final long CUT_KBPS = 9_000;

    private final TestCluster cluster = new TestCluster();
    private final List<TestAgent> agents = List.of(cluster.audience(0, 1), cluster.audience(1, 1));

    @Test
    void aCutOutlastsTheSitesThatItWasDeclaredAt() {
        link(0);
        declareAt(0, declaration(1, CUT_KBPS));
        link(0, 1);
        link(1);
        assertThat(budgets()).containsExactly(TestCluster.BASE_KBPS, CUT_KBPS);

        link(0, 1);
        assertThat(budgets()).as("with the first one back").containsOnly(CUT_KBPS);
    }

    @Test
    void aWithdrawalThatOneSiteHasEndsTheCutAtAll() {
        link(0, 1);
        declareAt(0, declaration(1, CUT_KBPS));
        declareAt(1, declaration(1, CUT_KBPS));
        declareAt(1, declaration(2, 0).setWithdrawn(true));
        cluster.run(7_000);

        assertThat(budgets()).containsOnly(TestCluster.BASE_KBPS);
    }

    private void link(Integer... sites) {
        cluster.configure(network -> network.clearLinks()
                .addLinks(LinkConfig.newBuilder()
                        .setName("ring")
                        .setKbps(500_000)
                        .setTvShare(1)
                        .addAllSites(List.of(sites))));
        cluster.run(7_000);
    }

    private void declareAt(int site, Declaration.Builder call) {
        cluster.declare(
                0,
                site,
                LinkBudgets.forLink(
                        "ring", call.setMadeWallMs(call.getSequence()).build())
                        .toBuilder());
    }

    private List<Long> budgets() {
        return agents.stream().map(agent -> agent.ledger.budgetKbps()).toList();
    }
}
