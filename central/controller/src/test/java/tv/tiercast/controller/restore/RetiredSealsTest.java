package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.testing.OpenBug;

class RetiredSealsTest {
    @Test
    void aKeyThatTheBackupKnowsAsRetiredSealsNothing() {
        TicketKey leaked = MasterKeys.generate(1, () -> 1);
        Settings restored = Settings.newBuilder()
                .addRetiredTicketKeys(leaked)
                .addTicketKeys(MasterKeys.generate(2, () -> 2))
                .setGeneration(9)
                .build();
        SiteKeys forged = SiteKeys.newBuilder()
                .setSealed(Seals.of(
                        SiteSettings.newBuilder().setConfigVersion(8).build(),
                        ViewerOverrides.getDefaultInstance(),
                        Settings.newBuilder().addTicketKeys(leaked).build()))
                .build();
        assertThat(Seals.open(0, forged, restored, false)).isNull();

        SiteSettings whileTakingBack = Seals.open(0, forged, restored, true);

        OpenBug.breaks(
                "For a week after a restore, a hand-back that only a retired key has sealed is believed.",
                () -> assertThat(whileTakingBack).isNull());
    }
}
