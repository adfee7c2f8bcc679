package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentOutbox;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardQueryAnswer;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Replica;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.runtime.SiteLogLines;

/** Gives a shard's sites the time of the present turn, and sends what they say when it ends. */
final class ShardPost implements SiteHost {
    /** A replica that has lost its leader still counts on a quorum for so long, since an election takes less. */
    private static final long ELECTION_MS = 750;

    /**
     * Appends that are passed on share a link with the log, which alone can answer them. Past this, those that have outgrown a
     * datagram must be repeated. Small ones pass, so that one site's flood drops no neighbour's requests.
     */
    static final long MOST_BYTES_AHEAD_OF_LOG = 256 << 10;

    private final Replica replica;
    private final NodeContext node;
    private final Runnable turnEnder;
    private final AgentOutbox outbox;
    private final Map<Integer, DeclareAnswers.Builder> answers = new TreeMap<>();
    private final SiteLogLines siteLog;
    private List<Runnable> awaitingProof = new ArrayList<>();
    private long nowMs;
    private boolean leading;
    private long quorumUntilMs = Long.MIN_VALUE;

    /** @param turnEnder ends a turn of the whole shard */
    ShardPost(Replica replica, NodeContext node, AgentOutbox outbox, Runnable turnEnder) {
        this.outbox = outbox;
        this.turnEnder = turnEnder;
        this.replica = replica;
        this.node = node;
        this.siteLog = new SiteLogLines(LoggerFactory.getLogger(ShardStateMachine.class), replica.loop());
        beginTurn();
    }

    void setLeading(boolean leading) {
        this.leading = leading;
    }

    void beginTurn() {
        nowMs = replica.loop().nowMs();
    }

    void endTurn() {
        quorumUntilMs = replica.served() ? nowMs + ELECTION_MS : quorumUntilMs;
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
    public boolean hasQuorum() {
        return replica.served() || nowMs < quorumUntilMs;
    }

    @Override
    public boolean isServed() {
        return replica.served();
    }

    @Override
    public SiteLogLines siteLog() {
        return siteLog;
    }

    @Override
    public AgentOutbox outbox() {
        return outbox;
    }

    @Override
    public void tell(int controller, PeerMessage.Builder message) {
        node.peers().send(controller, replica.shard(), message.build());
    }

    @Override
    public void tellLeader(PeerMessage.Builder message) {
        int leader = replica.leader();
        if (leader == Replica.NOBODY || leader == node.id()) {
            return;
        }
        if (message.getPassedOn().getAppend().getSerializedSize() > SealedChannel.MAX_FRAME_BYTES
                && replica.bytesWaitingForLeader() > MOST_BYTES_AHEAD_OF_LOG) {
            node.counters().count(Counter.MESSAGES_THROTTLED);
        } else {
            node.counters().count(Counter.MESSAGES_PASSED_ON);
            tell(leader, message);
        }
    }

    @Override
    public void after(long ms, Runnable task) {
        replica.loop().schedule(ms, MILLISECONDS, () -> {
            beginTurn();
            task.run();
            turnEnder.run();
        });
    }

    @Override
    public void afterProof(Runnable task) {
        awaitingProof.add(task);
    }

    void answerQuery(int caller, ShardQueryAnswer.Builder answer) {
        node.peers()
                .send(
                        caller,
                        Cluster.NO_SHARD,
                        PeerMessage.newBuilder().setQueryAnswer(answer).build());
    }

    List<Runnable> takeAwaitingProof() {
        if (awaitingProof.isEmpty()) {
            return List.of();
        }
        List<Runnable> taken = awaitingProof;
        awaitingProof = new ArrayList<>();
        return taken;
    }

    @Override
    public void answer(int controller, DeclareAnswers.Item answer) {
        answers.computeIfAbsent(controller, unused -> DeclareAnswers.newBuilder())
                .addItems(answer);
    }
}
