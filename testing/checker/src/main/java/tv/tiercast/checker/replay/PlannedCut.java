package tv.tiercast.checker.replay;

/**
 * A budget that was declared with a start.
 *
 * @param committedUs when it was answered; {@code NEVER_US} if it was not
 */
public record PlannedCut(long kbps, long sentUs, long committedUs, long startUs, long endUs) {
    /** The manual's time for fitting. */
    private static final long LEAD_US = 15_000_000;

    /** No site may keep to it sooner. */
    public long fitsFromUs() {
        return Math.max(sentUs, startUs - LEAD_US);
    }
}
