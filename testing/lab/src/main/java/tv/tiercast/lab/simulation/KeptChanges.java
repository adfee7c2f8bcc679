package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;

/** Changes to the settings before a backup, after it and after the loss, all of which must stand at the end. Each may be repeated. */
final class KeptChanges {
    /** Nobody in the audience has such a number. */
    private static final long REVOKED_EARLY = 1L << 60;

    private static final long REVOKED_LATER = REVOKED_EARLY + 1;
    private static final long REVOKED_LAST = REVOKED_EARLY + 2;
    private static final int RETIRED_KEY = 2;
    private static final int LATER_KEY = 3;

    private static final int ADDED_CHANNEL = 60_000;
    private static final String ADDED_DEVICE = "wall";

    private final LongSupplier random;
    private final NetworkConfig later;

    KeptChanges(NetworkConfig first, int pick, LongSupplier random) {
        this.random = random;
        NetworkConfig.Builder next = Chores.edit(first, pick).toBuilder();
        SiteConfig.Builder site = next.getSitesBuilder(0);
        site.setUplinkKbps(site.getUplinkKbps() * (pick / 8 % 2 == 0 ? 3 : 5) / 4);
        this.later = next.build();
    }

    /** A later network lacks the channel and the device that were added after the backup, unless its operator can see them. */
    static NetworkConfig withAdditionsIn(NetworkConfig shown, NetworkConfig wanted) {
        NetworkConfig.Builder next = wanted.toBuilder();
        shown.getChannelsList().stream()
                .filter(channel -> channel.getNumber() == ADDED_CHANNEL)
                .forEach(next::addChannels);
        shown.getDevicesList().stream()
                .filter(device -> device.getName().equals(ADDED_DEVICE))
                .forEach(next::addDevices);
        return next.build();
    }

    /** The one that is applied after the backup, without its additions. */
    NetworkConfig network() {
        return later;
    }

    Settings beforeBackup(Settings settings) {
        return withKey(ruled(settings, REVOKED_EARLY, true), RETIRED_KEY);
    }

    Settings afterBackup(Settings settings) {
        if (SettingsEdits.ticketKeyIds(settings).contains(LATER_KEY)) {
            return settings;
        }
        Settings next = withKey(ruled(ruled(settings, REVOKED_EARLY, false), REVOKED_LATER, true), LATER_KEY);
        List<TicketKey> keys = new ArrayList<>(next.getTicketKeysList());
        keys.removeIf(key -> key.getId() == RETIRED_KEY);
        return SettingsEdits.allowingParking(SettingsEdits.withConfig(
                SettingsEdits.withTicketKeys(next, keys), withAdditionsIn(additions(), later)));
    }

    Settings afterLoss(Settings settings) {
        Settings next = ruled(settings, REVOKED_LAST, true);
        return next.equals(settings) ? settings : withKey(next, SettingsEdits.nextTicketKeyId(settings));
    }

    List<String> missingFrom(Settings last, NetworkConfig wanted) {
        List<String> missing = new ArrayList<>();
        NetworkConfig config = last.getConfig();
        if (!config.getSitesList().equals(wanted.getSitesList())) {
            missing.add("the sites' uplinks");
        }
        NetworkConfig whole = withAdditionsIn(additions(), wanted);
        if (!config.getChannelsList().equals(whole.getChannelsList())
                || !config.getDevicesList().equals(whole.getDevicesList())
                || !config.getPolicy().equals(wanted.getPolicy())) {
            missing.add("the catalog");
        }
        List<Integer> keys = SettingsEdits.ticketKeyIds(last);
        if (keys.contains(RETIRED_KEY) || !keys.contains(LATER_KEY)) {
            missing.add("the rotation of ticket keys");
        }
        for (SiteConfig site : later.getSitesList()) {
            if (!SettingsEdits.overridesOf(last, site.getId()).viewers().equals(List.of(REVOKED_LATER, REVOKED_LAST))) {
                missing.add("the overrides of site " + site.getId());
            }
        }
        return missing.stream().map(what -> "the settings have lost " + what).toList();
    }

    private NetworkConfig additions() {
        ChannelConfig model = BuiltIn.network(1).getChannels(0);
        long group = 0xEFFF_FF01L;
        return NetworkConfig.newBuilder()
                .addChannels(model.toBuilder()
                        .setNumber(ADDED_CHANNEL)
                        .setName("added")
                        .clearTiers()
                        .addTiers(model.getTiers(0).toBuilder().setAddress(group << Short.SIZE | 5_000)))
                .addDevices(later.getDevices(0).toBuilder().setName(ADDED_DEVICE))
                .build();
    }

    private Settings withKey(Settings settings, int id) {
        if (SettingsEdits.ticketKeyIds(settings).contains(id)) {
            return settings;
        }
        List<TicketKey> keys = new ArrayList<>(settings.getTicketKeysList());
        keys.add(MasterKeys.generate(id, random));
        return SettingsEdits.withTicketKeys(settings, keys);
    }

    private Settings ruled(Settings settings, long viewer, boolean revoked) {
        Settings next = settings;
        for (SiteConfig site : later.getSitesList()) {
            if (isRevoked(next, site.getId(), viewer) != revoked) {
                next = SettingsEdits.withOverride(
                        next, site.getId(), viewer, revoked ? PriorityOverrides.REVOKED : null);
            }
        }
        return next;
    }

    private static boolean isRevoked(Settings settings, int site, long viewer) {
        return SettingsEdits.overridesOf(settings, site).get(viewer) != null;
    }
}
