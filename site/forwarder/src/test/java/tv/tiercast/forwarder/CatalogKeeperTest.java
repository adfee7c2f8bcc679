package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.World;

class CatalogKeeperTest {
    @Test
    void anAgentReplacesOnlyWhatItHasSeen() {
        Platform platform = new World(1)
                .machine("forwarder", new Identity(Identity.Role.FORWARDER, "forwarder", SiteSet.ALL))
                .boot();
        CatalogKeeper keeper = new CatalogKeeper(platform, platform.disk(Path.of("data")));
        SavedCatalog owners = catalog(1).build();
        assertThat(keeper.onMessage(owners)).isEmpty();

        assertThat(keeper.onMessage(catalog(2).build())).as("a standby's").contains(owners);
        assertThat(keeper.onMessage(catalog(3).setKnownTag(1).build())).isEmpty();
        assertThat(keeper.onMessage(SavedCatalog.getDefaultInstance()))
                .contains(catalog(3).build());
    }

    private static SavedCatalog.Builder catalog(int tag) {
        return SavedCatalog.newBuilder().setTag(tag).setSealed(ByteString.copyFromUtf8("catalog " + tag));
    }
}
