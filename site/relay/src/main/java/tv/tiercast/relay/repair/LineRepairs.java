package tv.tiercast.relay.repair;

/** What the repairs of all of one line's streams take of it. Any thread may use it. */
public final class LineRepairs {
    private volatile boolean speaksRtcp;
    private long second;
    private long bytes;
    private long lastBytes;

    /** Copies of a line's datagrams are kept only once it has sent RTCP. */
    public void onRtcp() {
        speaksRtcp = true;
    }

    public boolean speaksRtcp() {
        return speaksRtcp;
    }

    synchronized void onSent(int datagramBytes, long nowMs) {
        turnTo(nowMs);
        bytes += datagramBytes;
    }

    /** In the last whole second. */
    synchronized int kbps(long nowMs) {
        turnTo(nowMs);
        return (int) (lastBytes * 8 / 1_000);
    }

    private void turnTo(long nowMs) {
        long present = Math.floorDiv(nowMs, 1_000);
        if (present > second || second == 0) {
            lastBytes = present == second + 1 ? bytes : 0;
            bytes = 0;
            second = present;
        }
    }
}
