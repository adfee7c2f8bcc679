package tv.tiercast.controller.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Viewer 1 joins and is lowered for budget. Its story must keep that move, whatever follows. */
class PlacingsTest {
    private static final int FLOOD = 3000;

    private final Ledger ledger = new Ledger(0);
    private final ViewerHistory history = new ViewerHistory();
    private final ViewerEvent lowering;

    PlacingsTest() {
        commit(next().setBudget(Budgets.of(100_000)).addChanges(change(1, 4_500, Reason.REQUESTED)));
        commit(next().addChanges(change(1, 800, Reason.BUDGET)
                .setRationed(true)
                .setCeilingKbps(8_000)
                .setLossPpm(120)));
        lowering = history.story(1).get(1);
    }

    @Test
    void itOutlivesOtherViewersMovesAndARestart() {
        flood();

        assertThat(history.story(1)).containsExactly(lowering);
        assertThat(loaded(image()).story(1)).containsExactly(lowering);
    }

    @Test
    void itOutlivesTheViewersOwnRefusalsAndAssignmentsThatMoveNothing() {
        commit(next().addChanges(change(1, 800, Reason.REQUESTED)));
        for (int i = 0; i < 100; i++) {
            commit(next().addRefusals(Refusal.newBuilder().setViewer(1).setReason(Reason.BUDGET)));
        }

        assertThat(history.story(1)).hasSize(65).startsWith(lowering);
        flood();
        assertThat(loaded(image()).story(1)).containsExactly(lowering);
    }

    @Test
    void itEndsWithTheSession() {
        commit(next().addChanges(change(1, 0, Reason.LEFT).setGone(true)));
        flood();

        assertThat(history.story(1)).isEmpty();
    }

    @Test
    void aLedgerThatCameWithoutItsHistoryGivesTheMoveWithoutItsTime() {
        flood();
        ViewerHistory upgraded = loaded(image().clearPlacings());
        ViewerHistory restored = new ViewerHistory();
        restored.adopt(ledger.snapshot());

        for (ViewerHistory each : List.of(upgraded, restored)) {
            assertThat(each.story(1))
                    .extracting(ViewerEvent::getKbps, ViewerEvent::getReason, ViewerEvent::getWallMs)
                    .containsExactly(tuple(800, Reason.BUDGET, 0L));
        }
        history.adopt(ledger.snapshot());
        assertThat(history.story(1)).containsExactly(lowering);
    }

    private SavedStories.Builder image() {
        return FoldedStories.of(history, ledger.snapshot()).saved().toBuilder();
    }

    private ViewerHistory loaded(SavedStories.Builder image) {
        ViewerHistory loaded = new ViewerHistory();
        loaded.load(FoldedStories.of(image.build()), ledger.snapshot());
        return loaded;
    }

    private void flood() {
        for (int i = 0; i < FLOOD; i++) {
            commit(next().addChanges(change(2 + i % 10, 400 + i, Reason.REQUESTED)));
        }
    }

    private SiteRecord.Builder next() {
        long version = ledger.version() + 1;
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
        int[] notes = ViewerHistory.notesOn(record.build(), ledger);
        ledger.apply(record.build());
        history.add(record.build(), notes, ledger.size());
    }
}
