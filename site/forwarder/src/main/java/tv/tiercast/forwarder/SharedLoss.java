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
        if (share - lowerShare <= share * SIGNIFICANT * Math.sqrt(2 / lostDatagrams()) || lowerKbps >= loadKbps) {
            return 0;
        }
        double offered = 1 / (1 - share);
        double lowerOffered = 1 / (1 - lowerShare);
        double kbps = lowerKbps - MARGIN * (lowerOffered - 1) * (loadKbps - lowerKbps) / (offered - lowerOffered);
        return kbps < LEAST_ROOM * loadKbps ? 0 : (long) kbps;
    }

    SharedLoss through(long kbps) {
        return new SharedLoss(window, share, shareByChannel, lostPackets, loadKbps, kbps);
    }

    private double lostDatagrams() {
        return (double) lostPackets / PacketReader.PACKETS_PER_DATAGRAM;
    }
}
