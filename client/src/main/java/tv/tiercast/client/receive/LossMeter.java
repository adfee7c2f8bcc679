package tv.tiercast.client.receive;

import tv.tiercast.client.Measurement;

/**
 * Measures one group's rate and loss. RTP numbers its datagrams. Bare MPEG-TS only counts each PID's packets modulo 16,
 * and padding not at all, so there a long burst reads as a shorter one.
 */
final class LossMeter {
    static final int PACKETS_PER_DATAGRAM = 7;

    private long sinceMs;
    private long bytes;
    private long counted;
    private long lost;
    private long bursts;

    LossMeter(long nowMs) {
        sinceMs = nowMs;
    }

    /** Of one datagram: its bytes of stream, the packets that count towards loss, and those missing before them. */
    void count(int streamBytes, int packets, int missing) {
        bytes += streamBytes;
        counted += packets;
        lost += missing;
        bursts += missing > 0 ? 1 : 0;
    }

    /** What was seen since the last call. */
    Measurement take(long nowMs) {
        long lostDatagrams = (lost + PACKETS_PER_DATAGRAM - 1) / PACKETS_PER_DATAGRAM;
        Measurement seen = new Measurement(
                Measurement.UNKNOWN,
                (int) (bytes * 8 / Math.max(1, nowMs - sinceMs)),
                (int) (lost * 1_000_000 / Math.max(1, lost + counted)),
                bursts == 0 ? 0 : (int) Math.max(1, lostDatagrams / bursts));
        sinceMs = nowMs;
        bytes = 0;
        counted = 0;
        lost = 0;
        bursts = 0;
        return seen;
    }
}
