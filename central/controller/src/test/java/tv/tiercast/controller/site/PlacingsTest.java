package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Viewer 1 joins and is lowered for budget. Its story must keep that move, whatever follows. */
class PlacingsTest {
    private static final int FLOOD = 3000;

    private final SiteLog log = new SiteLog(0);
    private final ViewerEvent lowering;

    PlacingsTest() {
        commit(next().setBudget(Budgets.of(100_000)).addChanges(change(1, 4_500, Reason.REQUESTED)));
        commit(next().addChanges(change(1, 800, Reason.BUDGET)
                .setRationed(true)
                .setCeilingKbps(8_000)
                .setLossPpm(120)));
        lowering = log.story(1).get(1);
    }

    @Test
    void itOutlivesOtherViewersMovesAndARestart() {
        flood();

        assertThat(log.story(1)).containsExactly(lowering);
        assertThat(new SiteLog(Formats.image(log.encode()), 0).story(1)).containsExactly(lowering);
    }

    @Test
    void itOutlivesTheViewersOwnRefusalsAndAssignmentsThatMoveNothing() {
        commit(next().addChanges(change(1, 800, Reason.REQUESTED)));
        for (int i = 0; i < 100; i++) {
            commit(next().addRefusals(Refusal.newBuilder().setViewer(1).setReason(Reason.BUDGET)));
        }

        assertThat(log.story(1)).hasSize(65).startsWith(lowering);
        flood();
        assertThat(new SiteLog(Formats.image(log.encode()), 0).story(1)).containsExactly(lowering);
    }

    @Test
    void itEndsWithTheSession() {
        commit(next().addChanges(change(1, 0, Reason.LEFT).setGone(true)));
        flood();

        assertThat(log.story(1)).isEmpty();
    }

    @Test
    void aLedgerThatCameWithoutItsHistoryGivesTheMoveWithoutItsTime() {
        flood();
        SiteLog upgraded = new SiteLog(
                Formats.image(log.encode()).toBuilder().clearPlacings().build(), 0);
        SiteLog restored = new SiteLog(0);
        restored.apply(1, adoption());

        for (SiteLog each : List.of(upgraded, restored)) {
            assertThat(each.story(1))
                    .extracting(ViewerEvent::getKbps, ViewerEvent::getReason, ViewerEvent::getWallMs)
                    .containsExactly(tuple(800, Reason.BUDGET, 0L));
        }
        log.apply(Long.MAX_VALUE, adoption());
        assertThat(log.story(1)).containsExactly(lowering);
    }

    private LogStep adoption() {
        SiteRecord record = next().build();
        return new LogStep(
                SiteStep.newBuilder()
                        .setAdopted(log.ledger().snapshot())
                        .setRecord(record.toByteString())
                        .build(),
                record);
    }

    private void flood() {
        for (int i = 0; i < FLOOD; i++) {
            commit(next().addChanges(change(2 + i % 10, 400 + i, Reason.REQUESTED)));
        }
    }

    private SiteRecord.Builder next() {
        long version = log.ledger().version() + 1;
        return SiteRecord.newBuilder().setVersion(version).setWallMs(1_800_000_000_000L + version);
    }

    private static Change.Builder change(long viewer, int kbps, Reason reason) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(1)
                .setKbps(kbps)
                .setReason(reason)
                .setPriority(Priority.BASIC)
                .setDevice("tv");
    }

    private void commit(SiteRecord.Builder record) {
        log.apply(record.getVersion(), LogStep.of(record.build()));
    }
}
