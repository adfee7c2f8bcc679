package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSet;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.UnheardCut;

/** A viewer joins channel 1, changes to channel 2 on 2,500 kbit/s, falls to 400 and rises to 800, in versions 1 to 4. */
class InstalledTiersTest {
    private final Ledger ledger = new Ledger(0);
    private final ViewerHistory history = new ViewerHistory();
    private final InstalledTiers tiers = new InstalledTiers();

    InstalledTiersTest() {
        commit(1, 4_500, Reason.REQUESTED);
        commit(2, 2_500, Reason.REQUESTED);
        commit(2, 400, Reason.OWN_LINK);
        commit(2, 800, Reason.OWN_LINK);
    }

    @Test
    void aRiseThatWasNeverInstalledIsNoGroundForAViewerThatAnOldDiskHasOnAnotherChannel() {
        tiers.onOwnerReplaced(3, 1);

        assertThat(bound(table(1, 1, 4_500)).getMostKbpsList()).containsExactly(400);
    }

    @Test
    void aViewerThatHasTrulyNeverHadItsChannelIsPlacedAsAnyNewcomer() {
        assertThat(bound(table(1, 1, 4_500).setWitnessed(true)).getMostKbpsList())
                .isEmpty();
    }

    @Test
    void aRiseThatWasInstalledStands() {
        tiers.onOwnerReplaced(4, 1);

        assertThat(bound(table(1, 1, 4_500)).getMostKbpsList()).containsExactly(800);
    }

    @Test
    void aRestartedControllerLearnsFromItsLogThatARiseWasInstalled() {
        tiers.onApplied(SiteRecord.newBuilder().setInstalledVersion(4).build());

        assertThat(bound(table(2, 2, 2_500)).getMostKbpsList()).containsExactly(800);
    }

    @Test
    void withNoWordOfWhatWasInstalledTheLowestTierSinceTheTableCounts() {
        tiers.onOwnerReplaced(2, 5);

        assertThat(bound(table(2, 2, 2_500)).getMostKbpsList()).containsExactly(400);
    }

    @Test
    void aCutIsUndoneOnlyOnceItHasEasedAndOnlyFromATableThatCanBeTrusted() {
        Mend.Builder mend =
                table(2, 2, 2_500).setUnheardCut(UnheardCut.newBuilder().setCutKbps(1_000));

        assertThat(bound(mend).hasUnheardCut()).isFalse();
        tiers.onOwnerReplaced(2, 1);
        assertThat(bound(mend).hasUnheardCut()).isTrue();
        assertThat(tiers.bound(mend.build(), ledger, history, 1_000).hasUnheardCut())
                .isFalse();
    }

    private Mend bound(Mend.Builder mend) {
        return tiers.bound(mend.build(), ledger, history, ledger.budgetKbps());
    }

    private static Mend.Builder table(long version, int channel, int kbps) {
        return Mend.newBuilder()
                .setTableVersion(version)
                .addViewer(9)
                .addChannel(channel)
                .addKbps(kbps);
    }

    private void commit(int channel, int kbps, Reason reason) {
        SiteRecord record = SiteRecord.newBuilder()
                .setVersion(ledger.version() + 1)
                .setBudget(Budgets.of(10_000))
                .addChanges(Change.newBuilder()
                        .setViewer(9)
                        .setChannel(channel)
                        .setKbps(kbps)
                        .setReason(reason)
                        .setPriority(Priority.BASIC))
                .build();
        ledger.apply(record);
        history.add(record, LongSet.of(), 1);
    }
}
