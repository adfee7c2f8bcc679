package tv.tiercast.replication.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.wire.ConfirmAnswer;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;

/**
 * Finds out whether this controller's directory is the newest. It asks the leading keeper how far the directory has come,
 * and waits until it has that version. One question is open at a time, and serves only those who came before it was put.
 */
final class Confirmations {
    private static final int MAX_WAITING = 4096;
    private static final long REPEAT_MS = 50;
    private static final long GIVE_UP_MS = 5_000;

    /** Callers wait through an election. Once no keeper has served for this long, they are told so at once. */
    private static final long UNSERVED_MS = 800;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private record Waiting(long round, long deadlineMs, CompletableFuture<Boolean> result) {}

    private final Loop loop;
    private final Roster roster;
    private final Supplier<ClusterStatus> status;
    private final LongSupplier random;
    private final BiConsumer<Integer, PeerMessage> send;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    private long round;
    private @Nullable Long question;
    private long newestVersion = UNKNOWN;
    private @Nullable Long unservedSinceMs;

    Confirmations(
            Loop loop,
            Roster roster,
            Supplier<ClusterStatus> status,
            LongSupplier random,
            BiConsumer<Integer, PeerMessage> send) {
        this.loop = loop;
        this.roster = roster;
        this.status = status;
        this.random = random;
        this.send = send;
    }

    /** Any thread may call it. */
    CompletableFuture<Boolean> confirm() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (waiting.size() == MAX_WAITING || roster.directory().version() == 0 || isHopeless()) {
                result.complete(false);
            } else {
                waiting.add(new Waiting(round + 1, loop.nowMs() + GIVE_UP_MS, result));
                proceed();
            }
        });
        return result;
    }

    void onAnswer(ConfirmAnswer answer) {
        if (question != null && question == answer.getQuestion()) {
            newestVersion = Math.min(newestVersion, answer.getDirectoryVersion());
            proceed();
        }
    }

    /** Call it whenever a newer directory has been published. */
    void proceed() {
        if (question != null && roster.directory().version() >= newestVersion) {
            while (!waiting.isEmpty() && waiting.element().round() <= round) {
                waiting.remove().result().complete(true);
            }
            question = null;
        }
        if (question == null && !waiting.isEmpty()) {
            round++;
            question = random.getAsLong();
            newestVersion = UNKNOWN;
            ask(round);
        }
    }

    /** Call it several times a second. */
    void tick() {
        boolean hopeless = isHopeless();
        if (unservedSinceMs == null && !isServed()) {
            unservedSinceMs = loop.nowMs();
        }
        while (!waiting.isEmpty()
                && (hopeless || loop.nowMs() >= waiting.element().deadlineMs())) {
            waiting.remove().result().complete(false);
            question = waiting.isEmpty() || waiting.element().round() > round ? null : question;
        }
        proceed();
    }

    private void ask(long ofRound) {
        if (question == null || ofRound != round || newestVersion != UNKNOWN) {
            return;
        }
        PeerMessage message = PeerMessage.newBuilder()
                .setShard(Cluster.NO_SHARD)
                .setConfirmQuestion(question)
                .build();
        keepers().forEach(keeper -> send.accept(keeper, message));
        loop.schedule(REPEAT_MS, MILLISECONDS, () -> ask(ofRound));
    }

    private boolean isHopeless() {
        if (unservedSinceMs != null && isServed()) {
            unservedSinceMs = null;
        }
        return unservedSinceMs != null && loop.nowMs() - unservedSinceMs >= UNSERVED_MS;
    }

    private boolean isServed() {
        ClusterStatus now = status.get();
        return keepers().stream().anyMatch(keeper -> now.serves(keeper, Cluster.NO_SHARD));
    }

    private List<Integer> keepers() {
        return roster.directory().keepers().replicas();
    }
}
