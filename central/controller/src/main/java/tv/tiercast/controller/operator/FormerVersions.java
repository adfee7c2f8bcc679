package tv.tiercast.controller.operator;

import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.protocol.config.NetworkConfig;

/**
 * Remembers the numbers that kept configurations had before a loss of history. A site's ledger and a leave to park still name
 * those, and the order of two histories' numbers says nothing about their catalogs.
 */
public final class FormerVersions {
    private static final int MOST = 32;

    private FormerVersions() {}

    /** Notes that the version {@code now} has the catalog of {@code was}. */
    public static Settings.Builder add(Settings.Builder settings, long was, long now) {
        if (settings.getFormerVersionsCount() >= MOST) {
            settings.removeFormerVersions(0);
        }
        return redirect(settings, was, now)
                .addFormerVersions(FormerVersion.newBuilder().setWas(was).setNow(now));
    }

    /** For a version that is not kept, and whose catalog goes on in the next. */
    public static Settings.Builder redirect(Settings.Builder settings, long from, long to) {
        for (FormerVersion.Builder former : settings.getFormerVersionsBuilderList()) {
            former.setNow(former.getNow() == from ? to : former.getNow());
        }
        return settings;
    }

    /** The earlier configurations, and each kept one again under its former numbers. */
    public static List<NetworkConfig> withEarlierConfigs(Settings settings) {
        Stream<NetworkConfig> renumbered = settings.getFormerVersionsList().stream()
                .flatMap(former -> SettingsEdits.keptConfigs(settings)
                        .filter(config -> config.getVersion() == former.getNow())
                        .map(config ->
                                config.toBuilder().setVersion(former.getWas()).build()));
        return Stream.concat(settings.getEarlierConfigsList().stream(), renumbered)
                .toList();
    }
}
