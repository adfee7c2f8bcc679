package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.TableReading;

/** What of the monitors' readings an owner puts in its site's budget. */
class ReadingsInBudgetTest {
    private Budget budget = Budgets.of(1_000_000);

    @Test
    void takesAReadingFromTheForwardersDiskOnlyOverTheOneThatItFollowed() {
        hear(LinkCapacity.newBuilder().setKbps(9000));
        hear(LinkCapacity.newBuilder().setAssumed(true).setKbps(3000));
        assertThat(budget.getLinkKbps()).isEqualTo(9000);
        hear(LinkCapacity.newBuilder()
                .setAssumed(true)
                .setReplaces(TableReading.newBuilder().setKbps(3000)));
        assertThat(budget.getLinkKbps()).isEqualTo(9000);

        hear(LinkCapacity.newBuilder()
                .setAssumed(true)
                .setReplaces(TableReading.newBuilder().setKbps(9000)));
        assertThat(budget.hasLinkKbps()).isFalse();
    }

    @Test
    void keepsTheOtherMonitorsReadingsButNotEachWobble() {
        LinkCapacity.Builder near = LinkCapacity.newBuilder().setKbps(9000).setMonitor("near");
        near.getAllBuilder().addMonitor("near").addReadingBuilder().setKbps(9000);
        for (long[] saidAndKept :
                new long[][] {{20_000, 20_000}, {20_500, 20_000}, {19_900, 19_900}, {30_000, 30_000}}) {
            LinkCapacity.Builder both = near.clone();
            both.getAllBuilder().addMonitor("far").addReadingBuilder().setKbps(saidAndKept[0]);
            hear(both);
            assertThat(budget.getHigherReadings(0).getKbps()).isEqualTo(saidAndKept[1]);
        }
        hear(near);
        assertThat(budget.getHigherReadingsList()).isEmpty();
    }

    @Test
    void notesWhoseReadingItHas() {
        for (String name : new String[] {"near", "far"}) {
            hear(LinkCapacity.newBuilder().setKbps(9000).setMonitor(name));
            assertThat(budget.getLinkMonitor()).isEqualTo(name);
        }
        hear(LinkCapacity.newBuilder());
        assertThat(budget.getLinkMonitor()).isEmpty();
    }

    /** As a new agent would. */
    private void hear(LinkCapacity.Builder reading) {
        KnownReading known = new KnownReading();
        known.take(reading.build());
        budget = known.into(budget, known.measuredKbps());
    }
}
