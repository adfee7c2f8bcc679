package tv.tiercast.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;
import tv.tiercast.history.HistoryRecorder;
import tv.tiercast.history.feed.RecorderProcess;
import tv.tiercast.history.feed.Recording;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.feed.wire.RecorderReply;
import tv.tiercast.history.feed.wire.RecorderTerms;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.real.ParentDeath;

/** The process that records a controller's history. The controller starts it, so it is not one of the commands. */
public final class HistoryMain {
    /** Names its file of options, and shows in the list of processes. */
    private static final String NAME = "history-recorder";

    /** It then gets a tenth of a core that one of the controller's threads wants, and all of any other. */
    private static final String NICENESS = "10";

    private static final long LEAST_HEAP_MIB = 128;

    /** A service manager or a terminal signals both processes, and the controller then sends its last batch. */
    private static final Duration LAST_BATCH_WITHIN = Duration.ofSeconds(4);

    private HistoryMain() {}

    /** Its heap's limit is a quarter of the controller's. Other options that are meant for the controller do not reach it. */
    static Recording.Starter starter() {
        ProcessBuilder command = new ProcessBuilder(
                "nice",
                "-n",
                NICENESS,
                "sh",
                System.getProperty("tiercast.home") + "/bin/tiercast",
                NAME,
                Long.toString(ProcessHandle.current().pid()));
        Map<String, String> environment = command.environment();
        environment.keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        long heapMib = Math.max(LEAST_HEAP_MIB, (Runtime.getRuntime().maxMemory() >> 20) / 4);
        environment.put("TIERCAST_JAVA_OPTS", "-Xmx" + heapMib + "m");
        environment.put("TIERCAST_MAIN", HistoryMain.class.getName());
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        return RecorderProcess.of(command);
    }

    /** Takes its name, and the controller's process id. */
    public static void main(String[] args) {
        PrintStream replies = System.out;
        System.setOut(System.err);
        // Whoever sees a controller dead may move or delete its folder, or start its successor.
        ParentDeath.killsThisProcess();
        long parent = ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L);
        int status = 1;
        try {
            if (args[1].equals(Long.toString(parent))) {
                record(RecorderTerms.parseDelimitedFrom(System.in), replies);
                status = 0;
            }
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(HistoryMain.class).warn("The history's process ends: {}", e.toString());
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }

    private static void record(RecorderTerms terms, OutputStream replies) throws IOException {
        if (!terms.getRelease().equals(Release.VERSION)) {
            throw new IOException("release " + Release.VERSION + " is installed now, so restart the controller");
        }
        HistoryRecorder recorder = new HistoryRecorder(terms, reply -> send(reply, replies));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> finishAlone(recorder)));
        NoteBatch batch;
        do {
            batch = NoteBatch.parseDelimitedFrom(System.in);
            if (batch != null) {
                recorder.take(batch);
            }
        } while (batch != null && !batch.getLast());
    }

    private static void finishAlone(HistoryRecorder recorder) {
        Uninterruptibles.sleepUninterruptibly(LAST_BATCH_WITHIN);
        try {
            recorder.take(NoteBatch.newBuilder().setLast(true).build());
        } catch (IOException e) {
            LoggerFactory.getLogger(HistoryMain.class).warn("The history's last minute is lost: {}", e.getMessage());
        }
    }

    private static synchronized void send(RecorderReply reply, OutputStream replies) {
        try {
            reply.writeDelimitedTo(replies);
            replies.flush();
        } catch (IOException controllerIsGone) {
            Runtime.getRuntime().halt(1);
        }
    }
}
