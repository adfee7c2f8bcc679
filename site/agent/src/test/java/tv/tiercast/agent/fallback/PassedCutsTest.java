package tv.tiercast.agent.fallback;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

class PassedCutsTest {
    @Test
    void aCutThatTheLeaderHasNotHeardOfCausesOneFallback() {
        Budget base = Budgets.of(10_000);
        Declaration cut = Declaration.newBuilder()
                .setSource("noc")
                .setSequence(1)
                .setKbps(2_000)
                .build();
        PassedCuts passed = new PassedCuts();
        passed.add(cut, 0);
        assertThat(Budgets.effectiveKbps(passed.addOverdue(base, base, 20))).isEqualTo(2_000);

        passed.onAnswered(20);

        assertThat(passed.addOverdue(base, base, 60)).isEqualTo(base);
        assertThat(passed.add(cut, 700)).isFalse();
        assertThat(passed.add(cut.toBuilder().setSequence(2).build(), 700)).isTrue();
    }
}
