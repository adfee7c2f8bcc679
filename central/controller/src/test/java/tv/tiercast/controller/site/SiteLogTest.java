package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.format.Formats;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.story.FoldedStories;
import tv.tiercast.controller.story.StoryReplay;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.ledger.Budgets;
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
        List<SiteStep> steps = List.of(join(1, 1, 400), join(2, 2, 400), join(3, 3, 400));
        log.inherit(10, steps.get(0));
        log.inherit(11, steps.get(1));
        SiteLog restored = new SiteLog(log.image(), 0);
        log.inherit(12, steps.get(2));
        for (int i = 0; i < steps.size(); i++) {
            restored.inherit(10 + i, steps.get(i));
        }
        assertThat(restored.image()).isEqualTo(log.image());
    }

    @Test
    void aRecordOverBudgetOrOutOfOrderHasNoEffect() {
        log.inherit(1, join(1, 1, 9000));
        log.inherit(2, join(2, 1, 400));
        assertThat(log.delivered().version()).isZero();
        assertThat(story(1)).isEmpty();
    }

    @Test
    void aStoryIsBounded() {
        for (int version = 1; version <= 5000; version++) {
            log.inherit(version, join(version, 1, 400));
        }
        assertThat(story(1))
                .hasSize(1 + 64) // its join, and the newest
                .last()
                .extracting(ViewerEvent::getVersion)
                .isEqualTo(5000L);
    }

    @Test
    void aRefusalKeepsItsNumbers() {
        Refusal.Builder refusal = Refusal.newBuilder()
                .setViewer(9)
                .setChannel(65_535)
                .setReason(Reason.BUDGET)
                .setNeededKbps(400)
                .setFreeKbps(30);
        log.inherit(
                1,
                step(SiteRecord.newBuilder()
                        .setVersion(1)
                        .setWallMs(1_800_000_000_000L)
                        .addRefusals(refusal)));
        assertThat(story(9))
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
            log.inherit(version, declared(version, version));
        }
        SiteLog restored = new SiteLog(log.image(), 0);
        assertThat(restored.audit.all()).hasSize(100);
        restored.inherit(101, declared(101, 3_600_000));
        restored.audit.forgetCopied(100);
        assertThat(restored.audit.all()).hasSize(101);
        restored.audit.forgetCopied(3_600_000);
        assertThat(restored.audit.all())
                .extracting(Declaration::getCall)
                .hasSize(16)
                .endsWith(100L, 101L);
    }

    @Test
    void aSnapshotOfTheFirstReleaseYieldsItsNewestDeclarationsAndAMarkForTheRest() {
        assertThat(fromFirstRelease(log).audit.all()).isEmpty();
        log.inherit(1, declared(1, 1));
        log.inherit(2, declared(2, 2));
        SiteLog restarted = new SiteLog(fromFirstRelease(log).image(), 0);
        assertThat(restarted.audit.all())
                .extracting(Declaration::getCall)
                .containsExactly(2L, DeclarationHistory.GAP_CALL);
    }

    private static SiteLog fromFirstRelease(SiteLog log) {
        return new SiteLog(
                log.image().toBuilder()
                        .clearKept()
                        .setLedger(log.keeper().chain().base().snapshot())
                        .clearDeclared()
                        .clearListsDeclared()
                        .build(),
                5000);
    }

    private static SiteStep declared(long version, long wallMs) {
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
    void anUnknownFormatIsRefusedByName() {
        assertThatThrownBy(() -> Formats.entry(
                        ShardEntry.newBuilder().setFormat(5).build().toByteString()))
                .hasMessageContaining("format 5");
    }

    private static SiteStep join(long version, long viewer, int kbps) {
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

    private static SiteStep step(SiteRecord.Builder record) {
        return SiteStep.newBuilder().setRecord(record.build().toByteString()).build();
    }

    private List<ViewerEvent> story(long viewer) {
        StoryReplay replay =
                new StoryReplay(FoldedStories.of(log.folds().stories().about(viewer)));
        assertThat(new Rebuild(log.keeper().stored(), replay).flaw()).isNull();
        return replay.history().story(viewer);
    }
}
