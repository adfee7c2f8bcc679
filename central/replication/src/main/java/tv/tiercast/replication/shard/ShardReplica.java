package tv.tiercast.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.raft.RaftCore;
import tv.tiercast.replication.store.NodeStore;
import tv.tiercast.replication.store.StoredShard;
import tv.tiercast.replication.wire.LogRecord;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Pledges;
import tv.tiercast.replication.wire.Position;
import tv.tiercast.runtime.Loop;
import tv.tiercast.storage.AppendLog;

/** One shard on one controller. It hands each event to the part that it concerns, then settles what follows. */
public final class ShardReplica implements Replica {
    /** How often {@link #tick} is to be called. */
    public static final int TICK_MS = ReplicaContext.TICK_MS;

    /** A replica that starts leaves the cores to its links and its first answers, unless those take longer than this. */
    private static final long ANSWERS_FIRST_MS = 400;
    /** One that has not served by then may be waiting for a quorum. */
    private static final long SERVING_MS = 1_000;

    private static final long LOADING_PAUSE_MS = 100;
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    private final ReplicaContext shard;
    private final RaftCore raft;
    private final AppendLog log;
    private final Loader loader;
    private final RaftEffectRunner effects;
    private final AbsencePledges absencePledges;
    private final StartupRule startup;
    private final Succession succession;
    private final LeaderTracker leaderTracker;
    private final Checkpointer checkpointer;
    private final SnapshotTransfer incoming = new SnapshotTransfer();
    private final Map<Integer, PeerMessage> earlyVotes = new TreeMap<>();
    private final ShardMachine machine;
    private @Nullable Leadership leadership;
    private Role role = new Role(0, NOBODY, false, false);
    private int durableCandidacy;
    private boolean installing;
    private boolean closed;

    private record Role(long term, int leader, boolean ready, boolean served) {}

    /** Call it on the loop. */
    public ShardReplica(
            int number,
            Loop loop,
            ReplicaHost host,
            NodeStore store,
            StoredShard stored,
            RandomGenerator random,
            Function<Replica, ShardMachine> machines) {
        log = store.log();
        loader = new Loader(this::queueLoadingTurn, this::settle);
        effects = new RaftEffectRunner(host, loop, log, loader);
        raft = new RaftCore(number, host.self(), stored.checkpoint(), effects);
        boolean hadState = !stored.chunks().isEmpty() || stored.checkpoint().getLaterCount() > 0;
        shard = new ReplicaContext(number, loop, host, raft, loader, store.watch(), hadState, this::lacksClients);
        absencePledges =
                new AbsencePledges(shard, log, stored.checkpoint().getPledges(), random, this::store, this::floor);
        startup = new StartupRule(shard, absencePledges, random.nextLong());
        succession = new Succession(shard, startup, log);
        leaderTracker = new LeaderTracker(shard, startup, log);
        checkpointer = new Checkpointer(shard, absencePledges, store, stored, random.nextDouble(1, 2));
        machine = machines.apply(this);
        if (!stored.chunks().isEmpty()) {
            loader.restore(machine.restore(stored.chunks()));
        }
    }

    @Override
    public int shard() {
        return shard.number;
    }

    @Override
    public Loop loop() {
        return shard.loop;
    }

    @Override
    public long term() {
        return role.term();
    }

    @Override
    public int leader() {
        return role.leader();
    }

    @Override
    public boolean ready() {
        return role.ready();
    }

    @Override
    public boolean served() {
        return role.served();
    }

    @Override
    public boolean isBehind() {
        return loader.isBehind();
    }

    @Override
    public boolean propose(ByteString entry) {
        boolean taken = proposeQuietly(entry);
        if (taken) {
            effects.notices.hurry(raft.last().getIndex());
        }
        return taken;
    }

