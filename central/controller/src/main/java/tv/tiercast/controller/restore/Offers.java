package tv.tiercast.controller.restore;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.runtime.keys.Revocation;

/**
 * All that one controller has heard and the settings may lack.
 *
 * @param recovery an operator has accepted a loss, and no generation has begun since
 * @param catalogs genuine ones
 * @param sites what each has kept, not yet checked
 * @param revocations of certificates; genuine ones
 */
record Offers(boolean recovery, List<SealedCatalog> catalogs, Map<Integer, SiteKeys> sites, List<String> revocations) {
    /** The very same settings, if they lack nothing. */
    Settings addTo(Settings settings, long wallMs, LongSupplier random) {
        Map<Integer, SiteSettings> genuine = open(settings);
        boolean lost = recovery || settings.getGeneration() != 0;
        Settings named = lost ? Foundings.learned(settings, genuine.values()) : settings;
        genuine.values().removeIf(kept -> !Foundings.isOurs(kept.getFounding(), named));
        List<SealedCatalog> ours = catalogs.stream()
                .filter(catalog -> Foundings.isOurs(catalog.getFounding(), named))
                .toList();

        HandBack handBack = new HandBack(begun(SiteOrigins.dated(named), ours, genuine, wallMs));
        for (SealedCatalog catalog : ours) {
            handBack.takeCatalog(catalog.getConfig(), Seals.allowsParking(catalog, settings));
        }
        Map<Integer, SiteKeys> judged = judgedBy(settings);
        Maps.filterKeys(genuine, site -> !judged.containsKey(site)).values().forEach(handBack::takeKeys);
        judged.forEach((site, kept) -> {
            SiteSettings opened = genuine.get(site);
            if (opened != null) {
                handBack.takeSite(
                        opened,
                        kept.getOverrides().toBuilder()
                                .setStopped(opened.getStopped())
                                .build());
            }
            SiteSettings said = KeptSettings.in(kept);
            if (said == null || Foundings.isOurs(said.getFounding(), named)) {
                handBack.onHeard(site);
            }
        });
        return Foundings.drawn(withRevocations(handBack.result(random)), random);
    }

    /** The sites' offers that need no operator's word to be taken or turned down. */
    Map<Integer, SiteKeys> judgedBy(Settings settings) {
        return new TreeMap<>(
                Maps.filterEntries(sites, offer -> !Seals.needsTrust(offer.getKey(), offer.getValue(), settings)));
    }

    private Map<Integer, SiteSettings> open(Settings settings) {
        Map<Integer, SiteSettings> genuine = new TreeMap<>();
        sites.forEach((site, kept) -> {
            SiteSettings opened = Seals.open(site, kept, settings);
            if (opened != null) {
                genuine.put(site, opened);
            }
        });
        return genuine;
    }

    /**
     * Sites are sent only what is committed, so a version that we have not reached shows a loss that nobody has
     * declared. If our copy of the settings is merely behind, no edit of it is committed.
     */
    private Settings begun(
            Settings settings, List<SealedCatalog> ours, Map<Integer, SiteSettings> genuine, long wallMs) {
        long configVersion = ours.stream()
                .map(SealedCatalog::getConfig)
                .filter(kept -> !kept.equals(
                        settings.getConfig().toBuilder().clearSites().build()))
                .mapToLong(kept -> kept.getVersion())
                .max()
                .orElse(0);
        Map<Integer, Long> overrides = SiteOrigins.overridesVersions(settings);
        long keysVersion = genuine.values().stream()
                .filter(kept -> kept.getKeysVersion()
                        > settings.getTicketKeysVersion() + overrides.getOrDefault(kept.getSite(), 0L))
                .mapToLong(SiteSettings::getKeysVersion)
                .max()
                .orElse(0);
        boolean declared = recovery || settings.getGenerationDue();
        if (!declared
                && keysVersion == 0
                && configVersion < settings.getConfig().getVersion()) {
            return settings;
        }
        Settings begun = Generations.begin(settings, wallMs, configVersion, keysVersion);
        return declared
                ? begun
                : HandBack.note(
                                begun.toBuilder(),
                                "incomplete",
                                "sites hold settings that the controllers had lost; other changes may be lost too",
                                0)
                        .build();
    }

    private Settings withRevocations(Settings settings) {
        Map<String, Revocation> byName = new TreeMap<>();
        settings.getRevocationsList().stream().map(Revocation::parse).forEach(known -> byName.put(known.name(), known));
        List<Revocation> news = revocations.stream()
                .map(Revocation::parse)
                .filter(heard -> isLater(heard, byName.get(heard.name())))
                .toList();
        if (news.isEmpty()) {
            return settings;
        }
        news.forEach(heard -> byName.put(heard.name(), heard));
        Settings.Builder next = settings.toBuilder().clearRevocations();
        byName.values().forEach(each -> next.addRevocations(each.toText()));
        String names = String.join(", ", news.stream().map(Revocation::name).toList());
        return HandBack.note(next, "certificate revoke", names + ", as the sites had it", 0)
                .build();
    }

    private static boolean isLater(Revocation heard, @Nullable Revocation known) {
        return known == null || heard.issuedBefore().isAfter(known.issuedBefore());
    }
}
