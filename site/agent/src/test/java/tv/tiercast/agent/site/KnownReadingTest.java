package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;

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

        Budget read = known.into(ledger.build(), known.measuredKbps());
        assertThat(read.getLinkKbps() + " " + read.getLinkMonitor()).isEqualTo("4000 far");
        assertThat(read.getHigherReadingsList())
                .extracting(MonitorReading::getMonitor)
                .containsExactly("near", "third");
    }

    /** The report would take a congested link for a sound one of which TV gets a sliver. */
    @Test
    void anInferredReadingIsNoShareOfTheWholeLink() {
        KnownReading known = new KnownReading();
        known.take(LinkCapacity.newBuilder()
                .setKbps(300)
                .setUplinkKbps(10_000)
                .setMonitor(MonitorReadings.INFERRED)
                .build());
        Budget before =
                Budget.newBuilder().setLinkKbps(9_400).setLinkShare(0.94).build();

        assertThat(known.into(before, known.measuredKbps()).hasLinkShare()).isFalse();
    }

    @Test
    void theLaterOfADisksReadingAndTheLedgersCounts() {
        assertThat(besideALedgerWithFarAt4000(
                        SavedReadings.newBuilder().addMonitor("far").addReading(at(8_000, 99))))
                .isEqualTo(4_000);
        assertThat(besideALedgerWithFarAt4000(
                        SavedReadings.newBuilder().addMonitor("far").addReading(at(8_000, 101))))
                .isEqualTo(6_000);
    }

    @Test
    void aWithdrawalEndsOnlyTheLedgersEarlierReadings() {
        assertThat(besideALedgerWithFarAt4000(SavedReadings.newBuilder().setWithdrawnWallMs(99)))
                .isEqualTo(4_000);
        assertThat(besideALedgerWithFarAt4000(SavedReadings.newBuilder().setWithdrawnWallMs(101)))
                .isEqualTo(6_000);
    }

    private static long besideALedgerWithFarAt4000(SavedReadings.Builder disk) {
        KnownReading before = new KnownReading();
        before.take(at(4_000, 100)
                .setMonitor("far")
                .setAll(SavedReadings.newBuilder().addMonitor("far").addReading(at(4_000, 100)))
                .build());
        KnownReading known = new KnownReading();
        known.take(at(6_000, 200)
                .setMonitor("near")
                .setAll(disk.addMonitor("near").addReading(at(6_000, 200)))
                .build());
        known.takeUnseen(before.into(Budget.getDefaultInstance(), 4_000));
        return known.measuredKbps();
    }

    private static LinkCapacity.Builder at(long kbps, long wallMs) {
        return LinkCapacity.newBuilder().setKbps(kbps).setChangedWallMs(wallMs);
    }
}
