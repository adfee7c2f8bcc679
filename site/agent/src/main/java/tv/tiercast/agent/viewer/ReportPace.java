package tv.tiercast.agent.viewer;

/** How far apart a web player's undated reports come. */
public final class ReportPace {
    /** A report that is dated from the one before it must still leave most of the link filter's window. */
    private static final long SELDOM_MS = 1_500;

    private long lastMs = Long.MIN_VALUE / 2;
    private boolean seldom;

    public void onReport(long nowMs) {
        seldom = nowMs - lastMs > SELDOM_MS;
        lastMs = nowMs;
    }

    /** It has sent a dated report, so it needs no new connections. */
    public void onDatedReport() {
        seldom = false;
    }

    /** True after its first report too, when nothing is known. False for a player that sends none. */
    public boolean isSeldom() {
        return seldom;
    }
}
