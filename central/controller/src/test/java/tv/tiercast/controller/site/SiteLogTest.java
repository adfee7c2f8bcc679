package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

class SiteLogTest {
    private final SiteLog log = new SiteLog(0);

    @Test
    void aSnapshotTakenLateSkipsTheEntriesThatItHolds() {
        List<LogStep> steps = List.of(join(1, 1, 400), join(2, 2, 400), join(3, 3, 400));
        log.apply(10, steps.get(0));
        log.apply(11, steps.get(1));
        SiteLog restored = new SiteLog(Formats.image(log.encode()), 0);
        log.apply(12, steps.get(2));
        for (int i = 0; i < steps.size(); i++) {
            restored.apply(10 + i, steps.get(i));
        }
        assertThat(restored.encode()).isEqualTo(log.encode());
    }

    @Test
    void aRecordOverBudgetOrOutOfOrderHasNoEffect() {
        assertThatThrownBy(() -> log.apply(1, join(1, 1, 9000))).isInstanceOf(RejectedRecordException.class);
        assertThatThrownBy(() -> log.apply(2, join(2, 1, 400))).isInstanceOf(RejectedRecordException.class);
        assertThat(log.ledger().version()).isZero();
        assertThat(log.story(1)).isEmpty();
    }

    @Test
    void recordsAreKeptUntilInstalledAndNeverWithoutBound() {
        for (int version = 1; version <= 5000; version++) {
            log.apply(version, join(version, 1, 400));
        }
        assertThat(log.recordsAfter(0)).isNull();
        assertThat(log.recordsAfter(4990)).hasSize(10);
        assertThat(log.story(1))
                .hasSize(1 + 64) // its join, and the newest
                .last()
                .extracting(ViewerEvent::getVersion)
                .isEqualTo(5000L);
        log.forgetRecordsThrough(4995);
        assertThat(log.recordsAfter(4994)).isNull();
        assertThat(log.recordsAfter(4995)).hasSize(5);
    }

    @Test
    void aRefusalKeepsItsNumbers() {
        Refusal.Builder refusal = Refusal.newBuilder()
                .setViewer(9)
                .setChannel(65_535)
                .setReason(Reason.BUDGET)
                .setNeededKbps(400)
                .setFreeKbps(30);
        log.apply(
                1,
                step(SiteRecord.newBuilder()
                        .setVersion(1)
                        .setWallMs(1_800_000_000_000L)
                        .addRefusals(refusal)));
        assertThat(log.story(9))
                .containsExactly(ViewerEvent.newBuilder()
                        .setVersion(1)
                        .setWallMs(1_800_000_000_000L)
                        .setRefused(true)
                        .setChannel(65_535)
                        .setReason(Reason.BUDGET)
                        .setKbps(400)
                        .setFreeKbps(30)
                        .build());
    }

    @Test
    void declarationsOutliveASnapshotAndAreThinnedOutOnlyOnceTheTrailHasThem() {
        SiteLog log = new SiteLog(0);
        for (int version = 1; version <= 100; version++) {
            log.apply(version, declared(version, version));
        }
        SiteLog restored = new SiteLog(Formats.image(log.encode()), 0);
        assertThat(restored.declared.all()).hasSize(100);
        restored.apply(101, declared(101, 3_600_000));
        restored.declared.forgetCopied(100);
        assertThat(restored.declared.all()).hasSize(101);
        restored.declared.forgetCopied(3_600_000);
        assertThat(restored.declared.all())
                .extracting(Declaration::getCall)
                .hasSize(16)
                .endsWith(100L, 101L);
    }

    @Test
    void aSnapshotOfTheFirstReleaseYieldsItsNewestDeclarationsAndAMarkForTheRest() {
        assertThat(fromFirstRelease(log).declared.all()).isEmpty();
        log.apply(1, declared(1, 1));
        log.apply(2, declared(2, 2));
        SiteLog restarted = new SiteLog(Formats.image(fromFirstRelease(log).encode()), 0);
        assertThat(restarted.declared.all())
                .extracting(Declaration::getCall)
                .containsExactly(2L, DeclarationHistory.GAP_CALL);
    }

    private static SiteLog fromFirstRelease(SiteLog log) {
        return new SiteLog(
                Formats.image(log.encode()).toBuilder()
                        .clearDeclared()
                        .clearListsDeclared()
                        .build(),
                5000);
    }

    private static LogStep declared(long version, long wallMs) {
        Declaration.Builder declaration = Declaration.newBuilder()
                .setSource("noc")
                .setSequence(version)
                .setCall(version)
                .setMadeWallMs(wallMs);
        return step(SiteRecord.newBuilder()
                .setVersion(version)
                .setBudget(Budgets.declare(Budgets.of(1), declaration.build())));
    }

    @Test
    void aRingKeepsItsNewestRowsInOrder() {
        RowRing ring = new RowRing();
        for (int row = 0; row < 1000; row++) {
            ring.add(100, row, 0, 0, 0);
        }
        List<Long> rows = new ArrayList<>();
        ring.forNewest(100, (a, b, c, d) -> rows.add(a));
        assertThat(rows).hasSize(100).isSorted().startsWith(900L).endsWith(999L);
        rows.clear();
        ring.forNewest(Integer.MAX_VALUE, (a, b, c, d) -> rows.add(a));
        assertThat(rows).hasSizeBetween(100, 256);
    }

    @Test
    void anUnknownFormatIsRefusedByName() {
        assertThatThrownBy(() -> Formats.steps(
                        ShardEntry.newBuilder().setFormat(3).build().toByteString()))
                .hasMessageContaining("format 3");
    }

    private static LogStep join(long version, long viewer, int kbps) {
        return step(SiteRecord.newBuilder()
                .setVersion(version)
                .setBudget(Budgets.of(1000))
                .addChanges(Change.newBuilder()
                        .setViewer(viewer)
                        .setChannel(1)
                        .setKbps(kbps)
                        .setPriority(Priority.BASIC)
                        .setDevice("tv")));
    }

    private static LogStep step(SiteRecord.Builder record) {
        return LogStep.of(record.build());
    }
}
