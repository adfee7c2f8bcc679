package tv.tiercast.agent.site;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.Shard;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Proposal;

/**
 * Orders a site's records. It takes the first proposal for each version, writes it to every replica, and commits it once
 * a majority has synced it. A record that has been taken is never given up.
 */
final class Sequencer {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

    /** A lane's sites spread their snapshots for a returning replica over this time, unless a majority needs it. */
    private static final long CATCH_UP_MS = 2_000;

    private record Taken(Proposal proposal, SiteRecord record) {}

    /** What one replica has had from us on one connection. */
    private static final class Copy {
        long connection = -1;
        boolean inStep;
        long snapshotAtMs;
        long sentVersion;
        long storedVersion;
    }

    private final Backlog backlog;
    private final long catchUpAfterMs;
    private final ArrayDeque<Taken> open = new ArrayDeque<>(4);
    private final Map<ControllerLink, Copy> copies = new LinkedHashMap<>(4);
    private long lastId;

    Sequencer(Backlog backlog, double phase) {
        this.backlog = backlog;
        this.catchUpAfterMs = (long) (phase * CATCH_UP_MS);
    }

    /** The newest version taken. The next two getters describe it too. */
    long version() {
        return open.isEmpty() ? backlog.version() : open.getLast().proposal.getVersion();
    }

    long throughSeq() {
        long seq = backlog.throughSeq();
        for (Taken taken : open) {
            seq = Math.max(seq, taken.record.getThroughSeq());
        }
        return seq;
    }

    long budgetKbps() {
        long kbps = backlog.budgetKbps();
        for (Taken taken : open) {
            kbps = taken.record.hasBudget() ? Budgets.effectiveKbps(taken.record.getBudget()) : kbps;
        }
        return kbps;
    }

    /** Takes the proposal if it was planned from exactly the records taken so far. */
    void offer(Proposal proposal, long clockId) {
        if (proposal.getVersion() != version() + 1 || (proposal.getFollows() != 0 && proposal.getFollows() != lastId)) {
            return;
        }
        try {
            SiteRecord record = SiteRecord.parseFrom(proposal.getRecord());
            if (!record.hasOwner() || record.getOwner().getClockId() == clockId) {
                open.add(new Taken(proposal, record));
                lastId = proposal.getId();
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.error("A controller proposed a malformed record: {}", e.getMessage());
        }
    }

    /** Takes a replica's confirmation, and hands over the records that it commits. */
    void onStored(Shard shard, ControllerLink replica, long version, Consumer<SiteRecord> committed) {
        Copy copy = copyAt(replica);
        copy.storedVersion = Math.max(copy.storedVersion, version);
        while (!open.isEmpty() && isOnMajority(shard, open.getFirst().proposal.getVersion())) {
            committed.accept(open.remove().record);
        }
    }

    /** The replica found a gap. */
    void onRefused(ControllerLink replica, long nowMs) {
        Copy copy = copyAt(replica);
        copy.inStep = false;
        copy.snapshotAtMs = nowMs + catchUpAfterMs;
    }

    /** Sends each replica what it lacks. */
    void write(Shard shard, Supplier<FromSite.Builder> header, long nowMs) {
        int inStep = 0;
        for (ControllerLink replica : shard.replicas()) {
            Copy copy = copyAt(replica);
            if (!shard.isOpenAt(replica) || !replica.takesDigests()) {
                copy.connection = -1;
                copy.inStep = false;
            } else if (copy.connection != replica.connection()) {
                copy.connection = replica.connection();
                copy.inStep = backlog.version() == 0;
                copy.sentVersion = 0;
                copy.snapshotAtMs = nowMs + catchUpAfterMs;
            }
            inStep += copy.inStep ? 1 : 0;
        }
        boolean needed = !open.isEmpty() && inStep <= shard.replicas().size() / 2;
        for (ControllerLink replica : shard.replicas()) {
            Copy copy = copyAt(replica);
            boolean due = copy.inStep ? copy.sentVersion < version() : needed || nowMs >= copy.snapshotAtMs;
            if (due && copy.connection == replica.connection()) {
                send(replica, copy, header.get(), nowMs);
            }
        }
    }

    private void send(ControllerLink replica, Copy copy, FromSite.Builder message, long nowMs) {
        if (!copy.inStep || copy.sentVersion < backlog.version()) {
            message.setAdopt(backlog.newestSnapshot());
            copy.sentVersion = backlog.version();
            copy.inStep = true;
        }
        for (Taken taken : open) {
            if (taken.proposal.getVersion() > copy.sentVersion) {
                message.addWrites(taken.proposal);
            }
        }
        copy.sentVersion = version();
        replica.send(message.build());
        replica.await(nowMs);
    }

    private boolean isOnMajority(Shard shard, long version) {
        int count = 0;
        for (ControllerLink replica : shard.replicas()) {
            count += copyAt(replica).storedVersion >= version ? 1 : 0;
        }
        return count > shard.replicas().size() / 2;
    }

    private Copy copyAt(ControllerLink replica) {
        return copies.computeIfAbsent(replica, unused -> new Copy());
    }
}
