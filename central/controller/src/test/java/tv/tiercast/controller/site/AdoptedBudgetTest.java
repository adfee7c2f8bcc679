package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class AdoptedBudgetTest {
    private static final long BASE_KBPS = 1_000;

    @Test
    void aWithdrawalSinceTheLossEndsWhateverTheSiteHoldsOfItsSource() {
        Budget sites = Budgets.take(Budgets.of(BASE_KBPS), made("noc", 7, 20).build());
        Declaration.Builder withdrawal = made("noc", 2, 30).setWithdrawn(true).setBorrowed(1);
        Budget adopted = AdoptedBudget.of(sites, List.of(withdrawal.build()));
        assertThat(Budgets.effectiveKbps(adopted)).isEqualTo(BASE_KBPS);
        assertThat(Budgets.effectiveKbps(
                        Budgets.take(adopted, made("noc", 8, 40).build())))
                .as("the source's own next one")
                .isEqualTo(3);

        assertThat(AdoptedBudget.of(sites, List.of(withdrawal.setMadeWallMs(10).build())))
                .as("one from before the site's declaration")
                .isEqualTo(sites);
    }

    @Test
    void aSourceThatTheSiteHasForgottenStaysEndedButOneThatItNeverHeardOfIsAdded() {
        Declaration ended = made("first", 1, 10).build();
        Budget sites = Budgets.withdraw(Budgets.take(Budgets.of(BASE_KBPS), ended), "first", 2);
        long laterMs = TimeUnit.DAYS.toMillis(2);
        for (int source = 0; source < SourceQuota.MAX_SOURCES; source++) {
            sites = Budgets.take(
                    sites, made("later" + source, 1, laterMs).setWithdrawn(true).build());
        }
        assertThat(Budgets.find(sites, "first")).isNull();
        assertThat(Budgets.effectiveKbps(AdoptedBudget.of(sites, List.of(ended))))
                .isEqualTo(BASE_KBPS);
        assertThat(Budgets.effectiveKbps(AdoptedBudget.of(
                        sites, List.of(made("pending", 1, laterMs + 10).build()))))
                .isEqualTo(3);
    }

    private static Declaration.Builder made(String source, long sequence, long wallMs) {
        return Declaration.newBuilder()
                .setSource(source)
                .setSequence(sequence)
                .setKbps(3)
                .setMadeWallMs(wallMs);
    }
}
