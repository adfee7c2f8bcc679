package tv.tiercast.controller.operator;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.NumberedRuling;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.RevokedTokens;

/** Builds the values that {@link Operator#updateSettings} and a new cluster take. */
public final class SettingsEdits {
    /** How many earlier configurations are kept for rollback. */
    public static final int KEPT_CONFIGS = 8;

    /** How many retired ticket keys are kept, and so how many rotations a backup may lie behind what it is handed back. */
    private static final int KEPT_RETIRED_KEYS = 32;
    /** It leaves room under the directory's limit for the rest of the settings to grow. */
    private static final int TRIMMED_BYTES = 6 << 20;

    /** For each site. They take some 200 bytes of the settings, and of its forwarder's note. */
    private static final int KEPT_NUMBERED_RULINGS = 8;

    private SettingsEdits() {}

    /** A new cluster's settings. One whose sites may have known another needs a founding of its own. */
    public static Settings first(NetworkConfig config, TicketKey masterKey, ByteString access) {
        return Settings.newBuilder()
                .setRevision(1)
                .setConfig(config.toBuilder().setVersion(1))
                .addTicketKeys(masterKey)
                .setTicketKeysVersion(1)
                .setDatedVersion(1)
                .setFounding(1)
                .setAccess(access)
                .build();
    }

    /** Gives {@code config} the next version, so a rollback is a new version with old contents. */
    public static Settings withConfig(Settings settings, NetworkConfig config) {
        NetworkConfig next = config.toBuilder()
                .setVersion(settings.getConfig().getVersion() + 1)
                .build();
        return keepingForRollback(
                        SiteOrigins.onConfig(SiteOrigins.dated(settings), next).build())
                .setUnknownFields(UnknownFieldSet.getDefaultInstance()) // 0.5.0 may have left a whole network there
                .setConfig(next)
                .setDatedVersion(next.getVersion())
                .clearRestoredFrom()
                .build();
    }

    /** Lets the present version park viewers. Otherwise each site puts off whatever of it would. */
    public static Settings allowingParking(Settings settings) {
        return settings.toBuilder()
                .setParkingAllowedIn(settings.getConfig().getVersion())
                .build();
    }

    /** The present configuration and the earlier ones, newest first. */
    public static Stream<NetworkConfig> keptConfigs(Settings settings) {
        return Stream.concat(Stream.of(settings.getConfig()), settings.getEarlierConfigsList().stream());
    }

    /** Adds the present configuration to the earlier ones. */
    public static Settings.Builder keepingForRollback(Settings settings) {
        Settings.Builder kept = settings.toBuilder().addEarlierConfigs(0, settings.getConfig());
        while (kept.getEarlierConfigsCount() > KEPT_CONFIGS) {
            kept.removeEarlierConfigs(leastNeeded(kept.getEarlierConfigsList()));
        }
        return kept;
    }

    /** The version that a rollback goes to unless told otherwise, or 0. */
    public static long previousNetwork(Settings settings) {
        return settings.getEarlierConfigsList().stream()
                .filter(earlier -> !isSameNetwork(earlier, settings.getConfig()))
                .mapToLong(NetworkConfig::getVersion)
                .findFirst()
                .orElse(0);
    }

    /**
     * The oldest that only changed disabled tiers or channels' rules, or else the oldest. A network's first and last versions do not count as
     * such, since a site that is behind looks its terms up in them.
     */
    private static int leastNeeded(List<NetworkConfig> newestFirst) {
        for (int i = newestFirst.size() - 2; i > 0; i--) {
            NetworkConfig config = newestFirst.get(i);
            NetworkConfig older = newestFirst.get(i + 1);
            if (!(config.getDisabledTiersList().equals(older.getDisabledTiersList())
                            && config.getChannelRulesList().equals(older.getChannelRulesList()))
                    && isSameNetwork(config, older)
                    && isSameNetwork(config, newestFirst.get(i - 1))) {
                return i;
            }
        }
        return newestFirst.size() - 1;
    }

    /** A rollback keeps what is disabled and the channels' rules, so it cannot tell such versions apart. */
    private static boolean isSameNetwork(NetworkConfig one, NetworkConfig other) {
        return one.toBuilder()
                .clearVersion()
                .clearDisabledTiers()
                .clearChannelRules()
                .build()
                .equals(other.toBuilder()
                        .clearVersion()
                        .clearDisabledTiers()
                        .clearChannelRules()
                        .build());
    }

    /** All the versions travel in one log entry, so a large network keeps fewer. */
    public static Settings trimmed(Settings settings) {
        Settings kept = settings;
        while (kept.getSerializedSize() > TRIMMED_BYTES && kept.getEarlierConfigsCount() > 1) {
            kept = kept.toBuilder()
                    .removeEarlierConfigs(leastNeeded(kept.getEarlierConfigsList()))
                    .build();
        }
        return kept;
    }

    /** The version that the channels, devices and policy were applied as. A new generation gives them a later one. */
    public static long catalogVersion(Settings settings) {
        return settings.hasRestoredFrom()
                ? settings.getRestoredFrom()
                : settings.getConfig().getVersion();
    }

    /** The channels, devices and policy, under that version. */
    public static NetworkConfig catalogOf(Settings settings) {
        return settings.getConfig().toBuilder()
                .clearSites()
                .setVersion(catalogVersion(settings))
                .build();
    }

