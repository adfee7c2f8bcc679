package tv.tiercast.core.lineup;

import com.google.common.base.Suppliers;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.Holdover;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.SiteEntry;

/**
 * What a site's next record is planned under. That is what the settings say, unless it would take a picture away or force a viewer up, and the
 * operator has not allowed that. The site then puts off just that part of the change, for as long as its viewers need it.
 * The ledger decides this with each record, so no join can slip in between a check and the change.
 *
 * @param aboveEntry the figures are higher than those of the site's entry in the network
 * @param draining the site has been removed from the network, and admits nobody
 */
public record SiteTerms(
        long baseKbps, long uplinkKbps, double tvShare, Holdover holdover, boolean aboveEntry, boolean draining) {
    private static final SiteConfig NO_ENTRY =
            SiteConfig.newBuilder().setTvShare(1).build();

    /**
     * The newest settings, as far as they bear on one site.
     *
     * @param entry null if the site has been removed
     * @param parkingAllowedIn the last version that was applied with leave to park
     * @param earlier configurations that the ledger may have been planned under
     * @param generation the first version since the controllers last lost history; 0 if they never have
     */
    public record Wanted(
            Lineup catalog,
            @Nullable SiteConfig entry,
            long parkingAllowedIn,
            List<NetworkConfig> earlier,
            long generation) {
        /** At a cluster that has lost no history. */
        public Wanted(Lineup catalog, @Nullable SiteConfig entry, long parkingAllowedIn, List<NetworkConfig> earlier) {
            this(catalog, entry, parkingAllowedIn, earlier, 0);
        }

        public static Wanted of(Lineup catalog, SiteEntry entry, List<NetworkConfig> earlier) {
            return new Wanted(
                    catalog,
                    entry.hasConfig() ? entry.getConfig() : null,
                    entry.getParkingAllowedIn(),
                    earlier,
                    entry.getGeneration());
        }

        public Wanted with(List<NetworkConfig> known) {
            return new Wanted(catalog, entry, parkingAllowedIn, known, generation);
        }

        private SiteConfig entryOrNone() {
            return entry == null ? NO_ENTRY : entry;
        }

        /** The earlier configuration of this very version, if it is kept. */
        public Optional<NetworkConfig> exactly(long version) {
            return earlier.stream()
                    .filter(config -> config.getVersion() == version)
                    .findFirst();
        }

        /**
         * The earlier configuration that has the catalog of this version, if one has. A version that is not kept has that of
         * the next, unless it is from before a loss, and so may be of another history.
         */
        public Optional<NetworkConfig> earlierFor(long version) {
            return version < generation
                    ? exactly(version)
                    : earlier.stream()
                            .filter(config -> config.getVersion() >= version)
                            .min(Comparator.comparingLong(NetworkConfig::getVersion));
        }
    }

    /** Takes constant time, unless the settings have changed or the site is putting something off. */
    public static SiteTerms of(Ledger ledger, Wanted wanted, long wallMs) {
        SiteConfig entry = wanted.entryOrNone();
        long baseKbps = Budgets.baseKbps(entry);
        boolean hasLeave = ledger.configVersion() < wanted.parkingAllowedIn();
        if ((ledger.configVersion() == wanted.catalog().version() && !putsOff(ledger.budget()))
                || (hasLeave && wanted.parkingAllowedIn() == wanted.catalog().version())) {
            return inFull(wanted.entryOrNone());
        }
        // The leave does not cover later changes, so those are judged as if the site had carried that version out.
        NetworkConfig allowed =
                hasLeave ? wanted.exactly(wanted.parkingAllowedIn()).orElse(null) : null;
        Budget now = allowed == null ? ledger.budget() : underEntryIn(allowed, ledger);
        Supplier<Lineup> planned = Suppliers.memoize(() -> allowed == null
                ? plannedUnder(ledger, wanted)
                : Lineup.of(allowed).under(now));
        WatchedTiers watched = new WatchedTiers(ledger, planned, allowed != null);
        long roomKbps = Budgets.effectiveKbps(now);
        Lineup next = wanted.catalog().under(now).offered();
        Holdover held = Holdovers.needed(watched, next, planned, roomKbps);
        long leastKbps = Math.min(watched.leastKbps(next.with(held)), Math.max(roomKbps, now.getBaseKbps()));

        long neededBaseKbps = Math.min(leastKbps, now.getBaseKbps());
        boolean needsShare =
                Budgets.effectiveKbps(Budgets.withTvShare(now, entry.getTvShare())) < Math.min(leastKbps, roomKbps);
        SiteTerms terms = new SiteTerms(
                Math.max(baseKbps, neededBaseKbps),
                Math.max(entry.getUplinkKbps(), leastKbps),
                needsShare ? Budgets.tvShare(now) : entry.getTvShare(),
                held,
                neededBaseKbps > baseKbps || leastKbps > entry.getUplinkKbps() || needsShare,
                wanted.entry() == null && leastKbps > 0);
        long nextRoomKbps = Math.min(roomKbps, Budgets.effectiveKbps(terms.whollyAppliedTo(now)));
        return terms.keeping(Holdovers.keptInService(watched, next.with(held), nextRoomKbps, wallMs));
    }

    private SiteTerms keeping(List<DisabledTier> tiers) {
        Holdover held = holdover.toBuilder().addAllInService(tiers).build();
        return new SiteTerms(baseKbps, uplinkKbps, tvShare, held, aboveEntry, draining);
    }

    /** False once a disabling that they put off has run out. */
    public boolean holdAt(long wallMs) {
        return holdover.getInServiceCount() == 0
                || TierFacts.running(holdover.getInServiceList(), wallMs).size() == holdover.getInServiceCount();
    }

    /** As far as a site's budget alone tells: what the settings say, unless the site is known to put that off. */
    public static SiteTerms foreseen(Budget now, Wanted wanted) {
        return putsOff(now)
                ? new SiteTerms(
                        now.getBaseKbps(),
                        Math.max(wanted.entryOrNone().getUplinkKbps(), Budgets.effectiveKbps(now)),
                        Budgets.tvShare(now),
                        now.getHoldover(),
                        now.getAboveEntry(),
                        now.getDraining())
                : inFull(wanted.entryOrNone());
    }

    private static Budget underEntryIn(NetworkConfig config, Ledger ledger) {
        SiteTerms terms = inFull(config.getSitesList().stream()
                .filter(site -> site.getId() == ledger.site())
                .findFirst()
                .orElse(NO_ENTRY));
        return terms.whollyAppliedTo(ledger.budget());
    }

    private Budget whollyAppliedTo(Budget budget) {
        return Budgets.withUplink(Budgets.withTvShare(applyTo(budget), tvShare), uplinkKbps);
    }

    private static SiteTerms inFull(SiteConfig entry) {
        return new SiteTerms(
                Budgets.baseKbps(entry),
                entry.getUplinkKbps(),
                entry.getTvShare(),
                Holdover.getDefaultInstance(),
                false,
                false);
    }

    /** Whether a site with this budget has yet to carry out a part of a change. */
    public static boolean putsOff(Budget budget) {
        return budget.hasHoldover() || budget.getAboveEntry();
    }

    /** The budget with this base, and with what is put off. The share and the uplink bear on its readings, and are left to the caller. */
    public Budget applyTo(Budget budget) {
        if (budget.getHoldover().equals(holdover)
                && budget.getAboveEntry() == aboveEntry
                && budget.getDraining() == draining) {
            return Budgets.withBase(budget, baseKbps);
        }
        Budget.Builder next = budget.toBuilder()
                .setBaseKbps(baseKbps)
                .setAboveEntry(aboveEntry)
                .setDraining(draining);
        return (holdover.equals(Holdover.getDefaultInstance()) ? next.clearHoldover() : next.setHoldover(holdover))
                .build();
    }

    private static Lineup plannedUnder(Ledger ledger, Wanted wanted) {
        return wanted.earlierFor(ledger.configVersion())
                .map(Lineup::of)
                .orElse(wanted.catalog())
                .under(ledger.budget());
    }
}
