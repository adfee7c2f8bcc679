package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.testing.KnownBug;

/** Seeds that fail, and have no smaller story yet. */
class OpenSeedsTest {
    @Test
    @KnownBug("Sites that were cut off through a change and a restore stay on the tiers that the change withdrew.")
    void aChangeWithLeaveToParkOutlastsARestore() {
        assertThat(Simulation.run(701_556, Mix.DEFAULT).problems()).isEmpty();
    }

    @Test
    @KnownBug("A regrouping lowers a viewer to its lowest tier, with budget to spare.")
    void aRegroupingLowersNobodyWhoCouldStay() {
        assertThat(Simulation.run(702_897, Mix.DEFAULT).problems()).isEmpty();
    }
}
