package tv.tiercast.forwarder;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.forwarder.SavedSkews;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;

/** Keeps what the sites have learnt of their tiers' timing through a restart. Any thread may call it. */
final class SkewKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SkewKeeper.class);

    private final SideFile file;
    private final Map<Integer, SavedSkews> bySite = new ConcurrentHashMap<>();

    SkewKeeper(Platform platform, Disk disk) {
        file = new SideFile(platform, disk, "skews");
        try {
            for (byte[] chunk : file.read()) {
                SavedSkews saved = SavedSkews.parseFrom(chunk);
                bySite.put(saved.getSite(), saved);
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The tiers' timing will be learnt anew: {}", e.getMessage());
        }
    }

    DataPlane.Factory serve(DataPlane.Factory planes) {
        return (site, loop, clockUs) -> {
            DataPlane plane = planes.open(site, loop, clockUs);
            plane.keepSkews(bySite.getOrDefault(site, SavedSkews.getDefaultInstance()), learnt -> save(site, learnt));
            return plane;
        };
    }

    private void save(int site, SavedSkews learnt) {
        bySite.put(site, learnt.toBuilder().setSite(site).build());
        file.saveSoon(() -> bySite.values().stream()
                .map(saved -> saved.toByteString().asReadOnlyByteBuffer())
                .toList());
    }
}