    public static PriorityOverrides overridesOf(Settings settings, int site) {
        int row = overridesRow(settings, site);
        return row < 0
                ? PriorityOverrides.NONE
                : new PriorityOverrides(settings.getOverrides(row).getOverrides());
    }

    /** The version under which a site is sent its ticket keys and these overrides. */
    public static long keysVersion(Settings settings, SiteOverrides ofSite) {
        return settings.getTicketKeysVersion() + ofSite.getVersion();
    }

    public static long keysVersion(Settings settings, int site) {
        int row = overridesRow(settings, site);
        return keysVersion(settings, row < 0 ? SiteOverrides.getDefaultInstance() : settings.getOverrides(row));
    }

    /** A site keeps its row when it has no override left, so that its version never falls. */
    public static Settings withOverride(Settings settings, int site, long viewer, @Nullable Priority ruling) {
        PriorityOverrides overrides = overridesOf(settings, site).with(viewer, ruling);
        int row = overridesRow(settings, site);
        Settings.Builder next = settings.toBuilder();
        SiteOverrides.Builder own = row < 0 ? next.addOverridesBuilder().setSite(site) : next.getOverridesBuilder(row);
        own.setVersion(own.getVersion() + 1).setOverrides(overrides.columns());
        SiteOrigins.onOverride(next, site, viewer);
        return next.build();
    }

    public static List<NumberedRuling> numberedRulings(Settings settings, int site) {
        int row = overridesRow(settings, site);
        return row < 0 ? List.of() : settings.getOverrides(row).getNumberedList();
    }

    /** Follows {@link #withOverride}, and has the site keep that call's number. */
    public static Settings withNumber(Settings settings, int site, NumberedRuling call) {
        Settings.Builder next = settings.toBuilder();
        next.getOverridesBuilder(overridesRow(settings, site))
                .clearNumbered()
                .addAllNumbered(newestOf(numberedRulings(settings, site), List.of(call)));
        return next.build();
    }

    /** As many as a site keeps. */
    public static List<NumberedRuling> newestOf(List<NumberedRuling> earlier, List<NumberedRuling> later) {
        List<NumberedRuling> all =
                Stream.concat(earlier.stream(), later.stream()).distinct().toList();
        return all.subList(Math.max(0, all.size() - KEPT_NUMBERED_RULINGS), all.size());
    }

    public static Settings withTicketKeys(Settings settings, List<TicketKey> masterKeys) {
        List<TicketKey> dropped = settings.getTicketKeysList().stream()
                .filter(key -> !masterKeys.contains(key))
                .toList();
        return withRetired(settings, dropped)
                .clearTicketKeys()
                .addAllTicketKeys(masterKeys)
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    /** Retires a key that only the sites have. */
    public static Settings withoutLostKey(Settings settings, int id) {
        return withRetired(settings, List.of(TicketKey.newBuilder().setId(id).build()))
                .clearLostTicketKeys()
                .addAllLostTicketKeys(Iterables.filter(settings.getLostTicketKeysList(), other -> other != id))
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    /** Once the list of retired keys is full, it takes none from before them all. */
    public static boolean wouldRememberRetired(Settings settings, int id) {
        return settings.getRetiredTicketKeysCount() < KEPT_RETIRED_KEYS
                || settings.getRetiredTicketKeysList().stream().anyMatch(key -> key.getId() < id);
    }

    /** The numbers of the keys whose tickets work, rising. */
    public static List<Integer> ticketKeyIds(Settings settings) {
        return Stream.concat(
                        settings.getTicketKeysList().stream().map(TicketKey::getId),
                        settings.getLostTicketKeysList().stream())
                .sorted()
                .toList();
    }

    /** Lets seals under retired ticket keys count, until the controllers end that. */
    public static Settings trustingRetiredKeys(Settings settings) {
        return settings.toBuilder()
                .setRetiredKeysTrustedIn(settings.getRevision() + 1)
                .build();
    }

    public static boolean trustsRetiredKeys(Settings settings) {
        return settings.getRetiredKeysTrustedIn() != 0;
    }

    /** A generation numbers its keys from the second at which it began, past any that a lost cluster has used. */
    public static int nextTicketKeyId(Settings settings) {
        return (int) Math.max(Collections.max(ticketKeyIds(settings)) + 1L, settings.getGeneration() / 1_000);
    }

    /** The sites get the mark with their ticket keys. */
    public static Settings withRevokedToken(Settings settings, long mark) {
        return settings.toBuilder()
                .clearRevokedTokens()
                .addAllRevokedTokens(RevokedTokens.merged(settings.getRevokedTokensList(), List.of(mark)))
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    private static Settings.Builder withRetired(Settings settings, List<TicketKey> keys) {
        List<TicketKey> all = Stream.concat(settings.getRetiredTicketKeysList().stream(), keys.stream())
                .toList();
        return settings.toBuilder()
                .clearRetiredTicketKeys()
                .addAllRetiredTicketKeys(all.subList(Math.max(0, all.size() - KEPT_RETIRED_KEYS), all.size()));
    }

    private static int overridesRow(Settings settings, int site) {
        return Iterables.indexOf(settings.getOverridesList(), row -> row.getSite() == site);
    }
}
