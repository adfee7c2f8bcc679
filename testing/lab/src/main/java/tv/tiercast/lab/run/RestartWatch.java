package tv.tiercast.lab.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.Restart;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.conduct.RunLog;

/** Writes down how long each killed controller takes to be ready again. Use it on the log's loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class RestartWatch {
    private static final long ASK_EVERY_US = 50_000;

    private final int controllers;
    private final IntFunction<CompletableFuture<Boolean>> ready;
    private final RunLog log;
    private final Map<Integer, Fault> faults = new HashMap<>();
    private final Map<String, Restart> starting = new HashMap<>();

    RestartWatch(int controllers, IntFunction<CompletableFuture<Boolean>> ready, RunLog log) {
        this.controllers = controllers;
        this.ready = ready;
        this.log = log;
    }

    void note(RunEvent event) {
        if (event.getFault().getKind() == Fault.Kind.KILL) {
            faults.put(event.getFault().getId(), event.getFault());
            event.getFault().getNodesList().forEach(this::write);
        } else if (event.getFaultUndone().hasRestartedUs()) {
            onListening(event.getFaultUndone(), event.getAtUs());
        }
    }

    /** Writes down those that are still not ready. */
    void finish() {
        List.copyOf(starting.keySet()).forEach(this::write);
    }

    private void onListening(FaultUndone undone, long atUs) {
        Fault fault = faults.getOrDefault(undone.getId(), Fault.getDefaultInstance());
        for (int controller = 0; controller < controllers; controller++) {
            String node = Node.controller(controller).toString();
            if (fault.getNodesList().contains(node)) {
                Restart restart = Restart.newBuilder()
                        .setNode(node)
                        .setStartedUs(undone.getRestartedUs())
                        .setListenedUs(atUs)
                        .build();
                starting.put(node, restart);
                ask(controller, restart);
            }
        }
    }

    private boolean isAwaited(Restart restart) {
        return Objects.equals(restart, starting.get(restart.getNode()));
    }

    private void ask(int controller, Restart restart) {
        if (isAwaited(restart)) {
            ready.apply(controller)
                    .exceptionally(down -> false)
                    .thenAcceptAsync(isReady -> onAnswer(controller, restart, isReady), log.loop());
        }
    }

    private void onAnswer(int controller, Restart restart, boolean isReady) {
        if (isReady && isAwaited(restart)) {
            starting.put(
                    restart.getNode(),
                    restart.toBuilder().setReadyUs(log.nowUs()).build());
            write(restart.getNode());
        } else {
            log.at(log.nowUs() + ASK_EVERY_US, () -> ask(controller, restart));
        }
    }

    private void write(String node) {
        Restart restart = starting.remove(node);
        if (restart != null) {
            log.write(RunEvent.newBuilder().setRestart(restart));
        }
    }
}