    @Override
    public boolean proposeQuietly(ByteString entry) {
        if (entry.size() > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + entry.size() + " bytes is over the limit");
        }
        if (!ready()) {
            return false;
        }
        if (!raft.propose(entry)) {
            LOG.warn("Giving up shard {}: too many of its entries are uncommitted", shard.number);
            raft.dropLeader();
            role = new Role(role.term(), role.leader(), false, role.served());
            return false;
        }
        if (leadership != null) {
            leadership.onProposed();
        }
        countOwnLogWhenDurable();
        return true;
    }

    @Override
    public long quorumSyncMs() {
        return leadership == null ? 0 : leadership.quorumSyncMs(log.lastSyncNanos() / 1_000_000);
    }

    @Override
    public long bytesWaitingForLeader() {
        return shard.host.queuedBytes(leader(), shard.number);
    }

    @Override
    public void watchLeaderClosely() {
        shard.host.watchPeersClosely();
    }

    public ClusterStatus.Shard status() {
        return new ClusterStatus.Shard(
                shard.number,
                term(),
                leader(),
                served(),
                raft.commitIndex(),
                raft.last().getIndex(),
                served() ? startup.awaited() : absencePledges.awaited(startup.awaited()),
                isStuckEmpty());
    }

    /** Whether its log has shown that it was once removed from the group. Its state is then of no use. */
    public boolean isRemoved() {
        return raft.isRemoved();
    }

    public void close() {
        closed = true;
        role = new Role(role.term(), NOBODY, false, false);
        loader.clear();
        checkpointer.stop();
        if (leadership != null) {
            leadership.end();
        }
        machine.onRemoved();
    }

    public void tick() {
        if (isRemoved()) {
            return;
        }
        shard.tick();
        startup.tick(leader() != NOBODY);
        if (startup.isDone() && !installing) {
            absencePledges.tick();
        }
        if (leadership != null && !leadership.isOver()) {
            long lastIndex = raft.last().getIndex();
            effects.notices.sendOwed(raft.commitIndex(), raft.followers()::update);
            leadership.tick(machine);
            if (raft.last().getIndex() != lastIndex) {
                countOwnLogWhenDurable();
            }
        }
        settle();
        checkpointer.onLogged(effects.takeLoggedBytes());
        checkpointer.tick(machine);
        raft.trim(leadership == null ? leaderTracker.heldByAll() : leadership.heldByAll());
    }

    public void onPeersChanged() {
        settle();
    }

    public void onReconnected(int peer) {
        withFollower(peer, FollowerProgress::onMessagesLost);
    }

    public void receive(int from, PeerMessage message) {
        if (isRemoved()) {
            return;
        }
        if (message.hasStartQuestion()) {
            onQuestion(from, message.getStartQuestion());
        } else if (message.hasStartAnswer()) {
            startup.onAnswer(from, message);
        } else if (startup.isDone() && !installing) {
            dispatch(from, message);
        }
        settle();
    }

    /** Whether it has built the state that it found on disk, as far as that is known to be committed. */
    public boolean hasLoaded() {
        return !shard.hadState || !loader.isLoading() || (!loader.isBehind() && shard.nowMs() >= SERVING_MS);
    }

    /** An answer passes through the loop three times, each behind a turn of every shard that is loading there. */
    private void queueLoadingTurn(Runnable turn) {
        if (shard.isAwaitedFollower()) {
            shard.loop.schedule(LOADING_PAUSE_MS, MILLISECONDS, turn);
        } else {
            shard.loop.execute(turn);
        }
    }

    private boolean isStuckEmpty() {
        return startup.isDone() && !succession.hasVote() && leader() == NOBODY;
    }

    private boolean lacksClients() {
        return machine.lacksClients();
    }

    private Position floor() {
        return startup.floor();
    }

    private void store(Pledges pledges) {
        effects.store(LogRecord.newBuilder()
                .setShard(shard.number)
                .setTerm(raft.term())
                .setPledges(pledges)
                .build());
    }

    private void dispatch(int from, PeerMessage message) {
        if (message.hasPledgeNote()) {
            absencePledges.onNote(from, message);
            return;
        }
        if (absencePledges.ignores(from)) {
            withFollower(from, FollowerProgress::onConfused);
            return;
        }
        int term = message.getTerm();
        switch (message.getBodyCase()) {
            case APPEND -> {
                raft.receive(from, message);
                leaderTracker.onHeard(from);
            }
            case APPEND_ACK, APPEND_REJECT, BEAT_ACK -> onFollowerAnswer(from, message);
            case BEAT -> leaderTracker.onBeat(from, term, message.getBeat());
            case SNAPSHOT_PART -> incoming.gather(message).ifPresent(chunks -> install(from, message, chunks));
            case VACANCY -> onVacancy(from, message);
            case VOTE_REQUEST -> onVoteRequest(from, message);
            case VOTE -> onVote(from, message);
            case TAKE_OVER -> {
                if (term == raft.term() && message.getTakeOver().equals(raft.last()) && succession.canStand()) {
                    stand();
                }
            }
            case VOTE_THOUGH_EMPTY -> {
                if (isStuckEmpty()) {
                    LOG.warn("Voting in shard {} without its data, on the operator's word", shard.number);
                    succession.acceptLoss();
                }
            }
            default -> LOG.debug("Ignored {} from controller {}", message.getBodyCase(), from);
        }
    }

    private void onQuestion(int from, long question) {
        startup.answer(from, question);
        withFollower(from, FollowerProgress::onRestarted);
        if (from == raft.leader()) {
            raft.dropLeader();
        }
    }

    private void onFollowerAnswer(int from, PeerMessage message) {
        if (leadership != null) {
            leadership.onAnswer(from, message);
            raft.learnTerm(message.getTerm());
            if (raft.leads() && !message.hasBeatAck()) {
                raft.receive(from, message);
            }
        }
    }

    private void onVacancy(int from, PeerMessage message) {
        succession.onVacancy(from, message.getTerm(), message.getVacancy());
        withFollower(from, FollowerProgress::onConfused);
        if (from == raft.leader() && message.getTerm() >= raft.term()) {
            raft.dropLeader();
        } else if (leader() != NOBODY && !raft.leads()) {
            watchLeaderClosely(); // the other follower may know of a cut that waits, or have seen the leader's link
            // close
        }
    }

    private void onVoteRequest(int from, PeerMessage message) {
        if (message.getTerm() == raft.term() && raft.hasVotedFor(shard.self())) {
            succession.onRival(from);
        }
        Position candidate = message.getVoteRequest();
        if (succession.mayVoteFor(candidate)) {
            raft.receive(from, message);
            if (raft.hasVotedFor(from)) {
                succession.onVoted(from);
            }
        }
    }

    /** Candidate and voters sync at the same time, but nobody leads in a term that is not on its own disk. */
    private void onVote(int from, PeerMessage vote) {
        if (vote.getTerm() == raft.term() && vote.getTerm() != durableCandidacy) {
            earlyVotes.put(from, vote);
        } else {
            raft.receive(from, vote);
        }
    }

    /** Nothing more is logged or answered until the snapshot is durable, so the log on disk never has a gap. */
    private void install(int from, PeerMessage lastPart, List<ByteString> chunks) {
        raft.receive(from, lastPart);
        leaderTracker.onHeard(from);
        if (effects.takeInstalled()) {
            installing = true;
            endLeadershipIfOver();
            loader.restore(machine.restore(chunks));
            checkpointer.saveInstalled(chunks, () -> {
                installing = false;
                settle();
            });
        }
    }

    private void stand() {
        raft.stand();
        succession.onVoted(shard.self());
        int term = raft.term();
        afterSync(() -> {
            durableCandidacy = term;
            raft.winIfAlone(term);
            Map<Integer, PeerMessage> waited = new TreeMap<>(earlyVotes);
            earlyVotes.clear();
            waited.forEach(this::receive);
        });
    }

    private void settle() {
        if (closed || isRemoved()) {
            return;
        }
        raft.relyOn(shard.soleFellow());
        endLeadershipIfOver();
        if (raft.leads() && leadership == null) {
            LOG.info("Leading shard {} in term {}", shard.number, raft.term());
            leadership = new Leadership(shard);
            effects.notices.hurry(raft.last().getIndex());
            countOwnLogWhenDurable();
        }
        int leader = raft.leads() ? shard.self() : leaderTracker.livingLeader();
        if (leader != NOBODY) {
            succession.onLeaderAlive(leader);
        } else if (startup.isDone() && !installing && succession.whileVacant()) {
            stand();
        }
        if (!installing) {
            effects.release();
        }
        effects.notices.sendUrgent(raft.commitIndex(), raft::tellCommit);
        effects.takeSnapshotRequests(id -> withFollower(id, FollowerProgress::wantSnapshot));
        if (startup.isDone() || shard.nowMs() >= ANSWERS_FIRST_MS) {
            loader.proceed(machine);
        }
        if (leadership != null && !leadership.isOver()) {
            leadership.proceed();
            publish(new Role(raft.term(), leader, leadership.ready(), leadership.served()));
        } else {
            publish(new Role(raft.term(), leaderTracker.livingLeader(), false, leaderTracker.served()));
        }
    }

    /** The machine hears of it before it sees any entry of a later leader. */
    private void endLeadershipIfOver() {
        if (leadership != null && leadership.isOver()) {
            leadership.end();
            leadership = null;
            publish(new Role(raft.term(), NOBODY, false, false));
        }
    }

    private void publish(Role now) {
        if (loader.isLoading() && (now.ready() || now.served())) {
            LOG.info("Serving shard {}", shard.number);
            loader.onServed();
        }
        if (!now.equals(role)) {
            role = now;
            machine.onRoleChange();
        }
    }

    private void countOwnLogWhenDurable() {
        int term = raft.term();
        long index = raft.last().getIndex();
        afterSync(() -> raft.followers().onDurable(term, index));
    }

    private void afterSync(Runnable step) {
        log.afterSync(shard.loop, () -> {
            if (!closed) {
                step.run();
                settle();
            }
        });
    }

    private void withFollower(int id, Consumer<FollowerProgress> action) {
        if (leadership != null) {
            leadership.with(id, action);
        }
    }
}
