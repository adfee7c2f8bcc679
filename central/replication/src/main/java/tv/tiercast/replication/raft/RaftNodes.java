package tv.tiercast.replication.raft;

import static tv.tiercast.replication.raft.Model.FACTORY;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.Members;

/** Builds MicroRaft nodes that have no thread, clock or timer: they act only inside our calls. */
final class RaftNodes {
    static final int MAX_UNCOMMITTED_ENTRIES = 10_000;

    /** No real member, so that a replica with no state is a learner, and any member may be added. */
    private static final Members NO_MEMBERS = Members.newBuilder()
            .addAll(Integer.MAX_VALUE)
            .addVoters(Integer.MAX_VALUE)
            .build();

    /** This package sets the library's internal state, so another version could lose entries without failing. */
    private static final String LIBRARY_VERSION = "0.9";

    private RaftNodes() {}

    static void requireKnownVersion(@Nullable String found) {
        if (!LIBRARY_VERSION.equals(found)) {
            throw new IllegalStateException("replication works only with MicroRaft " + LIBRARY_VERSION + ", not "
                    + found + "; see docs/internals/replication.md before changing it");
        }
    }

    static RaftNodeImpl build(
            int shard, int self, Checkpoint stored, StateMachine machine, Transport transport, RaftStore store) {
        requireKnownVersion(RaftNodeImpl.class.getPackage().getImplementationVersion());
        RaftEndpoint endpoint = Model.endpoint(self);
        long applied = stored.getApplied().getIndex();
        RestoredRaftState restored = new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(endpoint)
                        .setVoting(stored.getMembers().getVotersList().contains(self))
                        .build(),
                Model.view(NO_MEMBERS),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(stored.getTerm())
                        .setVotedFor(endpoint)
                        .build(),
                applied == 0 ? null : Model.mark(stored.getApplied(), stored.getMembers()),
                Model.decode(applied + 1, stored.getLaterList()));
        RaftConfig config = RaftConfig.newBuilder()
                .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
                // This also sizes the ring that holds the log.
                .setCommitCountToTakeSnapshot(2 * MemoryLog.MAX_KEPT_ENTRIES + stored.getLaterCount())
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        return (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(shard)
                .setRestoredState(restored)
                .setConfig(config)
                .setExecutor(new Inline())
                .setStateMachine(machine)
                .setTransport(transport)
                .setStore(store)
                .setModelFactory(FACTORY)
                .setRandom(new Random(0))
                .setClock(Clock.fixed(Instant.EPOCH, ZoneOffset.UTC))
                .build();
    }

    private static final class Inline implements RaftNodeExecutor {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        /** MicroRaft submits only its flush, which would count entries as durable at once. */
        @Override
        public void submit(Runnable task) {}

        /** Its timers count whole seconds. The shard's own ticks do their work. */
        @Override
        public void schedule(Runnable task, long delay, TimeUnit unit) {}
    }
}
