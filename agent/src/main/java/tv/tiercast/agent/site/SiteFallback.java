package tv.tiercast.agent.site;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.link.Shard;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.FallbackNotice;

/** Decides when a site that is cut lowers its viewers by itself, as docs/fallback.md describes. */
final class SiteFallback {
    /** A site that has heard no controller for this long keeps its assignments. */
    private static final long LEASE_MS = 500;

    /** An owner that has not fitted the link by now is in trouble, though its pulses may not have shown it yet. */
    private static final long OWNERS_TURN_MS = 40;

    private static final long NEVER = Long.MAX_VALUE;

    private final LaneServices lane;
    private final Claim claim;
    private final Takeover takeover;
    private final Backlog backlog;
    private final Installer installer;
    private final PassedCuts passed = new PassedCuts();
    private long overSinceMs = NEVER;
    private boolean tableRead;
    private boolean due;
    private long sentNumber;
    private @Nullable FallbackNotice standing;

    SiteFallback(LaneServices lane, Claim claim, Takeover takeover, Backlog backlog, Installer installer) {
        this.lane = lane;
        this.claim = claim;
        this.takeover = takeover;
        this.backlog = backlog;
        this.installer = installer;
    }

    /** Takes an operator's cut from a controller, and has {@code wake} run once its record is overdue. */
    void onPassedOn(Declaration cut, Shard shard, Runnable wake, long nowMs) {
        if (!shard.mayBeReadingBacklog(nowMs) && passed.add(cut, nowMs)) {
            lane.clock().after(PassedCuts.PATIENCE_MS, wake);
        }
    }

    /** Falls back if the site is over its link or an overdue cut and may, as soon as the forwarder has confirmed every earlier install. */
    void advance(Shard shard, long capacityKbps, long nowMs) {
        Ledger delivered = backlog.delivered();
        due = false;
        Budget overdue = passed.addOverdue(delivered.budget(), backlog.budget(), nowMs);
        // A standby hears late of the records that its owner installs, so it cannot tell that one is overdue.
        Budget declared = claim.owned() || !takeover.ownerIsAlive() ? overdue : delivered.budget();
        if (delivered.loadKbps() <= Math.min(capacityKbps, Budgets.effectiveKbps(declared))) {
            overSinceMs = NEVER;
            tableRead = false;
            return;
        }
        overSinceMs = Math.min(overSinceMs, nowMs);
        Lineup lineup = lane.viewers().ladders().lineup();
        long leaseEndMs = shard.leaseRenewedMs() + LEASE_MS;
        due = (claim.owned() || isStandbysTurn(nowMs))
                // Over an old table, its numbers would be ones that viewers have had for other groups.
                && backlog.isWitnessed(claim.clockId())
                && !installer.mayHaveDeliveredMore()
                && nowMs < leaseEndMs
                && !shard.cutOff(nowMs)
                && installer.takesFallbacks(nowMs)
                && takeover.allTakeFallbacks()
                && lineup != null
                && lineup.version() == delivered.configVersion()
                && delivered.version() - backlog.installed().version() < FallbackOverlay.MAX_RECORDS;
        if (due && !claim.owned() && !tableRead) {
            tableRead = true;
            installer.readTable(0); // news of the owner's installs reaches a standby unhurried
        }
        if (due && lineup != null && installer.isSettled()) {
            Budget budget = capacityKbps < delivered.loadKbps()
                    ? Budgets.withLink(declared, OptionalLong.of(capacityKbps))
                    : declared;
            installer.fallBack(
                    FallbackPlanner.plan(delivered, lineup, budget), claim.highestEpoch(), leaseEndMs, nowMs);
            sentNumber = delivered.version() + 1;
        }
    }

    /** A fallback only lowers, and the forwarder takes one of each number, so a standby need not own the site to make it. */
    private boolean isStandbysTurn(long nowMs) {
        return takeover.isNextInLine()
                && (tableRead
                        || !takeover.ownerIsAlive()
                        || (nowMs - overSinceMs >= OWNERS_TURN_MS
                                && lane.fallbacks().draw(1, nowMs)));
    }

    /** Whether the fallback that stands is one that this agent made in the owner's place. */
    boolean isStandbysOwn() {
        return !claim.owned()
                && backlog.fallback() != null
                && backlog.delivered().version() == sentNumber;
    }

    /** Whether a fallback is due or on its way to the forwarder. */
    boolean isUnderWay() {
        return due || installer.awaitsFallback();
    }

    /** Call it whenever what the forwarder delivers has changed. */
    void onInstalled(long nowMs) {
        FallbackOverlay fallback = backlog.fallback();
        if (fallback == null) {
            if (standing != null) {
                passed.onAnswered(standing.getSinceMs());
            }
            standing = null;
            return;
        }
        Ledger delivered = fallback.delivered();
        int fallen = 0;
        for (int slot = 0; slot < delivered.size(); slot++) {
            fallen += fallback.isFallen(slot) ? 1 : 0;
        }
        standing = FallbackNotice.newBuilder()
                .setNumber(fallback.number())
                .setBudgetKbps(delivered.budgetKbps())
                .setLoadKbps(delivered.loadKbps())
                .setViewers(fallen)
                .setParked(delivered.parked())
                .setSinceMs(standing == null ? nowMs : standing.getSinceMs())
                .build();
    }

    /** What every message to the controllers says of it; null if there is none, nor about to be. */
    @Nullable
    FallbackNotice notice() {
        return standing == null && isUnderWay() ? FallbackNotice.getDefaultInstance() : standing;
    }
}
