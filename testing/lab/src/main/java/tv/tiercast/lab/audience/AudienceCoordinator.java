package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.audience.wire.End;
import tv.tiercast.lab.audience.wire.Enter;
import tv.tiercast.lab.audience.wire.FromShare;
import tv.tiercast.lab.audience.wire.Pong;
import tv.tiercast.lab.audience.wire.Progress;
import tv.tiercast.lab.audience.wire.ToShare;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/**
 * The runner's end of the links to the audience's shares. Its loop's clock is the lab clock. Create it off the loop;
 * use it, and hear from it, on the loop.
 */
public final class AudienceCoordinator {
    static final int VERSION = 1;
    static final long PROGRESS_EVERY_MS = 250;

    private static final Logger LOG = LoggerFactory.getLogger(AudienceCoordinator.class);

    private final Loop loop;
    private final int fingerprint;
    private final int expected;
    private final Listener listener;
    private final ChunkFiles files;
    private final Map<Link, Share> shares = new LinkedHashMap<>();
    private final Map<Integer, Long> needKbpsBySite = new TreeMap<>();

    /** What the audience is doing. */
    public interface Listener {
        /** Four times a second, once every share has been heard from. */
        void onProgress(AudienceProgress progress);

        /** Every share's first audience has joined. The map holds the sites that a budget event names. */
        void onReady(Map<Integer, Long> needKbpsBySite);

        /** Every share's history is whole. */
        void onFinished();

        /** A share went away before it had finished, so the run cannot be judged. */
        void onLost(String share);
    }

    private static final class Share {
        final String name;
        Progress progress = Progress.getDefaultInstance();
        boolean ready;
        boolean finished;

        Share(String name) {
            this.name = name;
        }
    }

    /** @param store takes the history of shares that have no disk in common with the runner */
    public AudienceCoordinator(
            Platform platform,
            Loop loop,
            Address listen,
            Scenario scenario,
            int shares,
            HistoryStore store,
            Listener listener) {
        this.loop = loop;
        this.fingerprint = scenario.fingerprint();
        this.expected = shares;
        this.listener = listener;
        this.files = new ChunkFiles(store, platform.newLoop("history"));
        platform.network().listen(listen, () -> loop, new Handler());
        loop.every(PROGRESS_EVERY_MS, MILLISECONDS, this::tellProgress);
    }

    /** Sets the start of measuring. Leave the shares a moment to hear of it. */
    public void start(long startUs) {
        tell(ToShare.newBuilder().setStartUs(startUs).build());
    }

    /** Closes the histories. Shares that keep playing do so, unrecorded, until this end's links close. */
    public void finish(boolean keepPlaying) {
        tell(ToShare.newBuilder()
                .setEnd(End.newBuilder().setKeepPlaying(keepPlaying))
                .build());
    }

    private void tell(ToShare message) {
        shares.keySet().forEach(link -> link.send(message.toByteArray()));
    }

    private void tellProgress() {
        if (shares.size() == expected) {
            listener.onProgress(AudienceProgress.of(shares.values().stream()
                    .map(share -> share.progress)
                    .reduce(Progress.getDefaultInstance(), AudienceProgress::sum)));
        }
    }

    private void admit(Link link, Enter enter) {
        if (enter.getVersion() != VERSION) {
            turnAway(link, "it speaks version " + enter.getVersion() + ", not " + VERSION);
        } else if (enter.getScenario() != fingerprint) {
            turnAway(link, enter.getName() + " plays another scenario, seed or number of sites");
        } else if (shares.size() == expected) {
            turnAway(link, "all " + expected + " shares are here already");
        } else if (shares.values().stream().anyMatch(share -> share.name.equals(enter.getName()))) {
            turnAway(link, "another share is named " + enter.getName());
        } else {
            shares.put(link, new Share(enter.getName()));
        }
    }

    private void onMessage(Link link, Share share, FromShare message) {
        switch (message.getBodyCase()) {
            case PING_US ->
                link.send(ToShare.newBuilder()
                        .setPong(
                                Pong.newBuilder().setPingUs(message.getPingUs()).setLabUs(LabClock.localUs(loop)))
                        .build()
                        .toByteArray());
            case PROGRESS -> share.progress = message.getProgress();
            case CHUNK -> files.append(message.getChunk());
            case DROPS -> {
                byte[] frame = ToShare.newBuilder()
                        .setDrops(message.getDrops())
                        .build()
                        .toByteArray();
                shares.keySet().stream().filter(other -> !other.equals(link)).forEach(other -> other.send(frame));
            }
            case READY -> {
                share.ready = true;
                needKbpsBySite.putAll(message.getReady().getNeedKbpsMap());
                if (shares.values().stream().filter(each -> each.ready).count() == expected) {
                    tellProgress();
                    listener.onReady(needKbpsBySite);
                }
            }
            case FINISHED -> {
                share.finished = true;
                if (shares.values().stream().allMatch(each -> each.finished)) {
                    files.afterWrites(() -> loop.execute(listener::onFinished));
                }
                link.send(ToShare.newBuilder().setReleased(true).build().toByteArray());
            }
            default -> turnAway(link, "it sent a message that this build does not know");
        }
    }

    private static void turnAway(Link link, String why) {
        LOG.warn("Turning away the share {}: {}", link.peer().name(), why);
        link.close();
    }

    private final class Handler implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            if (link.peer().role() != Identity.Role.MONITOR) {
                turnAway(link, "it has no monitor's certificate");
            }
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            try {
                FromShare message = FromShare.parseFrom(frame);
                Share share = shares.get(link);
                if (share != null) {
                    onMessage(link, share, message);
                } else if (message.hasEnter() && link.peer().role() == Identity.Role.MONITOR) {
                    admit(link, message.getEnter());
                }
            } catch (InvalidProtocolBufferException e) {
                turnAway(link, "it sent a malformed frame");
            }
        }

        @Override
        public void onClose(Link link) {
            Share share = shares.get(link);
            if (share != null && !share.finished) {
                listener.onLost(share.name);
            }
        }
    }
}
