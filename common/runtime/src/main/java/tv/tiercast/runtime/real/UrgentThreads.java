package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import io.netty.channel.epoll.Epoll;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Backstage;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Urgency;

/**
 * Gives a node's urgent threads real-time priority, where Linux allows it. A cut wakes some ten threads in a row, and on
 * a busy machine each would wait milliseconds for a core. The figures are in journal/waiting-for-a-core.md.
 * Such a thread that spins while it waits for another keeps that one from the core, until the governor ends it; see
 * journal/real-time-and-spinning.md.
 */
final class UrgentThreads {
    private static final Logger LOG = LoggerFactory.getLogger(UrgentThreads.class);
    private static final long REVIEW_MS = 250;

    /** Enough for a storm on a full machine, and too little of each pause to starve anyone. */
    private static final long HURRY_MS = 150;

    private static final long HURRY_PAUSE_MS = 1_000;

    /** Above its subjects, or they could keep it from running, and far below the kernel's own threads. */
    private static final int GOVERNORS_PRIORITY = Urgency.PULSE.rank() + 1;

    /** With fewer cores a preferred thread would take much from the rest, and small nodes have no optimising compiler. */
    private static final int LEAST_CORES_TO_PREFER = 4;

    private final Loop loop;
    private final int cores;
    private final RealTimeGovernor governor;
    private final CompletableFuture<Boolean> allowed;
    private long reviewedNanos;
    private boolean warm;
    private boolean inRealTime;
    private long mayHurryMs;

    /** The loop is for this class alone. */
    UrgentThreads(RealLoop loop, int cores) {
        this.loop = loop;
        this.cores = cores;
        governor = new RealTimeGovernor(cores);
        allowed = CompletableFuture.supplyAsync(() -> !Backstage.isHere() && start(), loop.netty());
    }

    /** The same for a loop, which need not wait the tenths of a second that the first native call takes. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void enrol(RealLoop urgent, Urgency urgency) {
        allowed.thenRunAsync(() -> enrol(urgency), urgent.netty());
    }

    /** Call it on the thread that is urgent. */
    void enrol(Urgency urgency) {
        if (allowed.join()) {
            ThreadScheduling thread = new ThreadScheduling(urgency.rank());
            preferCaller();
            loop.execute(() -> {
                switch (urgency) {
                    case PULSE -> governor.addPulse(thread);
                    case STORING -> governor.addStoring(thread);
                    default -> governor.add(thread);
                }
            });
        }
    }

    /** See {@link tv.tiercast.runtime.Platform#hurry}. */
    void hurry() {
        loop.execute(() -> {
            // Until it has reviewed, this thread may lack the priority to end that again.
            if (inRealTime && loop.nowMs() >= mayHurryMs) {
                hurry(governor);
            }
        });
    }

    private void hurry(RealTimeGovernor hurried) {
        mayHurryMs = loop.nowMs() + HURRY_PAUSE_MS;
        hurried.setHurried(true);
        loop.schedule(HURRY_MS, MILLISECONDS, () -> hurried.setHurried(false));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void prefer(Loop busy) {
        allowed.thenAcceptAsync(
                may -> {
                    if (may) {
                        preferCaller();
                    }
                },
                busy);
    }

    /** A storm costs a lane its real time just when it has set the compilers of every node to work. */
    private void preferCaller() {
        if (cores >= LEAST_CORES_TO_PREFER) {
            ThreadScheduling.preferCaller();
        }
    }

    private boolean start() {
        String obstacle = findObstacle();
        if (obstacle != null) {
            LOG.info("Running without real-time priority, so a cut is slower on a busy machine: {}", obstacle);
            return false;
        }
        if (cores >= LEAST_CORES_TO_PREFER) {
            ThreadScheduling.preferQuickCompiler();
        }
        ThreadScheduling own = new ThreadScheduling(GOVERNORS_PRIORITY);
        // Loading and linking code may spin, and nothing would stop the governor. So it first runs all of its own as an
        // ordinary thread, down to a turn of its timer.
        RealTimeGovernor trial = new RealTimeGovernor(1);
        trial.add(own);
        trial.review(1);
        hurry(new RealTimeGovernor(1));
        hurry();
        loop.every(REVIEW_MS, MILLISECONDS, () -> review(own));
        return true;
    }

    /** Why no thread may have real-time priority, if none may. */
    private static @Nullable String findObstacle() {
        if (!Transport.EPOLL) {
            return "Netty's library for Linux cannot be loaded, which also slows datagrams: "
                    + Throwables.getRootCause(Epoll.unavailabilityCause());
        }
        if (ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith("Shenandoah"))) {
            return "such threads would spin on the Shenandoah collector's lock, and keep its holder from the core";
        }
        try {
            ThreadScheduling own = new ThreadScheduling(GOVERNORS_PRIORITY);
            return !own.isNiced() && own.setRealTime(true) && own.setRealTime(false)
                    ? null
                    : "it needs 'ulimit -r " + GOVERNORS_PRIORITY + "' or CAP_SYS_NICE, and no 'nice'";
        } catch (LinkageError e) {
            return e.toString();
        }
    }

    private void review(ThreadScheduling own) {
        long beforeNanos = reviewedNanos;
        reviewedNanos = System.nanoTime();
        if (warm) {
            inRealTime = own.setRealTime(true);
            governor.review(reviewedNanos - beforeNanos);
        }
        warm = true;
    }
}
