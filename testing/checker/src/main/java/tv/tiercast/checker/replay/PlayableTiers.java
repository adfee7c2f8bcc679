package tv.tiercast.checker.replay;

import java.util.Arrays;

/** What one device can play of one channel, by rising rate, and how each tier scores. */
public final class PlayableTiers {
    public static final PlayableTiers NOTHING = new PlayableTiers(new int[0], new double[0], 1);

    /** Two programs may disagree about the last digits of a score. */
    public static final double SCORE_TOLERANCE = 1e-6;

    private static final double PAYLOAD_BITS = 10_528;

    private final int[] kbps;
    private final double[] scores;
    private final double lossEventsConstant;

    PlayableTiers(int[] kbps, double[] scores, double lossEventsConstant) {
        this.kbps = kbps;
        this.scores = scores;
        this.lossEventsConstant = lossEventsConstant;
    }

    public int tiers() {
        return kbps.length;
    }

    public int kbps(int tier) {
        return kbps[tier];
    }

    /** 0 if nothing is playable. */
    public int lowestKbps() {
        return kbps.length == 0 ? 0 : kbps[0];
    }

    /** The cheapest tier with this score, or else the dearest; 0 if nothing is playable. */
    int cheapestKbps(double score) {
        int tier = 0;
        while (tier < kbps.length - 1 && scores[tier] < score) {
            tier++;
        }
        return kbps.length == 0 ? 0 : kbps[tier];
    }

    /**
     * Whether a move between these rates is one down. A dearer tier in an older codec may score lower, so the scores decide. The
     * rates do where those are equal, or where the first tier has been withdrawn.
     */
    public boolean lowers(int fromKbps, int toKbps) {
        double gain = offers(fromKbps) ? score(toKbps, 0) - score(fromKbps, 0) : 0;
        return Math.abs(gain) > SCORE_TOLERANCE ? gain < 0 : toKbps < fromKbps;
    }

    public boolean offers(int rateKbps) {
        return Arrays.binarySearch(kbps, rateKbps) >= 0;
    }

    /** 0 for the slate, and for any other rate that is not on the menu. */
    public double score(int rateKbps, double lossPpm) {
        int tier = Arrays.binarySearch(kbps, rateKbps);
        double eventsPerSecond = lossPpm / 1e6 * rateKbps * 1_000 / PAYLOAD_BITS;
        return tier < 0 ? 0 : 1 + (scores[tier] - 1) / (1 + eventsPerSecond / lossEventsConstant);
    }
}
