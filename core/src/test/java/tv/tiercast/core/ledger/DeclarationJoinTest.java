package tv.tiercast.core.ledger;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** Random calls of one source, before a backup, after it, and after the loss, against controllers that have lost nothing. */
class DeclarationJoinTest {
    private static final int STORIES = 20_000;
    private static final Budget NOTHING = Budget.getDefaultInstance();

    private final SplittableRandom dice = new SplittableRandom(1);
    private long counter = 1_000_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 9})
    void theJoinIsWhatNoLossWouldHaveLeftInEitherOrder(long generation) {
        for (int story = 0; story < STORIES; story++) {
            // Only a restore tells the controllers of their loss, so only then may the clocks be wrong.
            List<Declaration> early = calls(generation != 0, false);
            List<Declaration> lost = calls(generation != 0, false);
            List<Declaration> since = calls(generation != 0, false);
            Budget backup = play(NOTHING, early, 0);
            Budget table = play(backup, lost, 0);
            List<Declaration> sites = table.getDeclarationsList();
            List<Declaration> ours = DeclarationJoin.datedAfter(
                    play(backup, since, generation).getDeclarationsList(), sites, generation);

            List<Declaration> joined = DeclarationJoin.of(ours, sites);

            assertThat(live(joined))
                    .as("%s | %s | %s", early, lost, since)
                    .isEqualTo(live(play(table, since, 0).getDeclarationsList()));
            assertThat(DeclarationJoin.of(sites, ours)).isEqualTo(joined);
            assertThat(DeclarationJoin.of(joined, sites)).isEqualTo(joined);
            assertThat(DeclarationJoin.of(joined, ours)).isEqualTo(joined);
        }
    }

    @Test
    void aHistoryGainsNothingFromItsOwnPastWhateverTheClocksAndSequences() {
        for (int story = 0; story < STORIES; story++) {
            Budget past = play(play(NOTHING, calls(true, true), 0), calls(true, true), 0);
            List<Declaration> now = play(past, calls(true, true), 0).getDeclarationsList();

            assertThat(DeclarationJoin.of(now, past.getDeclarationsList()))
                    .as("after %s", past)
                    .containsExactlyInAnyOrderElementsOf(now);
        }
    }

    private List<Declaration> calls(boolean wrongClocks, boolean outOfOrder) {
        List<Declaration> calls = new ArrayList<>();
        for (int left = dice.nextInt(5); left > 0; left--) {
            counter += 10;
            boolean reading = dice.nextInt(3) == 0;
            // Two tokens' numbered readings are ordered by the clock even when nothing is lost.
            int token = reading && wrongClocks && !outOfOrder ? 1 : dice.nextInt(1, 3);
            Declaration.Builder call = Declaration.newBuilder()
                    .setSource(reading ? Budgets.readingOf("noc") : "noc")
                    .setLinkReading(reading)
                    .setToken(token)
                    .setSequence(dice.nextBoolean() ? 0 : counter - (outOfOrder ? dice.nextInt(100) : 0))
                    .setMadeWallMs(counter + (wrongClocks ? dice.nextInt(1_000) : 0));
            if (!reading && dice.nextBoolean()) {
                call.setWithdrawn(true);
            } else {
                call.setKbps(counter).setExpiresWallMs(dice.nextInt(3) == 0 ? 1 : 0);
            }
            calls.add(call.build());
        }
        return calls;
    }

    private static Budget play(Budget from, List<Declaration> calls, long generation) {
        Budget budget = from;
        for (Declaration call : calls) {
            Declaration newest =
                    requireNonNullElse(Budgets.find(budget, call.getSource()), Declaration.getDefaultInstance());
            Declaration first = Budgets.after(Declaration.getDefaultInstance(), call);
            Declaration numbered = call.getSequence() != 0
                    ? call
                    : Budgets.isNewer(first, newest) ? first : Budgets.after(newest, call);
            budget = Budgets.expire(CallClock.take(budget, numbered, generation), 1);
        }
        return budget;
    }

    private static List<Long> live(List<Declaration> calls) {
        return calls.stream()
                .filter(call -> !call.getWithdrawn())
                .map(Declaration::getKbps)
                .sorted()
                .toList();
    }
}
