package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.SiteEventOrBuilder;
import tv.tiercast.lab.audience.wire.Chunk;
import tv.tiercast.lab.audience.wire.Drops;
import tv.tiercast.lab.audience.wire.Enter;
import tv.tiercast.lab.audience.wire.FromShare;
import tv.tiercast.lab.audience.wire.Pong;
import tv.tiercast.lab.audience.wire.Progress;
import tv.tiercast.lab.audience.wire.Ready;
import tv.tiercast.lab.audience.wire.ToShare;
import tv.tiercast.lab.population.Population;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.Urgency;

/** Plays one share of a scenario's audience, on some {@link AudienceLane}s, in step with the run's coordinator. */
public final class ShareNode {
    private static final int FIRST_PINGS = LabClock.RECENT;
    private static final long RUNNER_SILENCE_MS = 120_000;
    private static final long DROPS_EVERY_MS = 100;

    private final ShareSettings settings;
    private final Loop loop;
    private final LabClock clock = new LabClock();
    private final @Nullable ChunkFiles files;
    private final List<AudienceLane> lanes = new ArrayList<>();
    private final Ready.Builder ready = Ready.newBuilder();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private volatile @Nullable Link runner;
    private int pongs;
    private int readyLanes;
    private int closedLanes;
    private boolean keepPlaying;
    private boolean released;

    /** By the lab's clock, just before the last look for drops. Only that thread uses it. */
    private long lookedUs;

    /** For a simulated network. */
    public ShareNode(Platform platform, ShareSettings settings, @Nullable HistoryStore store) {
        this(platform, settings, store, SocketDrops.NONE, event -> {});
    }

    /**
     * @param store where to write the history, or null to send it to the runner
     * @param witness is shown each event as it happens, on the thread of its site
     */
    public ShareNode(
            Platform platform,
            ShareSettings settings,
            @Nullable HistoryStore store,
            SocketDrops drops,
            Consumer<SiteEventOrBuilder> witness) {
        this.settings = settings;
        this.loop = platform.newLoop("share");
        this.files = store == null ? null : new ChunkFiles(store, platform.newLoop("history"));
        Population population = new Population(settings.scenario());
        Loop monitors = platform.newLoop("monitors", Urgency.STEERING); // as the real monitor's
        for (List<SiteRoute> routes : LaneSplit.of(settings.routes(), population, settings.loops())) {
            Recorder recorder = new Recorder(settings.name() + "-" + lanes.size(), this::keep);
            lanes.add(new AudienceLane(
                    platform, population, settings.masterKey(), routes, clock, monitors, drops, recorder, witness));
        }
        if (drops.canBeRead()) {
            long[] reachedUs = new long[lanes.size()];
            platform.newLoop("drops").every(DROPS_EVERY_MS, MILLISECONDS, () -> lookForDrops(drops, reachedUs));
        }
        new Redialer(platform.network(), settings.runner(), loop, RUNNER_SILENCE_MS, new Handler());
    }

    /** Completes when there is nothing more to play, and fails if the runner went away before the end. */
    public CompletableFuture<Void> finished() {
        return finished;
    }

    /** {@code reachedUs} is how far each lane had come just before the last look. */
    private void lookForDrops(SocketDrops drops, long[] reachedUs) {
        long[] fromUs = reachedUs.clone();
        Arrays.setAll(reachedUs, i -> lanes.get(i).pacer.reachedUs());
        long lookedBeforeUs = lookedUs;
        lookedUs = clock.nowUs(loop);
        Map<Integer, Long> byPort = drops.readNew();
        if (!byPort.isEmpty() && fromUs.length > 0 && fromUs[0] != 0) {
            Drops.Builder seen = Drops.newBuilder()
                    .addAllHosts(drops.hosts())
                    .putAllByPort(byPort)
                    .setFromUs(lookedBeforeUs)
                    .setUntilUs(clock.nowUs(loop));
            loop.execute(() -> send(FromShare.newBuilder().setDrops(seen)));
        }
        for (int i = 0; i < lanes.size() && !byPort.isEmpty(); i++) {
            AudienceLane lane = lanes.get(i);
            long sinceUs = fromUs[i];
            long untilUs = lane.pacer.reachedUs();
            if (sinceUs != 0) {
                lane.execute(() -> lane.onDrops(byPort, sinceUs, untilUs));
            }
        }
    }

