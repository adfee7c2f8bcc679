package tv.tiercast.controller.shard;

import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.controller.link.Outbox;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Replica;

/** Gives a shard's sites the time of the present turn, and sends what they say when it ends. */
final class ShardPost implements SiteHost {
    private final Replica replica;
    private final NodeContext node;
    private final Outbox outbox = new Outbox();
    private final Map<Integer, DeclareAnswers.Builder> answers = new TreeMap<>();
    private long nowMs;
    private boolean leading;
    private long lastProposalId;

    ShardPost(Replica replica, NodeContext node) {
        this.replica = replica;
        this.node = node;
        // Apart from those of other controllers, and of this one's earlier lives.
        this.lastProposalId = (long) node.id() << 56 | (node.wallMs().getAsLong() & 0xffff_ffffL) << 24;
        beginTurn();
    }

    void setLeading(boolean leading) {
        this.leading = leading;
    }

    void beginTurn() {
        nowMs = replica.loop().nowMs();
    }

    void endTurn() {
        outbox.flush();
        if (!answers.isEmpty()) {
            answers.forEach((caller, items) -> node.peers()
                    .send(
                            caller,
                            Cluster.NO_SHARD,
                            PeerMessage.newBuilder().setDeclareAnswers(items).build()));
            answers.clear();
        }
    }

    @Override
    public NodeContext node() {
        return node;
    }

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public boolean isLeading() {
        return leading;
    }

    @Override
    public Outbox outbox() {
        return outbox;
    }

    @Override
    public long newProposalId() {
        return ++lastProposalId;
    }

    @Override
    public void answer(int controller, DeclareAnswers.Item answer) {
        answers.computeIfAbsent(controller, unused -> DeclareAnswers.newBuilder())
                .addItems(answer);
    }
}
