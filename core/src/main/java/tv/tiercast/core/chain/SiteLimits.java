package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.FavouredChannels;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.LinkTerms;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.FallbackObstacle;

/** The budget that a site should have, from the newest revision and its own reading, and when it may cut to it unheard. */
final class SiteLimits {
    /** A site that has been out of touch for this long keeps its assignments. */
    static final long LEASE_MS = SiteProtocol.LEASE_MS;

    /** A fall that is smaller than one part in this many is a reading's wobble. */
    private static final long WOBBLE_DIVISOR = 10;

    /** After so many cuts in a row have ended before they were stored, the next is made even if it has ended too. */
    private static final int MAX_DROPPED_CUTS = 2;

    /** A repair that comes so long after the last dropped cut begins a new row. */
    static final long CALM_MS = 5_000;

    /** A cut that may be delivered before it is stored, and the catalog to plan it with. */
    record EarlyCut(Ledger uncut, Budget budget, Lineup catalog) {}

    /** Working the terms out looks at every viewer while a change is put off. */
    private record KnownTerms(
            Ledger ledger, long planVersion, SiteTerms.Wanted settings, SiteTerms terms, List<LinkConfig> links) {}

    private record KnownFavoured(SiteTerms.Wanted settings, FavouredChannels channels) {}

    /** Checking a ledger's tiers looks at every group, and an overloaded site asks in each turn. */
    private record KnownTiers(Ledger ledger, long version, Lineup catalog) {}

    private final SiteWorld world;
    private @Nullable KnownTiers knownTiers;
    private @Nullable KnownTerms known;
    private @Nullable KnownFavoured favoured;
    private Declared declared = Declared.NOTHING;
    private long vouchedMs;
    private int droppedCuts;
    private long lastDroppedMs;

    SiteLimits(SiteWorld world) {
        this.world = world;
    }

    /** @param echoMs a site time at which the sender still took it for the newest */
    void onDeclared(DeclaredBudget message, long echoMs) {
        long revision = message.getRevision();
        if (revision >= declared.revision()) {
            vouchedMs = revision > declared.revision() ? echoMs : Math.max(vouchedMs, echoMs);
            declared = new Declared(message);
        }
    }

    long revision() {
        return declared.revision();
    }

    /** What the next record on this ledger should have as its budget. */
    @SuppressWarnings("ReferenceEquality") // settings are replaced only when they change
    Budget wanted(Ledger ledger, SiteTerms.Wanted settings) {
        if (known == null
                || known.ledger != ledger
                || known.planVersion != ledger.planVersion()
                || known.settings != settings
                || !known.terms.holdAt(world.wallMs())) {
            known = new KnownTerms(
                    ledger,
                    ledger.planVersion(),
                    settings,
                    SiteTerms.of(ledger, settings, world.wallMs()),
                    LinkTerms.of(ledger, settings));
        }
        Budget budget =
                world.withOwnFacts(LinkBudgets.withLinks(declared.under(known.terms, ledger.budget()), known.links));
        budget = favouredUnder(settings).applyTo(budget);
        return withReading(TierFacts.applyTo(budget, world.foundTiers(), settings.catalog(), world.wallMs()), false);
    }

    @SuppressWarnings("ReferenceEquality") // settings are replaced only when they change
    private FavouredChannels favouredUnder(SiteTerms.Wanted settings) {
        long wallMs = world.wallMs();
        if (favoured == null || favoured.settings != settings || !favoured.channels.holdAt(wallMs)) {
            String region = settings.entry() == null ? "" : settings.entry().getRegion();
            favoured = new KnownFavoured(
                    settings, FavouredChannels.of(settings.catalog().config(), region, wallMs));
        }
        return favoured.channels;
    }

    /** A budget under the newest revision and reading. These bind at once, whereas settings wait their turn in the tail. */
    Budget binding(Budget ledgers) {
        return withReading(declared.into(ledgers), false);
    }

