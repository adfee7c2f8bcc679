package tv.tiercast.forwarder;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;

/** A {@link SideFile} with one message for each site. Any thread may call it. */
final class SitesFile<M extends Message> {
    private static final Logger LOG = LoggerFactory.getLogger(SitesFile.class);

    private final SideFile file;
    private final ToIntFunction<M> siteOf;
    private final Map<Integer, M> bySite = new ConcurrentHashMap<>();
    private volatile Map<Integer, M> written = Map.of();

    SitesFile(Platform platform, Disk disk, String name, Parser<M> parser, ToIntFunction<M> siteOf) {
        this.siteOf = siteOf;
        file = new SideFile(platform, disk, name);
        try {
            for (byte[] chunk : file.read()) {
                M saved = parser.parseFrom(chunk);
                bySite.put(siteOf.applyAsInt(saved), saved);
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Starting without the saved {}: {}", name, e.getMessage());
        }
    }

    Optional<M> of(int site) {
        return Optional.ofNullable(bySite.get(site));
    }

    /** What this process has last written of the site. While it cannot write, what it would. */
    Optional<M> writtenOf(int site) {
        return file.isFailing() ? of(site) : Optional.ofNullable(written.get(site));
    }

    void save(M message) {
        if (!message.equals(bySite.put(siteOf.applyAsInt(message), message))) {
            file.saveDraftSoon(this::draft);
        }
    }

    private SideFile.Draft draft() {
        Map<Integer, M> writing = new TreeMap<>(bySite);
        List<ByteBuffer> chunks = writing.values().stream()
                .map(saved -> saved.toByteString().asReadOnlyByteBuffer())
                .toList();
        return new SideFile.Draft(chunks, () -> written = writing);
    }
}
