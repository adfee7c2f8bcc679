package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.declaration;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.node.DeclarationSeals;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.query.Page;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.controller.restore.Seals;
import tv.tiercast.controller.site.DeclarationHistory;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.simulator.SimDisk;

/** The controllers lose a site's declarations and readings, and take them back from its table. */
class LostDeclarationsTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 10);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadingIsNotEndedByAWithdrawalFromBeforeIt(boolean byARestore) {
        withdraw();
        Runnable loss = prepareLoss(byARestore);
        push(20_000);

        loss.run();

        assertBudgetIs(20_000);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aReadingThatWasWithdrawnStaysSo(boolean byARestore, boolean declaredSince) {
        push(20_000);
        Runnable loss = prepareLoss(byARestore);
        withdraw();
        if (declaredSince) {
            declare(declaration(0, 500_000));
        }

        loss.run();

        assertBudgetIs(declaredSince ? 500_000 : TestCluster.BASE_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReturningSiteBringsBackNoReadingFromBeforeAnotherTokens(boolean restoredMeanwhile) {
        declare(reading(100, 900_000).setWho("a"));
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        for (String who : List.of("b", "a")) {
            cluster.run(100);
            cluster.declare(0, 0, reading(1, 20_000).setWho(who).setMadeWallMs(cluster.world.nowMs()));
        }
        prepareLoss(restoredMeanwhile).run(); // which loses nothing, and has the agent say hello again

        away.heal();

        assertBudgetIs(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCutThatHasExpiredEndsNoReading(boolean byARestore) {
        Runnable loss = prepareLoss(byARestore);
        push(20_000);
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        loss.run();
        cluster.run(5_000);
        long endMs = cluster.operator(0).expiryAfter(1_000);
        cluster.declare(
                0,
                0,
                declaration(0, 500_000).setMadeWallMs(cluster.world.nowMs()).setExpiresWallMs(endMs));
        cluster.run(5_000);
        away.heal();

        assertBudgetIs(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPlanThatWasCancelledStaysSo(boolean byARestore) {
        long startMs = cluster.world.wallMs() + 40_000;
        declare(PlannedBudgets.startingAt(startMs, declaration(0, 20_000).build()).toBuilder());
        Runnable loss = prepareLoss(byARestore);
        withdraw();
        loss.run();
        cluster.run(40_000);

        assertBudgetIs(TestCluster.BASE_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theTrailHasTheStartOnlyOfAPlanThatWasNotCancelled(boolean cancelled) throws Exception {
        long startMs = cluster.world.wallMs() + 20_000;
        declare(PlannedBudgets.startingAt(
                startMs, declaration(0, 20_000).setCall(77).setWho("a").build())
                .toBuilder());
        Runnable loss = prepareLoss(true);
        if (cancelled) {
            withdraw();
        }
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        loss.run();
        cluster.run(25_000);
        away.heal();
        assertBudgetIs(cancelled ? TestCluster.BASE_KBPS : 20_000);

        assertThat(cluster.reply(0, 0, Query.newBuilder().setDeclared(Page.getDefaultInstance()))
                        .getDeclaredList())
                .filteredOn(call -> DeclarationHistory.isStart(call.getFirst()))
                .hasSize(cancelled ? 0 : 1);
    }

    @Test
    void aCutOutlastsTheKeyThatFirstSealedIt() {
        declare(declaration(1, 20_000));

        replaceTheKeyAndLoseAll();

        assertBudgetIs(20_000);
    }

    @Test
    void soItDoesAtASiteThatWasAwayMeanwhile() {
        declare(declaration(1, 20_000));
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);

        replaceTheKeyAndLoseAll();
        away.heal();

        assertKeptUntilTrusted(20_000);
    }

    @Test
    void aRetiredKeySealsNothingAtASiteThatHasHeardOfIt() {
        DeclarationSeals leaked = new DeclarationSeals(cluster.operator(0).settings());
        replaceTheKey();

        agent.machine.kill();
        SiteSnapshot.Builder table = agent.ledger.snapshot().toBuilder();
        table.getBudgetBuilder()
                .addDeclarations(leaked.sealed(0, declaration(1, 500_000).build()));
        TestAgent thief = cluster.agent(0);
        thief.ledger = Ledger.fromSnapshot(table.build());
        cluster.await("its table's judgement", () -> thief.owns() || isRefused(thief));
        cluster.run(10_000);

        assertThat(cluster.read(0, 0, SiteView::dueBudget).getDeclarationsList())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSiteCanNeitherMakeUpNorAlterADeclarationAfterARestore(boolean altered) {
        Runnable loss = prepareLoss(true);
        declare(declaration(1, 20_000));
        agent.machine.kill();
        SiteSnapshot.Builder table = agent.ledger.snapshot().toBuilder();
        Declaration.Builder forged =
                altered ? table.getBudget().getDeclarations(0).toBuilder() : declaration(1, 20_000);
        table.getBudgetBuilder().addDeclarations(forged.setSource("forged"));
        loss.run();

        TestAgent liar = cluster.agent(0);
        liar.ledger = Ledger.fromSnapshot(table.build());
        cluster.await("the opening", liar::owns);

        assertThat(cluster.read(0, 0, SiteView::dueBudget).getDeclarationsList())
                .extracting(Declaration::getSource)
                .containsExactly("noc");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCutOutlastsARestoreThatLosesTheKeyThatSealedIt(boolean toldOfTheRetirement) {
        agent.keepsKeys = toldOfTheRetirement;
        Runnable loss = prepareLoss(true);
        replaceTheKey();
        declare(declaration(1, 20_000));
        loss.run();

        if (toldOfTheRetirement) {
            assertKeptUntilTrusted(20_000);
        }
        assertBudgetIs(20_000);
    }

    @Test
    void anUnsealedCutOutlastsTheRestoreOfAnEarlierReleasesBackup() {
        assertThat(budgetAfterAnUnsealedCutAndARestoreOf(TestCluster.firstSettings(), SiteKeys.getDefaultInstance()))
                .isEqualTo(500_000);
    }

    /** The way back is a restore, after which that release sends every site new keys. */
    @Test
    void aCutMadeAfterGoingBackOutlastsTheRestoreOfThisReleasesBackup() {
        Settings backup = Generations.backedUp(TestCluster.firstSettings());

        assertThat(budgetAfterAnUnsealedCutAndARestoreOf(
                        backup, keysOfAnEarlierRelease(cluster.world.wallMs() * 1_000)))
                .isEqualTo(500_000);
    }

    @Test
    void keysFromBeforeTheUpgradeProveNoGoingBack() {
        Settings backup = Generations.backedUp(TestCluster.firstSettings());

        assertThat(budgetAfterAnUnsealedCutAndARestoreOf(backup, keysOfAnEarlierRelease(backup.getTicketKeysVersion())))
                .isEqualTo(TestCluster.BASE_KBPS);
    }

    @Test
    void aKeyThatTheBackupKnowsAsRetiredSealsNoDeclaration() {
        DeclarationSeals leaked = new DeclarationSeals(cluster.operator(0).settings());
        replaceTheKey();

        TestAgent thief = restoreBeside(
                Generations.backedUp(cluster.operator(0).settings()),
                leaked.sealed(0, declaration(1, 500_000).build()),
                SiteKeys.getDefaultInstance());
        cluster.await("its table's judgement", () -> thief.owns() || isRefused(thief));
        cluster.run(10_000);

        assertThat(cluster.read(0, 0, SiteView::dueBudget).getDeclarationsList())
                .isEmpty();
    }

    @Test
    void norDoesItsLastingSealOnceALaterKeyIsLost() {
        agent.keepsKeys = true;
        replaceTheKey();
        Settings backup = Generations.backedUp(cluster.operator(0).settings());
        change(settings -> SettingsEdits.withTicketKeys(
                settings, List.of(settings.getTicketKeys(0), MasterKeys.generate(3, () -> 9))));
        declare(declaration(1, 20_000));

        cluster.found(Generations.restored(backup));

        assertKeptUntilTrusted(20_000);
    }

    @Test
    void aControllerThatLaggedOverAChangeOfKeysRefusesNoSiteOnceItHasCaughtUp() {
        agent.keepsKeys = true;
        var lag =
                cluster.world.network().partition(cluster.controllers.subList(2, 3), cluster.controllers.subList(0, 2));
        cluster.run(5_000);
        change(settings -> SettingsEdits.withTicketKeys(
                settings, List.of(settings.getTicketKeys(0), MasterKeys.generate(2, () -> 8))));
        replaceTheKey();
        TestAgent again = agent.restarted();
        again.keys = agent.keys;
        cluster.run(3_000);
        assertThat(again.received).anyMatch(message -> message.getError().contains("trust-retired-keys"));

        lag.heal();
        cluster.run(10_000);
        again.received.clear();
        cluster.run(5_000);

        assertThat(again.received).noneMatch(message -> message.getError().contains("trust-retired-keys"));
    }

    @Test
    void trustEndsByItself() {
        change(SettingsEdits::trustingRetiredKeys);
        cluster.run(62_000);

        assertThat(SettingsEdits.trustsRetiredKeys(cluster.operator(0).settings()))
                .isFalse();
    }

    @Test
    void aSiteThatTooOldABackupHasServedKeepsItsCutUntilRetiredKeysAreTrusted() {
        agent.keepsKeys = true;
        Runnable restoreTooOld = prepareLoss(true);
        replaceTheKey();
        Settings right =
                Generations.restored(Generations.backedUp(cluster.operator(0).settings()));
        restoreTooOld.run();
        assertKeptUntilTrusted(TestCluster.BASE_KBPS);
        assertBudgetIs(TestCluster.BASE_KBPS);
        declare(declaration(1, 20_000));

        cluster.found(right);
        cluster.run(10_000);
        assertThat(cluster.read(0, 0, SiteView::isUnreported)).isTrue();
        assertKeptUntilTrusted(20_000);
    }

    private void assertKeptUntilTrusted(long kbps) {
        agent.received.clear();
        cluster.run(10_000);
        assertThat(cluster.read(0, 0, SiteView::dueBudget).getDeclarationsList())
                .isEmpty();
        assertThat(agent.ledger.budgetKbps()).isEqualTo(kbps);
        assertThat(agent.received).anyMatch(message -> message.getError().contains("trust-retired-keys"));

        change(SettingsEdits::trustingRetiredKeys);
        assertBudgetIs(kbps);
    }

    private static boolean isRefused(TestAgent one) {
        return one.received.stream().anyMatch(message -> message.getError().contains("trust-retired-keys"));
    }

    private void change(UnaryOperator<Settings> edit) {
        cluster.await(cluster.operator(0)
                .updateSettings(edit.apply(cluster.operator(0).settings())));
        cluster.run(1_000);
    }

    private static SiteKeys keysOfAnEarlierRelease(long version) {
        Settings settings = TestCluster.firstSettings();
        SiteSettings kept = SiteSettings.newBuilder()
                .setFounding(settings.getFounding())
                .setKeysVersion(version)
                .build();
        return SiteKeys.newBuilder()
                .setVersion(version)
                .setSealed(Seals.of(kept, ViewerOverrides.getDefaultInstance(), settings))
                .build();
    }

    private long budgetAfterAnUnsealedCutAndARestoreOf(Settings backup, SiteKeys kept) {
        TestAgent upgraded = restoreBeside(backup, declaration(1, 500_000).build(), kept);
        cluster.await("the opening", upgraded::owns);

        return Budgets.effectiveKbps(cluster.read(0, 0, SiteView::dueBudget));
    }

    /** Returns the new agent, whose table also has that declaration. */
    private TestAgent restoreBeside(Settings backup, Declaration held, SiteKeys kept) {
        agent.machine.kill();
        SiteSnapshot.Builder table = agent.ledger.snapshot().toBuilder();
        table.getBudgetBuilder().addDeclarations(held);

        cluster.found(Generations.restored(backup));
        TestAgent upgraded = cluster.agent(0);
        upgraded.keys = kept;
        upgraded.ledger = Ledger.fromSnapshot(table.build());
        return upgraded;
    }

    private void replaceTheKey() {
        change(settings -> SettingsEdits.withTicketKeys(settings, List.of(MasterKeys.generate(2, () -> 8))));
    }

    private void replaceTheKeyAndLoseAll() {
        replaceTheKey();
        cluster.found(cluster.operator(0).settings()); // the shard loses all, and the directory nothing
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCutFromBeforeTheUpgradeOutlastsDisksFromBeforeIt(boolean openedSince) {
        agent.machine.kill();
        SiteSnapshot.Builder ledger = agent.ledger.snapshot().toBuilder();
        ledger.getBudgetBuilder().clearRevision();
        SiteImage.Builder image = SiteImage.newBuilder().setFormat(1).setListsDeclared(true);
        SiteImage older = image.setLedger(openedSince ? SiteSnapshot.getDefaultInstance() : ledger.build())
                .build();
        ledger.getBudgetBuilder().addDeclarations(declaration(1, 500_000));
        cluster.foundFrom(openedSince ? image.setLedger(ledger).build() : older);
        TestAgent upgraded = cluster.agent(0);
        upgraded.ledger = Ledger.fromSnapshot(ledger.build());
        cluster.await("the opening", upgraded::owns);
        if (openedSince) {
            cluster.foundFrom(older);
        }
        cluster.run(5_000);

        assertThat(List.of(upgraded.ledger.budgetKbps(), cluster.ledger(0, 0).budgetKbps()))
                .containsOnly(500_000L);
    }

    /** Returns what takes the controllers back to this moment. */
    private Runnable prepareLoss(boolean byARestore) {
        cluster.run(500);
        if (!byARestore) {
            SimDisk.Copy[] old = cluster.controllers.stream()
                    .map(machine -> machine.disk().copy())
                    .toArray(SimDisk.Copy[]::new);
            return () -> cluster.restartWith(old);
        }
        Settings.Builder backup = Generations.backedUp(TestCluster.firstSettings()).toBuilder();
        cluster.read(0, 0, SiteView::dueBudget)
                .getDeclarationsList()
                .forEach(one -> backup.addRestoredDeclarationsBuilder().setDeclaration(one));
        return () -> cluster.found(Generations.restored(backup.build()));
    }

    private void push(long kbps) {
        declare(reading(0, kbps));
    }

    private static Declaration.Builder reading(long sequence, long kbps) {
        return declaration(sequence, kbps).setSource(Budgets.readingOf("noc")).setLinkReading(true);
    }

    private void withdraw() {
        declare(declaration(0, 0).setWithdrawn(true));
    }

    private void declare(Declaration.Builder declaration) {
        cluster.run(100);
        assertThat(cluster.declare(0, 0, declaration.setMadeWallMs(cluster.world.nowMs()))
                        .getState())
                .isEqualTo(DeclarationOutcome.State.IN_FORCE);
    }

    private void assertBudgetIs(long kbps) {
        cluster.run(10_000);
        assertThat(agent.owns()).isTrue();
        assertThat(List.of(agent.ledger.budgetKbps(), cluster.ledger(0, 0).budgetKbps()))
                .containsOnly(kbps);
    }
}
