package tv.tiercast.protocol.ticket;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ticket.PriorityOverrides.REVOKED;
import static tv.tiercast.protocol.ticket.PriorityOverrides.STOPPED;

import org.junit.jupiter.api.Test;

class PriorityOverridesTest {
    @Test
    void aReleaseThatKnowsNoStopReadsARevocation() {
        assertThat(PriorityOverrides.NONE.with(5, STOPPED).columns().getPriorityList())
                .containsExactly(REVOKED);
    }

    @Test
    void aStopStaysWithItsViewerAsOthersComeAndGo() {
        PriorityOverrides overrides = PriorityOverrides.NONE.with(50, STOPPED).with(51, REVOKED);
        for (long viewer = 0; viewer < 20; viewer++) {
            overrides = overrides.with(viewer, PREMIUM);
            assertThat(overrides.viewers().stream().map(overrides::get)).endsWith(PREMIUM, STOPPED, REVOKED);
        }

        assertThat(overrides.with(3, null).get(50)).isEqualTo(STOPPED);
        assertThat(overrides.with(50, REVOKED).get(50)).isEqualTo(REVOKED);
        assertThat(overrides.with(50, null).get(51)).isEqualTo(REVOKED);
    }
}
