package tv.tiercast.history.store;

import com.google.common.base.Stopwatch;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts the files that have no checksum, such as those of release 0.6.0, the newest first. Since nothing vouches for their bytes, another
 * process decodes them and writes them anew. A file is set aside only if a fresh process fails on it too.
 */
public final class OldFiles {
    public static final String UNDER_WAY = "it is still converting the files of release 0.6.0";

    private static final Logger LOG = LoggerFactory.getLogger(OldFiles.class);
    private static final long HUNG_AFTER_S = 120;
    /** The exit codes after SIGINT, SIGKILL and SIGTERM, which are no fault of the file. */
    private static final Set<Integer> STOPPED = Set.of(130, 137, 143);

    private final HistoryFolder folder;
    private @Nullable Process rewriter;

    OldFiles(HistoryFolder folder) {
        this.folder = folder;
    }

    /** Converts files until none is left, or the time is up. Returns whether none is left. */
    boolean convertFor(Duration time) throws IOException {
        Stopwatch spent = Stopwatch.createStarted();
        List<HistoryFile> files = folder.unconverted();
        try {
            for (HistoryFile file : files) {
                if (spent.elapsed().compareTo(time) > 0) {
                    return false;
                }
                convert(file);
            }
        } finally {
            stop();
        }
        if (!files.isEmpty()) {
            LOG.info("The history of release 0.6.0 is converted");
        }
        return true;
    }

    private void convert(HistoryFile file) throws IOException {
        for (int tries = 0; tries < 2; tries++) {
            Path target = folder.scratch();
            int answer = rewrite(file, target);
            if (answer == OldFileRewriter.WRITTEN) {
                folder.replace(List.of(file), target);
                return;
            } else if (answer == OldFileRewriter.OUT_OF_MEANS) {
                throw new IOException("the disk refuses the conversion of " + folder.pathOf(file));
            }
            stop();
        }
        folder.setAside(file);
    }

    private int rewrite(HistoryFile file, Path target) throws IOException {
        Process process = rewriter != null ? rewriter : start();
        DataOutputStream orders = new DataOutputStream(process.getOutputStream());
        orders.writeUTF(file.table().name());
        orders.writeBoolean(file.copied());
        orders.writeUTF(folder.pathOf(file).toString());
        orders.writeUTF(target.toString());
        orders.flush();
        return answerOf(process);
    }

    private Process start() throws IOException {
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "-XX:+SuppressFatalErrorMessage",
                "-XX:-CreateCoredumpOnCrash",
                "-cp",
                System.getProperty("java.class.path"),
                OldFileRewriter.class.getName(),
                folder.scratch().toString());
        command.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        rewriter = process;
        if (answerOf(process) != OldFileRewriter.READY) {
            throw new IOException("the process that converts the files of release 0.6.0 did not start");
        }
        return process;
    }

    /** It is -1 if the process has crashed or hung. */
    private static int answerOf(Process process) throws IOException {
        CompletableFuture<Boolean> hung =
                new CompletableFuture<Boolean>().completeOnTimeout(true, HUNG_AFTER_S, TimeUnit.SECONDS);
        CompletableFuture<Boolean> killed =
                hung.thenApply(late -> late && process.toHandle().destroyForcibly());
        int answer = process.getInputStream().read();
        hung.complete(false);
        if (answer < 0
                && !killed.join()
                && STOPPED.contains(process.onExit().join().exitValue())) {
            throw new IOException("the process that converts the files of release 0.6.0 was stopped");
        }
        return answer;
    }

    private void stop() throws IOException {
        Process process = rewriter;
        rewriter = null;
        if (process != null) {
            process.getOutputStream().close();
        }
    }
}
