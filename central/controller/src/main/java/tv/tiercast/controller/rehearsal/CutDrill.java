package tv.tiercast.controller.rehearsal;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tv.tiercast.controller.call.DeclareCalls;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.shard.PlanningShard;
import tv.tiercast.controller.shard.ShardStateMachine;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SiteSet;

/** Plays a budget cut on a copy of a live site, in a scratch shard that can reach nothing of the running node. */
public final class CutDrill implements ShardStateMachine.Watcher {
    private static final double[] SHARES_OF_LOAD = {0.3, 0.6, 0.3, 0.1, 0.3};
    private static final long STEP_MS = 50;

    private final Specimen specimen;
    private final Ledger original;
    private final Counters counters = new Counters();
    private final LoneReplica replica;
    private final AgentLink link = new AgentLink(new Nowhere(), counters);
    private final PlanningShard shard;
    private final DeclareCalls calls;
    private long digestSeq;
    private long requestSeq;

    /** Takes a few milliseconds. Each {@code round} is a little different. Returns what the scratch shard did. */
    public static Counters play(Specimen specimen, int round) {
        CutDrill rehearsal = new CutDrill(specimen);
        rehearsal.play(round);
        return rehearsal.counters;
    }

    private CutDrill(Specimen specimen) {
        this.specimen = specimen;
        this.original = Ledger.fromSnapshot(specimen.ledger().toSnapshot());
        this.requestSeq = original.throughSeq();
        this.replica = new LoneReplica(specimen.fleet().shardOf(original.site()), this::apply);
        ClusterClock clock = new ClusterClock(replica::nowMs, replica::nowMs);
        NodeContext node = new NodeContext(
                0,
                specimen::fleet,
                (to, number, message) -> pass(overTheWire(message)),
                clock,
                replica::nowMs,
                counters,
                Chronicler.NONE);
        this.shard = new PlanningShard(replica, node, (view, query) -> query, this);
        this.calls = new DeclareCalls(replica, node, controller -> true);
    }

    @Override
    public void onPresenceChanged(int shard) {}

    @Override
    public void onRemoved(int number) {}

    @Override
    public boolean isWarmingUp() {
        return false;
    }

    private void play(int round) {
        long kbps = (long) (SHARES_OF_LOAD[round % SHARES_OF_LOAD.length] * original.loadKbps());
        boolean byLink = round % 4 == 3;
        shard.restore(List.of(specimen.chunk())).forEach(Runnable::run);
        hear(message(specimen.links().toBuilder()));
        shard.onRoleChange();
        // Otherwise the cut is the new leader's first plan, as after a failover.
        if (round % 3 != 0) {
            replica.runFor(STEP_MS);
        }
        Digest.Builder digest = Digest.newBuilder();
        if (byLink) {
            hear(message(digest.setLinkCapacityKbps(kbps)));
        } else {
            declare(Declaration.newBuilder()
                    .setSource("rehearsal")
                    .setSequence(1)
                    .setKbps(kbps));
        }
        replica.runFor(STEP_MS);
        hear(message(digest).setInstalledVersion(original.version() + 2).addRequests(channelChange(round)));
        replica.runFor(STEP_MS);
    }

    private FromSite.Builder message(Digest.Builder digest) {
        return FromSite.newBuilder()
                .setSite(original.site())
                .setClockId(original.owner().getClockId())
                .setNowMs(replica.nowMs())
                .setHaveVersion(original.version())
                .setDigest(digest.setSeq(++digestSeq).setSurveyedVersion(original.version()));
    }

    private SiteRequest.Builder channelChange(int round) {
        int slot = round % original.size();
        return SiteRequest.newBuilder()
                .setSeq(++requestSeq)
                .setViewer(original.viewer(slot))
                .setRequestKey(1)
                .setChannel(original.channel(original.size() - 1 - slot))
                .setPriority(original.priority(slot))
                .setDevice(original.device(slot))
                .setLink(specimen.links().getLink(slot));
    }

    private void hear(FromSite.Builder message) {
        shard.inbox().offer(link, List.of(overTheWire(message.build())), true);
        shard.inbox().deliver();
    }

    private void declare(Declaration.Builder declaration) {
        SiteDeclaration.Builder cut = SiteDeclaration.newBuilder().setSite(original.site());
        calls.start(1, List.of(cut.setDeclaration(declaration).build()), () -> false, new CompletableFuture<>());
    }

    /** The scratch shard stands for each of the site's replicas, so it hears a declaration more than once. */
    private void pass(PeerMessage message) {
        replica.execute(() -> {
            if (message.hasDeclareAnswers()) {
                calls.onAnswers(message.getDeclareAnswers());
            } else {
                shard.onPeerMessage(0, message);
            }
        });
    }

    private void apply(ByteString entry, long index) {
        // A leader does not decode its own entries, but followers do.
        Formats.steps(entry);
        shard.apply(index, entry);
    }

    @SuppressWarnings("unchecked") // a message's parser makes messages of its own type
    private static <M extends Message> M overTheWire(M message) {
        try {
            return (M) message.getParserForType().parseFrom(message.toByteString());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }

    private final class Nowhere implements Link {
        @Override
        public void send(byte[] frame) {}

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public Identity peer() {
            return new Identity(Identity.Role.AGENT, "rehearsal", SiteSet.NONE);
        }

        @Override
        public Loop loop() {
            return replica;
        }

        @Override
        public void close() {}
    }
}
