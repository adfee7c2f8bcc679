package tv.tiercast.cli.up;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.concurrent.CompletableFuture;

/**
 * The nodes outlive {@code up}, so a SIGTERM that ended it before it had read its file would leave them running. This keeps the
 * process alive from its first line until it knows how to stop them. Only Java's own start is left, which the unit covers.
 */
public final class StopSignal {
    private static final CompletableFuture<Runnable> STOP = new CompletableFuture<>();
    private static volatile boolean come;
    private static volatile boolean released;

    private StopSignal() {}

    /** Only for a process that will run {@code up}, on Linux. {@link #release} must follow. */
    public static void heed() {
        OwnProcess.skipHooksOnHangUp();
        Runtime.getRuntime().addShutdownHook(new Thread(StopSignal::onShutdown));
    }

    /** The command has ended by itself, and a fault of its own must not stop the nodes. */
    public static void release() {
        released = true;
        STOP.complete(() -> {});
    }

    /** If so, the process ends when the command does. */
    static boolean hasCome() {
        return come;
    }

    static void stopWith(Runnable stop) {
        STOP.complete(stop);
    }

    private static void onShutdown() {
        come = true;
        Thread.currentThread().setName("stopping");
        if (!released) {
            STOP.completeOnTimeout(() -> {}, 1, MINUTES).join().run();
        }
    }
}
