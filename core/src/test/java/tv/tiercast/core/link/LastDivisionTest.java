package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.site.LineLimit;

class LastDivisionTest {
    private static final Lineup LINEUP = Lineup.builtIn();
    private static final int[] CEILINGS = {0, 800, 2_500, 9_000};

    /** For each of four screens: its viewer, channel, device, rank, tier, ceiling and copy. The last row has the port's rate. */
    private final int[][] choices = new int[5][7];

    private final LastDivision last = new LastDivision();

    @Test
    void aLineIsDividedAsIfAfreshWhateverChanges() {
        Random random = new Random(1);
        for (int step = 0; step < 20_000; step++) {
            choices[random.nextInt(choices.length)][random.nextInt(7)] = random.nextInt(4);

            assertThat(divide(last)).isEqualTo(divide(new LastDivision()));
        }
    }

    @Test
    void oneThatHasNotChangedIsNotDividedAgain() {
        IntStream.range(0, 4).forEach(screen -> choices[screen][5] = 3);

        assertThat(divide(last).get(0))
                .isInstanceOf(LineLimit.class)
                .isSameAs(divide(last).get(0));
    }

    /** The limit, if any, and then the states. */
    private List<Object> divide(LastDivision memory) {
        List<LineScreen> screens =
                IntStream.range(0, 3 + choices[4][1] % 2).mapToObj(this::screen).toList();
        List<Object> outcome = new ArrayList<>();
        SharedLine.divide(screens, 4_000 * (1 + choices[4][0]), 0, memory, outcome::add);
        screens.forEach(screen -> outcome.add(screen.state()));
        return outcome;
    }

    private LineScreen screen(int index) {
        int[] choice = choices[index];
        Ladder ladder = LINEUP.ladder(1 + choice[1]);
        int state = choice[5] == 0 ? LinkState.NONE : LinkState.of(CEILINGS[choice[5]], 0);
        LineScreen screen = new LineScreen(
                10L * index + choice[0],
                new LinkFilter(),
                LINEUP,
                ladder,
                choice[2] % 3,
                choice[3],
                ladder.kbps(choice[4]),
                state);
        if (choice[6] == 3) {
            screen.sendOwnCopy(index);
        }
        return screen;
    }
}
