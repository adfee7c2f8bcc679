package tv.tiercast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** A source's declarations, readings and withdrawals, coming in any order. */
class SourceOrderTest {
    private static final long BASE_KBPS = 1000;
    private static final long POLLER = 7;
    private static final long OPERATOR = 8;

    private enum Kind {
        CUT,
        READING,
        WITHDRAWAL
    }

    @Test
    void numberedCallsLeaveTheSameBudgetInEveryOrderAndHoweverOftenTheyCome() {
        for (List<Kind> kinds : Lists.cartesianProduct(Collections.nCopies(5, List.of(Kind.values())))) {
            List<Declaration> calls = new ArrayList<>();
            long cutKbps = BASE_KBPS;
            long readingKbps = BASE_KBPS;
            for (Kind kind : kinds) {
                Declaration call = call(kind, POLLER, calls.size() + 1).build();
                calls.add(call);
                cutKbps = kind == Kind.READING ? cutKbps : kind == Kind.CUT ? call.getKbps() : BASE_KBPS;
                readingKbps = kind == Kind.CUT ? readingKbps : kind == Kind.READING ? call.getKbps() : BASE_KBPS;
            }
            for (List<Declaration> arrival : Collections2.permutations(calls)) {
                Budget budget = taking(Budgets.of(BASE_KBPS), arrival);
                assertThat(Budgets.effectiveKbps(budget)).as("%s", arrival).isEqualTo(Math.min(cutKbps, readingKbps));
                assertThat(budget.getRefusedList()).isEmpty();
                assertThat(taking(budget, arrival)).isSameAs(budget);
            }
        }
    }

    @Test
    void anotherTokensWithdrawalEndsAnyReadingAndSilencesNoPoller() {
        Budget read = take(Budgets.of(BASE_KBPS), call(Kind.READING, POLLER, 5));
        Budget ended = take(read, call(Kind.WITHDRAWAL, OPERATOR, 1));
        assertThat(Budgets.effectiveKbps(ended)).isEqualTo(BASE_KBPS);

        Budget again = take(take(ended, call(Kind.WITHDRAWAL, OPERATOR, 900)), call(Kind.READING, POLLER, 6));
        assertThat(Budgets.effectiveKbps(again)).isEqualTo(106);
        assertThat(take(again, call(Kind.WITHDRAWAL, OPERATOR, 900))).isSameAs(again);
    }

    @Test
    void aCallWithoutANumberFollowsAllThatCameAndKeepsTheFence() {
        Budget fenced = take(Budgets.of(BASE_KBPS), call(Kind.WITHDRAWAL, POLLER, 9));
        assertThat(Budgets.effectiveKbps(
                        take(fenced, call(Kind.READING, POLLER, 1).setBorrowed(1))))
                .isEqualTo(101);

        Budget steppedIn = take(
                take(fenced, call(Kind.READING, POLLER, 50)),
                call(Kind.WITHDRAWAL, POLLER, 10).setBorrowed(1));
        assertThat(Budgets.effectiveKbps(steppedIn)).isEqualTo(BASE_KBPS);
        assertThat(Budgets.isFencedOff(steppedIn, call(Kind.READING, POLLER, 8).build()))
                .isTrue();
    }

    private static Budget take(Budget budget, Declaration.Builder call) {
        return Budgets.takeOrRefuse(budget, call.build());
    }

    private static Budget taking(Budget budget, List<Declaration> calls) {
        return calls.stream().reduce(budget, Budgets::takeOrRefuse, (first, second) -> second);
    }

    private static Declaration.Builder call(Kind kind, long token, long sequence) {
        return Declaration.newBuilder()
                .setSource(kind == Kind.READING ? Budgets.readingOf("noc") : "noc")
                .setLinkReading(kind == Kind.READING)
                .setWithdrawn(kind == Kind.WITHDRAWAL)
                .setKbps(kind == Kind.WITHDRAWAL ? 0 : 100 + sequence)
                .setToken(token)
                .setSequence(sequence);
    }
}