    /** A forwarder applies a share only once its table has it, but a replica does so at once. */
    private Budget withReading(Budget budget, boolean confirmedOnly) {
        return Budgets.withTvShare(world.withReading(budget, confirmedOnly), Budgets.tvShare(budget));
    }

    /** A step that leaves this budget is installed with a higher load only if it is a cut. */
    LinkKbps maxLoads(Budget ledgers) {
        return LinkKbps.allowedBy(binding(ledgers));
    }

    /** Whether any link of a ledger carries more than the newest reading or revision allows. */
    boolean isOverloaded(Ledger ledger) {
        return !ledger.fits(binding(ledger.budget()));
    }

    /** Whether the operator is known to have declared less than this table carries. */
    boolean isOverDeclared(Ledger table) {
        return !table.fits(declared.into(table.budget()));
    }

    /** Whether a cut of so much load to that budget should be dropped, since it would lower viewers for nothing. */
    boolean hasEnded(LinkKbps uncut, Budget cut) {
        LinkKbps limits = maxLoads(cut);
        return droppedCuts < MAX_DROPPED_CUTS
                && uncut.anyLink(
                        LinkKbps.allowedBy(cut),
                        (uncutKbps, cutKbps, link) -> uncutKbps > cutKbps
                                && (limits.kbps(link) >= uncutKbps
                                        || limits.kbps(link) - cutKbps > limits.kbps(link) / WOBBLE_DIVISOR));
    }

    /** A cut that {@link #hasEnded} has been replaced. */
    void onCutDropped() {
        droppedCuts++;
        lastDroppedMs = world.nowMs();
    }

    /** A void or a tenure's first opening has been planned for another reason. */
    void onRepair() {
        droppedCuts = world.nowMs() - lastDroppedMs < CALM_MS ? droppedCuts : 0;
    }

    /** A cut that waits out a silence may have ended long ago, however the limit moved before. */
    void forgetDropsIfUnheard() {
        if (droppedCuts > 0 && !mayDeliver(true)) {
            droppedCuts = 0;
        }
    }

    /** Whether a stored step may be installed now. A cut whose receipt has waited may have the news of its end behind it. */
    boolean mayDeliver(boolean cut) {
        SiteWorld.Surroundings now = world.surroundings();
        return !now.cutOff() && !(cut && now.catchingUp());
    }

    /** Null if the table fits all that is surely current, or if it must wait for the controllers. */
    @Nullable
    EarlyCut earlyCutOf(Ledger delivered) {
        // A revision that has waited out a pause may have ended, so only a receipt can show that it still binds.
        boolean vouched = world.nowMs() - vouchedMs < LEASE_MS;
        Budget budget = withReading(vouched ? declared.into(delivered.budget()) : delivered.budget(), true);
        if (delivered.fits(budget)) {
            return null;
        }
        return obstacleTo(delivered) == FallbackObstacle.NO_OBSTACLE
                ? new EarlyCut(delivered, budget, requireNonNull(world.catalogOf(delivered.configVersion())))
                : null;
    }

    FallbackObstacle obstacleTo(Ledger delivered) {
        SiteWorld.Surroundings now = world.surroundings();
        if (now.leaseAgeMs() >= LEASE_MS) {
            return FallbackObstacle.OUT_OF_TOUCH;
        }
        if (now.slowDisk()) {
            return FallbackObstacle.SLOW_DISK;
        }
        Lineup own = world.catalogOf(delivered.configVersion());
        if (own == null) {
            return FallbackObstacle.OTHER_CATALOG;
        }
        KnownTiers asked = new KnownTiers(delivered, delivered.version(), own);
        knownTiers = asked.equals(knownTiers) || FallbackPlanner.knows(delivered, own) ? asked : null;
        return knownTiers != null ? FallbackObstacle.NO_OBSTACLE : FallbackObstacle.OTHER_CATALOG;
    }

    /** On the forwarder's clock. It goes with a cut, since either process may be paused before that is applied. */
    long leaseEndUs() {
        return world.forwarderUs(world.nowMs() + LEASE_MS - world.surroundings().leaseAgeMs());
    }
}
