package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.operator.SettingsEdits.trustingRetiredKeys;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.site.SealedCatalog;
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

    private final Settings lost = SettingsEdits.withOverride(rotated, 0, 7, PriorityOverrides.REVOKED);

    @Test
    void withTrustAnOverrideOutlastsTheRestoreOfTooOldABackupAndThenOfTheRightOne() {
        Settings between = toldOf(lost, trustingRetiredKeys(Generations.restored(older)), NOW_MS);

        Settings last = toldOf(between, trustingRetiredKeys(Generations.restored(rotated)), NOW_MS + 60_000);
        assertThat(SettingsEdits.overridesOf(last, 0).viewers()).containsExactly(7L);
    }

    @Test
    void aKeyThatTheBackupKnowsAsRetiredSealsNothing() {
        assertRefusesTheThief(Generations.restored(rotated));
    }

    @Test
    void norDoesOneThatASiteKnowsAsRetired() {
        assertRefusesTheThief(toldOf(rotated, Generations.restored(older), NOW_MS));
    }

    @Test
    void norDoesItInABackupThatWasTakenWhileASiteHadYetToReport() {
        Settings waiting = toldOf(rotated, Generations.restored(older), NOW_MS);

        assertRefusesTheThief(Generations.restored(Generations.backedUp(trustingRetiredKeys(waiting))));
    }

    @Test
    void aSiteThatKnowsOfTheRetirementStaysUnreportedUntilItIsTrusted() {
        Settings waiting = toldOf(lost, toldOf(lost, Generations.restored(older), NOW_MS), NOW_MS);
        assertThat(SiteOrigins.isUnheard(waiting, 0)).isTrue();
        assertThat(SettingsEdits.ticketKeyIds(waiting)).contains(2).doesNotContain(1);

        Settings taken = toldOf(lost, trustingRetiredKeys(waiting), NOW_MS);
        assertThat(SiteOrigins.isUnheard(taken, 0)).isFalse();
        assertThat(SettingsEdits.overridesOf(taken, 0).viewers()).containsExactly(7L);
    }

    @Test
    void aTrustedKeyVouchesForNothingThatIsNewerThanTheLoss() {
        Settings trusting = trustingRetiredKeys(toldOf(lost, Generations.restored(older), NOW_MS));
        Settings.Builder future = older.toBuilder();
        future.getConfigBuilder().setVersion(trusting.getGeneration() + 1);

        assertThat(Seals.isGenuine(Seals.catalogOf(older), trusting)).isTrue();
        assertThat(Seals.isGenuine(Seals.catalogOf(future.build()), trusting)).isFalse();
    }

    @Test
    void aRetiredKeyAddsNoLeaveToParkToAGenuineCatalog() {
        SealedCatalog added = Seals.catalogOf(rotated).toBuilder()
                .addAllSeals(
                        Seals.catalogOf(SettingsEdits.allowingParking(older)).getSealsList())
                .build();

        assertThat(Seals.allowsParking(added, rotated)).isFalse();
    }

    @Test
    void aThiefWhoSpeaksBeforeAnySiteHasToldOfTheRetirementIsRefusedToo() {
        Settings restored = toldOf(rotated, toldOf(forged, Generations.restored(older), NOW_MS), NOW_MS);

        OpenBug.breaks(
                "A key counts until the restored cluster has heard of its retirement.",
                () -> assertThat(restored.getOverridesList()).isEmpty());
    }

    private void assertRefusesTheThief(Settings settings) {
        Settings told = toldOf(forged, settings, NOW_MS);
        assertThat(told.getOverridesList()).isEmpty();
        assertThat(Seals.isGenuine(Seals.catalogOf(forged), told)).isFalse();
    }

    private static Settings toldOf(Settings lost, Settings settings, long wallMs) {
        return new Offers(false, List.of(), Map.of(0, OffersTest.view(lost).keysOf(0)), List.of())
                .addTo(settings, wallMs, () -> wallMs);
    }
}
