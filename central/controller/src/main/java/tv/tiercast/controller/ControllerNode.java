package tv.tiercast.controller;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.call.ClusterOperator;
import tv.tiercast.controller.format.RestoredLedgers;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.node.ClusterNode;
import tv.tiercast.replication.node.Founding;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;

/** One controller. It starts when constructed, and closing the platform stops it. */
public final class ControllerNode {
    private final Platform platform;
    private final Cluster cluster;
    private final ClusterOperator operator;
    private final ShardRouter router;

    public ControllerNode(Platform platform, ControllerSettings settings) {
        this(platform, settings, Chronicler.NONE);
    }

    public ControllerNode(Platform platform, ControllerSettings settings, Chronicler chronicler) {
        this.platform = platform;
        this.cluster = new ClusterNode(platform, settings.cluster());
        this.operator = new ClusterOperator(platform, cluster);
        this.router = new ShardRouter(platform, settings, cluster, operator, chronicler);
        cluster.start(router);
    }

    /** Prepares a founding member's folder. Every founder gets the same members, shards and settings. */
    public static void create(
            Platform platform, Path folder, int id, List<Member> members, int shards, Settings first) {
        ByteString settings = ClusterOperator.encode(
                first.toBuilder()
                        .clearRestoredDeclarations()
                        .clearRestoredOpeners()
                        .clearFormerPeers()
                        .build(),
                null);
        Founding.create(
                platform, folder, id, members, first.getFormerPeersList(), settings, RestoredLedgers.of(first, shards));
    }

    public Operator operator() {
        return operator;
    }

    /** Sends a message to a controller's {@link Chronicler}, with no promise of delivery. */
    public void tellChronicler(int controller, ByteString message) {
        router.send(
                controller,
                Cluster.NO_SHARD,
                PeerMessage.newBuilder().setForChronicler(message).build());
    }

    /** Those that this controller enforces. It may have heard of some before its settings have them. */
    public List<String> revocations() {
        return platform.network().guard().revocations();
    }

    public List<Identity> peersNamed(String name) {
        return platform.network().guard().peersNamed(name);
    }

    /** As {@link Cluster#recover}, and begins a generation, since the last copies may lack what the sites hold. */
    public boolean recover() {
        return cluster.recover(operator.settings().getGeneration() + 1);
    }

    /** Whether that generation has yet to begin. */
    public boolean isRecovering() {
        return router.lostSettings().awaitsGeneration();
    }

    /** The marks of API tokens that sites know to be revoked, and the settings may not. */
    public Set<Long> revokedTokens() {
        return router.lostSettings().revokedTokens();
    }

    /** How many watch at the sites of all the shards that it holds. Any thread may ask. */
    public long viewers() {
        return router.viewers();
    }

    /** For membership and replication status. */
    public Cluster cluster() {
        return cluster;
    }

    /** Completes once the directory lists this controller. Its shards then begin to vote. */
    public CompletableFuture<Member> membership() {
        return router.membership();
    }

    /** Completes once its shards are loaded too, and agents can connect. */
    public CompletableFuture<Member> listing() {
        return router.listing();
    }

    /** The newest directory, with every member's addresses; null until one is known. */
    public @Nullable Directory directory() {
        return router.directory();
    }
}
