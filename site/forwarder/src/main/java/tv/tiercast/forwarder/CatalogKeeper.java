package tv.tiercast.forwarder;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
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

    /** Returns what is saved, if the agent has not seen it. Only one that has may replace it. */
    synchronized Optional<SavedCatalog> onMessage(SavedCatalog agents) {
        if (agents.getKnownTag() != saved.getTag()) {
            return Optional.of(saved);
        }
        if (!agents.getSealed().isEmpty()) {
            saved = agents.toBuilder().clearKnownTag().build();
            file.saveSoon(() -> List.of(saved.toByteString().asReadOnlyByteBuffer()));
        }
        return Optional.empty();
    }

    private static SavedCatalog parse(List<byte[]> chunks) {
        try {
            return chunks.isEmpty() ? SavedCatalog.getDefaultInstance() : SavedCatalog.parseFrom(chunks.get(0));
        } catch (InvalidProtocolBufferException e) {
            return SavedCatalog.getDefaultInstance(); // an agent brings it again
        }
    }
}
