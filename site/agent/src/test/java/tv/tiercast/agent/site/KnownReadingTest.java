package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;

class KnownReadingTest {
    /** A leader of 0.4.0 that withdraws a reading leaves its monitor's name in the budget. */
    @Test
    void aMonitorsNameWithoutAReadingIsNoLinkOfZero() {
        KnownReading known = new KnownReading();
        known.take(LinkCapacity.newBuilder().setKbps(9_000).build());

        known.takeUnseen(Budget.newBuilder().setLinkMonitor("gone").build());

        assertThat(known.measuredKbps()).isEqualTo(9_000);
    }
}
