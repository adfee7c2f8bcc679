package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class DeclaredTest {
    private static final Budget SITES = Budgets.withTvShare(Budgets.of(8_000), 0.8);

    private final Declared first = Declared.first(Budget.getDefaultInstance());

    @Test
    void aDeclarationAndItsExpiryEachMakeARevision() {
        Declared cut = first.declare(declaration(1, 3_000).setExpiresWallMs(500).build());
        List<Declared> revisions = List.of(first, cut, cut.expire(500));

        assertThat(revisions)
                .extracting(one -> one.limits(SITES).kbps(LinkTree.UPLINK))
                .containsExactly(8_000L, 3_000L, 8_000L);
        assertThat(revisions).extracting(Declared::revision).containsExactly(1L, 2L, 3L);
    }

    @Test
    void whatChangesNothingMakesNoRevision() {
        Declared cut = first.declare(declaration(2, 3_000).setExpiresWallMs(500).build());

        assertThat(cut.declare(declaration(1, 9_000).build()).expire(499)).isSameAs(cut);
    }

    @Test
    void aPushedReadingCountsWithTheShareThatTheSiteHas() {
        Declared read = first.declare(
                declaration(1, 1_000).setLinkReading(true).setUplinkKbps(5_000).build());

        assertThat(read.limits(SITES).kbps(LinkTree.UPLINK)).isEqualTo(4_000);
        assertThat(Budgets.effectiveKbps(read.into(SITES))).isEqualTo(4_000);
    }

    @Test
    void aLedgerKeepsItsOwnReadingAndTakesOnlyAHigherRevision() {
        Declared cut = first.declare(declaration(1, 3_000).build());

        Budget taken = cut.into(SITES.toBuilder().setLinkKbps(2_000).build());

        assertThat(Budgets.effectiveKbps(taken)).isEqualTo(2_000);
        assertThat(taken.getDeclarationsList()).isEqualTo(cut.message().getDeclarationsList());
        assertThat(first.into(taken)).isSameAs(taken);
    }

    @Test
    void aLedgerOfTheLastReleaseGivesItsDeclarationsButNotItsUplink() {
        Declaration lifting = declaration(1, 30_000).build();
        Budget stored = Budgets.withUplink(Budgets.declare(SITES, lifting), 10_000);

        assertThat(Declared.first(stored).message().getDeclarationsList()).containsExactly(lifting);
    }

    private static Declaration.Builder declaration(long sequence, long kbps) {
        return Declaration.newBuilder().setSource("noc").setSequence(sequence).setKbps(kbps);
    }
}
