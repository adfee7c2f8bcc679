package tv.tiercast.lab.video;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.runtime.OperationFailedException;

/** Moves a command into a network namespace of its own, which needs no root and ends with the command. */
public final class OwnNetwork {
    /** Names the namespace that the command came from. */
    private static final String LEFT = "TIERCAST_LEFT_NETWORK";

    private static final List<String> UNSHARE = List.of("unshare", "--map-root-user", "--net");

    private OwnNetwork() {}

    /** Whether this process was started by {@link #runInside}, and so may change interfaces. */
    public static boolean isInside() {
        String left = System.getenv(LEFT);
        return left != null && left.startsWith("net:[") && !left.equals(present());
    }

    /** Ends this process with the one that started it, even if that one is killed. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static void followParent() {
        ProcessHandle.current().parent().ifPresent(parent -> parent.onExit().thenRun(() -> System.exit(1)));
    }

    /** Runs {@code tiercast} with these arguments, and returns its exit status. */
    public static int runInside(List<String> arguments) {
        Programs.requireAll(Programs.searchPath());
        try {
            Programs.run(unshared(List.of("true")));
        } catch (OperationFailedException e) {
            throw new OperationFailedException(
                    "this system does not let you make network namespaces; allow user namespaces, or run as root. "
                            + e.getMessage(),
                    e);
        }
        List<String> command = unshared(List.of(System.getProperty("tiercast.home", ".") + "/bin/tiercast"));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        builder.environment().put(LEFT, present());
        builder.environment().put("PATH", Programs.searchPath());
        try {
            Process inside = builder.start();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                inside.destroy();
                inside.onExit().join();
            }));
            return inside.onExit().join().exitValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> unshared(List<String> command) {
        List<String> all = new ArrayList<>(UNSHARE);
        all.addAll(command);
        return all;
    }

    private static String present() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
