package tv.tiercast.lab.link;

import java.util.Arrays;
import java.util.SplittableRandom;
import tv.tiercast.client.LineProbe;
import tv.tiercast.client.Measurement;
import tv.tiercast.protocol.WireBytes;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;

/**
 * The client's own {@link LineProbe} behind a model of the lines on which it was tried with real packets: a token bucket with
 * a queue that holds a train, and a receiver that may get its datagrams in clumps, and wakes a little late.
 */
public final class ProbedLine {
    private static final int DATAGRAM_BYTES = Datagrams.MAX_BYTES + WireBytes.IP_AND_UDP + WireBytes.ETHERNET;
    private static final int BUCKET_BYTES = 3_000;

    /** The stream may just have taken one datagram's worth from the bucket. */
    private static final int STREAM_DATAGRAM_BYTES = 1_382;

    /** As many as the history's bounds speak for. */
    private static final int REPORTS_KEPT = 6;

    private static final long CLUMP_US = 1_000;
    private static final long LATEST_WAKE_US = 100;

    private final LineProbe probe = new LineProbe();
    private final SplittableRandom random;
    /** What its last reports have said that the line carries, or {@link Measurement#UNKNOWN}. */
    private final int[] statedKbps = new int[REPORTS_KEPT];

    private int reports;
    private int asked;

    public ProbedLine(SplittableRandom random) {
        this.random = random;
    }

    public void onAssignment(int kbps, Reason reason) {
        probe.onAssignment(kbps, reason);
    }

    /** The length of the train that is under way. */
    public int asked() {
        return asked;
    }

    /** What the client reports of a second in which its line had this rate. */
    public Measurement report(Measurement seen, int lineKbps) {
        long startUs = random.nextLong(CLUMP_US);
        long tokens = (long) BUCKET_BYTES - random.nextInt(STREAM_DATAGRAM_BYTES);
        long readUs = 0;
        for (long sent = 1; sent <= asked && lineKbps > 0; sent++) {
            long passedUs = startUs + Math.max(0, sent * DATAGRAM_BYTES - tokens) * 8_000 / lineKbps;
            long deliveredUs = (passedUs / CLUMP_US + 1) * CLUMP_US;
            readUs = deliveredUs > readUs ? deliveredUs + random.nextLong(LATEST_WAKE_US) : readUs;
            probe.onDatagram(readUs);
        }
        Measurement whole = probe.complete(seen);
        asked = probe.nextTrain(seen);
        statedKbps[reports++ % REPORTS_KEPT] = whole.bandwidthKbps();
        return whole;
    }

    /** The least capacity that its last reports have stated; 0 if none has. */
    public int leastKbps() {
        return Arrays.stream(statedKbps).filter(kbps -> kbps > 0).min().orElse(0);
    }
}
