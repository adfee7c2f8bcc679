package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import tv.tiercast.forwarder.CongestionGauge.Window;
import tv.tiercast.protocol.ts.PacketReader;

/**
 * What several channels have lost together in one window.
 *
 * @param share of the packets, without those of the channel that lost most
 * @param throughKbps what the link has carried of the site's groups
 */
record SharedLoss(
        Window window, double share, Int2DoubleMap shareByChannel, long lostPackets, long loadKbps, long throughKbps) {
    /** With fewer lost datagrams, chance could pass for a cure. */
    private static final int TELLING = 30;

    private static final int PLENTY = 500;

    /** A fall in the loss must be so many standard deviations. */
    private static final double SIGNIFICANT = 3;

    private static final double WORST_TO_USUAL = 8;

    /** The forecast is rough, and falling short of the cure costs another second of picture. */
    private static final double MARGIN = 1.15;

    /** Other traffic that leaves TV less than this share of its load is not worth yielding to. */
    private static final double LEAST_ROOM = 0.05;

    /** The shortest in which the same loss would be sure to show again. */
    Window tellingWindow() {
        if (window == Window.LONG || lostDatagrams() < TELLING) {
            return Window.LONG;
        }
        return lostDatagrams() < PLENTY ? Window.SHORT : Window.EXPECTED;
    }

    /**
     * The load at which the loss would end, given what a lower one has lost; 0 if none is in sight. In a queue that TV shares with
     * other traffic, that traffic takes a part of each cut's room. What is offered for each byte that passes is then linear in
     * TV's load.
     */
    long curingLoadKbps(long lowerKbps, double lowerShare) {
        if (lowerShare >= share || lowerKbps >= loadKbps) {
            return 0;
        }
        double kbps = lowerKbps - MARGIN * excess(lowerShare) * queueKbps(lowerKbps, lowerShare);
        return kbps < LEAST_ROOM * loadKbps ? 0 : (long) kbps;
    }

    /** The rate of such a queue, given that a lower load has lost less. */
    double queueKbps(long lowerKbps, double lowerShare) {
        return (loadKbps - lowerKbps) / (excess(share) - excess(lowerShare));
    }

    /** The load at which the loss would end in a queue of that rate. */
    long roomKbps(double queueKbps) {
        return (long) (loadKbps - MARGIN * excess(share) * queueKbps);
    }

    /** The greatest fall from this share that could be chance. */
    double chance() {
        return share * SIGNIFICANT * Math.sqrt(2 / lostDatagrams());
    }

    /** Whether these are different losses. One is noticed at its worst, so even a quarter of that may be just its usual share. */
    static boolean dwarfs(double share, double lesserShare) {
        return share - lesserShare > Math.min((WORST_TO_USUAL - 1) * lesserShare, 0.15 * (1 - lesserShare));
    }

    SharedLoss through(long kbps) {
        return new SharedLoss(window, share, shareByChannel, lostPackets, loadKbps, kbps);
    }

    /** What is dropped for each byte that passes. */
    private static double excess(double share) {
        return share / (1 - share);
    }

    private double lostDatagrams() {
        return (double) lostPackets / PacketReader.PACKETS_PER_DATAGRAM;
    }
}
