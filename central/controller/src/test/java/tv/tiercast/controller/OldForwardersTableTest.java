package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.ledger.Ledger;

/** A site has moved to another agent and forwarder, where viewer 2 has joined. The old pair is first back after a restore. */
class OldForwardersTableTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent old = cluster.audience(0, 1);
    private final TestAgent owner = cluster.agent(0);

    @BeforeEach
    void move() {
        owner.address = "elsewhere:1";
        owner.ledger = new Ledger(old.ledger);
        cluster.await("the move", owner::owns);
        owner.request(2, 1);
        cluster.await("the join", () -> owner.ledger.contains(2));
        owner.standby = true;
        cluster.run(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anOldAgentThatHasRestartedLeavesTheSiteToItsOwner(int restores) throws IOException {
        TestAgent restarted = restoreWithoutTheOwner(restores);
        restarted.standby = true;
        cluster.run(8_000);
        assertThat(restarted.owns()).isFalse();
        assertThat(SiteOrigins.isUnheard(cluster.operator(0).settings(), 0)).isTrue();

        cluster.world.network().healAll();
        cluster.await("the owner's report", () -> !cluster.read(0, 0, SiteView::isUnreported));
        assertThat(owner.owns()).isTrue();
        assertThat(cluster.read(0, 0, view -> TestCluster.rebuilt(view).base()).contains(2))
                .isTrue();
    }

    @Test
    void unlessItIsToldToTakeOver() throws IOException {
        TestAgent restarted = restoreWithoutTheOwner(1);
        cluster.run(8_000);

        assertThat(restarted.owns()).isTrue();
    }

    @Test
    void theOwnerItselfMayComeBackWithAnOldTable() throws IOException {
        TestAgent restarted = restoreWithoutTheOwner(1);
        restarted.standby = true;
        restarted.address = owner.address;
        cluster.run(8_000);

        assertThat(restarted.owns()).isTrue();
    }

    @Test
    void aMachineThatReplacedADeadOneAfterARestoreKeepsTheSiteThroughTheNext() throws IOException {
        Settings backup = backUp();
        TestAgent replacement = replaceBothAfterARestoreOf(backup);

        cluster.found(Generations.restored(backup));
        TestAgent restarted = replacement.restarted();
        restarted.standby = true;
        cluster.run(25_000);

        assertThat(restarted.owns()).isTrue();
    }

    @Test
    void andTheDeadOneDoesNotGetItBackThoughItsEpochIsHigher() throws IOException {
        replaceBothAfterARestoreOf(backUp()).machine.kill();

        cluster.found(Generations.restored(backUp()));
        TestAgent revived = owner.restarted();
        revived.standby = true;
        cluster.run(25_000);

        assertThat(revived.owns()).isFalse();
    }

    @Test
    void epochsGoOnRisingThoughOnlyViewersKnowTheLast() throws IOException {
        Settings backup = backUp();
        for (int restores = 0; restores < 2; restores++) {
            long lost = cluster.read(0, 0, SiteView::owner).getEpoch();
            replaceBothAfterARestoreOf(backup).machine.kill();

            assertThat(cluster.read(0, 0, SiteView::owner).getEpoch()).isGreaterThan(lost);
        }
    }

    private TestAgent replaceBothAfterARestoreOf(Settings backup) {
        old.machine.kill();
        owner.machine.kill();
        cluster.found(Generations.restored(backup));
        TestAgent replacement = cluster.agent(0);
        replacement.address = "replacement:1";
        replacement.standby = true;
        cluster.await("the opening", replacement::owns);
        cluster.await("the report", () -> !cluster.read(0, 0, SiteView::isUnreported));
        return replacement;
    }

    private Settings backUp() throws IOException {
        Query.Builder query = Query.newBuilder();
        query.getDeclarationsBuilder();
        return cluster.operator(0).settings().toBuilder()
                .addAllRestoredOpeners(cluster.reply(0, 0, query).getOpenersList())
                .build();
    }

    /** Each restore is of a new backup. Returns the old agent, started anew. */
    private TestAgent restoreWithoutTheOwner(int restores) throws IOException {
        old.machine.kill();
        cluster.world.network().partition(List.of(owner.machine), cluster.controllers);
        for (int done = 0; done < restores; done++) {
            cluster.found(Generations.restored(backUp()));
        }
        return old.restarted();
    }
}
