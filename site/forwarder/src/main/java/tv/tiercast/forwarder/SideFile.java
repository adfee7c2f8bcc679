package tv.tiercast.forwarder;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.SnapshotFile;

/** A file beside the tables, whose contents can be had again. It is written on a loop of its own. */
final class SideFile {
    private static final Logger LOG = LoggerFactory.getLogger(SideFile.class);
    private static final long RETRY_S = 5;

    /** @param whenSaved runs on the writer's loop */
    record Draft(List<ByteBuffer> chunks, Runnable whenSaved) {}

    private final Disk disk;
    private final String name;
    private final Supplier<Loop> writer;
    /** Not null while a write is due, so that those for a failing disk do not pile up. */
    private final AtomicReference<@Nullable Supplier<Draft>> unsaved = new AtomicReference<>();

    private volatile boolean failing;

    SideFile(Platform platform, Disk disk, String name) {
        this.disk = disk;
        this.name = name;
        this.writer = Suppliers.memoize(() -> platform.newLoop(name));
    }

    /** Empty if it is missing or damaged. */
    List<byte[]> read() {
        try {
            return SnapshotFile.read(disk, name).orElse(List.of());
        } catch (IOException e) {
            LOG.warn("Starting without the saved {}: {}", name, e.getMessage());
            return List.of();
        }
    }

    /** Saves whatever the contents are by then, and tries until it can. */
    void saveSoon(Supplier<List<ByteBuffer>> contents) {
        saveDraftSoon(() -> new Draft(contents.get(), () -> {}));
    }

    void saveDraftSoon(Supplier<Draft> contents) {
        if (unsaved.getAndSet(contents) == null) {
            writer.get().execute(this::save);
        }
    }

    /** Whether the last write has failed. */
    boolean isFailing() {
        return failing;
    }

    private void save() {
        Supplier<Draft> contents = requireNonNull(unsaved.getAndSet(null));
        try {
            Draft draft = contents.get();
            SnapshotFile.write(disk, name, draft.chunks);
            writer.get().execute(draft.whenSaved);
            failing = false;
        } catch (IOException e) {
            failing = true;
            LOG.warn("Cannot save the {} yet: {}", name, e.getMessage());
            if (unsaved.compareAndSet(null, contents)) {
                writer.get().schedule(RETRY_S, SECONDS, this::save);
            }
        }
    }
}
