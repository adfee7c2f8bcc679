package tv.tiercast.core.lineup;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteTiers;

/** Which emergency broadcast a site shows. Each site works that out from its catalog and its clock, so no message ends one. */
public final class Emergencies {
    /** One with less time left does not begin, so a small step of the clock cannot bring back one that has ended. */
    private static final long LEAST_MS = 500;

    /** Every turn of every site asks, and a key takes three regular expressions. */
    private static final LoadingCache<String, String> KEYS =
            CacheBuilder.newBuilder().maximumSize(10_000).build(CacheLoader.from(Regions::key));

    private Emergencies() {}

    /** The one that a site with this budget shows. Its channel is 0 if there is none. */
    public static Emergency in(Budget budget) {
        return budget.getTiers().getEmergency();
    }

    /** The newest that covers this region at this time; likewise. */
    public static Emergency due(NetworkConfig catalog, String region, long wallMs) {
        for (int i = catalog.getEmergenciesCount() - 1; i >= 0; i--) {
            Emergency each = catalog.getEmergencies(i);
            if (wallMs < each.getUntilWallMs()
                    && (each.getRegion().isEmpty()
                            || KEYS.getUnchecked(each.getRegion()).equals(KEYS.getUnchecked(region)))) {
                return each;
            }
        }
        return Emergency.getDefaultInstance();
    }

    /** The budget for a site's next record, which is the very same one if it has the broadcast that is due. */
    public static Budget applyTo(Budget budget, SiteTerms.Wanted settings, long wallMs) {
        String region = settings.entry() == null ? "" : settings.entry().getRegion();
        NetworkConfig catalog = settings.catalog().config();
        return due(catalog, region, wallMs).equals(in(budget))
                ? budget
                : with(budget, due(catalog, region, wallMs + LEAST_MS));
    }

    public static Budget ended(Budget budget) {
        return with(budget, Emergency.getDefaultInstance());
    }

    public static Budget with(Budget budget, Emergency emergency) {
        SiteTiers.Builder tiers = budget.getTiers().toBuilder();
        return TierFacts.withTiers(
                budget, (emergency.getChannel() == 0 ? tiers.clearEmergency() : tiers.setEmergency(emergency)).build());
    }
}
