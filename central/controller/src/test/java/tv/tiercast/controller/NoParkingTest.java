package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;

/** Viewers 1 to 3 watch channels 2 to 4, whose lowest tiers cost 400 kbit/s each. No preview stands before these changes. */
class NoParkingTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 3);

    @Test
    void aRemovedChannelIsClosedAndGoesWithItsLastViewer() throws InvalidProtocolBufferException {
        long loadKbps = agent.ledger.loadKbps();
        cluster.configureWithoutParking(network -> network.removeChannels(1));
        cluster.run(1_000);
        cluster.controllers.forEach(machine -> machine.restart());
        cluster.await("the cluster to be ready", () -> IntStream.range(0, 3).allMatch(cluster::isReady));

        assertThat(agent.ledger.loadKbps()).isEqualTo(loadKbps);
        assertThat(cluster.state(0, 0).getPutsOff()).isTrue();
        assertThat(refusalsOf(9, 2)).containsExactly(Reason.UNKNOWN_CHANNEL);

        assertThat(refusalsOf(1, 3)).isEmpty();
        assertThat(cluster.state(0, 0).getPutsOff()).isFalse();
        assertNobodyWasParked();
    }

    @Test
    void aLaterVersionThatAllowsParkingEndsTheWait() {
        cluster.configureWithoutParking(network -> network.removeChannels(1));
        cluster.run(1_000);
        cluster.configure(network -> network);

        cluster.await("the viewer to be parked", () -> agent.ledger.parked() == 1);
    }

    @Test
    void aRemovedSiteAdmitsNobodyAndItsBudgetGoesWithItsViewers() throws InvalidProtocolBufferException {
        cluster.configureWithoutParking(network -> network.removeSites(0));
        cluster.run(1_000);

        assertThat(refusalsOf(9, 2)).containsExactly(Reason.BUDGET);
        assertThat(cluster.reply(0, 0, Query.newBuilder().setOverview(Page.getDefaultInstance()))
                        .getDrainingList())
                .extracting(SiteState::getViewers)
                .containsExactly(3);
        IntStream.rangeClosed(1, 3).forEach(viewer -> agent.request(viewer, 0));
        cluster.await("the budget to go", () -> agent.ledger.budgetKbps() == 0);
        assertNobodyWasParked();
    }

    @Test
    void anUplinkThatIsTooSmallComesAsViewersLeave() {
        cluster.declare(0, 0, TestCluster.declaration(1, 900_000));
        cluster.configureWithoutParking(
                network -> network.setSites(0, TestCluster.site(0).toBuilder().setUplinkKbps(900)));
        cluster.await("the lowest tiers", () -> agent.ledger.budgetKbps() == 1_200);

        agent.request(1, 0);
        cluster.await("the new uplink", () -> agent.ledger.budgetKbps() == 900);
        assertNobodyWasParked();
    }

    @Test
    void aDeclaredCutStillParks() {
        cluster.configureWithoutParking(network -> network.removeSites(1).removeChannels(1));
        cluster.declare(0, 0, TestCluster.declaration(1, 800));

        cluster.await("a viewer to be parked", () -> agent.ledger.parked() == 1);
    }

    @Test
    void disablingALowestTierAtAFullSiteParksNobody() throws InvalidProtocolBufferException {
        cluster.declare(0, 0, TestCluster.declaration(1, 1_200));
        cluster.await("the lowest tiers", () -> agent.ledger.budgetKbps() == 1_200);
        assertNobodyWasParked();
        cluster.configureWithoutParking(network ->
                network.addDisabledTiers(DisabledTier.newBuilder().setChannel(2).setKbps(400)));
        cluster.run(3_000);

        assertThat(cluster.state(0, 0).getPutsOff()).isTrue();
        agent.request(3, 0);
        cluster.await("the tier to be left", () -> agent.ledger.kbps(agent.ledger.slotOf(1)) > 400);
        assertNobodyWasParked();
    }

    private List<Reason> refusalsOf(long viewer, int channel) {
        int before = agent.records.size();
        agent.request(viewer, channel);
        cluster.run(3_000);
        return agent.records.stream()
                .skip(before)
                .flatMap(record -> record.getRefusalsList().stream())
                .map(Refusal::getReason)
                .toList();
    }

    private void assertNobodyWasParked() {
        assertThat(agent.records.stream().flatMap(record -> record.getChangesList().stream()))
                .filteredOn(change -> !change.getGone())
                .extracting(Change::getKbps)
                .doesNotContain(0);
    }
}
