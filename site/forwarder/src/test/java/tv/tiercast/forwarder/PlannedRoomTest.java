package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** A move waits for a key frame only while the data plane has room for the group that it leaves. */
class PlannedRoomTest {
    private static final long START_MS = 100_000;

    private final Fanout fanout = new Fanout(new Ledger(0), new ByteCounters(), 0);
    private final Budget planned =
            Budgets.take(Budgets.of(10_000), PlannedBudgets.startingAt(START_MS, declared("works", 3_000)));

    @Test
    void theRoomShrinksOnlyAtTheStart() {
        assertThat(roomKbpsUnder(PlannedBudgets.at(START_MS - 1, planned))).isEqualTo(10_000);
        assertThat(fanout.ledger().budgetKbps()).isEqualTo(3_000);
        assertThat(fanout.spareKbps(0)).as("what relays may fetch in").isEqualTo(3_000);
        assertThat(roomKbpsUnder(PlannedBudgets.at(START_MS, planned))).isEqualTo(3_000);
    }

    @Test
    void aSuddenCutMeanwhileShrinksItAtOnce() {
        Budget fitting = PlannedBudgets.at(START_MS - 1, planned);

        assertThat(roomKbpsUnder(Budgets.take(fitting, declared("noc", 5_000)))).isEqualTo(5_000);
        fanout.setCapacity(OptionalLong.of(4_000), Map.of(), 0);
        assertThat(fanout.roomKbps()).isEqualTo(4_000);
    }

    @Test
    void itsViewersGetHandoffsWhichEndAtTheStart() {
        fanout.apply(List.of(ForwarderRig.record(0, 1, 10_000, ForwarderRig.place(1, 1, 6_000, Reason.RECOVERY))), 0);
        Ledger lowered = Ledger.fromSnapshot(fanout.ledger().snapshot());
        lowered.apply(ForwarderRig.record(0, 2, 0, ForwarderRig.place(1, 1, 3_000, Reason.BUDGET)).toBuilder()
                .setBudget(PlannedBudgets.at(START_MS - 1, planned))
                .build());

        fanout.fallBack(lowered, 0);

        assertThat(fanout.loadKbps()).isEqualTo(9_000);
        assertThat(fanout.spareKbps(0)).isZero();
        assertThat(roomKbpsUnder(PlannedBudgets.at(START_MS, planned))).isEqualTo(fanout.loadKbps());
    }

    private long roomKbpsUnder(Budget budget) {
        fanout.apply(
                List.of(SiteRecord.newBuilder()
                        .setVersion(fanout.ledger().version() + 1)
                        .setBudget(budget)
                        .build()),
                0);
        return fanout.roomKbps();
    }

    private static Declaration declared(String source, long kbps) {
        return Declaration.newBuilder()
                .setSource(source)
                .setSequence(1)
                .setKbps(kbps)
                .build();
    }
}
