package tv.tiercast.lab.optimum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;

class LineOptimumTest {

    private final Lineup lineup = Lineup.builtIn();

    @Test
    void aLineGoesByPriorityAndCarriesAGroupOnce() {
        List<Demand> screens = List.of(tv(1, 0), tv(1, 3), tv(2, 2));

        assertThat(LineOptimum.ceilingsKbps(screens, 5_600, 4)).containsExactly(4_600, 4_600, 900);
    }

    private Demand tv(int channel, int rank) {
        return Demand.of(lineup, lineup.ladder(channel), rank, lineup.device("tv"), 5_600, 0);
    }
}
