package tv.tiercast.lab.fleet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.runtime.OperationFailedException;

/** Holds a process to a share of one core, without root: it is moved to that core, and stopped for part of every 10 ms. */
final class Throttle {
    private static final long PERIOD_NANOS = 10_000_000;

    private final Child child;
    private final long pid;
    private final String formerCpus;
    private final Thread pacer;
    private volatile boolean ended;

    private Throttle(Child child, double share) {
        this.child = child;
        pid = child.pid();
        String answer = taskset("-cp", Long.toString(pid));
        formerCpus = answer.substring(answer.lastIndexOf(':') + 1).trim();
        pacer = new Thread(() -> pace(Math.round(share * PERIOD_NANOS)), "throttle");
        pacer.setDaemon(true);
    }

    /** {@code turn} picks the core, so that throttled nodes need not share one. */
    static Throttle start(Child child, double share, int turn) {
        Throttle throttle = new Throttle(child, share);
        if (throttle.formerCpus.matches("[0-9,-]+")) {
            int[] cpus = Splitter.on(',')
                    .splitToStream(throttle.formerCpus)
                    .flatMapToInt(Throttle::expand)
                    .toArray();
            taskset("-acp", Integer.toString(cpus[turn % cpus.length]), Long.toString(throttle.pid));
        }
        throttle.pacer.start();
        return throttle;
    }

    void end() {
        ended = true;
        Uninterruptibles.joinUninterruptibly(pacer);
        if (child.pid() == pid) {
            taskset("-acp", formerCpus, Long.toString(pid));
        }
    }

    private void pace(long runNanos) {
        while (!ended && child.pid() == pid) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(runNanos));
            child.pace(false);
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(PERIOD_NANOS - runNanos));
            child.pace(true);
        }
    }

    private static IntStream expand(String range) {
        List<String> ends = Splitter.on('-').splitToList(range);
        return IntStream.rangeClosed(Integer.parseInt(ends.get(0)), Integer.parseInt(ends.get(ends.size() - 1)));
    }

    private static String taskset(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder("taskset").redirectErrorStream(true);
        builder.command().addAll(List.of(arguments));
        try {
            return new String(builder.start().getInputStream().readAllBytes(), US_ASCII);
        } catch (IOException e) {
            throw new OperationFailedException("cpu_share needs the taskset command: " + e.getMessage(), e);
        }
    }
}
