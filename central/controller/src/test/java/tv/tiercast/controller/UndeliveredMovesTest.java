package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.FindViewer;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.simulator.Machine;

/** What controllers show of a site that cannot deliver its moves. */
class UndeliveredMovesTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aCopyOfACutOffSiteHasItsLastLinksApartFromFreshOnes() throws Exception {
        TestAgent agent = cluster.audience(0, 1);
        agent.setCeiling(1, 2500);
        cluster.run(1000);
        cluster.reply(0, 0, Query.newBuilder().setCopy(0).setAskOwner(true));
        agent.machine.pause();
        cluster.run(6000);

        SiteCopy copy = cluster.reply(0, 0, Query.newBuilder().setCopy(0)).getCopy();
        assertThat(copy.getLinksList()).containsExactly(LinkState.NONE);
        assertThat(copy.getOldLinksList()).map(LinkState::ceilingKbps).containsExactly(2500);
    }

    @Test
    void aPendingCutIsNeitherDrawnNorCountedAsMadeEvenByAControllerThatNeverHeardTheSite() throws Exception {
        TestAgent agent = cluster.audience(0, 20);
        cluster.run(2500);
        agent.machine.pause();
        cluster.declare(0, 0, TestCluster.declaration(1, 0));
        cluster.run(4000);
        assertThat(cluster.<List<LoadSample>>read(0, 0, SiteView::series))
                .extracting(LoadSample::getParked)
                .containsOnly(0);
        assertThat(cluster.newestSample(0).getCommittedKbps()).isEqualTo(agent.ledger.loadKbps());

        cluster.controllers.forEach(Machine::kill);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.await("a quorum", () -> IntStream.range(0, 3).allMatch(cluster::isReady));
        assertThat(cluster.state(0, 0).getBudgetPending()).isTrue();
        assertThat(cluster.state(0, 0).getParked()).isZero();
        cluster.run(2500);
        assertThat(cluster.<List<LoadSample>>read(0, 0, SiteView::series)).isEmpty();

        agent.machine.resume();
        cluster.await("the cut", () -> agent.ledger.parked() == 20);
        cluster.run(1500);
        assertThat(cluster.state(0, 0).getParked()).isEqualTo(20);
        assertThat(cluster.newestSample(0).getParked()).isEqualTo(20);
    }

    @Test
    void aPendingCutDoesNotHideTheMoveThatAViewerHolds() throws Exception {
        TestAgent agent = cluster.audience(0, 2);
        for (int change = 0; change < 1200; change++) {
            agent.request(2, 1 + change % 2);
            cluster.run(10);
        }
        cluster.run(1000);
        agent.machine.pause();
        cluster.declare(0, 0, TestCluster.declaration(1, 0));
        cluster.run(4000);

        Query.Builder query = Query.newBuilder()
                .setViewer(FindViewer.newBuilder().setViewer(1).setSite(0));
        assertThat(cluster.reply(0, 0, query).getViewers(0).getEventsList())
                .extracting(ViewerEvent::getKbps)
                .containsExactly(agent.ledger.kbps(agent.ledger.slotOf(1)));
    }

    @Test
    void aRaiseThatADeadForwarderCannotMakeIsNotShownAsMade() throws Exception {
        TestAgent agent = cluster.audience(0, 1);
        agent.setCeiling(1, 400);
        cluster.await("the lowering", () -> agent.ledger.loadKbps() == 400);
        cluster.run(1000);
        agent.installs = false;
        agent.forwarderDown = true;
        cluster.run(1000);
        agent.setCeiling(1, 2500);
        cluster.run(5000);

        assertThat(cluster.<Long>read(
                        0, 0, site -> TestCluster.rebuilt(site).end().loadKbps()))
                .isGreaterThan(400);
        assertThat(cluster.<Long>read(
                        0, 0, site -> TestCluster.rebuilt(site).base().loadKbps()))
                .isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHistoryHearsOfACutOnlyOnceItIsDelivered(boolean endsFirst) {
        TestAgent agent = cluster.audience(0, 20);
        cluster.run(1000);
        cluster.chronicled.clear();
        Ledger uncut = new Ledger(agent.ledger);
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.declare(0, 0, TestCluster.declaration(1, 0));
        cluster.run(20_000);
        assertThat(cluster.chronicled).isEmpty();

        if (endsFirst) {
            cluster.declare(0, 0, TestCluster.declaration(2, 0).setWithdrawn(true));
        }
        away.heal();
        cluster.run(5_000);
        assertThat(cluster.chronicled)
                .flatMap(record -> Rebuild.inRows(uncut, record).getChangesList())
                .as("at three replicas")
                .hasSize(endsFirst ? 0 : 3 * 20);
    }

    @Test
    void norDoesItHearOfAMoveThatIsOnlyStored() {
        TestAgent agent = cluster.audience(0, 1);
        cluster.run(1000);
        cluster.chronicled.clear();
        agent.installs = false;
        agent.request(2, 1);
        cluster.run(1000);

        assertThat(cluster.<Boolean>read(
                        0, 0, site -> TestCluster.rebuilt(site).end().contains(2)))
                .isTrue();
        assertThat(cluster.chronicled).isEmpty();
    }
}
