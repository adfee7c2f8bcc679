package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @Test
    void theFallbacksHardCasesKeepEveryPromise() {
        assertThat(Campaign.run(Mix.FALLBACK, 1, 20, 2, (outcome, done) -> {}).failures())
                .isEmpty();
    }

    /** Each of these once broke a promise, or never recovered. */
    @ParameterizedTest
    @CsvSource({
        "FALLBACK, 45",
        "FALLBACK, 108",
        "FALLBACK, 175",
        "FALLBACK, 260",
        "FALLBACK, 289",
        "FALLBACK, 374",
        "FALLBACK, 810240",
        "DEFAULT, 353",
        "DEFAULT, 5822",
        "DEFAULT, 5868"
    })
    void aSeedThatFoundAFaultInTheFallbackPasses(Mix mix, long seed) {
        assertThat(Simulation.run(seed, mix).problems()).isEmpty();
    }
}
