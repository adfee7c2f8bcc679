package tv.tiercast.forwarder;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;

/** A forwarder that finds an earlier one's inferred reading in its table. */
class InferredReadingTest {
    private final ForwarderRig rig = new ForwarderRig(1);
    private ForwarderRig.Peer agent;

    @BeforeEach
    void restartUnderAnInferredReading() {
        agent = rig.connect(Role.AGENT, "0");
        agent.open(0);
        agent.install(ForwarderRig.install(1)
                .setSnapshot(SiteSnapshot.newBuilder()
                        .setVersion(5)
                        .setBudget(Budgets.of(10_000).toBuilder()
                                .setLinkKbps(1_000)
                                .setLinkMonitor(MonitorReadings.INFERRED))));
        rig.world.runFor(ofSeconds(2));
        rig.restart();
        rig.world.runFor(ofSeconds(1));
        agent = rig.connect(Role.AGENT, "0");
    }

    @Test
    void itIsOnlyAssumedAndIsProbedAwayLikeAnyOther() {
        LinkCapacity found = agent.open(0).getCapacity();
        assertThat(found.getKbps()).isEqualTo(1_000);
        assertThat(found.getAssumed()).isTrue();

        rig.world.runFor(ofSeconds(13));
        assertThat(alarms()).containsExactly("uplink_congested");

        rig.world.runFor(ofSeconds(30));
        agent = rig.connect(Role.AGENT, "0");
        assertThat(agent.open(0).getCapacity().hasKbps()).isFalse();
        rig.world.runFor(ofSeconds(2));
        assertThat(alarms()).isEmpty();
    }

    @Test
    void itDoesNotShutOutTheForwardersOwnReadingAsAMonitorWould() {
        agent.open(0);
        rig.node.onOwnReading(0, LinkCapacity.newBuilder().setKbps(300).build());
        rig.world.runFor(ofSeconds(11));

        assertThat(told().getKbps()).isEqualTo(300);
    }

    private LinkCapacity told() {
        return agent.last(ForwarderEvent::hasCapacity, ForwarderEvent::getCapacity);
    }

    private List<String> alarms() {
        return agent
                .last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                .getVitals()
                .getConcernsList()
                .stream()
                .map(Concern::getName)
                .toList();
    }
}
