package tv.tiercast.forwarder.plane;

/** The longest time that a stream has lately let pass between two datagrams. One thread feeds it, and any may ask. */
final class Pauses {
    /** For a stream that has not been seen for long enough. It is safe to multiply. */
    static final long UNKNOWN_US = 3_600_000_000L;

    /** The longest time between key frames, after which an encoder's pattern repeats. */
    private static final long LEARNING_US = 2_000_000;

    /** A gap this long is a stream that stopped. It is longer than a slide show's pictures are apart. */
    static final long OUTAGE_US = 5_000_000;

    /** A pause is remembered for between one and two of these. */
    private static final long WINDOW_US = 60_000_000;

    private boolean heard;
    private long lastUs;
    private long seenUs;
    private long windowEndsUs = WINDOW_US;
    private long inWindowUs;
    private long inLastWindowUs;
    private volatile long longestUs = UNKNOWN_US;

    /** A clock that steps forward shows one pause too many, which errs towards patience. */
    void onDatagram(long atUs) {
        long gapUs = heard && atUs - lastUs < OUTAGE_US ? Math.max(0, atUs - lastUs) : 0;
        heard = true;
        lastUs = atUs;
        seenUs += gapUs;
        if (seenUs >= windowEndsUs) {
            windowEndsUs = seenUs + WINDOW_US;
            inLastWindowUs = inWindowUs;
            inWindowUs = 0;
        }
        inWindowUs = Math.max(inWindowUs, gapUs);
        long nextUs = seenUs < LEARNING_US ? UNKNOWN_US : Math.max(inWindowUs, inLastWindowUs);
        if (nextUs != longestUs) {
            longestUs = nextUs;
        }
    }

    /** Datagrams have come unseen, so the time until the next is no pause. */
    void onSkipped() {
        heard = false;
    }

    long longestUs() {
        return longestUs;
    }
}
