package tv.tiercast.lab.link;

/**
 * One viewer's true last mile: a place on a shared tape, and a level. It never changes, so it can be read for any
 * second, in any order. Seconds count from the start of measuring and may be negative.
 */
public final class ViewerLink {
    private final Tape tape;
    private final int offsetS;
    private final float level;

    ViewerLink(Tape tape, int offsetS, float level) {
        this.tape = tape;
        this.offsetS = offsetS;
        this.level = level;
    }

    public int bandwidthKbps(int second) {
        return (int) (tape.kbps(offsetS + second) * (double) level);
    }

    /** Packets per million lost after repair, from a stream that fits the link. */
    public int lossPpm(int second) {
        return tape.lossPpm(offsetS + second);
    }

    /** Mean packets per burst of loss. */
    public int burstPackets() {
        return tape.burstPackets();
    }

    public int medianKbps() {
        return (int) (tape.medianKbps() * (double) level);
    }

    /** The loss seen on a tier: the link's own, and all that does not fit. */
    public static int lossOnTierPpm(int tierKbps, int bandwidthKbps, int lossPpm) {
        if (tierKbps <= bandwidthKbps) {
            return lossPpm;
        }
        return 1_000_000 - (int) ((1_000_000L - lossPpm) * bandwidthKbps / tierKbps);
    }
}
