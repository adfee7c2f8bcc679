package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.ScriptedSite.Tv;
import tv.tiercast.core.plan.SmallLineups;
import tv.tiercast.protocol.ledger.Priority;

/** A home's line shrinks at once under three TVs. Any of them may be paced, and any may be the first to report it. */
class ShrinkingLineTest {
    private static final int[] LADDER = {400, 1_000, 2_500, 5_000};
    private static final List<Priority> PRIORITIES = List.of(CRITICAL, PREMIUM, BASIC);
    private static final List<Boolean> EITHER = List.of(false, true);
    private static final List<Integer> TENTHS = List.of(1, 4, 7);

    @ParameterizedTest
    @ValueSource(ints = {2_000, 4_500, 6_500, 9_000, 12_000, 14_000})
    void itIsFittedAndNoScreenIsEverPassedOver(int kbps) {
        List<String> wrong = new ArrayList<>();
        for (List<Boolean> paced : Lists.cartesianProduct(EITHER, EITHER, EITHER)) {
            for (List<Integer> tenths : Lists.cartesianProduct(TENTHS, TENTHS, TENTHS)) {
                play(kbps, paced, tenths, wrong);
            }
        }

        assertThat(wrong).isEmpty();
    }

    private static void play(int kbps, List<Boolean> paced, List<Integer> tenths, List<String> wrong) {
        ScriptedSite site = new ScriptedSite(SmallLineups.lineup(4, LADDER, LADDER, LADDER));
        site.oneLine = true;
        site.ratedKbps = 30_000;
        List<Tv> tvs = new ArrayList<>();
        for (int i = 0; i < PRIORITIES.size(); i++) {
            tvs.add(site.join(
                    i + 1, PRIORITIES.get(i), site.sharedLine(second -> second < 30 ? 50_000 : kbps, paced.get(i))));
            tvs.get(i).reportsInTenth = tenths.get(i);
        }

        for (int second = 30; second <= 90; second++) {
            site.runUntil(second);
            if (passesOver(tvs, kbps) || (second == 41 && site.loadKbps() > kbps)) {
                wrong.add("paced %s, reporting in tenths %s, at %d s: %s%n"
                        .formatted(paced, tenths, second, Lists.transform(tvs, tv -> tv.moves)));
                return;
            }
        }
    }

    /** Whether one could have its next tier if lower priorities gave up what they hold above their lowest. */
    private static boolean passesOver(List<Tv> tvs, int lineKbps) {
        int leftKbps = lineKbps;
        for (int i = 0; i < tvs.size(); i++) {
            List<Tv> lower = tvs.subList(i + 1, tvs.size());
            int heldKbps = tvs.get(i).kbps;
            int roomKbps = leftKbps - lower.size() * LADDER[0];
            if (lower.stream().anyMatch(tv -> tv.kbps > LADDER[0])
                    && Arrays.stream(LADDER).anyMatch(kbps -> kbps > heldKbps && kbps <= roomKbps)) {
                return true;
            }
            leftKbps -= heldKbps;
        }
        return false;
    }
}
