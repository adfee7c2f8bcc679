package tv.tiercast.controller.operator;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tv.tiercast.protocol.ports.PortsWrites;
import tv.tiercast.protocol.vitals.NodeVitals;

/**
 * What an operator can ask of the cluster, through any controller. Any thread may call it. Futures
 * complete on the controller's own loops, so what is chained to them must be quick. They fail with
 * {@link tv.tiercast.runtime.OperationFailedException}, and always within a few seconds.
 */
public interface Operator {
    /** This controller's copy, which may trail the cluster's. Revision 0 until it has one. */
    Settings settings();

    /**
     * Replaces the settings if they are still at {@code next.getRevision()}, and raises the revision.
     *
     * @return false if someone else changed them first; {@link #settings} then has their change
     */
    CompletableFuture<Boolean> updateSettings(Settings next);

    /**
     * Declares or withdraws budgets. Repeating a call, here or at another controller, is harmless. A declaration with
     * no sequence takes the turn after its source's newest, so repeating that one declares it anew.
     *
     * @param sender once it has given up, nothing more is sent, and what is still open is answered {@code UNKNOWN}
     * @return one outcome per declaration, in order
     */
    CompletableFuture<List<DeclarationOutcome>> declare(List<SiteDeclaration> declarations, CallSender sender);

    /** For a caller that waits for the answer. */
    default CompletableFuture<List<DeclarationOutcome>> declare(List<SiteDeclaration> declarations) {
        return declare(declarations, CallSender.AT_HAND);
    }

    /** The {@code expires_wall_ms} for a declaration that must last this long, even if one clock is wrong. */
    long expiryAfter(long durationMs);

    /** The controllers' common time, which one wrong clock does not upset. */
    long wallMs();

    /** False until a controller has learnt the time from another or found that their clocks agree, and while no clock shows it. */
    boolean knowsTime();

    /** A site's shard is its number modulo this. */
    int shardCount();

    /** Has the shard's leader, or failing that any replica, run its {@link QueryHandler}. */
    CompletableFuture<QueryAnswer> query(int shard, byte[] query);

    /** The same, but it waits for a slow leader for as long as a declaration would. */
    CompletableFuture<QueryAnswer> queryPatiently(int shard, byte[] query);

    /** Has a shard's leader commit ports tables of its sites. The answer is a {@code PortsStored}. */
    CompletableFuture<QueryAnswer> storePorts(int shard, PortsWrites writes);

    /** This controller's counters (names that end in {@code _total}) and gauges. */
    Map<String, Long> counters();

    /** What sites have reported for the metrics. Only a running controller has any. */
    default FleetFigures figures() {
        return new FleetFigures();
    }

    /** This controller's named checks. */
    List<HealthCheck> health();

    /** Adds a check to {@link #health}. Like the others, it becomes an alarm at every controller while it fails. */
    void addCheck(Supplier<HealthCheck> check);

    /** What each controller last said of itself, this one included, by id. */
    Map<Integer, NodeVitals> vitals();
}
