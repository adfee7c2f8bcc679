package tv.tiercast.forwarder;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.UploadedPorts;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;

/**
 * Keeps the ports tables that agents bring from the controllers. A forwarder that has a file of its own keeps them too, so that
 * they are there when it first starts without. Any thread may call it.
 */
final class PortsKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(PortsKeeper.class);

    private record Refused(long version, String why) {}

    private final SideFile file;
    private final @Nullable UploadedPorts user;
    private final Map<Integer, SitePorts> bySite = new ConcurrentHashMap<>();
    private final Map<Integer, Refused> refused = new ConcurrentHashMap<>();
    private final AtomicBoolean saveDue = new AtomicBoolean();

    PortsKeeper(Platform platform, Disk disk, @Nullable UploadedPorts user) {
        this.user = user;
        file = new SideFile(platform, disk, "uploaded-ports");
        try {
            for (byte[] chunk : file.read()) {
                take(SitePorts.parseFrom(chunk));
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The agents must bring the ports tables again: {}", e.getMessage());
        }
        if (user != null) {
            user.onLoaded();
        }
    }

    /** Version 0 if there is none. */
    SitePorts of(int site) {
        return bySite.getOrDefault(site, SitePorts.getDefaultInstance());
    }

    /** The planes have it on return, so that no install which follows it is delivered without. */
    void offer(SitePorts table) {
        if (take(table) && !saveDue.getAndSet(true)) {
            file.saveSoon(() -> {
                saveDue.set(false);
                return bySite.values().stream()
                        .map(each -> each.toByteString().asReadOnlyByteBuffer())
                        .toList();
            });
        }
    }

    NodeVitals addTo(NodeVitals vitals, int site) {
        if (user == null) {
            return vitals;
        }
        NodeVitals.Builder all = vitals.toBuilder();
        all.getPortsBuilder().setVersion(of(site).getVersion());
        Refused last = refused.get(site);
        if (last != null && last.version > of(site).getVersion()) {
            all.addAllConcerns(Concerns.ofRefusedFiles(List.of(last.why)))
                    .getPortsBuilder()
                    .setRefusedVersion(last.version);
        }
        return all.build();
    }

    private synchronized boolean take(SitePorts table) {
        int site = table.getSite();
        if (table.getVersion() <= of(site).getVersion()) {
            return false;
        }
        try {
            if (user != null) {
                user.take(site, PackedPorts.unpack(table.getPacked()));
                LOG.info("Site {}: uses the uploaded ports table, of {} viewers", site, table.getViewers());
            }
        } catch (BadInputException e) {
            String why = "it keeps its earlier ports table in place of the uploaded one: " + e.getMessage();
            LOG.warn("Site {}: file_refused: {}", site, why);
            refused.put(site, new Refused(table.getVersion(), why));
            return false;
        }
        bySite.put(site, table);
        return true;
    }
}
