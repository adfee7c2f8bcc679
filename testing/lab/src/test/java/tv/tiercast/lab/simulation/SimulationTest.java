package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.protocol.Planning;

class SimulationTest {
    @Test
    void theFirstSeedsKeepEveryPromise() {
        Campaign campaign = Campaign.run(Mix.DEFAULT, Planning.AT_CONTROLLERS, 1, 40, 2, (outcome, done) -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(Promise.values())
                .allSatisfy(promise -> assertThat(campaign.judged(promise)).isPositive());
    }

    @Test
    void aSeedAlwaysGivesTheSameHistory() {
        for (long seed = 101; seed <= 103; seed++) {
            String fingerprint =
                    Simulation.run(seed, Mix.DEFAULT, Planning.AT_CONTROLLERS).fingerprint();
            assertThat(fingerprint)
                    .isNotEmpty()
                    .isEqualTo(Simulation.run(seed, Mix.DEFAULT, Planning.AT_CONTROLLERS)
                            .fingerprint());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "FALLBACK, 20",
        "UNHEARD, 10",
        "STALLS, 4",
        "RESTORE, 20",
        "SLOW, 3",
        "STEADY, 3",
        "CODECS, 10",
        "RENEWALS, 10",
        "TIERS, 10"
    })
    void theHarderMixesKeepEveryPromise(Mix mix, int seeds) {
        assertThat(Campaign.run(mix, Planning.AT_CONTROLLERS, 1, seeds, 2, (outcome, done) -> {})
                        .failures())
                .isEmpty();
    }
}
