package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.EarlierCatalog;
import tv.tiercast.protocol.site.SiteEntry;

class KnownSettingsTest {
    private static final long GENERATION = 9_000;

    @Test
    void theForwardersCatalogStandsOnlyForAVersionThatTheControllersHaveLost() {
        KnownSettings settings = new KnownSettings();
        SiteEntry entry = SiteEntry.newBuilder()
                .setConfigVersion(GENERATION)
                .setGeneration(GENERATION)
                .build();
        settings.take(
                entry,
                Lineup.of(catalog(GENERATION, 1)),
                List.of(EarlierCatalog.newBuilder().setConfig(catalog(2, 2)).build()));

        settings.assume(2, catalog(4, 4));
        settings.assume(5, catalog(4, 4));

        assertThat(settings.wanted().earlierFor(2)).contains(catalog(2, 2));
        assertThat(settings.wanted().earlierFor(5)).contains(catalog(5, 4));
    }

    private static NetworkConfig catalog(long version, int channels) {
        return BuiltIn.network(channels).toBuilder().setVersion(version).build();
    }
}
