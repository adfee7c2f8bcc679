package tv.tiercast.relay.phone;

import tv.tiercast.client.Measurement;

/**
 * Measures a phone's link: the bytes that its connections have had acknowledged, over the time for which they had any
 * on their way. That needs writes in bursts, since a steady trickle keeps a connection busy on any link.
 */
public final class TcpGauge {
    /** Less, such as a playlist, shows only the round trip. */
    private static final int LEAST_BYTES = 8_192;

    /** The kernel counts busy time in ticks of up to this long. */
    private static final long LEAST_BUSY_US = 4_000;

    /** After a pause of the process, what has been gathered may be too old to report. */
    private static final long LONGEST_PERIOD_MS = 1_500;

    private long bytes;
    private long busyUs;
    private long takenMs;

    TcpGauge(long nowMs) {
        takenMs = nowMs;
    }

    /**
     * Any thread may call it.
     *
     * @param spentUs without the time for which the player would take no more
     * @param roundTripUs the part of that which a link of any rate would have needed
     */
    public synchronized void add(long acknowledgedBytes, long spentUs, long roundTripUs) {
        bytes += acknowledgedBytes;
        busyUs += Math.max(spentUs / 4, spentUs - roundTripUs);
    }

    /**
     * What has been seen since the last call. Late acknowledgements make a link that is mostly idle look slower than it is,
     * so such a link is never said to be too slow for the viewer's tier.
     */
    synchronized Measurement take(int tierKbps, long nowMs) {
        long periodMs = Math.max(1, nowMs - takenMs);
        long periodUs = 1_000 * periodMs;
        int kbps = (int) Math.min(Integer.MAX_VALUE, bytes * 8_000 / Math.max(LEAST_BUSY_US, busyUs));
        boolean telling = 2 * busyUs >= periodUs || (bytes >= LEAST_BYTES && kbps >= tierKbps);
        takenMs = nowMs;
        bytes = 0;
        busyUs = 0;
        return telling && periodMs <= LONGEST_PERIOD_MS ? Measurement.ofBandwidth(kbps) : Measurement.NOTHING;
    }
}
