package tv.tiercast.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Model.CommandSpec;

/** How a process tells that it is ready: in a line for people, and for programs by writing its id to a file. */
public final class ReadyFile {
    /** The variable in which a supervisor names that file. */
    public static final String VARIABLE = "TIERCAST_READY_FILE";

    private static final AtomicBoolean WARNED = new AtomicBoolean();

    private ReadyFile() {}

    public static void announce(CommandSpec node, String detail) {
        node.commandLine().getOut().println(node.name() + " ready: " + detail);
        String file = System.getenv(VARIABLE);
        if (file != null) {
            writeSoon(Path.of(file));
        }
    }

    /** A failed disk must not stop a node. If it refuses the file, this returns the thread that goes on trying. */
    static Optional<Thread> writeSoon(Path file) {
        if (write(file)) {
            return Optional.empty();
        }
        Thread retrying = new Thread(
                () -> {
                    while (!write(file)) {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                    }
                },
                "ready-file");
        retrying.setDaemon(true);
        retrying.start();
        return Optional.of(retrying);
    }

    /** Returns whether it is written. Only a process's first failure is logged. */
    public static boolean write(Path file) {
        try {
            Files.writeString(file, ProcessHandle.current().pid() + "\n");
            return true;
        } catch (IOException e) {
            if (!WARNED.getAndSet(true)) {
                LoggerFactory.getLogger(ReadyFile.class)
                        .warn("Cannot note that this process is ready: {}", e.toString());
            }
            return false;
        }
    }

    public static boolean names(Path file, long pid) {
        try {
            return Files.readString(file).equals(pid + "\n");
        } catch (IOException notYet) {
            return false;
        }
    }
}
