package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.BASE_KBPS;
import static tv.tiercast.controller.TestCluster.declaration;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Declaration;

/** A cut that starts in 30 s, and lasts for 10. */
class PlannedCutTest {
    private static final long CUT_KBPS = 20_000;

    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 10);
    private final long startMs = cluster.world.wallMs() + 30_000;

    @ParameterizedTest
    @CsvSource({"0, 3600", "1, 3600", "2, 3600", "0, 20", "1, 20", "2, 20", "0, -3600", "1, -3600", "2, -3600"})
    void oneWrongClockNeitherStartsItNorHoldsItUp(int controller, int offsetS) {
        plan();
        cluster.controllers.get(controller).setWallOffset(Duration.ofSeconds(offsetS));

        assertThat(budgetKbpsAt(-15_100)).isEqualTo(BASE_KBPS);
        assertThat(budgetKbpsAt(-14_000)).isEqualTo(CUT_KBPS);
        assertThat(budgetKbpsAt(-100)).isEqualTo(CUT_KBPS);
        assertThat(PlannedBudgets.untilStartKbps(agent.ledger)).isEqualTo(BASE_KBPS);
        assertThat(budgetKbpsAt(1_000)).isEqualTo(CUT_KBPS).isEqualTo(PlannedBudgets.untilStartKbps(agent.ledger));
        assertThat(budgetKbpsAt(9_900)).isEqualTo(CUT_KBPS);
        assertThat(budgetKbpsAt(11_000)).isEqualTo(BASE_KBPS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void norDoesAFastClockStartItWhileAControllerIsDown(int fast) {
        plan();
        cluster.controllers.get((fast + 1) % 3).kill();
        cluster.controllers.get(fast).setWallOffset(Duration.ofSeconds(20));
        agent.machine.setWallOffset(Duration.ofSeconds(20));

        assertThat(budgetKbpsAt(-15_100)).isEqualTo(BASE_KBPS);
        assertThat(budgetKbpsAt(-14_000)).isEqualTo(CUT_KBPS);
    }

    @Test
    void aSiteThatIsCutOffKeepsWhatItHasAndFitsOnItsReturn() {
        plan();
        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);

        assertThat(budgetKbpsAt(1_000)).isEqualTo(BASE_KBPS);
        assertThat(cluster.read(0, 0, SiteView::contact).budgetPending()).isTrue();
        away.heal();
        assertThat(budgetKbpsAt(8_000)).isEqualTo(CUT_KBPS);
    }

    @Test
    void theSiteHandsItBackToControllersThatHaveLostIt() {
        plan();
        cluster.found(cluster.operator(0).settings());

        assertThat(budgetKbpsAt(-15_100)).isEqualTo(BASE_KBPS);
        assertThat(budgetKbpsAt(-14_000)).isEqualTo(CUT_KBPS);
    }

    @ParameterizedTest
    @ValueSource(longs = {BASE_KBPS / 10, BASE_KBPS * 10})
    void aShareIsOfTheUplinkThatTheSiteHasAtItsStart(long uplinkKbps) {
        Declaration half = declaration(1, BASE_KBPS / 2).setShare(0.5).build();
        cluster.declare(0, 0, PlannedBudgets.startingAt(startMs, half).toBuilder());
        cluster.configure(
                network -> network.setSites(0, TestCluster.site(0).toBuilder().setUplinkKbps(uplinkKbps)));

        assertThat(budgetKbpsAt(1_000)).isEqualTo(uplinkKbps / 2);
    }

    @Test
    void aRestoreDoesNotStartAShareUnderTheBackupsUplink() {
        agent.keepsKeys = true;
        Declaration half = declaration(1, BASE_KBPS / 2).setShare(0.5).build();
        cluster.declare(0, 0, PlannedBudgets.startingAt(startMs, half).toBuilder());
        Settings.Builder backup = Generations.backedUp(cluster.operator(0).settings()).toBuilder();
        backup.addRestoredDeclarationsBuilder()
                .setDeclaration(cluster.read(0, 0, SiteView::dueBudget).getDeclarations(0));
        cluster.configure(
                network -> network.setSites(0, TestCluster.site(0).toBuilder().setUplinkKbps(10 * BASE_KBPS)));
        assertThat(budgetKbpsAt(1_000)).isEqualTo(5 * BASE_KBPS);

        var away = cluster.world.network().partition(List.of(agent.machine), cluster.controllers);
        cluster.found(Generations.restored(backup.build()));
        cluster.run(5_000);
        away.heal();

        assertThat(budgetKbpsAt(30_000)).isEqualTo(5 * BASE_KBPS);
        assertThat(cluster.read(0, 0, SiteView::isUnreported)).isFalse();
    }

    private void plan() {
        Declaration cut = declaration(1, CUT_KBPS).setLastsMs(10_000).build();
        cluster.declare(0, 0, PlannedBudgets.startingAt(startMs, cut).toBuilder());
    }

    private long budgetKbpsAt(long afterStartMs) {
        cluster.run(startMs + afterStartMs - cluster.world.wallMs());
        return agent.ledger.budgetKbps();
    }
}
