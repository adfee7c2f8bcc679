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
 * key, and under each retired one, since a backup may have no other. A key that the settings or the site know as retired may
 * have leaked, so its seal counts only while an operator trusts it.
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

    /** Whether {@link #catalogOf} gives the same for both, which takes much less time to tell. */
    public static boolean sealSameCatalog(Settings one, Settings other) {
        return one.getConfig().getVersion() == other.getConfig().getVersion()
                && one.hasRestoredFrom() == other.hasRestoredFrom()
                && one.getRestoredFrom() == other.getRestoredFrom()
                && one.getParkingAllowedIn() == other.getParkingAllowedIn()
                && one.getFounding() == other.getFounding()
                && keys(one, true).equals(keys(other, true));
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

    static boolean isGenuine(SealedCatalog offer, Settings settings) {
        NetworkConfig catalog = offer.getConfig();
        return anyFits(
                offer.getSealsList(), keys(settings, trusts(settings, catalog.getVersion())), statement(catalog));
    }

    /** For a genuine offer. Every key that has sealed it must have sealed the leave, so that a retired one cannot add that. */
    static boolean allowsParking(SealedCatalog offer, Settings settings) {
        byte[] catalog = statement(offer.getConfig());
        byte[] leave = leaveToPark(offer.getConfig());
        return keys(settings, true).stream()
                .map(List::of)
                .filter(key -> anyFits(offer.getSealsList(), key, catalog))
                .allMatch(key -> anyFits(offer.getSealsList(), key, leave));
    }

    /** Null unless they are this site's, and sealed by a key that the settings believe. They may call that very key retired. */
    static @Nullable SiteSettings open(int site, SiteKeys kept, Settings settings) {
        SiteSettings opened = KeptSettings.in(kept);
        return opened != null
                        && opened.getSite() == site
                        && anyFits(kept, keys(settings, trusts(settings, opened.getConfigVersion())))
                ? opened
                : null;
    }

    /** Whether they would count only if an operator trusted the retired keys. */
    static boolean needsTrust(int site, SiteKeys kept, Settings settings) {
        if (SettingsEdits.trustsRetiredKeys(settings)) {
            return false;
        }
        SiteSettings said = open(site, kept, SettingsEdits.trustingRetiredKeys(settings));
        return said != null
                && !anyFits(
                        kept,
                        keys(settings, false).stream()
                                .filter(key -> !KeptTicketKeys.isRetiredAt(said, key.getId()))
                                .toList());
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

    /** Even a trusted key vouches only for what the cluster may have lost. */
    private static boolean trusts(Settings settings, long configVersion) {
        return SettingsEdits.trustsRetiredKeys(settings)
                && (settings.getGenerationDue() || configVersion < settings.getGeneration());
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
