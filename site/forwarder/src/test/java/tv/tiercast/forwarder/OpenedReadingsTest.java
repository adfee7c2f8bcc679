package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;

class OpenedReadingsTest {
    /** These are the calls that a reloaded site makes for an opening, though its disk has lost nothing. */
    @Test
    void anOpeningKeepsASilentMonitorsHigherReading() {
        Budget budget = Budget.newBuilder()
                .setBaseKbps(100_000)
                .setLinkKbps(5_000)
                .setLinkMonitor("a")
                .addHigherReadings(MonitorReading.newBuilder().setMonitor("b").setKbps(8_000))
                .build();
        SavedReadings disk = SavedReadings.newBuilder()
                .setChangedWallMs(1)
                .addMonitor("a")
                .addReading(LinkCapacity.newBuilder().setKbps(5_000))
                .addMonitor("b")
                .addReading(LinkCapacity.newBuilder().setKbps(8_000))
                .build();
        SiteReadings readings = new SiteReadings(disk, budget);
        assertThat(readings.monitors(false)).contains("a", "b");

        readings.onRestored(budget, 2_048, false);
        readings.onTable(budget);

        assertThat(readings.monitors(false)).contains("a", "b");
    }
}
