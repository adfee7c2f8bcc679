package tv.tiercast.controller;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.call.ClusterOperator;
import tv.tiercast.controller.call.Vitals;
import tv.tiercast.controller.link.CommitRounds;
import tv.tiercast.controller.link.SitePort;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.restore.LostSettings;
import tv.tiercast.controller.shard.ShardStateMachine;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterHandler;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Platform;

/** Joins a controller's parts to replication: follows the directory, opens shards and routes peers' messages. */
final class ShardRouter implements ClusterHandler, ShardStateMachine.Watcher {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRouter.class);

    private final ControllerSettings settings;
    private final Cluster cluster;
    private final ClusterOperator operator;
    private final NodeContext node;
    private final LostSettings lostSettings;
    private final SitePort port;
    private final LinkGuard guard;
    private final CommitRounds rounds = new CommitRounds();
    private final Map<Integer, ShardStateMachine> shards = new ConcurrentSkipListMap<>();
    private final CompletableFuture<Member> membership = new CompletableFuture<>();
    private final CompletableFuture<Member> listing = new CompletableFuture<>();
    private volatile @Nullable ClusterView fleet;
    private @Nullable ClusterView prepared;

    ShardRouter(
            Platform platform,
            ControllerSettings settings,
            Cluster cluster,
            ClusterOperator operator,
            Chronicler chronicler) {
        this.settings = settings;
        this.cluster = cluster;
        this.operator = operator;
        ClusterClock clock = new ClusterClock(platform::wallMs, cluster.loop()::nowMs);
        this.node = new NodeContext(
                cluster.id(),
                () -> requireNonNull(fleet),
                operator::isRecovering,
                this::send,
                clock,
                platform::wallMs,
                new Counters(),
                chronicler,
                platform.newLoop("fold"));
        this.guard = platform.network().guard();
        this.lostSettings = new LostSettings(
                platform, operator, operator::isRecovering, settings.foundingKey(), platform.newLoop("hand-back"));
        this.port = new SitePort(
                platform, node, lostSettings, operator.refusedAgents(), shards, cluster::hasCheckedDirectory);
    }

    @Nullable
    Directory directory() {
        ClusterView known = fleet;
        return known == null ? null : known.directory();
    }

    long viewers() {
        return shards.values().stream()
                .mapToLong(shard -> shard.gauges().viewers())
                .sum();
    }

    LostSettings lostSettings() {
        return lostSettings;
    }

    CompletableFuture<Member> membership() {
        return membership.copy();
    }

    CompletableFuture<Member> listing() {
        return listing.copy();
    }

    @Override
    public void prepareFor(Directory stored) {
        prepared = new ClusterView(stored, null);
    }

    @Override
    public void onDirectory(Directory directory) {
        ClusterView previous = fleet;
        ClusterView next = prepared != null && prepared.directory().equals(directory)
                ? prepared
                : new ClusterView(directory, previous);
        prepared = null;
        // Before anything can be sent under the new settings.
        guard.revoke(next.settings().getRevocationsList());
        fleet = next;
        if (previous != null && !next.hasSameKeysAs(previous)) {
            shards.values().forEach(ShardStateMachine::onSettingsChanged);
        }
        if (previous == null) {
            operator.start(new Vitals(node, cluster, shards, port::linkCount));
            cluster.loop().every(ClusterClock.EXCHANGE_MS, MILLISECONDS, this::shareClockAndVitals);
        }
        lostSettings.onSettings(next.settings());
        port.onDirectory(previous, next);
        directory.member(node.id()).ifPresent(membership::complete);
    }

    @Override
    public void onRecovery() {
        lostSettings.wake();
    }

    /** Agents come only now: a shard without its state has no use for them, and their handshakes would hold up its vote. */
    @Override
    public void onLoaded() {
        node.fleet().directory().member(node.id()).ifPresent(this::listen);
    }

    @Override
    public ShardMachine openShard(Replica replica) {
        ShardStateMachine shard = new ShardStateMachine(replica, node, rounds, settings.queries(), this);
        shards.put(replica.shard(), shard);
        return shard;
    }

    @Override
    public boolean mayLeave(int shard, int leaving, List<Integer> staying) {
        return node.chronicler().mayLeave(shard, leaving, staying);
    }

    @Override
    public void onMessage(int from, int shard, ByteString message) {
        try {
            deliver(from, shard, PeerMessage.parseFrom(message));
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Controller {} sent a malformed message: {}", from, e.getMessage());
        }
    }

    @Override
    public void onPresenceChanged(int shard) {
        port.announce(shard);
    }

    @Override
    public void onRemoved(int shard) {
        shards.remove(shard);
        port.announce();
    }

    private void listen(Member self) {
        Address listed = self.siteAddress();
        Address asked = requireNonNullElse(settings.siteListen(), listed);
        port.listen(asked.port() == 0 ? new Address(asked.host(), listed.port()) : asked);
        listing.complete(self);
    }

    void send(int controller, int shard, PeerMessage message) {
        if (controller == node.id()) {
            cluster.loopOf(shard).execute(() -> deliver(controller, shard, message));
        } else {
            cluster.send(controller, shard, message.toByteString());
        }
    }

    private void deliver(int from, int shard, PeerMessage message) {
        if (message.hasWallMs()) {
            node.clock().heard(from, message.getWallMs());
            if (message.hasAgreedWallMs()) {
                node.clock().heardOfAgreement(from, message.getAgreedWallMs());
            }
            operator.onVitals(from, message.getVitals());
        } else if (message.hasForChronicler()) {
            node.chronicler().onMessage(from, message.getForChronicler());
        } else if (shard == Cluster.NO_SHARD) {
            operator.onAnswer(from, message);
        } else {
            ShardStateMachine held = shards.get(shard);
            if (held != null) {
                held.onPeerMessage(from, message);
            }
        }
    }

    private void shareClockAndVitals() {
        if (node.fleet().directory().members().stream()
                .allMatch(member -> member.id() == node.id()
                        || node.fleet().directory().gone().contains(member.id()))) {
            node.clock().onOnlyMember();
        }
        PeerMessage.Builder message =
                PeerMessage.newBuilder().setWallMs(node.wallMs().getAsLong()).setVitals(operator.ownVitals());
        node.clock().agreedMs().ifPresent(message::setAgreedWallMs);
        for (Member member : node.fleet().directory().members()) {
            if (member.id() != node.id()) {
                send(member.id(), Cluster.NO_SHARD, message.build());
            }
        }
    }
}
