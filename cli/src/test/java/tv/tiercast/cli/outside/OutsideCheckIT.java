package tv.tiercast.cli.outside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python tool in {@code tools/outside-check}, which shares no code with the product. */
class OutsideCheckIT {
    private static final Path TOOL = Path.of(System.getProperty("tiercast.root"), "tools", "outside-check");

    @BeforeAll
    static void needsPython() throws InterruptedException {
        boolean found;
        try {
            String recentEnough = "import sys; sys.exit(sys.version_info < (3, 9))";
            found = new ProcessBuilder("python3", "-c", recentEnough).start().waitFor() == 0;
        } catch (IOException missing) {
            found = false;
        }
        assumeTrue(found, "The outside check is skipped: it needs python3, 3.9 or newer, on the PATH");
    }

    @Test
    void everyCheckFailsOnADoctoredRecord(@TempDir Path folder) throws Exception {
        String said = succeeds(folder, "python3", "-B", "-m", "unittest", "discover");
        assertTrue(said.endsWith("OK\n"), said);
    }

    @Test
    void promisesHoldThroughAShortRun(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        String out = folder.resolve("run").toString();
        String said = succeeds(folder, "python3", "-B", "run.py", "--seconds", "25", "--out", out);
        assertTrue(said.endsWith("PASSED\n"), said);
    }

    private static String succeeds(Path folder, String... command) throws Exception {
        Path log = folder.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(TOOL.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        try {
            assertTrue(process.waitFor(10, TimeUnit.MINUTES), "It never ended; see " + folder);
            String said = Files.readString(log);
            assumeFalse(
                    said.endsWith("SPOILED\n"), "No promise was broken, but the machine was too slow to judge times");
            assertEquals(0, process.exitValue(), said);
            return said;
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }
}
