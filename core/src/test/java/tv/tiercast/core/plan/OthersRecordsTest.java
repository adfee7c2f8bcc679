package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Records that the planner did not write. One that it has to catch up with makes it due at once. */
class OthersRecordsTest {
    private final TestSite site = shortSiteAtRest();

    @Test
    void aRefusalForOverloadCostsNoReview() {
        site.ledger.apply(nextRecord()
                .setThroughSeq(site.ledger.throughSeq() + 1)
                .addRefusals(Refusal.newBuilder().setViewer(9).setChannel(7).setReason(Reason.OVERLOAD))
                .build());

        assertThat(dueAtMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void norDoEmptyRecordsOnACopyOfTheLedger() {
        site.ledger.apply(nextRecord().build());
        site.ledger = new Ledger(site.ledger);
        site.ledger.apply(nextRecord().build());

        assertThat(dueAtMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aMoveDoesThoughItLeavesTheLoadAsItWas() {
        int slot = site.ledger.slotOf(1);
        site.ledger.apply(nextRecord()
                .addChanges(Change.newBuilder()
                        .setViewer(3)
                        .setChannel(1)
                        .setKbps(site.ledger.kbps(slot))
                        .setAddress(site.ledger.address(slot))
                        .setReason(Reason.RECOVERY))
                .build());

        assertThat(dueAtMs()).isZero();
    }

    @Test
    void soDoesAnEmptyRecordInPlaceOfThePlannersOwn() {
        assertThat(site.plan(Work.of(List.of(site.request(3, 1, "tv", BASIC, TestSite.FAST))))
                        .getChangesList())
                .as("a change between two groups that both stay open")
                .hasSize(1);
        site.ledger.apply(nextRecord().build());

        assertThat(dueAtMs()).isZero();
    }

    private static TestSite shortSiteAtRest() {
        TestSite site = new TestSite(Lineup.builtIn(), 5_000);
        site.join(1, 1, PREMIUM, LinkState.NO_CEILING);
        site.join(2, 4, BASIC, LinkState.NO_CEILING);
        site.join(3, 4, BASIC, LinkState.NO_CEILING);
        site.run(60_000);
        return site;
    }

    private SiteRecord.Builder nextRecord() {
        return SiteRecord.newBuilder().setSite(site.ledger.site()).setVersion(site.ledger.version() + 1);
    }

    private long dueAtMs() {
        return site.planner.dueAtMs(site.ledger, site.lineup, site.measurements);
    }
}
