package tv.tiercast.lab.video;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tv.tiercast.checker.history.SiteEventOrBuilder;
import tv.tiercast.client.receive.GroupReceiver;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.summary.DeliveryTable;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Plays real video beside the simulated viewers, from the events that they record: the shapers follow the true uplinks,
 * and each screen follows the assignments that its viewer hears. One thread gives it each site's events.
 */
public final class VideoShare implements Consumer<SiteEventOrBuilder> {
    static final String START_FILE = "start_us";

    private static final class VideoSite {
        final DeliveryTable table = new DeliveryTable();
        final Shaper shaper;
        final UplinkProbe probe;

        VideoSite(Shaper shaper, UplinkProbe probe) {
            this.shaper = shaper;
            this.probe = probe;
        }
    }

    private static final class ReceivingScreen {
        final GroupReceiver receiver;
        long number;

        ReceivingScreen(GroupReceiver receiver) {
            this.receiver = receiver;
        }
    }

    private final Map<Integer, ChannelConfig> channels = new HashMap<>();
    private final Map<Integer, VideoSite> sites = new HashMap<>();
    private final Map<Long, ReceivingScreen> screens = new HashMap<>();
    private final HeadEnd headEnd;
    private final CompletableFuture<OperationFailedException> failure = new CompletableFuture<>();
    private final DeliveryTable.Observer demand = (viewer, before, after) -> {
        count(after, 1);
        count(before, -1);
    };

    public VideoShare(VideoNetwork network) throws IOException {
        if (!OwnNetwork.isInside()) {
            throw new OperationFailedException("a scenario with 'data_plane: linux' is played by 'tiercast run'");
        }
        network.population.scenario().network().getChannelsList().forEach(each -> channels.put(each.getNumber(), each));
        for (int site : network.population.scenario().allSites().stream().toArray()) {
            Shaper shaper = new Shaper(site, network.population.uplinkKbps(site), network.population.needKbps(site));
            UplinkProbe probe = new UplinkProbe(network.folder, site);
            sites.put(site, new VideoSite(shaper, probe));
            start("uplink-probe", probe::watch);
        }
        for (long viewer : network.screens()) {
            screens.put(viewer, openScreen(viewer, Files.newOutputStream(network.recordingOf(viewer))));
        }
        for (ViewerProfile box : network.population.boxes()) {
            start(
                    "box",
                    () -> PlainBox.record(
                            VideoNetwork.addressOf(box), VideoNetwork.lineOf(box.id()), network.recordingOf(box.id())));
        }
        headEnd = new HeadEnd(new Clips(network.population.scenario(), network.folder), network.headEndLagFile());
        Files.writeString(network.folder.resolve(START_FILE), Long.toString(headEnd.startUs()));
        start("head-end", headEnd::play);
    }

    /** Completes if a part of it stops. */
    public CompletableFuture<OperationFailedException> failure() {
        return failure;
    }

    @Override
    public void accept(SiteEventOrBuilder event) {
        if (event.hasAssignment()) {
            ReceivingScreen screen = screens.get(event.getViewer());
            Assignment assignment = event.getAssignment();
            if (screen != null && assignment.getNumber() > screen.number) {
                screen.number = assignment.getNumber();
                screen.receiver.onAssignment(assignment);
            }
        } else if (event.hasDelivery()) {
            siteOf(event).table.apply(event.getDelivery(), demand);
        } else if (event.hasUplink()) {
            VideoSite site = siteOf(event);
            site.shaper.setRate(event.getUplink().getKbps());
            if (event.getUplink().getKbps() < site.table.loadKbps()) {
                site.probe.onCut(event.getUplink().getDueUs());
            }
        }
    }

    private VideoSite siteOf(SiteEventOrBuilder event) {
        return Objects.requireNonNull(sites.get(event.getSite()));
    }

    private void count(Holding holding, int change) {
        ChannelConfig channel = channels.get(holding.getChannel());
        for (int rung = 0; channel != null && rung < channel.getTiersCount(); rung++) {
            if (channel.getTiers(rung).getKbps() == holding.getKbps()) {
                headEnd.count(channel, rung, change);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // it completes the failure
    private ReceivingScreen openScreen(long viewer, OutputStream recording) throws IOException {
        NetworkInterface line = Objects.requireNonNull(NetworkInterface.getByName(VideoNetwork.lineOf(viewer)));
        GroupReceiver receiver = new GroupReceiver(line, packets -> {
            try {
                recording.write(packets);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        receiver.stopped().whenComplete((closed, cause) -> fail("the screen of viewer " + viewer, cause));
        return new ReceivingScreen(receiver);
    }

    private void start(String name, Runnable work) {
        Thread thread = new Thread(work, name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((dead, cause) -> fail("the " + name, cause));
        thread.start();
    }

    private void fail(String what, Throwable cause) {
        failure.complete(new OperationFailedException(what + " stopped: " + cause, cause));
    }
}
