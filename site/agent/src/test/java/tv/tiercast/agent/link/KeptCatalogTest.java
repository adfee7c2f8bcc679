package tv.tiercast.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;

class KeptCatalogTest {
    private final KeptCatalog kept = new KeptCatalog();
    private final List<Long> handedBack = new ArrayList<>();

    @Test
    void anAgentThatFirstHeardARestoredClusterHandsItsCatalogToTheNext() {
        hear(frame(5_001).setRestoredFrom(3));
        hear(frame(9_000).setRestoredFrom(1));
        hear(frame(9_000).setRestoredFrom(1));
        assertThat(handedBack).containsExactly(3L, 3L);

        hear(frame(9_001).setRestoredFrom(3));
        hear(frame(9_002));
        assertThat(handedBack).hasSize(2);
    }

    @Test
    void anotherClustersCatalogIsNotHandedBack() {
        hear(frame(3).setFounding(7));
        hear(frame(1).setFounding(8));

        assertThat(handedBack).isEmpty();
        assertThat(versions()).containsExactly(1L);
    }

    @Test
    void theForwardersCatalogOutlastsThatOfAnotherClusterWhichWasHeardFirst() {
        hear(frame(3).setFounding(8));
        kept.onSaved(SealedCatalogs.newBuilder()
                .addCatalogs(SealedCatalog.newBuilder().setFounding(7).setConfig(frame(2).getConfig()))
                .build());

        assertThat(versions()).containsExactly(2L);
    }

    @Test
    void aCatalogIsKeptUntilTheControllersHaveItOrALaterOne() {
        hear(frame(3));
        hear(frame(9_000).setRestoredFrom(1));
        assertThat(versions()).as("for the forwarder's disk").containsExactly(3L);
        hear(frame(9_001));
        assertThat(handedBack).containsExactly(3L);
        assertThat(versions()).containsExactly(9_001L);
    }

    @Test
    void theForwardersCatalogIsOfferedThoughTheControllersWereHeardFirst() {
        hear(frame(9_000).setRestoredFrom(1));
        kept.onSaved(SealedCatalogs.newBuilder()
                .addCatalogs(SealedCatalog.newBuilder().setConfig(frame(2).getConfig()))
                .addCatalogs(SealedCatalog.newBuilder().setConfig(frame(3).getConfig()))
                .build());
        hear(frame(9_000).setRestoredFrom(1));
        assertThat(handedBack).containsExactly(3L);
    }

    private List<Long> versions() {
        return kept.get().getCatalogsList().stream()
                .map(catalog -> catalog.getConfig().getVersion())
                .toList();
    }

    private void hear(ControllerFrame.Builder frame) {
        kept.onFrame(
                frame.build(),
                true,
                catalog -> handedBack.add(catalog.getConfig().getVersion()));
    }

    private static ControllerFrame.Builder frame(long version) {
        return ControllerFrame.newBuilder().setConfig(NetworkConfig.newBuilder().setVersion(version));
    }
}
