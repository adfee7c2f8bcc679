package tv.tiercast.runtime.real;

import com.google.common.base.Suppliers;
import io.netty.channel.DefaultChannelId;
import io.netty.handler.ssl.OpenSsl;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Crew;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.LiveFiles;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Urgency;
import tv.tiercast.runtime.keys.Credentials;

/** Threads, sockets, files and clocks of this machine. Its threads are daemons. */
public final class RealPlatform implements Platform {
    private static final Logger LOG = LoggerFactory.getLogger(RealPlatform.class);

    /** More would only wait for the loop that they help. */
    private static final int MOST_OF_A_CREW = 3;

    private final List<RealLoop> loops = new CopyOnWriteArrayList<>();
    private final List<RealDisk> disks = new CopyOnWriteArrayList<>();
    private final List<LiveFiles<?>> followed = new CopyOnWriteArrayList<>();
    private final CompletableFuture<OperationFailedException> failure = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private final SecureRandom random = new SecureRandom();
    private final Supplier<UrgentThreads> urgent =
            Suppliers.memoize(() -> new UrgentThreads(newLoop("governor"), cores()));
    private final RealNetwork network;
    private @Nullable CrewThreads crew;

    private RealPlatform(@Nullable Tls tls) {
        this.network = new RealNetwork(tls, Suppliers.memoize(() -> newLoop("accept")), urgent);
    }

    public static RealPlatform start(Credentials credentials) {
        RealPlatform platform = new RealPlatform(new Tls(credentials));
        platform.followed.add(credentials.files()); // the links' sweep reads them
        return platform;
    }

    /** For the one node of a process: an {@link Error} on any of the process's threads stops it. */
    public static RealPlatform startNode(Credentials credentials) {
        RealPlatform platform = start(credentials);
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            if (error instanceof Error) {
                platform.fail("the thread " + thread.getName() + " threw " + error, error);
            } else {
                LOG.error("The thread {} has ended", thread.getName(), error);
            }
        });
        return platform;
    }

    /** Loads the native code for sockets and TLS, which a node that is in a hurry can do beside its other work. */
    public static void loadLibraries() {
        Transport.ioHandlers();
        OpenSsl.isAvailable();
        DefaultChannelId.newInstance();
    }

    /** For a program that needs only loops, datagrams and disks. */
    public static RealPlatform withoutLinks() {
        return new RealPlatform(null);
    }

    @Override
    public RealLoop newLoop(String name) {
        RealLoop loop = new RealLoop(name, this::fail);
        loops.add(loop);
        return loop;
    }

    @Override
    public RealLoop newLoop(String name, Urgency urgency) {
        UrgentThreads threads = urgent.get();
        RealLoop loop = newLoop(name);
        threads.enrol(loop, urgency);
        return loop;
    }

    @Override
    public void hurry() {
        urgent.get().hurry();
    }

    @Override
    public void prefer(Loop loop) {
        urgent.get().prefer(loop);
    }

    @Override
    public Network network() {
        return network;
    }

    /** For a Netty server of this node's, whose callers are strangers at first. */
    public Lobby lobby() {
        return network.lobby();
    }

    @Override
    public Disk disk(Path folder) {
        try {
            RealDisk disk = new RealDisk(folder);
            disks.add(disk);
            return disk;
        } catch (IOException e) {
            throw new OperationFailedException("cannot open the folder " + folder + ": " + e, e);
        }
    }

    /** Looks at the files every second, and lists them among the {@link #refusedFiles} while they cannot be used. */
    public void follow(LiveFiles<?> files) {
        followed.add(files);
        newLoop("files").every(1, TimeUnit.SECONDS, files::look);
    }

    @Override
    public List<String> refusedFiles() {
        for (LiveFiles<?> files : followed) { // an agent asks for each site at each tick
            if (files.refusal() != null) {
                return followed.stream()
                        .map(LiveFiles::refusal)
                        .filter(Objects::nonNull)
                        .toList();
            }
        }
        return List.of();
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public synchronized Crew crew() {
        if (crew == null && cores() > 1) {
            UrgentThreads threads = urgent.get();
            crew = new CrewThreads(Math.min(cores() - 1, MOST_OF_A_CREW), () -> threads.enrol(Urgency.SERVING));
        }
        return crew == null ? Crew.NONE : crew;
    }

    private synchronized void stopCrew() {
        if (crew != null) {
            crew.stop();
        }
    }

    @Override
    public void fail(String cause, Throwable error) {
        if (!failure.isDone()) {
            stopLoops();
            LOG.error("Stopping: {}", cause, error);
            failure.complete(new OperationFailedException(cause, error));
            stopped.complete(true);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // nothing is left that a failure could stop
    public void onStop(Runnable action) {
        stopped.thenRun(action);
    }

    /** Completes if the node fails. */
    public CompletableFuture<OperationFailedException> failure() {
        return failure;
    }

    /** Blocks for as long as the node runs, then throws the cause of its failure. */
    public void awaitFailure() {
        throw failure.join();
    }

    @Override
    public void close() {
        List<? extends Future<?>> stopping = stopLoops();
        if (loops.stream().noneMatch(loop -> loop.netty().inEventLoop())) {
            stopping.forEach(loop -> loop.awaitUninterruptibly(2, TimeUnit.SECONDS));
        }
        stopped.complete(true);
        for (RealDisk disk : disks) {
            try {
                disk.close();
            } catch (IOException e) {
                LOG.warn("Could not close a file", e);
            }
        }
    }

    private List<? extends Future<?>> stopLoops() {
        network.stop();
        stopCrew();
        return loops.stream().map(RealLoop::stop).toList();
    }
}
