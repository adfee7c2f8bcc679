package tv.tiercast.forwarder;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;

/** Keeps the agents' catalog through their restarts, for controllers that lose it. Any thread may call it. */
final class CatalogKeeper {
    private final SideFile file;
    private volatile SavedCatalog saved;

    CatalogKeeper(Platform platform, Disk disk) {
        file = new SideFile(platform, disk, "catalog");
        saved = parse(file.read());
    }

    /** What to tell an agent that has this one. */
    SavedCatalog answer(SavedCatalog agents) {
        SavedCatalog own = saved;
        return own.getVersion() > agents.getVersion()
                ? own
                : own.toBuilder().clearSealed().build();
    }

    synchronized void take(SavedCatalog next) {
        if (next.getVersion() > saved.getVersion() || next.getFounding() != saved.getFounding()) {
            saved = next;
            file.saveSoon(() -> List.of(saved.toByteString().asReadOnlyByteBuffer()));
        }
    }

    private static SavedCatalog parse(List<byte[]> chunks) {
        try {
            return chunks.isEmpty() ? SavedCatalog.getDefaultInstance() : SavedCatalog.parseFrom(chunks.get(0));
        } catch (InvalidProtocolBufferException e) {
            return SavedCatalog.getDefaultInstance(); // an agent brings it again
        }
    }
}
