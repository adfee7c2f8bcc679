package tv.tiercast.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;

class KeptCatalogTest {
    private final KeptCatalog kept = new KeptCatalog();
    private final List<Long> handedBack = new ArrayList<>();

    @Test
    void anAgentThatFirstHeardARestoredClusterHandsItsCatalogToTheNext() {
        hear(notice(5_001).setRestoredFrom(3));
        hear(notice(9_000).setRestoredFrom(1));
        hear(notice(9_000).setRestoredFrom(1));
        assertThat(handedBack).containsExactly(3L, 3L);

        hear(notice(9_001).setRestoredFrom(3));
        hear(notice(9_002));
        assertThat(handedBack).hasSize(2);
    }

    @Test
    void otherContentsUnderTheSameVersionAreHandedBack() {
        hear(notice(3));
        hear(notice(3));
        assertThat(handedBack).isEmpty();

        hear(notice(3).setDigest(ByteString.copyFromUtf8("other")));
        assertThat(handedBack).containsExactly(3L);
    }

    @Test
    void anotherClustersCatalogIsNotHandedBack() {
        hear(notice(3).setFounding(7));
        hear(notice(1).setFounding(8));

        assertThat(handedBack).isEmpty();
        assertThat(versions()).containsExactly(1L);
    }

    @Test
    void theForwardersCatalogOutlastsThatOfAnotherClusterWhichWasHeardFirst() {
        hear(notice(3).setFounding(8));
        kept.onSaved(SealedCatalogs.newBuilder()
                .addCatalogs(SealedCatalog.newBuilder().setFounding(7).setConfig(config(2)))
                .build());

        assertThat(versions()).containsExactly(2L);
    }

    @Test
    void aCatalogIsKeptUntilTheControllersHaveItOrALaterOne() {
        hear(notice(3));
        hear(notice(9_000).setRestoredFrom(1));
        assertThat(versions()).as("for the forwarder's disk").containsExactly(3L);
        hear(notice(9_001));
        assertThat(handedBack).containsExactly(3L);
        assertThat(versions()).containsExactly(9_001L);
    }

    @Test
    void theForwardersCatalogIsOfferedThoughTheControllersWereHeardFirst() {
        hear(notice(9_000).setRestoredFrom(1));
        kept.onSaved(SealedCatalogs.newBuilder()
                .addCatalogs(SealedCatalog.newBuilder().setConfig(config(2)))
                .addCatalogs(SealedCatalog.newBuilder().setConfig(config(3)))
                .build());
        hear(notice(9_000).setRestoredFrom(1));
        assertThat(handedBack).containsExactly(3L);
    }

    private List<Long> versions() {
        return kept.get().getCatalogsList().stream()
                .map(catalog -> catalog.getConfig().getVersion())
                .toList();
    }

    private void hear(CatalogNotice.Builder notice) {
        kept.lackedBy(notice.build())
                .ifPresent(catalog -> handedBack.add(catalog.getConfig().getVersion()));
        kept.onNewest(notice.build(), config(notice.getVersion()));
    }

    private static CatalogNotice.Builder notice(long version) {
        return CatalogContents.noticeOf(version, CatalogContents.documentOf(config(version)));
    }

    private static NetworkConfig config(long version) {
        return NetworkConfig.newBuilder().setVersion(version).build();
    }
}
