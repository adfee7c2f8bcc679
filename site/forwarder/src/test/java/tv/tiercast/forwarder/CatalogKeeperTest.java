package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

class CatalogKeeperTest {
    private static final SavedCatalog QUESTION = SavedCatalog.getDefaultInstance();

    private final World world = new World(1);
    private final Machine machine =
            world.machine("forwarder", new Identity(Identity.Role.FORWARDER, "forwarder", SiteSet.ALL));
    private final CatalogKeeper keeper = boot();

    @Test
    void anAgentReplacesOnlyWhatItHasSeen() {
        SavedCatalog owners = catalog(1).build();
        assertThat(keeper.onMessage(owners)).isEmpty();

        assertThat(keeper.onMessage(catalog(2).build())).as("a standby's").contains(owners);
        assertThat(keeper.onMessage(catalog(3).setKnownTag(1).build())).isEmpty();
        assertThat(keeper.onMessage(QUESTION)).contains(catalog(3).build());
    }

    @Test
    void anAgentThatSendsNoCatalogErasesNone() {
        assertThat(keeper.onMessage(catalog(1).build())).isEmpty();
        assertThat(keeper.onMessage(QUESTION.toBuilder().setKnownTag(1).build()))
                .isEmpty();

        assertThat(keeper.onMessage(QUESTION)).contains(catalog(1).build());
    }

    @Test
    void theCatalogOutlastsAPowerLoss() {
        assertThat(keeper.onMessage(catalog(1).build())).isEmpty();
        world.runFor(Duration.ofSeconds(1));
        machine.powerLoss();

        assertThat(boot().onMessage(QUESTION)).contains(catalog(1).build());
    }

    private CatalogKeeper boot() {
        Platform platform = machine.boot();
        return new CatalogKeeper(platform, platform.disk(Path.of("data")));
    }

    private static SavedCatalog.Builder catalog(int tag) {
        return SavedCatalog.newBuilder().setTag(tag).setSealed(ByteString.copyFromUtf8("catalog " + tag));
    }
}
