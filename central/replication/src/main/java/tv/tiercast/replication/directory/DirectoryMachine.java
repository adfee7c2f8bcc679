package tv.tiercast.replication.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.runtime.Document;

/** The directory as a replicated value: an entry replaces it if its version is higher, unless it has a difference from other settings. */
public final class DirectoryMachine implements ShardMachine {
    private final Replica replica;
    private final Consumer<DirectoryState> onCommitted;
    private DirectoryState state = DirectoryState.getDefaultInstance();
    private Document settings = Document.EMPTY;
    private final Map<Long, Runnable> awaitingProof = new HashMap<>();
    private long proposedVersion;

    public DirectoryMachine(Replica replica, Consumer<DirectoryState> onCommitted) {
        this.replica = replica;
        this.onCommitted = onCommitted;
    }

    public boolean leads() {
        return replica.ready();
    }

    public void onOffer(DirectoryState next) {
        ByteString difference = next.getSettingsDifference();
        if (next.getVersion() == state.getVersion() + 1
                && (difference.isEmpty() || Document.baseOf(difference).equals(settings.digest()))) {
            propose(next);
        }
    }

    /**
     * Runs the task once everything that was committed before this call has been applied here, or never if this replica
     * does not lead. The proof is an entry without a version, which changes nothing and bears the question's number.
     */
    public void afterProof(long question, Runnable task) {
        if (!awaitingProof.containsKey(question)
                && replica.proposeQuietly(
                        DirectoryState.newBuilder().addChanges(question).build().toByteString())) {
            awaitingProof.put(question, task);
        }
    }

    /** After a recovery the log may lack directories that were committed, and that other controllers have passed on. */
    public void catchUpWith(DirectoryState committed) {
        if (committed.getVersion() > state.getVersion()) {
            propose(committed);
        }
    }

    @Override
    public void apply(long index, ByteString entry) {
        DirectoryState next = parse(entry);
        if (next.getVersion() == 0) {
            next.getChangesList().stream()
                    .map(awaitingProof::remove)
                    .filter(Objects::nonNull)
                    .forEach(Runnable::run);
        } else if (next.getVersion() > state.getVersion()) {
            Optional<Document> newer = next.getSettingsVersion() == state.getSettingsVersion()
                    ? Optional.of(settings)
                    : SettingsDifferences.settingsOf(next, settings);
            newer.ifPresentOrElse(fitting -> commit(next, fitting), () -> proposedVersion = 0);
        }
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        return List.of(state::toByteString);
    }

    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        DirectoryState saved = parse(chunks.get(0));
        commit(saved, new Document(saved.getSettings()));
        return List.of();
    }

    @Override
    public void onRoleChange() {
        proposedVersion = 0;
        awaitingProof.clear();
    }

    @Override
    public void onRemoved() {}

    private void commit(DirectoryState next, Document itsSettings) {
        state = SettingsDifferences.completed(next, itsSettings);
        settings = itsSettings;
        onCommitted.accept(state);
    }

    private void propose(DirectoryState next) {
        if (next.getVersion() != proposedVersion && replica.propose(next.toByteString())) {
            proposedVersion = next.getVersion();
        }
    }

    private static DirectoryState parse(ByteString bytes) {
        try {
            return DirectoryState.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the log holds a directory that cannot be read", e);
        }
    }
}
