package tv.tiercast.lab.stages;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.CutStage;

/** Writes to a process's log when its sites reached each {@link CutStage}, well after the cut. */
public final class StageLog {
    private static final long QUIET_MS = 300;

    /** The time is on the monotonic clock, which the processes of one machine share. */
    record Mark(CutStage stage, int site, long atUs) {
        private static final Pattern LINE = Pattern.compile("stage ([A-Z]+) (\\d{1,9}) (-?\\d{1,18})");

        static @Nullable Mark parse(String line) {
            Matcher words = LINE.matcher(line);
            return words.matches()
                    ? new Mark(
                            CutStage.valueOf(words.group(1)),
                            Integer.parseInt(words.group(2)),
                            Long.parseLong(words.group(3)))
                    : null;
        }

        String toLine() {
            return "stage " + stage + " " + site + " " + atUs;
        }
    }

    private final Queue<Mark> marks = new ConcurrentLinkedQueue<>();

    private StageLog() {}

    /** Listens until the process ends. */
    @SuppressWarnings("FutureReturnValueIgnored") // printing throws nothing
    public static void start() {
        StageLog log = new StageLog();
        log.note(CutStage.TOLD, 0); // so that no cut waits for classes to load
        log.marks.clear();
        CutStage.listen(log::note);
        Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                        .setDaemon(true)
                        .setNameFormat("lab-stages")
                        .build())
                .scheduleWithFixedDelay(log::print, QUIET_MS, QUIET_MS, MILLISECONDS);
    }

    private void note(CutStage stage, int site) {
        marks.add(new Mark(stage, site, System.nanoTime() / 1_000));
    }

    private void print() {
        long untilUs = System.nanoTime() / 1_000 - QUIET_MS * 1_000;
        while (!marks.isEmpty() && marks.element().atUs < untilUs) {
            System.err.println(marks.remove().toLine());
        }
    }
}
