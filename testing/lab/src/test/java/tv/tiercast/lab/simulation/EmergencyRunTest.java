package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.replay.Check;

class EmergencyRunTest {
    @Test
    void aCutOffSiteEndsABroadcastOnTiersThatArrive() {
        Plot plot = new Plot(1, """
                duration_s: 16
                sites: {count: 2, viewers: 12, spread: 0}
                channels: {count: 3}
                events:
                  - {at_s: 1, do: stop_tier, sites: 0, channel: any, kbps: 400}
                  - {at_s: 8, do: cut_off, sites: 0, for_s: 7}
                """, 2, LadderShape.BUILT_IN, List.of(new Twist(Twist.Kind.EMERGENCY, 6, 6, 2)));

        SeedOutcome outcome = new Simulation(plot, HistoryStore.inMemory()).run();

        assertThat(outcome.problems()).isEmpty();
        assertThat(outcome.verdict().judged(Check.UNHEARD_WAY_BACK)).isPositive();
    }
}
