package tv.tiercast.agent.link;

/**
 * Notices that the controllers' datagrams keep being lost on their way here, as they are on an overfull uplink that gives them
 * no priority. It counts gaps and not their lengths, so an outage counts once.
 */
final class ControlLoss {
    /** Of the last 32 datagrams. A loss of 5% all but never has so many follow a gap, and one of 40% mostly does. */
    private static final int MANY_GAPS = 12;

    private static final int SOME_GAPS = 3;

    /** The alarm can be sent only once the link works again, and somebody should then have time to see it. */
    private static final long SHOWN_MS = 600_000;

    private int gaps;
    private long shownUntilMs = Long.MIN_VALUE;

    /** @param skipped how many that were sent before it have not come; negative if it is itself one of those */
    void onDatagram(long skipped, long nowMs) {
        gaps = skipped < 0 ? gaps & (gaps - 1) : gaps << 1 | (skipped > 0 ? 1 : 0);
        if (Integer.bitCount(gaps) >= MANY_GAPS) {
            shownUntilMs = nowMs + SHOWN_MS;
        }
    }

    /** Whether several of the last 16 have followed a gap. A controller that is only slow leaves none. */
    boolean isUnderWay() {
        return Integer.bitCount(gaps & 0xFFFF) >= SOME_GAPS;
    }

    boolean hasBeenHeavy(long nowMs) {
        return nowMs < shownUntilMs;
    }
}