    private void keep(Chunk chunk) {
        if (files == null) {
            send(FromShare.newBuilder().setChunk(chunk));
        } else {
            files.append(chunk);
        }
    }

    private void send(FromShare.Builder message) {
        Link link = runner;
        if (link != null) {
            link.send(message.build().toByteArray());
        }
    }

    private void ping() {
        send(FromShare.newBuilder().setPingUs(LabClock.localUs(loop)));
    }

    private void sendProgress() {
        send(FromShare.newBuilder()
                .setProgress(lanes.stream()
                        .map(AudienceLane::progress)
                        .reduce(Progress.getDefaultInstance(), AudienceProgress::sum)));
    }

    private void onMessage(ToShare message) {
        switch (message.getBodyCase()) {
            case PONG -> onPong(message.getPong());
            case START_US -> onEachLane(lane -> lane.start(message.getStartUs()));
            case DROPS -> {
                if (pongs >= FIRST_PINGS) {
                    onEachLane(lane -> lane.onDropsElsewhere(message.getDrops()));
                }
            }
            case END -> {
                keepPlaying = message.getEnd().getKeepPlaying();
                onEachLane(lane -> {
                    lane.finish(message.getEnd().getKeepPlaying());
                    loop.execute(this::onLaneClosed);
                });
            }
            case RELEASED -> {
                released = true;
                if (!keepPlaying) {
                    finished.complete(null);
                }
            }
            default -> fail("sent a message that this build does not know");
        }
    }

    private void onPong(Pong pong) {
        clock.observe(pong.getPingUs(), pong.getLabUs(), LabClock.localUs(loop));
        if (++pongs < FIRST_PINGS) {
            ping();
        } else if (pongs == FIRST_PINGS) {
            onEachLane(lane -> lane.begin(needs -> loop.execute(() -> onLaneReady(needs))));
            loop.every(AudienceCoordinator.PROGRESS_EVERY_MS, MILLISECONDS, () -> {
                ping();
                sendProgress();
            });
        }
    }

    private void onLaneReady(Map<Integer, Long> needKbpsBySite) {
        ready.putAllNeedKbps(needKbpsBySite);
        if (++readyLanes == lanes.size()) {
            sendProgress();
            send(FromShare.newBuilder().setReady(ready));
        }
    }

    private void onLaneClosed() {
        if (++closedLanes == lanes.size()) {
            Runnable tell = () -> send(FromShare.newBuilder().setFinished(true));
            if (files == null) {
                tell.run();
            } else {
                files.afterWrites(tell);
            }
        }
    }

    private void onEachLane(Consumer<AudienceLane> task) {
        lanes.forEach(lane -> lane.execute(() -> task.accept(lane)));
    }

    private void fail(String what) {
        finished.completeExceptionally(new OperationFailedException("the runner at " + settings.runner() + " " + what));
    }

    private final class Handler implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            if (link.peer().role() != Identity.Role.MONITOR) {
                fail("has no monitor's certificate");
            } else if (runner == null) {
                runner = link;
                send(FromShare.newBuilder()
                        .setEnter(Enter.newBuilder()
                                .setVersion(AudienceCoordinator.VERSION)
                                .setScenario(settings.scenario().fingerprint())
                                .setName(settings.name())));
                ping();
            }
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            try {
                if (link.equals(runner)) {
                    onMessage(ToShare.parseFrom(frame));
                }
            } catch (InvalidProtocolBufferException e) {
                fail("sent a malformed frame");
            }
        }

        @Override
        public void onClose(Link link) {
            if (released || closedLanes == lanes.size()) {
                finished.complete(null);
            } else {
                fail("closed its link before the run was over; its log says why");
            }
        }
    }
}
