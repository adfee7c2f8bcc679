package tv.tiercast.runtime.real;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Linux's scheduling of one thread of this process. */
final class ThreadScheduling implements RealTimeGovernor.Subject {
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_FIFO = 1;
    private static final int SCHED_RESET_ON_FORK = 0x4000_0000;
    private static final int PRIO_PROCESS = 0;

    /** Three times an ordinary thread's share. */
    private static final int PREFERRED_NICE = -5;

    private static final class Libc {
        static {
            NativeCalls.bind(Libc.class);
        }

        static native int gettid();

        static native int getpriority(int kind, int thread);

        static native int setpriority(int kind, int thread, int nice);

        static native int sched_setscheduler(int thread, int policy, int[] priority);

        static native int clock_gettime(int clock, long[] secondsAndNanos);
    }

    private final int thread = Libc.gettid();
    private final int priority;

    /** Of the calling thread. Throws {@link LinkageError} if the C library lacks a function. */
    ThreadScheduling(int priority) {
        this.priority = priority;
    }

    /** Gives the calling thread a larger share for whenever it is not in real time, if the system allows that. */
    static void preferCaller() {
        prefer(Libc.gettid());
    }

    /** The same for the JVM's quick compiler. Until that has reached a method, the method takes some twenty times as long. */
    static void preferQuickCompiler() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (nameOf(thread).startsWith("C1 Compiler")) {
                    prefer(Integer.parseInt(thread.getFileName().toString()));
                }
            }
        } catch (IOException e) {
            // Without /proc it keeps an ordinary share.
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException hasEnded) {
            return "";
        }
    }

    private static void prefer(int thread) {
        int[] noPriority = {0};
        // The flag keeps the threads that this one starts from inheriting the share.
        Libc.sched_setscheduler(thread, SCHED_OTHER | SCHED_RESET_ON_FORK, noPriority);
        Libc.setpriority(PRIO_PROCESS, thread, Math.min(PREFERRED_NICE, Libc.getpriority(PRIO_PROCESS, thread)));
    }

    /** Whether whoever started the process asked it to give way to others. */
    boolean isNiced() {
        return Libc.getpriority(PRIO_PROCESS, thread) > 0;
    }

    @Override
    public boolean setRealTime(boolean on) {
        // Without the flag, the threads that this one starts would be out of the governor's sight.
        int policy = (on ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK;
        return Libc.sched_setscheduler(thread, policy, new int[] {on ? priority : 0}) == 0;
    }

    @Override
    public long awakeNanos() {
        try {
            String[] ranThenWaited = Files.readString(Path.of("/proc/self/task/" + thread + "/schedstat"))
                    .split(" ", -1);
            return Long.parseLong(ranThenWaited[0]) + Long.parseLong(ranThenWaited[1]);
        } catch (IOException e) {
            return 0; // a kernel without these counts, or a thread that has ended
        }
    }

    @Override
    public long cpuNanos() {
        int threadsCpuClock = ~thread << 3 | 6; // as pthread_getcpuclockid makes it
        long[] time = new long[2];
        Libc.clock_gettime(threadsCpuClock, time);
        return TimeUnit.SECONDS.toNanos(time[0]) + time[1];
    }
}
