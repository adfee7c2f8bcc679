package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tv.tiercast.controller.TestCluster.declaration;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.simulator.Machine;

/** What must outlast failovers, restarts, restores and changes to the cluster. */
class ContinuityTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 40);
    private final int leader = agent.leader();
    private final int follower = (leader + 1) % 3;

    @Test
    void aStoryAndTheLoadSeriesOutliveTheLeader() {
        cluster.declare(0, 0, declaration(1, 5000));
        cluster.controllers.get(leader).kill();
        cluster.run(1000);
        assertThat(cluster.<List<ViewerEvent>>read(follower, 0, site -> TestCluster.story(site, 7)))
                .extracting(ViewerEvent::getReason)
                .containsExactly(Reason.REQUESTED, Reason.BUDGET);
        assertThat(cluster.<List<LoadSample>>read(follower, 0, SiteView::series))
                .extracting(LoadSample::getBudgetKbps)
                .containsSubsequence(TestCluster.BASE_KBPS, 5000L);
    }

    @Test
    void aQueryIsMarkedStaleWithoutAQuorum() {
        assertThat(cluster.query(leader, 0, site -> new byte[0]).stale()).isFalse();
        assertThatThrownBy(() -> cluster.query(leader, 98, site -> new byte[0])).hasMessageContaining("no such site");
        cluster.controllers.get(follower).pause();
        cluster.controllers.get((leader + 2) % 3).pause();
        QueryAnswer answer = cluster.query(leader, 0, site -> new byte[0]);
        assertThat(answer.stale()).isTrue();
        assertThat(answer.controller()).isEqualTo(leader);
    }

    @Test
    void everythingSurvivesAPowerLossOfAllControllers() {
        cluster.declare(0, 0, declaration(1, 20_000));
        SiteSnapshot before = agent.ledger.snapshot();
        cluster.controllers.forEach(Machine::powerLoss);
        cluster.controllers.forEach(Machine::restart);
        cluster.await("the restart", () -> cluster.isReady(0));
        assertThat(cluster.ledger(0, 0).snapshot()).isEqualTo(before);
        agent.request(41, 1);
        cluster.await("a join", () -> agent.ledger.contains(41));
    }

    @Test
    void aRestoredClusterAdoptsTheSitesLedgerAndAddsWhatTheSiteHadNotHeard() {
        cluster.declare(0, 0, declaration(2, 800_000));
        SiteSnapshot before = agent.ledger.snapshot();
        SiteDeclaration.Builder backedUp = SiteDeclaration.newBuilder().setSite(0);
        cluster.found(TestCluster.firstSettings().toBuilder()
                .addRestoredDeclarations(backedUp.setDeclaration(declaration(1, 1000)))
                .addRestoredDeclarations(
                        backedUp.setDeclaration(declaration(1, 700_000).setSource("works")))
                .build());
        cluster.await("the adoption", () -> agent.ledger.budgetKbps() == 700_000);
        assertThat(agent.ledger.snapshot().getKbpsList()).isEqualTo(before.getKbpsList());
        assertThat(agent.owns()).isTrue();
        agent.request(41, 1);
        cluster.await("a join", () -> agent.ledger.contains(41));
    }

    @Test
    void aRestoredClusterGetsTheSitesLedgerThoughAStandbyKeepsClaiming() {
        TestAgent standby = cluster.agent(0);
        standby.ledger = new Ledger(agent.ledger);
        standby.standby = true;
        cluster.found(TestCluster.firstSettings());

        cluster.run(4_000);

        assertThat(cluster.ledger(0, 0).size()).isEqualTo(agent.ledger.size()).isPositive();
    }

    @Test
    void aSiteThatLostEverythingTooStartsWithItsRestoredDeclarations() {
        agent.machine.kill();
        TestAgent fresh = cluster.agent(1);
        cluster.found(TestCluster.firstSettings().toBuilder()
                .addRestoredDeclarations(SiteDeclaration.newBuilder().setSite(1).setDeclaration(declaration(1, 1000)))
                .build());
        cluster.await("the budget", () -> fresh.ledger.budgetKbps() == 1000);
    }

    @Test
    void afterARestoreWithoutABackupAClaimWaitsForTheCatalogThatItHasOvertaken() {
        TestAgent keeper = agent.restarted();
        keeper.keepsKeys = true;
        keeper.keepsCatalog = true;
        cluster.await("the opening", keeper::owns);

        cluster.found(Generations.restoredFromFile(TestCluster.firstSettings()));
        cluster.run(1_500);

        assertThat(cluster.operator(0).settings().getFoundingDue()).isFalse();
        assertThat(cluster.read(0, 0, SiteView::isUnreported)).isTrue();
    }

    @Test
    void sitesCanBeAddedAndRemoved() {
        cluster.configure(network -> network.addSites(TestCluster.site(8)).removeSites(0));
        assertThat(cluster.audience(8, 3).ledger.loadKbps()).isPositive();
        cluster.await("the removed site's budget to go", () -> agent.ledger.budgetKbps() == 0);
        assertThat(agent.ledger.size()).isEqualTo(40);
    }

    @Test
    void aShardMovesToANewControllerWithItsViewers() {
        cluster.replace(leader);
        cluster.controllers.get(leader).kill();
        cluster.controllers.get(follower).kill();
        agent.request(41, 1);
        cluster.await("a join", () -> agent.ledger.contains(41));
        assertThat(cluster.ledger(3, 0).size()).isEqualTo(41);
    }
}
