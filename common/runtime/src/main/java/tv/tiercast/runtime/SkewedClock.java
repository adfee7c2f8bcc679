package tv.tiercast.runtime;

/** A monotonic clock for fault tests. It follows a true one until it is made to run fast or slow, or to stand still. */
public final class SkewedClock {
    private volatile boolean skewed;
    private volatile double rate = 1;
    private boolean stopped;
    private long changedNanos;
    private long readingNanos;

    public long read(long trueNanos) {
        return skewed ? readSkewed(trueNanos) : trueNanos;
    }

    /** How long it takes to advance by this much, while it runs. */
    public long trueNanos(long ownNanos) {
        return skewed ? (long) Math.ceil(ownNanos / rate) : ownNanos;
    }

    public synchronized void setRatePpm(double ppm, long trueNanos) {
        if (1 + ppm / 1e6 != rate) {
            rebase(trueNanos);
            rate = 1 + ppm / 1e6;
        }
    }

    public synchronized void setStopped(boolean stop, long trueNanos) {
        if (stop != stopped) {
            rebase(trueNanos);
            stopped = stop;
        }
    }

    private synchronized long readSkewed(long trueNanos) {
        return readingNanos + (stopped ? 0 : Math.round(Math.max(0, trueNanos - changedNanos) * rate));
    }

    private void rebase(long trueNanos) {
        readingNanos = read(trueNanos);
        changedNanos = trueNanos;
        skewed = true;
    }
}
