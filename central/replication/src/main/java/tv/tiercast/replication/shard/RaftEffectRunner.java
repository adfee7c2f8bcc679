package tv.tiercast.replication.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import tv.tiercast.replication.raft.RaftEffects;
import tv.tiercast.replication.wire.LogRecord;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;
import tv.tiercast.storage.AppendLog;

/** Carries out what Raft asks for, or keeps it until Raft's call has returned. */
final class RaftEffectRunner implements RaftEffects {
    final CommitNotices notices = new CommitNotices();
    private final ReplicaHost host;
    private final Loop loop;
    private final AppendLog log;
    private final Loader loader;
    private final List<Runnable> held = new ArrayList<>();
    private final List<Integer> needSnapshot = new ArrayList<>();
    private int loggedBytes;
    private boolean installed;

    RaftEffectRunner(ReplicaHost host, Loop loop, AppendLog log, Loader loader) {
        this.host = host;
        this.loop = loop;
        this.log = log;
        this.loader = loader;
    }

    @Override
    public void store(LogRecord record) {
        log.append(record.toByteArray(), loop);
        loggedBytes += record.getSerializedSize();
    }

    @Override
    public void send(int to, PeerMessage message) {
        if (!message.hasAppend() || notices.shouldSend(to, message.getAppend())) {
            host.send(to, message);
        }
    }

    @Override
    public void sendWhenDurable(int to, PeerMessage message) {
        held.add(() -> host.send(to, message));
    }

    @Override
    public void sendSnapshot(int to) {
        needSnapshot.add(to);
    }

    @Override
    public void onCommitted(long index, ByteString entry) {
        loader.add(index, entry);
    }

    @Override
    public void onSnapshotInstalled() {
        installed = true;
        loader.clear();
    }

    /** Lets held messages go as soon as the log has synced. */
    void release() {
        held.forEach(send -> log.afterSync(loop, send));
        held.clear();
    }

    void takeSnapshotRequests(IntConsumer follower) {
        needSnapshot.forEach(follower::accept);
        needSnapshot.clear();
    }

    int takeLoggedBytes() {
        int bytes = loggedBytes;
        loggedBytes = 0;
        return bytes;
    }

    boolean takeInstalled() {
        boolean was = installed;
        installed = false;
        return was;
    }
}
