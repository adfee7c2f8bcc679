package tv.tiercast.simulator;

/** A machine's monotonic clock, which may run fast or slow, or stand still. */
final class SimClock {
    private long changedNanos;
    private long readingNanos;
    private double rate = 1;
    private boolean asleep;

    long read(long trueNanos) {
        return readingNanos + (asleep ? 0 : Math.round(Math.max(0, trueNanos - changedNanos) * rate));
    }

    /** How long it takes, awake, to advance by this much. */
    long trueNanos(long ownNanos) {
        return rate == 1 ? ownNanos : (long) Math.ceil(ownNanos / rate);
    }

    void setRatePpm(double ppm, long trueNanos) {
        rebase(trueNanos);
        rate = 1 + ppm / 1e6;
    }

    void setAsleep(boolean asleep, long trueNanos) {
        rebase(trueNanos);
        this.asleep = asleep;
    }

    private void rebase(long trueNanos) {
        readingNanos = read(trueNanos);
        changedNanos = trueNanos;
    }
}
