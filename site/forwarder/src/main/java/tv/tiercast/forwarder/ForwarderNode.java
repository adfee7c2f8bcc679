package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ExpiryConcern;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.relay.SavedRelayNotes;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SleepWatch;
import tv.tiercast.runtime.Urgency;
import tv.tiercast.storage.DiskWatch;

/**
 * Holds the forwarding tables of one or many sites. It saves each change before it confirms it, or has
 * the site's data plane deliver it.
 */
public final class ForwarderNode {
    private static final int MOST_LOOPS_UNASKED = 4;
    private static final long COMPACTION_CHECK_MS = 1_000;

    private final List<ForwarderLane> lanes = new ArrayList<>();
    private final Network.Listener listener;

    /** A forwarder that only counts bytes. */
    public ForwarderNode(Platform platform, ForwarderSettings settings) {
        this(platform, settings, ByteCounters.FACTORY);
    }

    /** Reads the saved tables and starts serving. The node stops with its platform. */
    public ForwarderNode(Platform platform, ForwarderSettings settings, DataPlane.Factory planes) {
        Map<Integer, SavedTable> tables = new TreeMap<>();
        TableFolder folder = openFolder(platform, settings, tables);
        int count = settings.loops() > 0
                ? settings.loops()
                : Math.min(settings.sites().size(), Math.min(MOST_LOOPS_UNASKED, platform.cores() / 2));
        List<Loop> loops = new ArrayList<>();
        for (int i = 0; i < Math.max(1, count); i++) {
            loops.add(platform.newLoop("forwarder-" + i, Urgency.STEERING));
        }
        Loop first = loops.get(0);
        long startNanos = first.nowNanos();
        LongSupplier clockUs = () -> (first.nowNanos() - startNanos) / 1_000;
        Supplier<NodeVitals> vitals = () -> folder.vitals().toBuilder()
                .addAllConcerns(Concerns.ofRefusedFiles(platform.refusedFiles()))
                .addAllConcerns(ExpiryConcern.of(
                        platform.network().guard().expiring(), Instant.ofEpochMilli(platform.wallMs())))
                .build();
        CatalogKeeper catalog = new CatalogKeeper(platform, folder.disk());
        PortsKeeper ports = new PortsKeeper(platform, folder.disk(), planes.uploadedPorts());
        DataPlane.Factory remembering = new SkewKeeper(platform, folder.disk()).serve(catalog.serve(planes));
        SitesFile<SavedRelayNotes> phones =
                new SitesFile<>(platform, folder.disk(), "phones", SavedRelayNotes.parser(), SavedRelayNotes::getSite);
        LinkFence fence = new LinkFence();
        Pulses pulses =
                new Pulses(laneId -> lanes.forEach(lane -> lane.loop().execute(() -> lane.onPulseChange(laneId))));
        for (Loop loop : loops) {
            List<SavedTable> share = tables.values().stream()
                    .filter(table -> ForwarderLinkHandler.laneOf(table.ledger().site(), loops.size()) == lanes.size())
                    .toList();
            lanes.add(new ForwarderLane(
                    loop,
                    folder,
                    remembering,
                    catalog::guide,
                    phones,
                    ports,
                    pulses,
                    fence,
                    vitals,
                    clockUs,
                    platform::wallMs,
                    new SleepWatch(platform, loop),
                    share));
        }
        first.every(COMPACTION_CHECK_MS, MILLISECONDS, () -> folder.tend(lanes));
        first.every(DiskWatch.TICK_MS, MILLISECONDS, () -> folder.log().watchDisk());
        AtomicInteger links = new AtomicInteger();
        listener = platform.network()
                .listen(
                        settings.listen(),
                        () -> loops.get(Math.floorMod(links.getAndIncrement(), loops.size())),
                        new ForwarderLinkHandler(
                                settings.sites(),
                                fence,
                                lanes,
                                pulses,
                                new SavedRevocations(platform, folder.disk()),
                                catalog,
                                ports,
                                clockUs));
    }

    /** Looks after the site's switch from now on, even if the disk has no table for it and nobody calls. */
    public void host(int site) {
        ForwarderLane lane = laneOf(site);
        lane.loop().execute(() -> lane.host(site));
    }

    /** Takes what this machine reads of a site's uplink, which stands until the next. Any thread may call it. */
    public void onOwnReading(int site, LinkCapacity reading) {
        ForwarderLane lane = laneOf(site);
        lane.loop().execute(() -> lane.onOwnReading(site, reading));
    }

    private ForwarderLane laneOf(int site) {
        return lanes.get(ForwarderLinkHandler.laneOf(site, lanes.size()));
    }

    /** Where it listens. */
    public Address address() {
        return listener.address();
    }

    private static TableFolder openFolder(
            Platform platform, ForwarderSettings settings, Map<Integer, SavedTable> tables) {
        try {
            return new TableFolder(platform, settings, tables);
        } catch (IOException e) {
            throw new OperationFailedException("cannot use the folder " + settings.folder() + ": " + e.getMessage(), e);
        }
    }
}
