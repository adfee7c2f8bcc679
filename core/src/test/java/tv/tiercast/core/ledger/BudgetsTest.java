package tv.tiercast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class BudgetsTest {
    private final Budget base = Budgets.of(1000);

    @Test
    void theLowestFigureBindsAndOnlyAnOperatorCanRaiseIt() {
        Budget raised = Budgets.declare(base, declaration("a", 1, 3000).build());
        assertThat(Budgets.effectiveKbps(raised)).isEqualTo(3000);
        assertThat(Budgets.effectiveKbps(
                        Budgets.declare(raised, declaration("b", 1, 2000).build())))
                .isEqualTo(2000);
        assertThat(Budgets.effectiveKbps(Budgets.withLink(raised, OptionalLong.of(0))))
                .isZero();
        assertThat(Budgets.effectiveKbps(Budgets.declare(
                        base, declaration("m", 1, 3000).setLinkReading(true).build())))
                .isEqualTo(1000);
    }

    @Test
    void aLateDeclarationCannotUndoANewerOneOrAWithdrawal() {
        Budget declared = Budgets.declare(base, declaration("a", 5, 500).build());
        assertThat(Budgets.declare(declared, declaration("a", 4, 100).build())).isSameAs(declared);

        Budget withdrawn = Budgets.withdraw(declared, "a", 6);
        assertThat(Budgets.effectiveKbps(withdrawn)).isEqualTo(1000);
        assertThat(Budgets.declare(withdrawn, declaration("a", 5, 500).build())).isSameAs(withdrawn);
    }

    @Test
    void aDeclarationExpiresOnTime() {
        Budget declared = Budgets.declare(
                base, declaration("a", 1, 500).setExpiresWallMs(70).build());

        assertThat(Budgets.expire(declared, 69)).isSameAs(declared);
        assertThat(Budgets.effectiveKbps(Budgets.expire(declared, 70))).isEqualTo(1000);
        assertThat(Budgets.nextExpiryWallMs(Budgets.expire(declared, 70))).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void sourcesAreBoundedAndOnlyWithdrawnOnesAreForgotten() {
        Budget full = base;
        for (int source = 0; source < Budgets.MAX_SOURCES; source++) {
            full = Budgets.declare(full, declaration("s" + source, 1, 500).build());
        }
        assertThat(Budgets.hasRoomFor(full, "new")).isFalse();

        Budget next = Budgets.declare(
                Budgets.withdraw(full, "s3", 2), declaration("new", 1, 400).build());
        assertThat(next.getDeclarationsCount()).isEqualTo(Budgets.MAX_SOURCES);
        assertThat(Budgets.find(next, "s3")).isNull();
    }

    @Test
    void noDeclarationLiftsASitePastItsUplinkYetOldRecordsMeanWhatTheyDid() {
        Budget asStoredBefore =
                Budgets.declare(base, declaration("a", 1, 250_000).build());
        assertThat(Budgets.effectiveKbps(asStoredBefore)).isEqualTo(250_000);

        Budget capped = Budgets.withUplink(asStoredBefore, 1200);
        assertThat(Budgets.effectiveKbps(capped)).isEqualTo(1200);
        assertThat(Budgets.withUplink(capped, 1200)).isSameAs(capped);
        assertThat(Budgets.effectiveKbps(Budgets.withUplink(capped, 5000))).isEqualTo(5000);
        assertThat(Budgets.withUplink(capped, 300_000)).isEqualTo(asStoredBefore);
        assertThat(Budgets.withUplink(base, 1200)).isSameAs(base);
    }

    @Test
    void aWithdrawalEndsTheSourcesReadingButNeverALaterOne() {
        Declaration.Builder reading =
                declaration(Budgets.readingOf("snmp"), 1, 300).setLinkReading(true);
        Declaration withdrawal = declaration("snmp", 900, 0).setWithdrawn(true).build();
        Budget withdrawn = Budgets.take(Budgets.take(base, reading.build()), withdrawal);
        assertThat(Budgets.effectiveKbps(withdrawn)).isEqualTo(1000);
        assertThat(Budgets.find(withdrawn, "snmp")).isEqualTo(withdrawal);
        assertThat(Budgets.take(withdrawn, reading.build())).isSameAs(withdrawn);

        Budget polledAgain = Budgets.take(withdrawn, reading.setSequence(2).build());
        assertThat(Budgets.effectiveKbps(Budgets.take(polledAgain, withdrawal))).isEqualTo(300);
        assertThat(Budgets.take(base, withdrawal).getDeclarations(0).getFoundNothing())
                .isTrue();
    }

    private static Declaration.Builder declaration(String source, long sequence, long kbps) {
        return Declaration.newBuilder().setSource(source).setSequence(sequence).setKbps(kbps);
    }
}
