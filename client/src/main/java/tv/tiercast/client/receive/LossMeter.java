package tv.tiercast.client.receive;

import static tv.tiercast.protocol.ts.PacketReader.PACKETS_PER_DATAGRAM;

import tv.tiercast.client.Measurement;
import tv.tiercast.client.RecentLoss;
import tv.tiercast.protocol.ts.PacketReader;

/** Measures one group's rate and loss. */
final class LossMeter implements PacketReader.Meter {
    private long sinceMs;
    private long bytes;
    private long counted;
    private long lost;
    private long bursts;
    private long repaired;
    private final RecentLoss recent = new RecentLoss();

    LossMeter(long nowMs) {
        sinceMs = nowMs;
    }

    /** A swap may wait for a key frame. Counting that time would make an overflowing line look narrower than it is. */
    void onFirstDatagram(long nowMs) {
        sinceMs = nowMs;
    }

    @Override
    public void count(int streamBytes, int packets, int missing) {
        bytes += streamBytes;
        counted += packets;
        lost += missing;
        bursts += missing > 0 ? 1 : 0;
    }

    /** A datagram has come again, in time. */
    void onRepair() {
        repaired += PACKETS_PER_DATAGRAM;
    }

    /** Up to the last {@link #take}. */
    RecentLoss.Figures recent(long nowMs) {
        return recent.figures(nowMs);
    }

    /** What was seen since the last call. */
    Measurement take(long nowMs) {
        long lostDatagrams = (lost + PACKETS_PER_DATAGRAM - 1) / PACKETS_PER_DATAGRAM;
        recent.add(lost + counted, lost + repaired, lost, nowMs);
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
        repaired = 0;
        return seen;
    }
}
