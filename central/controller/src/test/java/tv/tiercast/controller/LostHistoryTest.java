package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.declaration;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.controller.restore.Seals;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;

/** The controllers go back to a state that a site has left. */
class LostHistoryTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 10);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSiteKeepsItsLedgerThoughTheControllersHaveGivenItsVersionsToOtherRecords(boolean recovered) {
        List<SimDisk.Copy> old = disks();
        join(11, 12, 13);
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        if (recovered) {
            recoverFrom(old.get(0));
        } else {
            cluster.restartWith(old.get(0), old.get(1), old.get(2));
            cluster.await("the restart", () -> cluster.isReady(0));
        }
        for (int source = 1; source <= 5; source++) {
            assertThat(cluster.declare(0, 0, declaration(1, 900_000 - source).setSource("noc" + source))
                            .getState())
                    .isEqualTo(State.PENDING);
        }
        assertThat(haveOvertakenTheSite()).isTrue();

        away.heal();
        cluster.await("the budgets", () -> agent.ledger.budgetKbps() == 899_995);
        join(14);
        cluster.run(20); // the query would race with the agent's word that it has delivered the join
        assertThat(cluster.ledger(0, 0).size()).isEqualTo(14);
        assertThat(cluster.ledger(0, 0).snapshot()).isEqualTo(agent.ledger.snapshot());
    }

    @Test
    void aRecoveredSiteIsUnknownAndGoesToNoAgentThatHasNotReadItsTable() {
        SimDisk.Copy old = disks().get(0);
        join(11);
        agent.machine.kill();
        recoverFrom(old);
        TestAgent next = cluster.agent(0);
        next.tableUnread = true;
        cluster.run(5_000);
        assertThat(next.owns()).isFalse();
        assertThat(isUnreported()).isTrue();

        next.ledger = new Ledger(agent.ledger);
        next.tableUnread = false;
        cluster.await("the new owner", next::owns);
        assertThat(cluster.ledger(0, 0).size()).isEqualTo(11);
        assertThat(isUnreported()).isFalse();
    }

    @Test
    void aRestoredSiteIsNotKnownToHaveAnyOverride() {
        agent.machine.kill();
        cluster.found(Generations.restored(TestCluster.firstSettings()));
        assertThat(cluster.<Long>read(0, 0, SiteView::keysVersion)).isZero();
    }

    @Test
    void aSurvivorThatIsAheadOfTheSiteKeepsItsDeclarations() {
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.declare(0, 0, declaration(1, 700_000));
        recoverFrom(disks().get(0));
        away.heal();
        cluster.await("the budget", () -> agent.ledger.budgetKbps() == 700_000);
        assertThat(cluster.ledger(0, 0).size()).isEqualTo(10);
    }

    @Test
    void aLaterOwnersLedgerReplacesAnOlderOneThatWasAdoptedFirst() {
        SiteSnapshot older = agent.ledger.snapshot();
        join(11);
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        TestAgent stale = cluster.agent(0);
        stale.ledger = Ledger.fromSnapshot(older);
        stale.standby = true;
        cluster.found(Generations.restored(TestCluster.firstSettings()));
        stale.machine.kill();
        cluster.declare(0, 0, declaration(1, 700_000));

        away.heal();
        cluster.await("the budget", () -> agent.ledger.budgetKbps() == 700_000);
        // Replicas learn of a delivery only from the owner's next word, but the opening must be stored already.
        assertThat(cluster.<Integer>read(
                        0, 0, site -> TestCluster.rebuilt(site).end().size()))
                .isEqualTo(11);
        assertThat(cluster.ledger(0, 0).size()).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSiteThatHasLostItsTableTooGivesNoViewerANumberThatItMayHaveHeard(boolean hasOldTable) {
        Ledger old = new Ledger(agent.ledger);
        join(11, 12, 13, 14, 15, 16);
        agent.machine.kill();
        TestAgent next = cluster.agent(0);
        next.machine.pause();
        next.ledger = hasOldTable ? old : new Ledger(0);
        next.restsOnDisk = true;
        cluster.found(Generations.restored(TestCluster.firstSettings()));
        next.machine.resume();
        cluster.await("the new owner", next::owns);
        next.request(16, 2);
        cluster.await("a join", () -> next.ledger.contains(16));
        assertThat(next.ledger.number(next.ledger.slotOf(16))).isGreaterThan(agent.ledger.version());
        assertThat(next.ledger.size()).isEqualTo(hasOldTable ? 11 : 1);
    }

    @Test
    void aDiskFromAnEarlierRestoreOfTheSameBackupIsShutOut() {
        Settings restored = Generations.restored(TestCluster.firstSettings());
        cluster.found(restored);
        IntStream.range(10, 20).forEach(site -> cluster.configure(network -> network.addSites(TestCluster.site(site))));
        SimDisk.Copy abandoned = disks().get(2);
        cluster.found(restored);
        cluster.configure(network -> network.addSites(TestCluster.site(9)));
        Settings confirmed = cluster.operator(0).settings();

        cluster.controllers.get(2).kill();
        cluster.controllers.get(2).disk().restore(abandoned);
        cluster.start(2);
        cluster.run(5_000);
        assertThat(cluster.operator(0).settings().getConfig()).isEqualTo(confirmed.getConfig());
        assertThat(cluster.isReady(2)).isFalse();
        join(11);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLedgerWaitsForItsCatalogButNotForOneThatNobodyHas(boolean handedBack) {
        cluster.configure(
                network -> network.setPolicy(network.getPolicy().toBuilder().setMaxGroups(3)));
        cluster.await("the new catalog", () -> agent.ledger.configVersion() == 2);
        Settings lost = cluster.operator(0).settings();
        cluster.found(Generations.restored(TestCluster.firstSettings()));
        cluster.run(1_000);
        assertThat(isUnreported()).isTrue();

        NetworkConfig catalog = lost.getConfig().toBuilder().clearSites().build();
        if (handedBack) {
            agent.sendBytes(AgentFrame.newBuilder()
                    .setCatalog(Seals.catalogOf(lost))
                    .build()
                    .toByteArray());
        }
        cluster.run(handedBack ? 1_000 : 5_000);
        assertThat(isUnreported()).isFalse();
        NetworkConfig config = cluster.operator(0).settings().getConfig();
        assertThat(config.getPolicy().equals(catalog.getPolicy())).isEqualTo(handedBack);
        assertThat(agent.ledger.configVersion()).isEqualTo(config.getVersion());
    }

    @Test
    void aLedgerDoesNotWaitForACatalogThatAnEarlierRestoreOnlyNumberedAnew() {
        agent.keepsCatalog = true;
        for (int restores = 0; restores < 2; restores++) {
            cluster.found(Generations.restored(TestCluster.firstSettings()));
            assertThat(isUnreported()).isFalse();
        }
    }

    @Test
    void aBackupWhoseDeclarationsWouldNotFitTheSettingsIsRestored() {
        agent.machine.kill();
        Settings.Builder backedUp = TestCluster.firstSettings().toBuilder();
        for (int row = 0; row < 4 * SourceQuota.MAX_SOURCES; row++) {
            backedUp.addRestoredDeclarations(SiteDeclaration.newBuilder()
                    .setSite(row % 4)
                    .setDeclaration(declaration(1, 9_000 - row).setSource(row / 4 + "x".repeat(30_000))));
        }
        cluster.found(Generations.restored(backedUp.build()));
        assertThat(cluster.ledger(0, 3).budget().getDeclarationsCount()).isEqualTo(SourceQuota.MAX_SOURCES);
        assertThat(cluster.ledger(0, 3).budgetKbps()).isEqualTo(9_000 - 255);
        assertThat(cluster.operator(0).settings().getSerializedSize()).isLessThan(100_000);
    }

    @Test
    void aSitesReadingOutlastsTheBackupsThoughAnotherTokenHasPushedBetweenThem() {
        for (int push = 0; push < 3; push++) {
            pushReading("a", 500_000);
        }
        Settings.Builder backedUp = TestCluster.firstSettings().toBuilder();
        backedUp.addRestoredDeclarationsBuilder()
                .setDeclaration(agent.ledger.budget().getDeclarations(0));
        pushReading("b", 400_000);
        pushReading("a", 50_000);

        cluster.found(Generations.restored(backedUp.build()));
        cluster.await("the site's report", () -> !isUnreported());
        cluster.run(2_000);

        assertThat(List.of(agent.ledger.budgetKbps(), cluster.ledger(0, 0).budgetKbps()))
                .containsOnly(50_000L);
    }

    private void pushReading(String who, long kbps) {
        cluster.run(100);
        cluster.declare(
                0,
                0,
                declaration(0, kbps)
                        .setSource(Budgets.readingOf("snmp"))
                        .setLinkReading(true)
                        .setWho(who)
                        .setMadeWallMs(cluster.world.nowMs()));
        assertThat(agent.ledger.budgetKbps()).isEqualTo(kbps);
    }

    @Test
    void aRecoveryBeginsAGenerationThoughEveryControllerDiesJustAfterIt() {
        cluster.restartWith(disks().get(0), null, null);
        cluster.await(
                "the loss to show",
                () -> cluster.node(0).cluster().status().lostCopies().size() == TestCluster.SHARDS + 1);
        cluster.node(0).recover();
        cluster.await(
                "the elections",
                () -> cluster.node(0).cluster().status().directory().served());
        cluster.controllers.forEach(Machine::kill);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.await(
                "the settings",
                () -> cluster.node(0).cluster().status().directory().served());
        cluster.run(2_000);
        assertThat(cluster.operator(0).settings().getGeneration()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5})
    void aCutThatOnlyTheSiteStillHasStaysInForce(int declaredMeanwhile) {
        List<SimDisk.Copy> old = disks();
        cluster.declare(0, 0, declaration(1, 20_000).setSource("works").setCall(7));
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.restartWith(old.get(0), old.get(1), old.get(2));
        cluster.await("the restart", () -> cluster.isReady(0));
        IntStream.rangeClosed(1, declaredMeanwhile)
                .forEach(sequence -> cluster.declare(0, 0, declaration(sequence, 9_000)));
        away.heal();
        cluster.run(5_000);

        assertThat(cluster.declare(0, 0, declaration(9, 0).setWithdrawn(true)).getState())
                .isEqualTo(State.IN_FORCE);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(20_000);
        assertThat(cluster.<Collection<Declaration>>read(0, 0, SiteView::declared))
                .extracting(Declaration::getCall)
                .containsExactly(7L);
    }

    /** Under a new key, the site's seals count only once the generation has begun. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWithdrawnCutStaysWithdrawnThoughCallsWaitForTheRecovery(boolean newKey) {
        cluster.declare(0, 0, declaration(1, 1_000).setSource("works"));
        SimDisk.Copy old = disks().get(0);
        if (newKey) {
            addTicketKey();
        }
        assertThat(cluster.declare(0, 0, declaration(2, 0).setSource("works").setWithdrawn(true))
                        .getState())
                .isEqualTo(State.IN_FORCE);
        long wholeKbps = agent.ledger.budgetKbps();

        cluster.restartWith(old, null, null);
        cluster.await(
                "the loss to show",
                () -> cluster.node(0).cluster().status().lostCopies().size() == TestCluster.SHARDS + 1);
        cluster.run(2_000);
        cluster.node(0).recover();
        cluster.await(
                "the elections",
                () -> cluster.node(0).cluster().status().directory().served());
        assertThat(cluster.operator(0).settings().getGeneration()).isZero();
        var calls = IntStream.range(0, 8)
                .mapToObj(source -> cluster.send(0, 0, declaration(1, 900_000).setSource("noc" + source)))
                .toList();
        for (int ms = 0; ms < 3_000; ms++) {
            cluster.run(1);
            assertThat(agent.heardKbps()).isIn(wholeKbps, 900_000L);
        }

        assertThat(calls).allMatch(CompletableFuture::isDone);
        assertThat(List.of(agent.ledger.budgetKbps(), cluster.ledger(0, 0).budgetKbps()))
                .containsOnly(900_000L);
    }

    private void addTicketKey() {
        Settings present = cluster.operator(0).settings();
        TicketKey former = present.getTicketKeys(0);
        TicketKey next = former.toBuilder()
                .setId(former.getId() + 1)
                .setSecret(ByteString.copyFromUtf8("x".repeat(former.getSecret().size())))
                .build();
        cluster.await(cluster.operator(0).updateSettings(SettingsEdits.withTicketKeys(present, List.of(next, former))));
        cluster.run(1_000);
    }

    /** Whether the controllers have given the site's newest revision to something else. */
    private boolean haveOvertakenTheSite() {
        return cluster.read(0, 0, site -> site.dueBudget().getRevision())
                > agent.ledger.budget().getRevision();
    }

    private List<SimDisk.Copy> disks() {
        cluster.run(500);
        return cluster.controllers.stream()
                .map(machine -> machine.disk().copy())
                .toList();
    }

    private void recoverFrom(SimDisk.Copy survivor) {
        cluster.restartWith(survivor, null, null);
        cluster.await(
                "the loss to show",
                () -> cluster.node(0).cluster().status().lostCopies().size() == TestCluster.SHARDS + 1);
        assertThat(cluster.node(0).recover()).isTrue();
        cluster.await(
                "a new generation",
                () -> cluster.isReady(0) && cluster.operator(0).settings().getGeneration() != 0);
    }

    private void join(int... viewers) {
        for (int viewer : viewers) {
            agent.request(viewer, 1);
            cluster.await("a join", () -> agent.ledger.contains(viewer));
        }
    }

    private boolean isUnreported() {
        return cluster.read(0, 0, SiteView::isUnreported);
    }
}
