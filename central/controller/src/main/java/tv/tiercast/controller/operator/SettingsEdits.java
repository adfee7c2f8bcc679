package tv.tiercast.controller.operator;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.RevokedTokens;

/** Builds the values that {@link Operator#updateSettings} and a new cluster take. */
public final class SettingsEdits {
    /** How many earlier configurations are kept for rollback. */
    public static final int KEPT_CONFIGS = 8;

    /** Puts a restored cluster's versions past any that the lost one can have given its agents since the backup. */
    public static final long RESTORE_VERSION_GAP = 10_000;

    private SettingsEdits() {}

    /** A new cluster's settings. */
    public static Settings first(NetworkConfig config, TicketKey masterKey, ByteString access) {
        return Settings.newBuilder()
                .setRevision(1)
                .setConfig(config.toBuilder().setVersion(1))
                .addTicketKeys(masterKey)
                .setTicketKeysVersion(1)
                .setAccess(access)
                .build();
    }

    /** Gives {@code config} the next version, so a rollback is a new version with old contents. */
    public static Settings withConfig(Settings settings, NetworkConfig config) {
        List<NetworkConfig> earlier = settings.getEarlierConfigsList();
        return settings.toBuilder()
                .setConfig(config.toBuilder().setVersion(settings.getConfig().getVersion() + 1))
                .clearRestoredFrom()
                .clearEarlierConfigs()
                .addEarlierConfigs(settings.getConfig())
                .addAllEarlierConfigs(earlier.subList(0, Math.min(earlier.size(), KEPT_CONFIGS - 1)))
                .build();
    }

    /** Numbers a lost cluster's configuration anew, as the present one. */
    public static Settings.Builder withRestoredConfig(Settings settings, NetworkConfig lost) {
        return settings.toBuilder()
                .setRestoredFrom(lost.getVersion())
                .setConfig(lost.toBuilder().setVersion(lost.getVersion() + RESTORE_VERSION_GAP));
    }

    /** Whether this is a restored cluster that lacks this version of the lost one's catalog. */
    public static boolean lacksCatalog(Settings settings, long version) {
        return settings.hasRestoredFrom() && version > settings.getRestoredFrom();
    }

    public static PriorityOverrides overridesOf(Settings settings, int site) {
        int row = overridesRow(settings, site);
        return row < 0
                ? PriorityOverrides.NONE
                : new PriorityOverrides(settings.getOverrides(row).getOverrides());
    }

    /** A site keeps its row when it has no override left, so that its version never falls. */
    public static Settings withOverrides(Settings settings, int site, PriorityOverrides overrides) {
        int row = overridesRow(settings, site);
        Settings.Builder next = settings.toBuilder();
        SiteOverrides.Builder own = row < 0 ? next.addOverridesBuilder().setSite(site) : next.getOverridesBuilder(row);
        own.setVersion(own.getVersion() + 1).setOverrides(overrides.columns());
        return next.build();
    }

    public static Settings withTicketKeys(Settings settings, List<TicketKey> masterKeys) {
        return settings.toBuilder()
                .clearTicketKeys()
                .addAllTicketKeys(masterKeys)
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    /** The sites get the mark with their ticket keys. */
    public static Settings withRevokedToken(Settings settings, long mark) {
        return settings.toBuilder()
                .clearRevokedTokens()
                .addAllRevokedTokens(RevokedTokens.merged(settings.getRevokedTokensList(), List.of(mark)))
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    private static int overridesRow(Settings settings, int site) {
        return Iterables.indexOf(settings.getOverridesList(), row -> row.getSite() == site);
    }
}
