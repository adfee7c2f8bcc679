package tv.tiercast.lab.fleet;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Starts again the nodes that someone kills while exploring a demo, as a service manager would. */
record Reviver(Children children, List<Child> nodes, Consumer<String> news) {
    /** Long enough to look at the cluster without the node. */
    private static final long DOWN_MS = 15_000;

    /** Ctrl-C reaches the nodes a moment before the run closes, and that is no news. */
    private static final long QUIET_MS = 500;

    /** A clean stop, SIGINT, SIGKILL and SIGTERM. Any other status is a crash, and its log is shown. */
    private static final Set<Integer> STOPPED_ON_PURPOSE = Set.of(0, 130, 137, 143);

    void revive(Child node, int status) {
        String what = STOPPED_ON_PURPOSE.contains(status) ? node.name() + " is down." : node.obituary(status) + "\n";
        after(QUIET_MS, () -> news.accept(what + " It starts again in " + DOWN_MS / 1000 + " s."));
        after(DOWN_MS, () -> {
            children.restart(node);
            news.accept(node.name() + " starts again, as process " + node.pid() + ".");
        });
    }

    private void after(long delayMs, Runnable step) {
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS).execute(() -> {
            if (!children.isClosed()) {
                step.run();
            }
        });
    }
}
