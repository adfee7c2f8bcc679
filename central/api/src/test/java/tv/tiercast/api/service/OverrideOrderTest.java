package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.OverrideNumber;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.ticket.PriorityOverrides;

class OverrideOrderTest {
    @Test
    void aNumberThatOnlyTheSiteHasKeptStopsAnOlderCall() {
        Settings ruled = SettingsEdits.withOverride(Settings.getDefaultInstance(), 0, 7, PriorityOverrides.REVOKED);
        Settings handedBack =
                OverrideOrder.with(ruled, call(2)).toBuilder().clearAccess().build();

        assertThat(OverrideOrder.compare(handedBack, call(1))).isNegative();
        assertThat(OverrideOrder.compare(handedBack, call(2))).isZero();
        assertThat(OverrideOrder.compare(handedBack, call(3))).isPositive();
    }

    private static OverrideNumber call(long sequence) {
        return OverrideNumber.newBuilder()
                .setToken(5)
                .setViewer(7)
                .setSequence(sequence)
                .build();
    }
}
