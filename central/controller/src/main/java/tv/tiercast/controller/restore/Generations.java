package tv.tiercast.controller.restore;

import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.Map;
import tv.tiercast.controller.operator.FormerVersions;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.UnheardOverrides;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.site.SiteSettings;

/**
 * A generation begins whenever the controllers may have lost history. Every site must then report, and versions go on
 * from the time of day, so that none is used twice even if one backup is restored twice.
 */
public final class Generations {
    /** A generation's number is the milliseconds since then. No change of the settings takes less than one. */
    private static final long FIRST_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    /** How far versions leap if the clock does not take them further. */
    private static final long GAP = 10_000;

    private Generations() {}

    /** Whether the site had these from a generation that began after all that the controllers have. Its counters are then of another history. */
    static boolean isOfLaterOne(SiteSettings kept, SiteOrigin origin) {
        long ours = origin.getUnheard().getFromTicketKeysVersion();
        return ours != 0 && kept.getKeysVersion() - kept.getOverridesVersion() > Math.max(ours, FIRST_MS * 1_000);
    }

    /** Whether controllers sent the site these after the backup, or the last copy. */
    static boolean isPastTheLoss(SiteSettings kept, UnheardOverrides unheard) {
        return kept.getKeysVersion() - kept.getOverridesVersion() > unheard.getFromTicketKeysVersion();
    }

    /** About when the present generation began; 0 if there is none. */
    public static long beganWallMs(Settings settings) {
        return settings.getGeneration() == 0 ? 0 : FIRST_MS + settings.getGeneration();
    }

    /** A version above this one that is not below the present generation, and will be below the next. */
    public static long versionAfter(long version, Settings settings, long wallMs) {
        return Math.max(version + 1, Math.max(settings.getGeneration(), wallMs - FIRST_MS));
    }

    /** Releases up to 0.6.0 sealed no declaration. A backup has all of theirs, unless a site has yet to hand them back. */
    public static Settings backedUp(Settings settings) {
        return settings.toBuilder()
                .setDeclarationsSealed(settings.getDeclarationsSealed() || !SiteOrigins.anyUnheard(settings))
                .build();
    }

    /** A backup's settings as a restored cluster starts with them. They read no clock, so every founder's are alike. */
    public static Settings restored(Settings backedUp) {
        return begin(SiteOrigins.dated(backedUp), 0, 0, 0).toBuilder()
                .setRevision(1)
                .setGenerationDue(true)
                .clearRetiredKeysTrustedIn()
                .build();
    }

    /** The same without a backup. These settings are older than any that a site holds, so each of those replaces them. */
    public static Settings restoredFromFile(Settings first) {
        Settings.Builder oldest = Foundings.due(backedUp(first)).toBuilder()
                .setConfig(first.getConfig().toBuilder().clearVersion())
                .clearDatedVersion()
                .clearTicketKeysVersion();
        return restored(oldest.build()).toBuilder().clearFormerVersions().build();
    }

    /**
     * The new versions are also past these two, which a site is known to hold. Those of the keys go on from the generation's
     * number too, so a site's sealed one shows a lost generation that was numbered ahead of our clock.
     */
    static Settings begin(Settings settings, long wallMs, long configVersion, long keysVersion) {
        long used = Longs.max(configVersion, settings.getConfig().getVersion(), keysVersion / 1_000 - FIRST_MS);
        long byClock = wallMs - FIRST_MS;
        long generation = byClock > used ? byClock : used + GAP;
        Map<Integer, SiteOrigin> origins = SiteOrigins.of(settings);
        Map<Integer, Long> overrides = SiteOrigins.overridesVersions(settings);
        SiteOrigins.ageRulings(origins, settings.getTicketKeysVersion());
        for (SiteConfig site : settings.getConfig().getSitesList()) {
            SiteOrigins.await(
                    origins,
                    site.getId(),
                    generation,
                    overrides.getOrDefault(site.getId(), 0L),
                    settings.getTicketKeysVersion());
        }
        for (LastOpener opener : settings.getRestoredOpenersList()) {
            SiteOrigin.Builder origin = SiteOrigins.edit(origins, opener.getSite());
            if (origin.hasUnheard()) {
                origin.getUnheardBuilder().setOpener(opener);
                origins.put(opener.getSite(), origin.build());
            }
        }
        return FormerVersions.add(
                        SiteOrigins.in(settings, origins), settings.getConfig().getVersion(), generation)
                .setGeneration(generation)
                .setDatedVersion(generation)
                .setGenerationDue(false)
                .setRestoredFrom(SettingsEdits.catalogVersion(settings))
                .setConfig(settings.getConfig().toBuilder().setVersion(generation))
                .setTicketKeysVersion(Math.max(
                        (FIRST_MS + generation) * 1_000, Math.max(keysVersion, settings.getTicketKeysVersion()) + GAP))
                .build();
    }
}
