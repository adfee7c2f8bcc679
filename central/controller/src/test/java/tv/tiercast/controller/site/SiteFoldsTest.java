package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.testing.OpenBug;

class SiteFoldsTest {
    private final List<Runnable> stuck = new ArrayList<>();
    private final ChainKeeper keeper = new ChainKeeper(new Ledger(0));
    private final SiteFolds folds = new SiteFolds(keeper, SiteImage.getDefaultInstance());
    private final Ledger ledger;

    SiteFoldsTest() {
        SiteGrant grant = keeper.claim(
                SiteClaim.newBuilder()
                        .setOwner(Owner.newBuilder().setClockId(1))
                        .build(),
                0);
        SiteSnapshot opening = SiteSnapshot.newBuilder()
                .setVersion(grant.getFirstVersion())
                .setOwner(grant.getOwner())
                .setBudget(Budgets.of(1_000))
                .build();
        ledger = Ledger.fromSnapshot(opening);
        deliver(Steps.of(opening));
    }

    @Test
    void aSiteStaysBoundedAndWholeWhileTheFoldingThreadIsStuck() {
        for (int i = 0; i < 20_000; i++) {
            SiteRecord record = SiteRecord.newBuilder()
                    .setParent(ledger.version())
                    .setVersion(ledger.version() + 1)
                    .addChanges(Change.newBuilder()
                            .setViewer(1 + i % 50)
                            .setChannel(1 + i % 7)
                            .setKbps(100)
                            .setPriority(Priority.BASIC)
                            .setDevice("tv"))
                    .build();
            ledger.apply(record);
            deliver(Steps.of(record));
            assertThat(folds.keepWithinBound(1)).isNull();
            assertThat(folds.tick(stuck::add, i, 1)).isNull();
            assertThat(keeper.unfoldedBytes()).isLessThanOrEqualTo(256 << 10);
        }
        assertThat(stuck).hasSizeGreaterThan(2);

        stuck.forEach(Runnable::run);

        assertThat(folds.tick(stuck::add, 20_000, 1)).isNull();
        assertThat(keeper.chain().base().snapshot()).isEqualTo(ledger.snapshot());
    }

    @Test
    void aFoldThatFailsMakesTheOwnerOpenItsSiteAgain() {
        SavedStories cutShort = SavedStories.newBuilder()
                .setPlacings(ByteString.copyFrom(new byte[] {1}))
                .build();
        ledger.apply(SiteRecord.newBuilder()
                .setVersion(ledger.version() + 1)
                .addChanges(Change.newBuilder()
                        .setViewer(1)
                        .setChannel(1)
                        .setKbps(100)
                        .setPriority(Priority.BASIC)
                        .setDevice("tv"))
                .build());
        keeper.endFold(0, ledger.snapshot().toByteString());
        SiteFolds damaged = new SiteFolds(
                keeper, SiteImage.newBuilder().setStories(cutShort).build());

        assertThat(damaged.tick(Runnable::run, 0, 1)).isNull();
        OpenBug.breaks(
                "A quiet site is folded only after five minutes or more, and only a fold finds a flaw.",
                () -> assertThat(damaged.tick(Runnable::run, 60_000, 1)).isNotNull());
        assertThat(damaged.tick(Runnable::run, 400_000, 1)).isNotNull();

        assertThat(damaged.isFlawed()).isTrue();
        assertThat(keeper.chain().base().snapshot()).isEqualTo(ledger.snapshot());
    }

    private void deliver(ChainStep step) {
        keeper.append(
                SiteAppend.newBuilder()
                        .setEpoch(1)
                        .setClockId(1)
                        .addSteps(SiteFacts.of(ledger).countedIn(step).toByteString())
                        .setDeliveredVersion(ledger.version())
                        .build(),
                (delivered, lateWallMs, before) -> folds.onDelivered(delivered));
    }
}
