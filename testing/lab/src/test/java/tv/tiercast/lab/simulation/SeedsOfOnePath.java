package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.Planning;

/** The first seeds of each mix. Each path has a class of its own, so that they can run side by side. */
abstract class SeedsOfOnePath {
    private final Planning planning;

    SeedsOfOnePath(Planning planning) {
        this.planning = planning;
    }

    @Test
    void theFirstSeedsKeepEveryPromise() {
        Campaign campaign = Campaign.run(Mix.DEFAULT, planning, 1, 40, 2, (outcome, done) -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.idleChecks()).isEmpty();
    }

    @Test
    void aSeedAlwaysGivesTheSameHistory() {
        for (long seed = 101; seed <= 103; seed++) {
            String fingerprint = Simulation.run(seed, Mix.DEFAULT, planning).fingerprint();
            assertThat(fingerprint)
                    .isNotEmpty()
                    .isEqualTo(Simulation.run(seed, Mix.DEFAULT, planning).fingerprint());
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
        "TIERS, 10",
        "LINES, 10"
    })
    void theHarderMixesKeepEveryPromise(Mix mix, int seeds) {
        Campaign campaign = Campaign.run(mix, planning, 1, seeds, 2, (outcome, done) -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.idleChecks()).isEmpty();
    }
}
