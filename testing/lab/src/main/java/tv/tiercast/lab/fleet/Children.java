package tv.tiercast.lab.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.OperationFailedException;

/** Starts a run's processes from the same distribution as this one, and leaves none behind. */
public final class Children implements AutoCloseable {
    /** Runs the given command as {@code tiercast} would, and ends when the runner does. */
    private static final String CHILD_MAIN = "tv.tiercast.cli.lab.LabChild";

    private final Path logs;
    private final List<Child> all = new CopyOnWriteArrayList<>();
    private final Signals signals = new Signals();
    private final CompletableFuture<String> death = new CompletableFuture<>();
    private volatile @Nullable Reviver reviver;
    private boolean closed;

    public Children(Path logs) {
        this.logs = FolderOperations.create(logs);
    }

    /**
     * Starts one {@code tiercast} command, with its output in {@code NAME.log}.
     *
     * @param launcher the command that runs it, such as {@code taskset}; empty for none
     */
    public Child start(String name, List<String> launcher, List<String> arguments, String... javaOptions) {
        String home = System.getProperty("tiercast.home");
        if (home == null) {
            throw new OperationFailedException("start the lab through bin/tiercast, which it uses to start nodes");
        }
        List<String> command = new ArrayList<>(launcher);
        command.add(Path.of(home, "bin", "tiercast").toString());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("TIERCAST_MAIN", CHILD_MAIN);
        builder.environment()
                .merge("TIERCAST_JAVA_OPTS", String.join(" ", javaOptions), (own, ours) -> ours + " " + own);
        Child child = new Child(name, builder, logs.resolve(name + ".log"), signals, this::exited);
        all.add(child);
        restart(child);
        return child;
    }

    synchronized void restart(Child child) {
        if (!closed) {
            child.start();
        }
    }

    /** From now on these are started again when they stop, and their deaths fail nothing. */
    public void revive(Collection<Child> nodes, Consumer<String> news) {
        reviver = new Reviver(this, List.copyOf(nodes), news);
    }

    synchronized boolean isClosed() {
        return closed;
    }

    private void exited(Child child, int status) {
        Reviver present = reviver;
        if (present != null && present.nodes().contains(child)) {
            present.revive(child, status);
        } else if (status != 0) {
            death.complete(child.obituary(status));
        }
    }

    public List<Child> all() {
        return List.copyOf(all);
    }

    /** Completes, with what happened, if a process dies that nobody killed. */
    public CompletableFuture<String> death() {
        return death;
    }

    @Override
    public synchronized void close() {
        closed = true;
        List<Process> dying =
                all.stream().map(Child::kill).filter(Objects::nonNull).toList();
        dying.forEach(process -> process.onExit().join());
        signals.close();
    }
}
