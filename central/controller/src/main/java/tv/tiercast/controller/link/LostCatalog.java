package tv.tiercast.controller.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.SealedCatalog;

/**
 * Gets a restored cluster the channels that changed after its backup. Agents keep the last catalog that they were sent,
 * and hand it back. It is sealed under the master keys, so that no site can make one up. Any thread may call it.
 */
public final class LostCatalog {
    /** Time for an agent that still has the catalog to connect. */
    static final long LEDGERS_WAIT_MS = 5_000;

    private @Nullable NetworkConfig newest;
    private long waitEndsMs = Long.MAX_VALUE;

    static List<ByteString> seals(NetworkConfig catalog, List<TicketKey> masters) {
        byte[] bytes = Bytes.concat("tiercast catalog ".getBytes(US_ASCII), catalog.toByteArray());
        return masters.stream()
                .map(key ->
                        ByteString.copyFrom(Hashing.hmacSha256(key.getSecret().toByteArray())
                                .hashBytes(bytes)
                                .asBytes()))
                .toList();
    }

    /** The newest genuine catalog that an agent has handed back. */
    public synchronized @Nullable NetworkConfig newest() {
        return newest;
    }

    synchronized void onOffer(SealedCatalog offer, Settings settings) {
        long version = offer.getConfig().getVersion();
        if (SettingsEdits.lacksCatalog(settings, version)
                && (newest == null || version > newest.getVersion())
                && seals(offer.getConfig(), settings.getTicketKeysList()).stream()
                        .anyMatch(own -> offer.getSealsList().stream()
                                .anyMatch(sent -> MessageDigest.isEqual(own.toByteArray(), sent.toByteArray())))) {
            newest = offer.getConfig();
        }
    }

    /**
     * Whether a site's ledger must wait for the catalog that it was planned under, as the backup's would move or park its
     * viewers. The leader asks for the ledger again.
     */
    synchronized boolean delays(SiteSnapshot ledger, Settings settings, long nowMs) {
        long version = ledger.getConfigVersion();
        if (!SettingsEdits.lacksCatalog(settings, version)) {
            return false;
        }
        if (newest != null && newest.getVersion() >= version) {
            return true;
        }
        // One wait serves all the sites, so that none can hold up the others with ever higher versions.
        waitEndsMs = Math.min(waitEndsMs, nowMs + LEDGERS_WAIT_MS);
        return nowMs < waitEndsMs;
    }
}
