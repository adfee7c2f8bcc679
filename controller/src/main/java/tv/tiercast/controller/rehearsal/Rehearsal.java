package tv.tiercast.controller.rehearsal;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.shard.Shard;
import tv.tiercast.controller.site.Specimen;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Proposal;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SiteSet;

/** Plays a budget cut on a copy of a live site, in a scratch shard that can reach nothing of the running node. */
public final class Rehearsal implements Shard.Watcher {
    private static final double[] SHARES_OF_LOAD = {0.3, 0.6, 0.3, 0.1, 0.3};
    private static final long STEP_MS = 50;
    private static final long FIRST_STEP_MS = 800;
    private static final long ROUND_TRIP_MS = 10;

    private final Specimen specimen;
    private final Ledger original;
    private final Counters counters = new Counters();
    private final LoneReplica replica;
    private final AgentLink link = new AgentLink(new Nowhere(), counters);
    private final Shard shard;
    private int planner;
    private boolean overtaken;
    private long digestSeq;
    private long requestSeq;

    /** Takes a few milliseconds. Each {@code round} is a little different. Returns what the scratch shard did. */
    public static Counters play(Specimen specimen, int round) {
        Rehearsal rehearsal = new Rehearsal(specimen);
        rehearsal.play(round);
        return rehearsal.counters;
    }

    private Rehearsal(Specimen specimen) {
        this.specimen = specimen;
        this.original = Ledger.fromSnapshot(specimen.ledger().toSnapshot());
        this.requestSeq = original.throughSeq();
        this.replica = new LoneReplica(specimen.fleet().shardOf(original.site()), (entry, index) -> {});
        ClusterClock clock = new ClusterClock(replica::nowMs, replica::nowMs);
        NodeContext node = new NodeContext(
                0,
                specimen::fleet,
                (to, number, message) -> overTheWire(message),
                clock,
                replica::nowMs,
                counters,
                peer -> true);
        this.shard = new Shard(replica, node, (view, query) -> query, this);
    }

    @Override
    public void onPresenceChanged() {}

    @Override
    public void onRemoved(int number) {}

    private void play(int round) {
        long kbps = (long) (SHARES_OF_LOAD[round % SHARES_OF_LOAD.length] * original.loadKbps());
        boolean byLink = round % 4 == 3;
        // In one round of three the cut is a backup's first plan, and in one of seven another's record is taken.
        planner = round % 3 == 0 ? 1 : 0;
        overtaken = round % 7 == 0;
        hear(header().setAdopt(specimen.ledger().toSnapshot()));
        hear(message(specimen.links().toBuilder()));
        shard.onRoleChange();
        if (planner == 0) {
            replica.runFor(FIRST_STEP_MS);
            if (round % 2 == 0) {
                hear(header().addRequests(channelChange(round + 1)));
                replica.runFor(1); // so that the cut is planned on top of an open proposal
            }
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
        return header().setDigest(digest.setSeq(++digestSeq).setSurveyedVersion(original.version()));
    }

    private FromSite.Builder header() {
        return FromSite.newBuilder()
                .setSite(original.site())
                .setClockId(original.owner().getClockId())
                .setNowMs(replica.nowMs())
                .setHaveVersion(original.version())
                .setPlanner(planner)
                .setBackup(1 - planner);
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
        Declare.Builder declare = Declare.newBuilder();
        declare.addItemsBuilder()
                .getDeclarationBuilder()
                .setSite(original.site())
                .setDeclaration(declaration);
        shard.onPeerMessage(
                0, overTheWire(PeerMessage.newBuilder().setDeclare(declare).build()));
    }

    private void writeBack(byte[] frame) {
        try {
            for (ToSite message : ControllerFrame.parseFrom(frame).getMessagesList()) {
                if (message.hasProposal()) {
                    Proposal.Builder write = message.getProposal().toBuilder();
                    if (overtaken && write.getFollows() != 0) {
                        continue;
                    }
                    write.setId(overtaken ? 0 : write.getId());
                    replica.schedule(ROUND_TRIP_MS, TimeUnit.MILLISECONDS, () -> hear(header().addWrites(write)));
                }
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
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
        public void send(byte[] frame) {
            writeBack(frame);
        }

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
