package tv.tiercast.controller.restore;

import java.util.Collection;
import java.util.function.LongSupplier;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.protocol.site.SiteSettings;

/**
 * A founding names one cluster, through all its restores. What its sites keep bears that name, and no other cluster serves
 * them or takes anything from them, even with the same keys.
 */
public final class Foundings {
    private Foundings() {}

    /** Every founder's first settings must be alike, so only the running cluster can name itself. */
    public static Settings due(Settings first) {
        return first.toBuilder().setFoundingDue(true).build();
    }

    /** Whether the cluster has no name yet, and no site can tell it one. */
    public static boolean isNew(Settings settings) {
        boolean allHeard = settings.getSiteOriginsCount() > 0 && !SiteOrigins.anyUnheard(settings);
        return settings.getFoundingDue() && (settings.getGeneration() == 0 || allHeard);
    }

    /** Names a new cluster. */
    public static Settings drawn(Settings settings, LongSupplier random) {
        return isNew(settings) ? named(settings, random.getAsLong()) : settings;
    }

    /** A cluster that has lost even its name takes it from the first of its own sites that reports. */
    static Settings learned(Settings settings, Collection<SiteSettings> genuine) {
        return genuine.stream()
                .filter(kept -> settings.getFoundingDue() && SiteOrigins.isUnheard(settings, kept.getSite()))
                .findFirst()
                .map(kept -> named(settings, kept.getFounding()))
                .orElse(settings);
    }

    static boolean isOurs(long founding, Settings settings) {
        return !settings.getFoundingDue() && founding == settings.getFounding();
    }

    private static Settings named(Settings settings, long founding) {
        return settings.toBuilder().setFounding(founding).clearFoundingDue().build();
    }
}
