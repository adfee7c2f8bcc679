package tv.tiercast.runtime;

import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * All that a node may touch outside its own memory. Node logic uses no other clock, thread, socket,
 * file or source of randomness, so the same code runs on a real machine and under one seed.
 */
public interface Platform extends AutoCloseable {
    /** Starts a loop. Blocking work, such as {@link DiskFile#sync}, gets a loop to itself. */
    Loop newLoop(String name);

    /** The same for a loop that a cut or a request waits for. It goes ahead of other threads, where the system allows that. */
    default Loop newLoop(String name, Urgency urgency) {
        return newLoop(name);
    }

    /** A cut has begun. Urgent threads that have been too busy to go ahead of others do so for a moment. Any thread may call it. */
    default void hurry() {}

    /** Gives a load generator's loop the share of the cores that an urgent thread has while it is not in real time. */
    default void prefer(Loop loop) {}

    Network network();

    /** Opens a folder, creating it if need be, and locks it against other processes. */
    Disk disk(Path folder);

    /** Why each of the operator's files that this node cannot use was refused. Any thread may call it. */
    default List<String> refusedFiles() {
        return List.of();
    }

    /** Unix time. It may be wrong or jump, so no promise may rest on it. */
    long wallMs();

    /** Unpredictable on a real machine. */
    long randomLong();

    /** How many loops can usefully run at once. */
    int cores();

    /** Ask for it well before it is needed, since it may have threads to start. */
    default Crew crew() {
        return Crew.NONE;
    }

    /** Stops the node at once and reports the cause. */
    void fail(String cause, Throwable error);

    /** Reports a bug that the node has contained. A simulation still fails on it. */
    default void survive(String cause, RuntimeException error) {
        LoggerFactory.getLogger(Platform.class).error("Carrying on, though {}", cause, error);
    }

    /** Runs the action, on any thread, once the platform has failed or been closed. A simulated process never does. */
    default void onStop(Runnable action) {}

    /** Stops every loop and closes every socket and file. */
    @Override
    void close();
}
