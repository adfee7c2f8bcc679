package tv.tiercast.forwarder;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.SnapshotFile;

/** The revocations that agents have brought. They are saved, since a thief may be the first to call after a restart. */
final class SavedRevocations {
    private static final Logger LOG = LoggerFactory.getLogger(SavedRevocations.class);
    private static final String FILE = "revocations";
    private static final long RETRY_S = 5;

    private final LinkGuard guard;
    private final Disk disk;
    private final Supplier<Loop> writer;

    SavedRevocations(Platform platform, Disk disk) {
        this.guard = platform.network().guard();
        this.disk = disk;
        this.writer = Suppliers.memoize(() -> platform.newLoop(FILE));
        try {
            guard.revoke(SnapshotFile.read(disk, FILE).orElse(List.of()).stream()
                    .map(line -> new String(line, US_ASCII))
                    .toList());
        } catch (IOException e) {
            LOG.warn("Starting without revocations, until an agent brings them: {}", e.getMessage());
        }
    }

    void onHeard(List<String> revocations) {
        if (guard.revoke(revocations)) {
            writer.get().execute(this::save);
        }
    }

    /** An agent keeps no files, so after a restart it may know less. */
    void keepInformed(Link agent, Supplier<FromForwarder.Builder> frames) {
        guard.keepInformed(
                agent, all -> frames.get().addAllRevocations(all).build().toByteArray());
    }

    private void save() {
        try {
            SnapshotFile.write(
                    disk,
                    FILE,
                    guard.revocations().stream().map(US_ASCII::encode).toList());
        } catch (IOException e) {
            LOG.warn("Cannot save the revocations yet: {}", e.getMessage());
            writer.get().schedule(RETRY_S, SECONDS, this::save);
        }
    }
}
