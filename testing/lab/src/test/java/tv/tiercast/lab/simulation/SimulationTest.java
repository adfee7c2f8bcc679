package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first seeds of each mix. */
class SimulationTest {

    @Test
    void theFirstSeedsKeepEveryPromise() {
        Campaign campaign = Campaign.run(Mix.DEFAULT, 1, 40, 2, (outcome, done) -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.idleChecks()).isEmpty();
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

    @ParameterizedTest
    @CsvSource({
        "TIGHT, 10",
        "LONG, 2",
        "FALLBACK, 20",
        "UNHEARD, 10",
        "STALLS, 4",
        "RESTORE, 20",
        "SLOW, 3",
        "STEADY, 3",
        "CODECS, 10",
        "RENEWALS, 10",
        "PACKAGES, 10",
        "PLANNED, 10",
        "TIERS, 10",
        "CHANNELS, 12",
        "CONGESTION, 6",
        "LINES, 10",
        "HOMES, 3",
        "STARVED, 4",
        "TAKEOVERS, 2",
        "ARRIVALS, 1",
        "TREE, 6"
    })
    void theHarderMixesKeepEveryPromise(Mix mix, int seeds) {
        Campaign campaign = Campaign.run(mix, 1, seeds, 2, (outcome, done) -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.idleChecks()).isEmpty();
    }
}
