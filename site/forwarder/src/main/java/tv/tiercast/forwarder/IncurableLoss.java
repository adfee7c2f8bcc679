package tv.tiercast.forwarder;

/** The loss that a lower load has failed to cure. While it lasts, only a clearly greater one is worth another cut. */
final class IncurableLoss {
    /** It is forgotten after this long a pause, and four times as long each time that it has returned. */
    private static final long FIRST_PAUSE_US = 10_000_000;

    /** It is tried again after this long in any case, since congestion may have taken its place. */
    private static final long RETRY_US = 600_000_000;

    private double share;
    private long pauseUs;
    private long triedUs = Long.MIN_VALUE / 2;
    private long seenUs = Long.MIN_VALUE / 2;

    void onUncured(double lostShare, long nowUs) {
        boolean again = nowUs - triedUs < RETRY_US;
        share = again ? Math.max(share, lostShare) : lostShare;
        pauseUs = again ? Math.min(RETRY_US, 4 * pauseUs) : FIRST_PAUSE_US;
        triedUs = nowUs;
        seenUs = nowUs;
    }

    boolean lasts(long nowUs) {
        return nowUs - seenUs < pauseUs && nowUs - triedUs < RETRY_US;
    }

    /** While it lasts, a loss that is too slight or too brief to call for a cut shows that it has not ended. */
    void onSeen(double lostShare, long nowUs) {
        seenUs = SharedLoss.dwarfs(share, lostShare) ? seenUs : nowUs;
    }

    boolean explains(double lostShare, long nowUs) {
        double margin = Math.min(share + 0.005, 0.15 * (1 - share));
        boolean explains = lasts(nowUs) && lostShare <= share + margin;
        seenUs = explains ? nowUs : seenUs;
        return explains;
    }
}
