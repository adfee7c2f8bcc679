package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.checker.replay.Promise;

class SimulationTest {
    @Test
    void theFirstSeedsKeepEveryPromise() {
        Campaign campaign = Campaign.run(Mix.DEFAULT, 1, 40, 2, (outcome, done) -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(Promise.values())
                .allSatisfy(promise -> assertThat(campaign.judged(promise)).isPositive());
    }

    @Test
    void aSeedAlwaysGivesTheSameHistory() {
        for (long seed = 101; seed <= 103; seed++) {
            String fingerprint = Simulation.run(seed, Mix.DEFAULT).fingerprint();
            assertThat(fingerprint)
                    .isNotEmpty()
                    .isEqualTo(Simulation.run(seed, Mix.DEFAULT).fingerprint());
        }
    }
}
