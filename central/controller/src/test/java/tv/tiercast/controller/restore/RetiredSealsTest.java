package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.testing.OpenBug;

class RetiredSealsTest {
    private static final long NOW_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    /** A thief with the older backup can make the same bytes. */
    @Test
    void anOverrideOutlastsTheRestoreOfTooOldABackupAndThenOfTheRightOne() {
        Settings tooOld = SettingsEdits.first(
                BuiltIn.network(2).toBuilder()
                        .clearSites()
                        .addSites(SiteConfig.newBuilder().setUplinkKbps(5_000).setTvShare(1))
                        .build(),
                MasterKeys.generate(1, () -> 1),
                ByteString.EMPTY);
        Settings right = SettingsEdits.withTicketKeys(tooOld, List.of(MasterKeys.generate(2, () -> 2)));
        Settings lost = SettingsEdits.withOverride(right, 0, 7, PriorityOverrides.REVOKED);

        Settings last = restoredAfter(restoredAfter(lost, tooOld, NOW_MS), right, NOW_MS + 60_000);

        assertThat(SettingsEdits.overridesOf(last, 0).viewers()).containsExactly(7L);
    }

    private static Settings restoredAfter(Settings lost, Settings backup, long wallMs) {
        return new Offers(false, List.of(), Map.of(0, OffersTest.view(lost).keysOf(0)), List.of())
                .addTo(Generations.restored(backup), wallMs, () -> wallMs);
    }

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
