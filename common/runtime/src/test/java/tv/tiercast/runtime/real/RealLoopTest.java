package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.SingleThreadIoEventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.runtime.Urgency;
import tv.tiercast.testing.TestNamespace;

class RealLoopTest {
    private static final int TASKS_IN_A_ROW = 200;

    /**
     * The loop's timer takes the core from the writer at any instruction. Only the loop's own CPU time is judged. Nothing is
     * compiled, since the JVM itself spins on a writer that is discarding compiled code. That spin is the governor's to end.
     */
    @Test
    void aRealTimeLoopDoesNotSpinOnAWriterThatItHasInterrupted() throws Exception {
        assumeTrue(Transport.EPOLL);
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        assertThat(TestNamespace.run(
                        java,
                        "-Xint",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName()))
                .contains("The longest turn took");
    }

    public static void main(String[] none) throws Exception {
        try (RealPlatform platform = RealPlatform.withoutLinks()) {
            RealLoop loop = platform.newLoop("reader");
            ThreadScheduling reader =
                    loop.netty().submit(RealLoopTest::onLastCore).get();
            reader.setRealTime(true); // without the privilege, the test is an easy one
            AtomicLong lastNanos = new AtomicLong(reader.cpuNanos());
            AtomicLong longestNanos = new AtomicLong();
            loop.every(100, MICROSECONDS, () -> {
                long nowNanos = reader.cpuNanos();
                longestNanos.accumulateAndGet(nowNanos - lastNanos.getAndSet(nowNanos), Math::max);
            });

            FutureTask<Boolean> writer = new FutureTask<>(() -> {
                onLastCore();
                for (long endNanos = System.nanoTime() + SECONDS.toNanos(3); System.nanoTime() < endNanos; ) {
                    for (int task = 0; task < TASKS_IN_A_ROW; task++) {
                        ((SingleThreadIoEventLoop) loop.netty()).lazyExecute(() -> {});
                    }
                }
                return true;
            });
            new Thread(writer, "writer").start();
            writer.get();

            assertThat(longestNanos.get()).isLessThan(MILLISECONDS.toNanos(300));
            System.out.println("The longest turn took " + longestNanos + " ns");
        }
    }

    /** The JVM has waits of its own that spin. Only the thread's CPU time is judged. */
    @ParameterizedTest
    @EnumSource(names = {"SERVING", "PULSE"})
    void aThreadThatSpinsLosesItsRealTimePriorityLongBeforeAnAnswerIsDue(Urgency urgency) throws Exception {
        assumeTrue(Transport.EPOLL);
        try (RealPlatform platform = RealPlatform.withoutLinks()) {
            UrgentThreads urgent = new UrgentThreads(platform.newLoop("governor"), 1);
            FutureTask<Long> spun = new FutureTask<>(() -> {
                ThreadScheduling own = new ThreadScheduling(1);
                boolean privileged = own.setRealTime(true) && own.setRealTime(false) && !own.isNiced();
                urgent.enrol(urgency);
                while (privileged && !isRealTime()) { // without the privilege, the test is an easy one
                    Thread.sleep(50);
                }
                long beforeNanos = own.cpuNanos();
                while (isRealTime() && own.cpuNanos() - beforeNanos < SECONDS.toNanos(2)) {
                    Thread.onSpinWait();
                }
                return own.cpuNanos() - beforeNanos;
            });
            new Thread(spun, "spinner").start();

            assertThat(spun.get(60, SECONDS)).isLessThan(SECONDS.toNanos(1));
        }
    }

    private static boolean isRealTime() throws Exception {
        int policyField = 40;
        return !Files.readString(Path.of("/proc/thread-self/stat"))
                .split(" ", -1)[policyField]
                .equals("0");
    }

    private static ThreadScheduling onLastCore() throws Exception {
        Path self = Path.of("/proc/thread-self").toRealPath();
        String core = Files.readString(self.resolve("status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s+\\S*?(\\d+)\\n.*", "$1");
        Process taskset =
                new ProcessBuilder("taskset", "-pc", core, self.getFileName().toString()).start();
        assertThat(taskset.waitFor()).isZero();
        return new ThreadScheduling(1);
    }
}
