package tv.tiercast.core.lineup;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.DeadTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;

/** Brings what the forwarder finds of a site's tiers, and what the operator rules, into the site's budget. */
public final class TierFacts {
    /** The most tiers that a site lists for one cause. It bounds a budget's size, whatever a forwarder says. */
    public static final int MOST_LISTED = 4_096;

    private TierFacts() {}

    /**
     * The budget for the site's next record. Returns the very same one if nothing has changed.
     *
     * @param found {@link #tidied}; null until the forwarder has said, when the ledger's word stands
     */
    public static Budget applyTo(Budget budget, @Nullable SiteTiers found, Lineup catalog, long wallMs) {
        List<DisabledTier> disabled = catalog.config().getDisabledTiersList();
        SiteTiers next = budget.getTiers();
        if (found != null
                && !(found.getDeadList().equals(next.getDeadList())
                        && found.getChargesList().equals(next.getChargesList()))) {
            next = next.toBuilder().clearDead().clearCharges().mergeFrom(found).build();
        }
        if (!disabled.isEmpty() || next.getDisabledCount() > 0) {
            next = next.toBuilder()
                    .clearDisabled()
                    .addAllDisabled(Sets.difference(
                            new LinkedHashSet<>(running(disabled, wallMs)),
                            Set.copyOf(budget.getHoldover().getInServiceList())))
                    .build();
        }
        return withTiers(budget, next);
    }

    /** The very same budget if it has these already. */
    static Budget withTiers(Budget budget, SiteTiers next) {
        if (next.equals(budget.getTiers())) {
            return budget;
        }
        return next.equals(SiteTiers.getDefaultInstance())
                ? budget.toBuilder().clearTiers().build()
                : budget.toBuilder().setTiers(next).build();
    }

    /** Those that have not run out. */
    public static List<DisabledTier> running(List<DisabledTier> disabled, long wallMs) {
        return disabled.stream()
                .filter(tier -> tier.getUntilWallMs() == 0 || tier.getUntilWallMs() > wallMs)
                .toList();
    }

    /** What a forwarder may say, in the order of a ledger. */
    public static SiteTiers tidied(SiteTiers found) {
        if (found.equals(SiteTiers.getDefaultInstance())) {
            return SiteTiers.getDefaultInstance();
        }
        return SiteTiers.newBuilder()
                .addAllDead(found.getDeadList().stream()
                        .limit(MOST_LISTED)
                        .map(tier -> tier.getPresumed()
                                ? presumedDead(tier.getChannel(), tier.getKbps())
                                : dead(tier.getChannel(), tier.getKbps()))
                        .sorted(Comparator.comparingInt(DeadTier::getChannel).thenComparingInt(DeadTier::getKbps))
                        .distinct()
                        .toList())
                .addAllCharges(found.getChargesList().stream()
                        .limit(MOST_LISTED)
                        .map(tier -> charge(tier.getChannel(), tier.getKbps(), tier.getChargedKbps()))
                        .sorted(Comparator.comparingInt(TierCharge::getChannel).thenComparingInt(TierCharge::getKbps))
                        .toList())
                .build();
    }

    public static TierCharge charge(int channel, int kbps, int chargedKbps) {
        return TierCharge.newBuilder()
                .setChannel(channel)
                .setKbps(kbps)
                .setChargedKbps(chargedKbps)
                .build();
    }

    public static DeadTier presumedDead(int channel, int kbps) {
        return dead(channel, kbps).toBuilder().setPresumed(true).build();
    }

    public static DeadTier dead(int channel, int kbps) {
        return DeadTier.newBuilder().setChannel(channel).setKbps(kbps).build();
    }
}
