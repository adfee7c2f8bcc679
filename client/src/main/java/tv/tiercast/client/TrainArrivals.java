package tv.tiercast.client;

import tv.tiercast.protocol.WireBytes;
import tv.tiercast.protocol.datagram.Datagrams;

/**
 * When the datagrams of one train came. They left back to back, so the narrowest link on the way has spaced them out at its
 * own rate. A token bucket passes the first few at once, and a radio or a network card delivers several at a time, so
 * only the ends of such clumps are timed.
 */
final class TrainArrivals {
    static final int WIRE_BITS = Byte.SIZE * (Datagrams.MAX_BYTES + WireBytes.IP_AND_UDP + WireBytes.ETHERNET);

    static final int LEAST_CLUMPS = 4;

    /** A shorter gap may be only the time that it takes to send a datagram. This is the gap at 46 Mbit/s. */
    private static final long LEAST_GAP_US = 100;

    /** The first clump may have been gathered for this long. */
    private static final long LONGEST_CLUMP_US = 4_000;

    private final long[] clumpEndUs = new long[Datagrams.LONGEST_TRAIN];
    private final int[] cameByClumpEnd = new int[Datagrams.LONGEST_TRAIN];
    private int clumps;
    private int came;

    void clear() {
        clumps = 0;
        came = 0;
    }

    void add(long arrivedUs) {
        if (came == Datagrams.LONGEST_TRAIN) {
            return;
        }
        if (clumps == 0 || arrivedUs - clumpEndUs[clumps - 1] >= LEAST_GAP_US) {
            clumps++;
        }
        clumpEndUs[clumps - 1] = arrivedUs;
        cameByClumpEnd[clumps - 1] = ++came;
    }

    int count() {
        return came;
    }

    int clumps() {
        return clumps;
    }

    /** For how long the train stood in a queue, and so the most that it delayed the picture. */
    long queuedUs() {
        return clumps == 0 ? 0 : clumpEndUs[clumps - 1] - clumpEndUs[0];
    }

    /** How many came before the first gap. */
    int firstClump() {
        return cameByClumpEnd[0];
    }

    /** For a train that came too quickly to be timed: the least rate that explains it, if a bucket passed so many at once. */
    int leastKbps(int bucket) {
        return (int) (Math.max(0L, came - bucket) * WIRE_BITS * 1_000 / (queuedUs() + LONGEST_CLUMP_US));
    }

    /**
     * The link's rate, or {@link Measurement#UNKNOWN} if nothing spaced the train out. What was left in a bucket shortens the
     * first gap, and the last clump may not be full, so both are left out.
     */
    int kbps() {
        if (clumps < LEAST_CLUMPS) {
            return Measurement.UNKNOWN;
        }
        int last = clumps - 2;
        long bits = (long) (cameByClumpEnd[last] - cameByClumpEnd[1]) * WIRE_BITS;
        return (int) (bits * 1_000 / (clumpEndUs[last] - clumpEndUs[1]));
    }
}
