package tv.tiercast.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;

/** Runs a test's main class in a network namespace of its own, where it may change interfaces. */
public final class TestNamespace {
    public static final String INSIDE = "inside-own-network";

    private TestNamespace() {}

    /** The main method gets the argument as its second. */
    public static String runInside(Class<?> main, String argument) throws Exception {
        return run(
                "timeout",
                "240",
                "unshare",
                "--map-root-user",
                "--net",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                INSIDE,
                argument);
    }

    public static String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new AssertionError(command[0] + " failed: " + said);
        }
        return said;
    }
}
