package tv.tiercast.controller.restore;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedSiteSettings;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;

/**
 * Seals what sites keep of the settings, so that none can make up what it hands back. There is a seal under each master
 * key, and under each retired one, since a backup may have no other.
 */
public final class Seals {
    private Seals() {}

    /** The settings' catalog, as sites keep it. A second set of seals says that it was applied with leave to park. */
    public static SealedCatalog catalogOf(Settings settings) {
        NetworkConfig catalog = SettingsEdits.catalogOf(settings);
        return SealedCatalog.newBuilder()
                .setConfig(catalog)
                .addAllSeals(under(keys(settings, true), statement(catalog)))
                .addAllSeals(
                        settings.getParkingAllowedIn() == catalog.getVersion()
                                ? under(keys(settings, true), leaveToPark(catalog))
                                : List.of())
                .setFounding(settings.getFounding())
                .build();
    }

    public static SealedSiteSettings of(SiteSettings site, ViewerOverrides overrides, Settings settings) {
        ByteString bytes = site.toByteString();
        return SealedSiteSettings.newBuilder()
                .setSettings(bytes)
                .addAllSeals(under(keys(settings, true), statement(bytes, overrides)))
                .build();
    }

    /** Release 0.4.0 keeps no retired key, so the first one may be all that a backup and the sites' seals can have in common. */
    static Settings withFoundingKey(Settings settings, @Nullable TicketKey first) {
        if (first == null
                || settings.getRevision() == 0
                || settings.hasFoundingKey()
                || keys(settings, true).contains(first)) {
            return settings;
        }
        return settings.toBuilder()
                .setFoundingKey(first)
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    static boolean isGenuine(SealedCatalog offer, Settings settings, long wallMs) {
        return isSealed(statement(offer.getConfig()), offer, settings, wallMs);
    }

    static boolean allowsParking(SealedCatalog offer, Settings settings, long wallMs) {
        return isSealed(leaveToPark(offer.getConfig()), offer, settings, wallMs);
    }

    private static boolean isSealed(byte[] statement, SealedCatalog offer, Settings settings, long wallMs) {
        boolean takingBack = Generations.isRecent(settings, wallMs) || SiteOrigins.anyUnheard(settings);
        List<TicketKey> keys = believed(settings, takingBack, offer.getConfig().getVersion());
        return anyFits(offer.getSealsList(), keys, statement);
    }

    /** Null unless they are genuine, and this site's. */
    static @Nullable SiteSettings open(int site, SiteKeys kept, Settings settings, boolean takingBack) {
        SiteSettings opened = KeptSettings.in(kept);
        return opened != null
                        && opened.getSite() == site
                        && anyFits(kept, believed(settings, takingBack, opened.getConfigVersion()))
                ? opened
                : null;
    }

    /** A cluster that was restored from too old a backup seals so, and so would a thief with that backup. */
    static boolean restsOnALongRetiredKey(SiteKeys kept, Settings settings) {
        return !anyFits(kept, keysSinceTheLoss(settings)) && anyFits(kept, keys(settings, true));
    }

    private static byte[] statement(NetworkConfig catalog) {
        return Bytes.concat("tiercast catalog ".getBytes(US_ASCII), catalog.toByteArray());
    }

    private static byte[] leaveToPark(NetworkConfig catalog) {
        return Bytes.concat("tiercast leave to park ".getBytes(US_ASCII), catalog.toByteArray());
    }

    private static byte[] statement(ByteString site, ViewerOverrides overrides) {
        byte[] both = Bytes.concat(
                Ints.toByteArray(site.size()),
                site.toByteArray(),
                overrides.toBuilder().clearStopped().build().toByteArray());
        return Bytes.concat(
                "tiercast site ".getBytes(US_ASCII),
                Hashing.sha256().hashBytes(both).asBytes());
    }

    /** A retired key may have leaked. So it counts only while the cluster is taking back, and only for what it may have lost. */
    private static List<TicketKey> believed(Settings settings, boolean takingBack, long configVersion) {
        return takingBack && (settings.getGenerationDue() || configVersion < settings.getGeneration())
                ? keysSinceTheLoss(settings)
                : keys(settings, false);
    }

    private static List<TicketKey> keysSinceTheLoss(Settings settings) {
        return keys(settings, true).stream()
                .filter(key -> !SettingsEdits.wasRetiredBeforeTheLoss(settings, key.getId()))
                .toList();
    }

    private static List<TicketKey> keys(Settings settings, boolean withRetired) {
        return Stream.concat(
                        settings.getTicketKeysList().stream(),
                        Stream.concat(
                                        settings.getRetiredTicketKeysList().stream(),
                                        Stream.of(settings.getFoundingKey()))
                                .filter(key -> withRetired && !key.getSecret().isEmpty()))
                .toList();
    }

    private static List<ByteString> under(List<TicketKey> keys, byte[] statement) {
        return keys.stream()
                .map(key ->
                        ByteString.copyFrom(Hashing.hmacSha256(key.getSecret().toByteArray())
                                .hashBytes(statement)
                                .asBytes()))
                .toList();
    }

    private static boolean anyFits(SiteKeys kept, List<TicketKey> keys) {
        SealedSiteSettings sealed = kept.getSealed();
        return anyFits(sealed.getSealsList(), keys, statement(sealed.getSettings(), kept.getOverrides()));
    }

    private static boolean anyFits(List<ByteString> seals, List<TicketKey> keys, byte[] statement) {
        return under(keys, statement).stream()
                .anyMatch(own ->
                        seals.stream().anyMatch(sent -> MessageDigest.isEqual(own.toByteArray(), sent.toByteArray())));
    }
}
