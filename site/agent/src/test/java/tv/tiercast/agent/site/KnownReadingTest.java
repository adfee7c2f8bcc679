package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;
import tv.tiercast.protocol.site.Digest;

class KnownReadingTest {
    /** A leader of 0.4.0 that withdraws a reading leaves its monitor's name in the budget. */
    @Test
    void aMonitorsNameWithoutAReadingIsNoLinkOfZero() {
        KnownReading known = new KnownReading();
        known.take(LinkCapacity.newBuilder().setKbps(9_000).build());

        known.takeUnseen(Budget.newBuilder().setLinkMonitor("gone").build());

        assertThat(known.measuredKbps()).isEqualTo(9_000);
    }

    @Test
    void aSecondStoppedMonitorBindsWhenTheFirstReturnsBeforeTheForwarderHasTheLedger() {
        KnownReading known = new KnownReading();
        LinkCapacity.Builder near = LinkCapacity.newBuilder().setKbps(9_000).setMonitor("near");
        near.getAllBuilder().addMonitor("near").addReadingBuilder().setKbps(9_000);
        known.take(near.build());
        Budget.Builder ledger = Budget.newBuilder().setLinkKbps(2_000).setLinkMonitor("near");
        ledger.addHigherReadingsBuilder().setMonitor("far").setKbps(4_000);
        ledger.addHigherReadingsBuilder().setMonitor("third").setKbps(6_000);
        known.takeUnseen(ledger.build());

        Digest.Builder digest = Digest.newBuilder();
        known.describeIn(digest, known.measuredKbps());
        assertThat(digest.getLinkCapacityKbps() + " " + digest.getLinkMonitor()).isEqualTo("4000 far");
        assertThat(digest.getHigherReadingsList())
                .extracting(MonitorReading::getMonitor)
                .containsExactly("near", "third");
    }
}
