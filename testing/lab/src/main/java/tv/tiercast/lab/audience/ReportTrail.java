package tv.tiercast.lab.audience;

import tv.tiercast.checker.history.RecentReports;

/** A viewer's last few reports, a second apart, each packed in one {@code long} of an array that the viewer keeps. */
final class ReportTrail {
    private static final int LENGTH = 8;
    private static final int FIELD_BITS = 20;
    private static final long FIELD = (1L << FIELD_BITS) - 1;
    private static final long MAX_KBPS = (1L << 23) - 1;
    private static final long TAKEN = Long.MIN_VALUE;

    private ReportTrail() {}

    static long[] create() {
        return new long[LENGTH];
    }

    /** @param kbps what the link could carry or, for a paced viewer, what it received
     * @param delayMs from measuring to sending, or {@link AgentPort#LOST} */
    static void put(long[] trail, long measuredUs, int kbps, int lossPpm, int delayMs) {
        trail[slot(measuredUs)] = TAKEN
                | (Math.min(MAX_KBPS, Math.max(0, kbps)) << (2 * FIELD_BITS))
                | ((long) lossPpm << FIELD_BITS)
                | Math.min(FIELD, delayMs + 1L);
    }

    /** Nothing was measured in that second, which says nothing against the link. */
    static void skip(long[] trail, long dueUs) {
        trail[slot(dueUs)] = 0;
    }

    /** A request carries the measurement too, so it has been sent by now, whatever became of its own datagram. */
    static void markSent(long[] trail, long measuredUs, long nowUs) {
        long entry = trail[slot(measuredUs)];
        long delay = Math.min(FIELD, (nowUs - measuredUs) / 1_000 + 1);
        if ((entry & FIELD) == 0 || delay < (entry & FIELD)) {
            trail[slot(measuredUs)] = (entry & ~FIELD) | delay;
        }
    }

    /** Those measured by {@code nowUs}, which may lie before the newest if the lane is behind. */
    static RecentReports.Builder describe(long[] trail, boolean paced, long newestUs, long nowUs) {
        RecentReports.Builder reports = RecentReports.newBuilder();
        for (int age = LENGTH - 1; age >= 0; age--) {
            long measuredUs = newestUs - age * Pacer.US_PER_SECOND;
            long entry = trail[slot(measuredUs)];
            if (entry != 0 && measuredUs <= nowUs) {
                reports.addMeasuredAgoUs((int) Math.min(Integer.MAX_VALUE, nowUs - measuredUs))
                        .addDelayMs(delayMs(entry))
                        .addBandwidthKbps(paced ? 0 : kbps(entry))
                        .addLossPpm(lossPpm(entry));
            }
        }
        return reports;
    }

    static int kbps(long entry) {
        return (int) ((entry >>> (2 * FIELD_BITS)) & MAX_KBPS);
    }

    static int lossPpm(long entry) {
        return (int) ((entry >>> FIELD_BITS) & FIELD);
    }

    /** {@link AgentPort#LOST} also for a second in which nothing was measured. */
    static int delayMs(long entry) {
        return (int) (entry & FIELD) - 1;
    }

    /** The entry of so many seconds before the one in a slot. */
    static long before(long[] trail, int slot, int seconds) {
        return trail[(slot - seconds) & (LENGTH - 1)];
    }

    static int slot(long measuredUs) {
        return (int) Math.floorDiv(measuredUs, Pacer.US_PER_SECOND) & (LENGTH - 1);
    }
}
