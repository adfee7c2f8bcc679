package tv.tiercast.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Model.CommandSpec;

/** How a process tells that it is ready: in a line for people, and for programs by writing its id to a file. */
public final class ReadyFile {
    /** The variable in which a supervisor names that file. */
    public static final String VARIABLE = "TIERCAST_READY_FILE";

    private ReadyFile() {}

    public static void announce(CommandSpec node, String detail) {
        node.commandLine().getOut().println(node.name() + " ready: " + detail);
        String file = System.getenv(VARIABLE);
        if (file != null) {
            write(Path.of(file));
        }
    }

    /** A failed disk must not stop a node. */
    public static void write(Path file) {
        try {
            Files.writeString(file, ProcessHandle.current().pid() + "\n");
        } catch (IOException e) {
            LoggerFactory.getLogger(ReadyFile.class).warn("Cannot note that this process is ready: {}", e.toString());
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
