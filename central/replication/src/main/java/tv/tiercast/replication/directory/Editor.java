package tv.tiercast.replication.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Makes this controller's edits, one at a time. It works out the next directory itself and offers it to
 * the keepers, who take it only if its version is next; so an offer can be repeated freely. The ids in
 * later directories tell whether it was taken.
 */
public final class Editor {
    private static final int MAX_WAITING = 256;
    private static final int REMEMBERED_CHANGES = 64;
    private static final long REPEAT_MS = 200;
    private static final long GIVE_UP_MS = 5_000;

    /** After a recovery, the keepers may have other settings under our version, and so cannot use a difference from ours. */
    private static final long WHOLE_AFTER_MS = 1_000;

    private final Loop loop;
    private final LongSupplier random;
    private final BiConsumer<Integer, DirectoryState> offerTo;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private DirectoryState current = DirectoryState.getDefaultInstance();
    private @Nullable DirectoryState offered;

    /** The same with a difference in the place of new settings. */
    private DirectoryState shortOffer = DirectoryState.getDefaultInstance();

    private long offeredMs;

    /** The directory after an edit, and whether the edit changed it. */
    public record Outcome(Directory directory, boolean changed) {}

    private record Waiting(Edit edit, long id, long deadlineMs, CompletableFuture<Outcome> outcome) {}

    public Editor(Loop loop, LongSupplier random, BiConsumer<Integer, DirectoryState> offerTo) {
        this.loop = loop;
        this.random = random;
        this.offerTo = offerTo;
        loop.every(REPEAT_MS, MILLISECONDS, this::repeat);
    }

    /** Any thread may call it. */
    public CompletableFuture<Outcome> submit(Edit edit) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        loop.execute(() -> {
            if (waiting.size() == MAX_WAITING) {
                outcome.completeExceptionally(new OperationFailedException("too many changes are waiting"));
                return;
            }
            waiting.add(new Waiting(edit, random.getAsLong(), loop.nowMs() + GIVE_UP_MS, outcome));
            offerNext();
        });
        return outcome;
    }

    /** Makes an edit that will be asked for again if it is lost, unless others are waiting. */
    public void suggest(Edit edit) {
        loop.execute(() -> {
            if (waiting.isEmpty()) {
                waiting.add(
                        new Waiting(edit, random.getAsLong(), loop.nowMs() + GIVE_UP_MS, new CompletableFuture<>()));
                offerNext();
            }
        });
    }

    public void onDirectory(DirectoryState newer) {
        current = newer;
        if (offered != null) {
            if (newer.getChangesList().contains(waiting.element().id())) {
                finish().complete(new Outcome(Directories.view(newer), true));
            } else if (newer.getVersion() - offered.getVersion() >= REMEMBERED_CHANGES) {
                giveUp();
            }
            offered = null;
        }
        offerNext();
    }

    /** Stops repeating an offer of new settings, whose numbers may be those of changes that were lost. */
    public void giveUpSettings() {
        if (offered != null && offered.getSettingsVersion() != current.getSettingsVersion()) {
            giveUp();
            offerNext();
        }
    }

    private void repeat() {
        while (!waiting.isEmpty() && loop.nowMs() >= waiting.element().deadlineMs()) {
            giveUp();
        }
        if (offered == null) {
            offerNext();
        } else {
            send(loop.nowMs() - offeredMs < WHOLE_AFTER_MS ? shortOffer : offered);
        }
    }

    private void offerNext() {
        while (offered == null && !waiting.isEmpty() && current.getVersion() > 0) {
            Directory now = Directories.view(current);
            DirectoryState.Builder next = current.toBuilder();
            try {
                waiting.element().edit().apply(now, next);
            } catch (BadInputException e) {
                finish().completeExceptionally(e);
                continue;
            }
            if (next.build().equals(current)) {
                finish().complete(new Outcome(now, false));
            } else {
                offer(seal(next, waiting.element().id()));
            }
        }
    }

    private DirectoryState seal(DirectoryState.Builder next, long id) {
        List<Long> changes = current.getChangesList();
        next.clearChanges()
                .addAllChanges(changes.subList(Math.max(0, changes.size() - REMEMBERED_CHANGES + 1), changes.size()))
                .addChanges(id);
        if (next.getSettingsVersion() == current.getSettingsVersion()) {
            next.clearSettings();
        }
        return next.setVersion(current.getVersion() + 1).build();
    }

    private void offer(DirectoryState next) {
        offered = next;
        offeredMs = loop.nowMs();
        shortOffer = next.getSettings().isEmpty()
                ? next
                : SettingsDifferences.shortened(
                        next, new Document(next.getSettings()), new Document(current.getSettings()));
        send(shortOffer);
    }

    private void send(DirectoryState next) {
        current.getKeepers().getIdsList().forEach(keeper -> offerTo.accept(keeper, next));
    }

    private void giveUp() {
        finish().completeExceptionally(new OperationFailedException(
                "the controllers that keep the directory did not confirm the change; it may still take effect"));
    }

    private CompletableFuture<Outcome> finish() {
        offered = null;
        return waiting.remove().outcome();
    }
}
