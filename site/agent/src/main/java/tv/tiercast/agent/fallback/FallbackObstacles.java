package tv.tiercast.agent.fallback;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.gate.TableTrust;
import tv.tiercast.agent.link.ForwarderFitness;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.site.FallbackObstacle;

/** Says what stands in the way of a fallback, and counts each obstacle once for each time that the site is overloaded. */
final class FallbackObstacles {
    /** A site that has heard no controller for this long keeps its assignments. */
    private static final long LEASE_MS = 500;

    private final InstallBacklog backlog;
    private final ForwarderFitness forwarder;
    private final ObstacleCounts counted = new ObstacleCounts();
    private @Nullable Lineup unplannable;

    FallbackObstacles(InstallBacklog backlog, ForwarderFitness forwarder) {
        this.backlog = backlog;
        this.forwarder = forwarder;
    }

    /** A controller renews the lease whether or not it has a quorum. */
    static long leaseEndMs(ShardRoute shard) {
        return shard.leaseRenewedMs() + LEASE_MS;
    }

    /** Whether the site may fall back now. If not, the reason is counted. */
    boolean areClear(ShardRoute shard, @Nullable Lineup lineup, long nowMs) {
        FallbackObstacle obstacle = first(shard, lineup, nowMs);
        counted.add(obstacle);
        return obstacle == FallbackObstacle.NO_OBSTACLE;
    }

    /** The site is no longer overloaded. */
    void onFitted() {
        counted.onFitted();
        unplannable = null;
    }

    /** This catalog has proved not to be the table's, so the present cut is left to the controllers. */
    void onUnplannable(Lineup lineup) {
        unplannable = lineup;
    }

    /** By the obstacles' numbers. */
    IntList counts() {
        return counted.byNumber();
    }

    private FallbackObstacle first(ShardRoute shard, @Nullable Lineup lineup, long nowMs) {
        if (nowMs >= leaseEndMs(shard)) {
            return FallbackObstacle.OUT_OF_TOUCH;
        }
        FallbackObstacle atForwarder = forwarder.obstacle(nowMs);
        if (atForwarder != FallbackObstacle.NO_OBSTACLE) {
            return atForwarder;
        }
        // Over an old table or after a lost fallback, its numbers would be ones that viewers have had for other groups.
        if (backlog.trust() != TableTrust.WITNESSED || backlog.mayHaveLostFallback()) {
            return FallbackObstacle.DOUBTED_TABLE;
        }
        Ledger delivered = backlog.delivered();
        if (lineup == null || Objects.equals(unplannable, lineup) || !FallbackPlanner.knows(delivered, lineup)) {
            return FallbackObstacle.OTHER_CATALOG;
        }
        int maxRecords = forwarder.maxRecords();
        if (delivered.version() - backlog.installed().version() >= maxRecords) {
            return maxRecords == 0 ? FallbackObstacle.OLD_RELEASE : FallbackObstacle.TOO_MANY_CUTS;
        }
        return FallbackObstacle.NO_OBSTACLE;
    }
}
