package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.controller.restore.LostSettings;
import tv.tiercast.controller.restore.Seals;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Platform;

class LostSettingsTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void twoAgentsThatRepeatDifferentOffersHoldUpNoClaim() {
        SiteKeys older = keysOfSiteZero();
        change(SettingsEdits.withRevokedToken(settings(), 7));
        LostSettings lost = lostSettings();
        for (SiteKeys offer : List.of(keysOfSiteZero(), older)) {
            lost.onSite(0, offer, false);
            cluster.run(500);
        }

        lost.onSite(0, keysOfSiteZero(), false);

        assertThat(lost.delays(FromSite.getDefaultInstance(), 0)).isFalse();
    }

    @Test
    void aNewerCatalogUnderARetiredKeyMakesItsAgentWaitForTrust() {
        Settings backup = SettingsEdits.withTicketKeys(settings(), List.of(MasterKeys.generate(2, () -> 8)));
        var renamed = settings().getConfig().toBuilder();
        renamed.getChannelsBuilder(0).setName("renamed");
        SealedCatalog offer = Seals.catalogOf(SettingsEdits.withConfig(settings(), renamed.build()));
        cluster.found(Generations.restored(backup));
        LostSettings lost = lostSettings();

        assertThat(lost.onCatalog(offer, "agent")).isTrue();
        cluster.run(2_000);
        assertThat(settings().getConfig().getChannels(0).getName()).isNotEqualTo("renamed");

        change(SettingsEdits.trustingRetiredKeys(settings()));
        assertThat(lost.onCatalog(offer, "agent")).isFalse();
        cluster.run(2_000);
        assertThat(settings().getConfig().getChannels(0).getName()).isEqualTo("renamed");
    }

    private LostSettings lostSettings() {
        Platform platform = cluster.world.machine("beside").boot();
        return new LostSettings(platform, cluster.operator(0), settings -> false, null, platform.newLoop("hand-back"));
    }

    private SiteKeys keysOfSiteZero() {
        return new ClusterView(cluster.node(0).directory(), null).keysOf(0);
    }

    private Settings settings() {
        return cluster.operator(0).settings();
    }

    private void change(Settings next) {
        assertThat(cluster.await(cluster.operator(0).updateSettings(next))).isTrue();
        cluster.run(500);
    }
}
