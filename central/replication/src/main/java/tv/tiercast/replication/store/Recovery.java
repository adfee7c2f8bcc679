package tv.tiercast.replication.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.Entry;
import tv.tiercast.replication.wire.LogRecord;
import tv.tiercast.replication.wire.Pledges;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.AppendLog;
import tv.tiercast.storage.DamagedFileException;

/**
 * Rebuilds each shard from its checkpoint and the shared log. A shard with any doubtful byte is set
 * aside whole and comes back from its peers, unless there are none to come back from.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final String LOG_NAME = "raft";
    private static final int HEAD_BYTES = 8;

    private final DataFolder folder;
    private final IntPredicate hasOtherCopies;
    private final Map<Integer, Replay> replays = new TreeMap<>();

    Recovery(DataFolder folder, IntPredicate hasOtherCopies) {
        this.folder = folder;
        this.hasOtherCopies = hasOtherCopies;
    }

    AppendLog run(Platform platform) throws IOException {
        for (int shard : folder.shards()) {
            try {
                replays.put(shard, new Replay(folder.readShard(shard)));
            } catch (DamagedFileException e) {
                giveUp(shard, e);
            }
        }
        AppendLog log = openLog(platform);
        for (Map.Entry<Integer, Replay> each : new TreeMap<>(replays).entrySet()) {
            Replay replay = each.getValue();
            long position = replay.stored.checkpoint().getLogPosition();
            if (replay.hasGap || position < log.start() || position > log.end()) {
                giveUp(each.getKey(), new DamagedFileException("the log", "it lacks records that a snapshot needs"));
            }
        }
        return log;
    }

    Map<Integer, StoredShard> shards() {
        Map<Integer, StoredShard> shards = new TreeMap<>();
        replays.forEach((shard, replay) -> shards.put(shard, replay.result()));
        return shards;
    }

    private AppendLog openLog(Platform platform) throws IOException {
        try {
            return AppendLog.open(platform, folder.disk(), LOG_NAME, this::onRecord);
        } catch (DamagedFileException e) {
            for (int shard : List.copyOf(replays.keySet())) {
                giveUp(shard, e);
            }
            AppendLog.setAside(folder.disk(), LOG_NAME);
            return AppendLog.open(platform, folder.disk(), LOG_NAME, this::onRecord);
        }
    }

    private void onRecord(long position, ByteBuffer bytes) throws IOException {
        Replay replay = replays.get(shardOf(bytes));
        if (replay != null && position >= replay.stored.checkpoint().getLogPosition()) {
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
            in.enableAliasing(true);
            replay.apply(LogRecord.parseFrom(in));
        }
    }

    /** Snapshots stand for about half of the log, which then need not be copied. The shard comes first, unless it is 0. */
    private static int shardOf(ByteBuffer record) throws IOException {
        CodedInputStream head = CodedInputStream.newInstance(record.slice(0, Math.min(HEAD_BYTES, record.limit())));
        return WireFormat.getTagFieldNumber(head.readTag()) == LogRecord.SHARD_FIELD_NUMBER ? head.readSInt32() : 0;
    }

    private void giveUp(int shard, DamagedFileException damage) throws IOException {
        if (!hasOtherCopies.test(shard)) {
            throw new IOException(damage.getMessage() + ", and no other controller has a copy", damage);
        }
        LOG.warn("Shard {} will be copied from its peers: {}", shard, damage.getMessage());
        replays.remove(shard);
        folder.setShardAside(shard);
    }

    private static final class Replay {
        final StoredShard stored;
        final List<Entry> entries;
        int term;
        Pledges pledges;
        boolean hasGap;

        Replay(StoredShard stored) {
            this.stored = stored;
            entries = new ArrayList<>(stored.checkpoint().getLaterList());
            term = stored.checkpoint().getTerm();
            pledges = stored.checkpoint().getPledges();
        }

        void apply(LogRecord record) {
            term = Math.max(term, record.getTerm());
            pledges = record.hasPledges() ? record.getPledges() : pledges;
            if (record.getEntriesCount() == 0) {
                return;
            }
            long kept =
                    record.getFirstIndex() - stored.checkpoint().getApplied().getIndex() - 1;
            if (kept < 0 || kept > entries.size()) {
                hasGap = true;
                return;
            }
            entries.subList((int) kept, entries.size()).clear();
            entries.addAll(record.getEntriesList());
        }

        StoredShard result() {
            Checkpoint checkpoint = stored.checkpoint().toBuilder()
                    .setTerm(term)
                    .setPledges(pledges)
                    .clearLater()
                    .addAllLater(entries)
                    .build();
            return new StoredShard(checkpoint, stored.chunks());
        }
    }
}
