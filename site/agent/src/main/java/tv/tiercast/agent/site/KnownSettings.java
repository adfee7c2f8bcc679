package tv.tiercast.agent.site;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.EarlierCatalog;
import tv.tiercast.protocol.site.SiteEntry;

/** The newest catalog for which a site also has its entry, and the catalogs that its ledger may still be planned under. */
final class KnownSettings {
    private static final int MOST_EARLIER = 8;

    private SiteTerms.@Nullable Wanted wanted;
    private List<NetworkConfig> earlier = List.of();

    /** An earlier catalog that the table was or is planned under, ready for a cut. */
    private @Nullable Lineup former;

    /** The same object until something changes; null until an entry has come. */
    SiteTerms.@Nullable Wanted wanted() {
        return wanted;
    }

    long version() {
        return wanted == null ? 0 : wanted.catalog().version();
    }

    /** An entry for another catalog is from a replica that is behind. The one that sent the lane's catalog sends its own too. */
    void take(SiteEntry entry, @Nullable Lineup catalog, List<EarlierCatalog> sent) {
        // Controllers that have lost history unawares may have given the numbers of those that we know to other
        // catalogs.
        remember(sent.stream()
                .map(EarlierCatalog::getConfig)
                .filter(one -> earlier.stream().noneMatch(known -> known.getVersion() == one.getVersion()))
                .toList());
        if (catalog != null && entry.getConfigVersion() == catalog.version() && catalog.version() >= version()) {
            if (wanted != null && catalog.version() > version()) {
                former = wanted.catalog();
                NetworkConfig.Builder last = wanted.catalog().config().toBuilder();
                remember(List.of((wanted.entry() == null ? last : last.addSites(wanted.entry())).build()));
            }
            set(SiteTerms.Wanted.of(catalog, entry, earlier));
        } else if (wanted != null) {
            set(wanted.with(earlier));
        }
    }

    /** The catalog of exactly this version, if it is known. A standby's table may be ahead of its entry, under the lane's. */
    @Nullable
    Lineup catalogOf(long version, @Nullable Lineup lanes) {
        if (wanted == null || version == version()) {
            return wanted == null ? null : wanted.catalog();
        }
        if (lanes != null && lanes.version() == version) {
            return lanes;
        }
        if (former == null || former.version() != version) {
            former = wanted.exactly(version).map(Lineup::of).orElse(former);
        }
        return former != null && former.version() == version ? former : null;
    }

    /** Says what the site's table was planned under, if that version is lost and so nobody else can. */
    void assume(long version, NetworkConfig catalog) {
        SiteTerms.Wanted now = wanted;
        if (now != null
                && version > 0
                && version < now.generation()
                && now.exactly(version).isEmpty()) {
            remember(List.of(catalog.toBuilder().setVersion(version).build()));
            set(now.with(earlier));
        }
    }

    private void set(SiteTerms.Wanted next) {
        wanted = next.equals(wanted) ? wanted : next;
    }

    private void remember(List<NetworkConfig> catalogs) {
        if (!catalogs.isEmpty()) {
            earlier = Stream.concat(catalogs.stream(), earlier.stream())
                    .distinct()
                    .limit(MOST_EARLIER)
                    .toList();
        }
    }
}
