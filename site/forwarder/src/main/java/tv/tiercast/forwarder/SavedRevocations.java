package tv.tiercast.forwarder;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.function.Supplier;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Platform;

/** The revocations that agents have brought. They are saved, since a thief may be the first to call after a restart. */
final class SavedRevocations {
    private final LinkGuard guard;
    private final SideFile file;

    SavedRevocations(Platform platform, Disk disk) {
        this.guard = platform.network().guard();
        this.file = new SideFile(platform, disk, "revocations");
        guard.revoke(
                file.read().stream().map(line -> new String(line, US_ASCII)).toList());
    }

    void onHeard(List<String> revocations) {
        if (guard.revoke(revocations)) {
            file.saveSoon(
                    () -> guard.revocations().stream().map(US_ASCII::encode).toList());
        }
    }

    /** An agent keeps no files, so after a restart it may know less. */
    void keepInformed(Link agent, Supplier<FromForwarder.Builder> frames) {
        guard.keepInformed(
                agent, all -> frames.get().addAllRevocations(all).build().toByteArray());
    }
}
