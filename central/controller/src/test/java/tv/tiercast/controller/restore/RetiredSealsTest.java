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
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.testing.OpenBug;

class RetiredSealsTest {
    private static final long NOW_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final Settings older = SettingsEdits.first(
            BuiltIn.network(2).toBuilder()
                    .clearSites()
                    .addSites(SiteConfig.newBuilder().setUplinkKbps(5_000).setTvShare(1))
                    .build(),
            MasterKeys.generate(1, () -> 1),
            ByteString.EMPTY);
    private final Settings rotated = SettingsEdits.withTicketKeys(older, List.of(MasterKeys.generate(2, () -> 2)));

    /** What a thief with the older backup can make. */
    private final Settings forged = SettingsEdits.withOverride(
            SettingsEdits.withConfig(older, older.getConfig()), 0, 9, PriorityOverrides.REVOKED);

    @Test
    void withTrustAnOverrideOutlastsTheRestoreOfTooOldABackupAndThenOfTheRightOne() {
        Settings lost = SettingsEdits.withOverride(rotated, 0, 7, PriorityOverrides.REVOKED);
        Settings trusting =
                Generations.restored(rotated).toBuilder().clearKeysAtLoss().build();

        Settings last = toldOf(toldOf(lost, Generations.restored(older), NOW_MS), trusting, NOW_MS + 60_000);
        assertThat(SettingsEdits.overridesOf(last, 0).viewers()).containsExactly(7L);
    }

    @Test
    void aKeyThatTheBackupKnowsAsRetiredSealsNothing() {
        Settings restored = toldOf(forged, Generations.restored(rotated), NOW_MS);

        assertThat(restored.getOverridesList()).isEmpty();
        assertThat(Seals.isGenuine(Seals.catalogOf(forged), restored, NOW_MS)).isFalse();
    }

    @Test
    void norDoesOneThatASiteKnowsAsRetired() {
        Settings restored = toldOf(forged, toldOf(rotated, Generations.restored(older), NOW_MS), NOW_MS);

        OpenBug.breaks(
                "A key that was retired after the backup can seal a hand-back for a week.",
                () -> assertThat(restored.getOverridesList()).isEmpty());
    }

    private static Settings toldOf(Settings lost, Settings settings, long wallMs) {
        return new Offers(false, List.of(), Map.of(0, OffersTest.view(lost).keysOf(0)), List.of())
                .addTo(settings, wallMs, () -> wallMs);
    }
}
