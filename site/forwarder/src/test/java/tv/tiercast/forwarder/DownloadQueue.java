package tv.tiercast.forwarder;

import java.util.Arrays;
import java.util.SplittableRandom;

/** A queue that drops at its tail, which TV shares with TCP downloads. Each grows by a packet a round trip, until it loses one. */
final class DownloadQueue {
    private static final double PACKET_KBIT = 12;
    private static final double STEP_S = 0.002;
    private static final int STEPS_A_TICK = 50;
    private static final double QUEUE_S = 0.03;

    private final double linkKbps;
    private final double roundTripS;
    private final double[] windowsKbit;
    private final double[] backOffInS;
    private final SplittableRandom random;
    private double queuedKbit;

    DownloadQueue(double linkKbps, int downloads, int roundTripMs, long seed) {
        this.linkKbps = linkKbps;
        roundTripS = roundTripMs / 1_000.0;
        windowsKbit = new double[downloads];
        backOffInS = new double[downloads];
        random = new SplittableRandom(seed);
        Arrays.fill(windowsKbit, 10 * PACKET_KBIT);
    }

    /** Runs for a tick, and returns the share that it dropped. */
    double carry(long tvKbps) {
        double shares = 0;
        for (int step = 0; step < STEPS_A_TICK; step++) {
            double delayS = roundTripS + queuedKbit / linkKbps;
            double offeredKbit = (tvKbps + Arrays.stream(windowsKbit).sum() / delayS) * STEP_S;
            queuedKbit = Math.max(0, queuedKbit + offeredKbit - linkKbps * STEP_S);
            double droppedKbit = Math.max(0, queuedKbit - linkKbps * QUEUE_S);
            queuedKbit -= droppedKbit;
            shares += droppedKbit / offeredKbit;
            for (int each = 0; each < windowsKbit.length; each++) {
                advance(each, droppedKbit / offeredKbit, delayS);
            }
        }
        return shares / STEPS_A_TICK;
    }

    private void advance(int download, double lostShare, double delayS) {
        windowsKbit[download] += PACKET_KBIT * STEP_S / delayS;
        if (backOffInS[download] > 0) {
            backOffInS[download] -= STEP_S;
            windowsKbit[download] *= backOffInS[download] > 0 ? 1 : 0.7;
        } else if (random.nextDouble() < lostShare * windowsKbit[download] / PACKET_KBIT * STEP_S / delayS) {
            backOffInS[download] = delayS;
        }
    }
}
