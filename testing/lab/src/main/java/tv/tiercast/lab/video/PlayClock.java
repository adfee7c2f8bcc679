package tv.tiercast.lab.video;

/**
 * How far the head-end has played. After a stall it catches up gently, since all that it owes would overflow an uplink's
 * queue at once, and damage pictures that Tiercast delivers well.
 */
final class PlayClock {
    private static final long LONGEST_STEP_US = Shaper.QUEUE_MS * 1_000L / 2;

    /** It gains one part in this many, which is less than a link has to spare. */
    private static final int GAIN_DIVISOR = 8;

    private long readUs;
    private long playedUs;

    /** Both times count from the head-end's start. */
    long advanceTo(long nowUs) {
        long passedUs = nowUs - readUs;
        readUs = nowUs;
        playedUs = Math.min(nowUs, playedUs + Math.min(LONGEST_STEP_US, passedUs + passedUs / GAIN_DIVISOR));
        return playedUs;
    }
}
