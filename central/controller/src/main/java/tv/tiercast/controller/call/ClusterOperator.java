package tv.tiercast.controller.call;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.node.RefusedAgents;
import tv.tiercast.controller.node.StoredSettings;
import tv.tiercast.controller.operator.CallSender;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.FleetFigures;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ExpiryConcern;
import tv.tiercast.protocol.ports.PortsWrites;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.Cluster;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;

/** The operator's calls at one controller. They have a loop of their own, so that a cut waits for nothing else. */
public final class ClusterOperator implements Operator {
    private static final String NOT_JOINED = "this controller has not yet learned the cluster's directory";

    private record Running(Vitals vitals, DeclareCalls declares, QueryCalls queries) {}

    private final Platform platform;
    private final Cluster cluster;
    private final Loop loop;
    private final RefusedAgents refusedAgents;
    private final List<Supplier<HealthCheck>> addedChecks = new CopyOnWriteArrayList<>();
    private final Map<Integer, NodeVitals> heardVitals = new ConcurrentHashMap<>();
    private volatile @Nullable Running running;

    /** Starts at random, so that an answer meant for an earlier run matches no call of this one. */
    private long nextCall;

    public ClusterOperator(Platform platform, Cluster cluster) {
        this.platform = platform;
        this.cluster = cluster;
        this.loop = platform.newLoop("operator");
        this.nextCall = platform.randomLong();
        this.refusedAgents = new RefusedAgents(loop::nowMs);
    }

    public RefusedAgents refusedAgents() {
        return refusedAgents;
    }

    /**
     * Encodes settings, and checks them as every controller will read them back, which need not be as they are in memory.
     * Throws {@link BadInputException} for settings that no controller could run on.
     *
     * @param running its configuration needs no second check
     */
    public static ByteString encode(Settings settings, @Nullable ClusterView running) {
        StoredSettings known = running == null ? StoredSettings.NONE : running.stored();
        ByteString bytes;
        Settings read;
        try {
            bytes = known.encode(settings);
            read = known.read(bytes).settings();
        } catch (IOException e) {
            throw new BadInputException("the settings could not be read back: " + e.getMessage(), e);
        }
        if (running == null || !read.getConfig().equals(running.settings().getConfig())) {
            Lineup.of(read.getConfig());
        }
        if (read.getTicketKeysCount() == 0 || read.getTicketKeysVersion() == 0) {
            throw new BadInputException("a cluster needs at least one ticket key");
        }
        return bytes;
    }

    /** Called once the first directory is known. */
    public void start(Vitals vitals) {
        NodeContext node = vitals.node();
        running = new Running(
                vitals,
                new DeclareCalls(loop, node, cluster::isInTouchWith),
                new QueryCalls(loop, node, vitals::isUnserved));
    }

    /** Whether shards were let go on from their last copies, and no generation has begun since. */
    public boolean isRecovering(Settings settings) {
        return settings.getGeneration() < cluster.recoveryMark();
    }

    /** Takes a replica's answer, on any thread. */
    public void onAnswer(int from, PeerMessage message) {
        Running now = running;
        if (now != null && message.hasDeclareAnswers()) {
            loop.execute(() -> now.declares.onAnswers(message.getDeclareAnswers()));
        } else if (now != null && message.hasQueryAnswer()) {
            loop.execute(() -> now.queries.onAnswer(from, message.getQueryAnswer()));
        }
    }

    @Override
    public Settings settings() {
        Running now = running;
        return now == null
                ? Settings.getDefaultInstance()
                : now.vitals.node().fleet().settings();
    }

    @Override
    public CompletableFuture<Boolean> updateSettings(Settings next) {
        // Its versions may be those of changes that were lost.
        if (isRecovering(next) || next.getGenerationDue()) {
            return CompletableFuture.failedFuture(
                    new OperationFailedException("the cluster is still being recovered; nothing was changed"));
        }
        Running now = running;
        return cluster.updateSettings(
                next.getRevision(),
                encode(next, now == null ? null : now.vitals.node().fleet()));
    }

