package tv.tiercast.agent.site;

import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.core.ledger.Budgets;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.link.Shard;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.site.FallbackNotice;

/** Decides when a site whose link has shrunk lowers its viewers by itself, as docs/fallback.md describes. */
final class SiteFallback {
    /** A site that has heard no controller for this long keeps its assignments. */
    private static final long LEASE_MS = 500;

    private final LaneServices lane;
    private final Claim claim;
    private final Takeover takeover;
    private final Backlog backlog;
    private final Installer installer;
    private boolean due;
    private @Nullable FallbackNotice standing;

    SiteFallback(LaneServices lane, Claim claim, Takeover takeover, Backlog backlog, Installer installer) {
        this.lane = lane;
        this.claim = claim;
        this.takeover = takeover;
        this.backlog = backlog;
        this.installer = installer;
    }

    /** Falls back if the site is over its link and may, as soon as the forwarder has confirmed every earlier install. */
    void advance(Shard shard, long capacityKbps, long nowMs) {
        Ledger delivered = backlog.delivered();
        due = false;
        if (delivered.loadKbps() <= capacityKbps) {
            return;
        }
        Lineup lineup = lane.viewers().ladders().lineup();
        long leaseEndMs = lane.clock().arrivedAfterMs(shard.leaseRenewedMs()) + LEASE_MS;
        due = claim.owned()
                && nowMs < leaseEndMs
                && !shard.cutOff(nowMs)
                && installer.takesFallbacks(nowMs)
                && takeover.allTakeFallbacks()
                && lineup != null
                && lineup.version() == delivered.configVersion()
                && delivered.version() - backlog.installed().version() < FallbackOverlay.MAX_RECORDS;
        if (due && lineup != null && installer.isSettled()) {
            Budget budget = Budgets.withLink(delivered.budget(), OptionalLong.of(capacityKbps));
            installer.fallBack(FallbackPlanner.plan(delivered, lineup, budget), claim.epoch(), leaseEndMs, nowMs);
        }
    }

    /** Whether a fallback is due or on its way to the forwarder. */
    boolean isUnderWay() {
        return due || installer.awaitsFallback();
    }

    /** Call it whenever what the forwarder delivers has changed. */
    void onInstalled(long nowMs) {
        FallbackOverlay fallback = backlog.fallback();
        if (fallback == null) {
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
