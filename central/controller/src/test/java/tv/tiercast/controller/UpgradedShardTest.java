package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.TestCluster.declaration;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.simulator.Machine;

/** Controllers that planned come back as keepers, on the same disks. */
class UpgradedShardTest {
    private final TestCluster cluster = new TestCluster(3, Planning.AT_CONTROLLERS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLedgerItsStoriesAndItsDeclarationsGoOn(boolean fromASnapshot) throws Exception {
        TestAgent before = cluster.audience(0, 20);
        cluster.declare(0, 0, declaration(1, 9_000).setCall(5));
        int at = fromASnapshot ? 3 : 1;
        if (fromASnapshot) {
            cluster.replace(0);
        }
        before.machine.kill();
        cluster.declare(1, 0, declaration(2, 8_000).setCall(6));
        SiteSnapshot logged = cluster.ledger(1, 0).snapshot();
        cluster.run(500);

        cluster.controllers.forEach(Machine::kill);
        cluster.planning = Planning.AT_SITES;
        IntStream.range(0, cluster.controllers.size()).forEach(cluster::start);
        cluster.await("the restart", () -> cluster.isReady(at));
        cluster.run(500);
        List<Machine> others = cluster.controllers.stream()
                .filter(other -> !other.equals(cluster.controllers.get(at)))
                .toList();
        others.forEach(Machine::pause);
        assertThat(cluster.ledger(at, 0).snapshot()).isEqualTo(logged);
        assertThat(cluster.state(at, 0).getUnheard())
                .as("that log does not say what was delivered")
                .isTrue();
        assertThat(cluster.<Collection<Declaration>>read(at, 0, SiteView::declared))
                .extracting(Declaration::getCall)
                .containsExactly(5L, 6L);
        assertThat(cluster.<List<ViewerEvent>>read(at, 0, site -> site.story(7)))
                .extracting(ViewerEvent::getReason)
                .startsWith(Reason.REQUESTED, Reason.BUDGET);
        others.forEach(Machine::resume);

        cluster.run(2_000);
        TestAgent after = cluster.agent(0);
        after.ledger = before.ledger;
        after.standby = true;
        cluster.run(900);
        assertThat(after.owns()).as("with no wait for the old owner's silence").isTrue();
        assertThat(after.ledger.size()).isEqualTo(20);
        assertThat(after.ledger.budgetKbps()).isEqualTo(8_000);
    }
}
