package tv.tiercast.lab.simulation;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.lab.conduct.Leaders;
import tv.tiercast.lab.conduct.OperatorSeat;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/**
 * An operator who calls a random controller, just behind the HTTP API. It may be paused or isolated,
 * so calls are repeated elsewhere and then arrive late.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SimSeat implements OperatorSeat {
    private static final Duration PATIENCE = Duration.ofMillis(2_500);
    private static final int LATEST_COPY_MS = 8_000;

    private final World world;
    private final SimFleet fleet;
    private final int shards;
    private final Map<SiteDeclaration, SiteDeclaration> newestBySource =
            new TreeMap<>(Comparator.comparingInt(SiteDeclaration::getSite)
                    .thenComparing(each -> each.getDeclaration().getSource()));
    private final Set<SiteDeclaration> inForce = new HashSet<>();

    SimSeat(World world, SimFleet fleet, int shards) {
        this.world = world;
        this.fleet = fleet;
        this.shards = shards;
    }

    /** The simulated controllers' only query. */
    static byte[] answerWithLedger(ShardView shard, byte[] site) {
        return new Rebuild(Objects.requireNonNull(shard.site(Ints.fromByteArray(site)))
                        .stored())
                .delivered()
                .snapshot()
                .toByteArray();
    }

    @Override
    public CompletableFuture<List<DeclarationOutcome>> declare(List<SiteDeclaration> declarations) {
        declarations.forEach(each -> newestBySource.merge(each, each, SimSeat::newer));
        // A copy that some proxy held up, and which must not undo anything newer.
        world.after(
                Duration.ofMillis(world.random().nextInt(LATEST_COPY_MS)),
                () -> call(node -> node.operator().declare(declarations)));
        return call(node -> node.operator().declare(declarations)).whenComplete((outcomes, failure) -> {
            for (int i = 0; outcomes != null && i < outcomes.size(); i++) {
                if (outcomes.get(i).getState() == DeclarationOutcome.State.IN_FORCE) {
                    inForce.add(declarations.get(i));
                }
            }
        });
    }

    @Override
    public CompletableFuture<SiteSnapshot> ledger(int site) {
        return call(node -> node.operator().query(site % shards, Ints.toByteArray(site)))
                .thenApply(SimSeat::readLedger);
    }

    @Override
    public CompletableFuture<int[]> leaders(int controller) {
        Machine machine = fleet.controllers().get(controller).machine();
        int[] leaders = new int[shards];
        Arrays.fill(leaders, Leaders.NONE);
        if (machine.isRunning()) {
            machine.program(ControllerNode.class)
                    .cluster()
                    .status()
                    .shards()
                    .forEach(shard -> leaders[shard.shard()] = shard.leader());
        }
        return CompletableFuture.completedFuture(leaders);
    }

    @Override
    public long wallMs() {
        return world.wallMs();
    }

    List<SiteDeclaration> newestDeclarations() {
        return List.copyOf(newestBySource.values());
    }

    /** Those of the newest that have not been answered {@code in_force}. */
    List<SiteDeclaration> notInForce() {
        return newestBySource.values().stream()
                .filter(each -> !inForce.contains(each))
                .toList();
    }

    <T> CompletableFuture<T> call(Function<ControllerNode, CompletableFuture<T>> call) {
        List<ControllerNode> running = fleet.runningControllers();
        if (running.isEmpty()) {
            return CompletableFuture.failedFuture(new OperationFailedException("no controller is running"));
        }
        CompletableFuture<T> answer =
                call.apply(running.get(world.random().nextInt(running.size()))).copy();
        world.after(PATIENCE, () -> {
            if (!answer.isDone()) {
                answer.completeExceptionally(new OperationFailedException("no answer"));
            }
        });
        return answer;
    }

    private static SiteDeclaration newer(SiteDeclaration one, SiteDeclaration other) {
        return one.getDeclaration().getSequence() > other.getDeclaration().getSequence() ? one : other;
    }

    private static SiteSnapshot readLedger(QueryAnswer answer) {
        if (answer.stale()) {
            throw new OperationFailedException("no leader answered");
        }
        try {
            return SiteSnapshot.parseFrom(answer.bytes());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
