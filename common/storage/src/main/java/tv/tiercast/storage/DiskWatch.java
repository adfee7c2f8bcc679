package tv.tiercast.storage;

/**
 * Notices a disk that has stopped answering without an error. It times the write that is under way, and makes one when
 * the log is idle. Time is counted in ticks, so that a pause of the whole process is not blamed on its disk.
 */
public final class DiskWatch {
    /** How often {@link #tick} is to be called, always on the same loop. */
    public static final long TICK_MS = 200;

    public static final int HUNG_S = 5;

    private static final long PROBE_AFTER_MS = 1_000;

    /** A disk that has finished no write for so long has missed a probe, and cannot be counted on. */
    public static final long DOUBTED_AFTER_MS = 2 * PROBE_AFTER_MS;

    private final AppendLog log;
    private long finishedWrites;
    private long idleMs;
    private long waitedMs;
    private volatile boolean hung;

    public DiskWatch(AppendLog log) {
        this.log = log;
    }

    /** Whether a write has been under way for {@link #HUNG_S} seconds. Any thread may call it. */
    public boolean isHung() {
        return hung;
    }

    public void tick() {
        long finished = log.finishedWrites();
        if (finished != finishedWrites) {
            finishedWrites = finished;
            idleMs = 0;
            waitedMs = 0;
        } else if (idleMs >= PROBE_AFTER_MS || log.isWaitingForDisk()) {
            waitedMs += TICK_MS;
        } else {
            idleMs += TICK_MS;
            if (idleMs >= PROBE_AFTER_MS) {
                log.probe();
            }
        }
        hung = waitedMs >= HUNG_S * 1_000L;
    }
}
