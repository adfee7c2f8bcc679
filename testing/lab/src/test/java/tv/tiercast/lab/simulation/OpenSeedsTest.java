package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.testing.KnownBug;

/** Seeds that fail, and have no smaller story yet. */
class OpenSeedsTest {
    @Test
    @KnownBug("A regrouping lowers a viewer to its lowest tier, with budget to spare.")
    void aRegroupingLowersNobodyWhoCouldStay() {
        assertThat(Simulation.run(702_897, Mix.DEFAULT).problems()).isEmpty();
    }
}
