package tv.tiercast.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.simulator.Machine;

/** Homes 1 to 3 are behind one port, and each is known by its box's address, which is its number. */
class AccessNodeTest {
    private static final String NODE = "olt";

    private final RelayRig rig = new RelayRig();
    private final ScriptedAgent agent = rig.agent;
    private Machine first;

    @BeforeEach
    void start() {
        for (int home = 1; home <= 3; home++) {
            rig.addRow(home, NODE + "/home" + home, Priority.STANDARD);
            rig.rows.getRowsBuilder(home - 1).setAddress(home).setLineKbps(home == 3 ? 0 : 10_000 * home);
        }
        first = rig.startRelay("first");
    }

    @Test
    void eachHomeIsAViewerWithItsOwnLineAndOneStreamServesAllOnAChannel() {
        rig.join(NODE, 1, 1);
        rig.join(NODE, 2, 1);
        rig.join(NODE, 3, 2);
        rig.join(NODE, 4, 3);
        rig.run(100_000);
        assertThat(agent.requests).containsExactlyInAnyOrder("1:1", "2:1", "3:2");
        assertThat(rig.seenOn(NODE)).containsExactly(1, 2);
        assertThat(agent.reports.get(1L).getBandwidthKbps()).isEqualTo(10_000);
        assertThat(agent.reports.get(2L).getBandwidthKbps()).isEqualTo(20_000);
        assertThat(agent.reports.get(3L).getBandwidthKbps()).isGreaterThan(100_000);
    }

    @Test
    void aStreamOutlastsTheHomeThatOpenedItAndEndsWithTheLast() {
        rig.join(NODE, 1, 1);
        rig.join(NODE, 2, 1);
        rig.run(1_000);
        rig.leave(NODE, 1, 1);
        for (int tenth = 0; tenth < 40; tenth++) {
            rig.run(100);
            assertThat(rig.seenOn(NODE)).containsExactly(1);
        }
        assertThat(agent.requests).endsWith("1:0");
        assertThat(rig.streamsOpened).isEqualTo(1);

        rig.leave(NODE, 2, 1);
        rig.run(1_500);
        assertThat(rig.seenOn(NODE)).isEmpty();
    }

    @Test
    void theHomesShareTheirQueries() {
        IntStream.rangeClosed(1, 3).forEach(home -> rig.join(NODE, home, 1));
        rig.run(65_000);
        assertThat(rig.queries).isEqualTo(5);

        rig.leave(NODE, 1, 1);
        rig.leave(NODE, 2, 1);
        rig.run(50);
        assertThat(rig.queries).isEqualTo(6);
        rig.run(5_000);
        assertThat(rig.queries).isBetween(8, 9);
        assertThat(rig.seenOn(NODE)).containsExactly(1);
    }

    @Test
    void theStreamGoesOnWhileAnyOfItsHomesHasAPicture() {
        rig.join(NODE, 1, 1);
        rig.join(NODE, 2, 1);
        rig.run(1_000);
        agent.move(1, 0);
        rig.run(1_000);
        assertThat(rig.seenOn(NODE)).containsExactly(1);
        agent.move(2, 0);
        rig.run(1_000);
        assertThat(rig.seenOn(NODE)).containsExactly(RelayRig.SLATE);
    }

    @Test
    void theNextRelayGoesOnWithEachHomesSession() {
        rig.startRelay("second");
        rig.join(NODE, 1, 1);
        rig.join(NODE, 2, 1);
        rig.run(2_000);
        first.kill();
        rig.serving = "second";
        rig.run(500);
        assertThat(rig.seenOn(NODE)).containsExactly(1);
        rig.run(30_000);
        assertThat(rig.seenOn(NODE)).containsExactly(1);
        assertThat(agent.requests).containsExactlyInAnyOrder("1:1", "2:1");
    }
}
