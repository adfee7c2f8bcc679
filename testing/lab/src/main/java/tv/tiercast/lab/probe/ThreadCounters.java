package tv.tiercast.lab.probe;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.checker.history.MachineLog.Threads;

/** Follows how long the threads of some processes run, and wait for a core. Threads that differ only by a number are one group. */
final class ThreadCounters {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadCounters.class);
    private static final Pattern NUMBERS = Pattern.compile("[-#_ ]+\\d+|[-#_ \\d]+$");
    private static final float LEAST_CORES = 0.005f;

    private record Totals(String group, long runningNanos, long waitingNanos) {}

    private final Path proc;
    private Map<Path, Totals> last = Map.of();

    ThreadCounters(Path proc) {
        this.proc = proc;
    }

    /** What each group has done since the last call, which was so many seconds ago. Idle groups are left out. */
    Map<String, Threads> read(Map<String, Long> pidByName, double seconds) {
        Map<Path, Totals> now = new HashMap<>();
        pidByName.forEach((name, pid) -> readProcess(withoutNumbers(name), pid, now));
        Map<String, Threads.Builder> groups = new HashMap<>();
        now.forEach((thread, totals) -> {
            Totals before = last.getOrDefault(thread, new Totals(totals.group, 0, 0));
            Threads.Builder group = groups.computeIfAbsent(totals.group, name -> Threads.newBuilder());
            group.setRunning(group.getRunning() + (float) ((totals.runningNanos - before.runningNanos) / 1e9 / seconds))
                    .setWaiting(
                            group.getWaiting() + (float) ((totals.waitingNanos - before.waitingNanos) / 1e9 / seconds));
        });
        last = now;
        Map<String, Threads> busy = new HashMap<>();
        groups.forEach((name, group) -> {
            if (group.getRunning() >= LEAST_CORES) {
                busy.put(name, group.build());
            }
        });
        return busy;
    }

    private void readProcess(String role, long pid, Map<Path, Totals> into) {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(proc.resolve(pid + "/task"))) {
            threads.forEach(thread -> readThread(role, thread, into));
        } catch (IOException | DirectoryIteratorException e) {
            LOG.debug("Process {} has ended", pid, e);
        }
    }

    private void readThread(String role, Path thread, Map<Path, Totals> into) {
        try {
            List<String> times = Splitter.on(' ').splitToList(text(thread.resolve("schedstat")));
            Totals known = last.get(thread);
            String group = known != null ? known.group : role + "/" + withoutNumbers(text(thread.resolve("comm")));
            into.put(thread, new Totals(group, Long.parseLong(times.get(0)), Long.parseLong(times.get(1))));
        } catch (IOException e) {
            LOG.debug("Thread {} has ended", thread, e);
        }
    }

    /** The kernel cuts a thread's name after 15 bytes, even inside a character. */
    private static String text(Path file) throws IOException {
        return Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    }

    private static String withoutNumbers(String name) {
        return NUMBERS.matcher(name).replaceAll("");
    }
}