    @Override
    public CompletableFuture<List<DeclarationOutcome>> declare(List<SiteDeclaration> declarations, CallSender sender) {
        List<SiteDeclaration> copy = List.copyOf(declarations);
        return call((now, result) -> now.declares.start(nextCall++, copy, sender, result));
    }

    @Override
    public long expiryAfter(long durationMs) {
        Running now = running;
        return durationMs
                + (now == null ? platform.wallMs() : now.vitals.node().clock().latestMs());
    }

    @Override
    public long wallMs() {
        Running now = running;
        return now == null ? platform.wallMs() : now.vitals.node().clock().commonMs();
    }

    @Override
    public boolean knowsTime() {
        Running now = running;
        return now != null && now.vitals.node().clock().isBorneOut();
    }

    @Override
    public int shardCount() {
        Running now = running;
        return now == null ? 0 : now.vitals.node().fleet().directory().shardCount();
    }

    @Override
    public CompletableFuture<QueryAnswer> query(int shard, byte[] query) {
        ByteString copy = ByteString.copyFrom(query);
        return call((now, result) -> now.queries.start(nextCall++, shard, copy, QueryCalls.Kind.PLAIN, result));
    }

    @Override
    public CompletableFuture<QueryAnswer> queryPatiently(int shard, byte[] query) {
        ByteString copy = ByteString.copyFrom(query);
        return call((now, result) -> now.queries.start(nextCall++, shard, copy, QueryCalls.Kind.PATIENT, result));
    }

    @Override
    public CompletableFuture<QueryAnswer> storePorts(int shard, PortsWrites writes) {
        ByteString bytes = writes.toByteString();
        return call((now, result) -> now.queries.start(nextCall++, shard, bytes, QueryCalls.Kind.FOR_PORTS, result));
    }

    @Override
    public Map<String, Long> counters() {
        Running now = running;
        return now == null ? Map.of() : now.vitals.counters();
    }

    @Override
    public FleetFigures figures() {
        Running now = running;
        return now == null ? new FleetFigures() : now.vitals.node().counters().figures();
    }

    @Override
    public List<HealthCheck> health() {
        Running now = running;
        List<HealthCheck> checks = new ArrayList<>(
                now == null ? List.of(new HealthCheck("directory", false, true, NOT_JOINED)) : now.vitals.health());
        addedChecks.forEach(check -> checks.add(check.get()));
        return checks;
    }

    @Override
    public void addCheck(Supplier<HealthCheck> check) {
        addedChecks.add(check);
    }

    @Override
    public Map<Integer, NodeVitals> vitals() {
        Map<Integer, NodeVitals> all = new TreeMap<>(heardVitals);
        all.put(cluster.id(), ownVitals());
        return all;
    }

    public NodeVitals ownVitals() {
        Instant now = Instant.ofEpochMilli(platform.wallMs());
        List<Identity> shutOut = platform.network().guard().expiring().stream()
                .filter(peer -> peer.role() == Identity.Role.AGENT && now.isAfter(peer.expires()))
                .toList();
        return Vitals.describe(cluster.status(), health()).toBuilder()
                .setDiskSilentMs(cluster.diskSilentMs())
                .addAllConcerns(Concerns.ofRefusedFiles(platform.refusedFiles()))
                .addAllConcerns(ExpiryConcern.of(shutOut, now))
                .addAllConcerns(refusedAgents.concerns())
                .setSettingsRevision(settings().getRevision())
                .build();
    }

    /** Takes what another controller says of itself, on any thread. */
    public void onVitals(int from, NodeVitals vitals) {
        heardVitals.put(from, vitals);
    }

    private <T> CompletableFuture<T> call(BiConsumer<Running, CompletableFuture<T>> start) {
        Running now = running;
        if (now == null) {
            return CompletableFuture.failedFuture(new OperationFailedException(NOT_JOINED));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> start.accept(now, result));
        return result;
    }
}
