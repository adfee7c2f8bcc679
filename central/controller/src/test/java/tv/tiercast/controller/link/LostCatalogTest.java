package tv.tiercast.controller.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.ticket.MasterKeys;

class LostCatalogTest {
    private static final TicketKey MASTER = MasterKeys.generate(1, () -> 7);

    private final Settings backedUp = SettingsEdits.first(BuiltIn.network(1), MASTER, ByteString.EMPTY);
    private final Settings restored =
            SettingsEdits.withRestoredConfig(backedUp, backedUp.getConfig()).build();
    private final LostCatalog lost = new LostCatalog();

    @Test
    void theNewestGenuineCatalogIsTakenAndOnlyByARestoredCluster() {
        lost.onOffer(offer(3, MASTER), backedUp);
        lost.onOffer(offer(3, MASTER), SettingsEdits.withConfig(restored, BuiltIn.network(2)));
        lost.onOffer(offer(1, MASTER), restored);
        lost.onOffer(offer(9, MasterKeys.generate(1, () -> 8)), restored);
        lost.onOffer(offer(3, MASTER).toBuilder().setConfig(catalog(9)).build(), restored);
        assertThat(lost.newest()).isNull();

        lost.onOffer(offer(3, MASTER), restored);
        lost.onOffer(offer(2, MASTER), restored);
        assertThat(lost.newest()).isEqualTo(catalog(3));
    }

    @Test
    void aLedgerWaitsForItsCatalogButNotForOneThatNobodyHas() {
        assertThat(lost.delays(ledger(1), restored, 0)).isFalse();
        assertThat(lost.delays(ledger(3), restored, 0)).isTrue();
        assertThat(lost.delays(ledger(3), restored, LostCatalog.LEDGERS_WAIT_MS))
                .isFalse();

        lost.onOffer(offer(3, MASTER), restored);
        assertThat(lost.delays(ledger(3), restored, 60_000)).isTrue();
        assertThat(lost.delays(
                        ledger(3),
                        SettingsEdits.withRestoredConfig(restored, catalog(3)).build(),
                        60_000))
                .isFalse();
    }

    private static NetworkConfig catalog(int version) {
        return BuiltIn.network(version).toBuilder().setVersion(version).build();
    }

    private static SealedCatalog offer(int version, TicketKey key) {
        return SealedCatalog.newBuilder()
                .setConfig(catalog(version))
                .addAllSeals(LostCatalog.seals(catalog(version), List.of(key)))
                .build();
    }

    private static SiteSnapshot ledger(long configVersion) {
        return SiteSnapshot.newBuilder().setConfigVersion(configVersion).build();
    }
}
