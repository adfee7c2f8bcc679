package tv.tiercast.client;

/**
 * What a viewer saw of its own link during the last second.
 *
 * @param bandwidthKbps what the link could carry, or {@link #UNKNOWN}
 * @param receivedKbps what it did carry, or {@link #UNKNOWN}
 * @param lossPpm packets lost after repair, per million
 * @param burstPackets mean packets per loss burst, or 0 if unknown
 * @param recent of a stream that can be repaired. It is shown to operators, and decides nothing.
 */
public record Measurement(
        int bandwidthKbps, int receivedKbps, int lossPpm, int burstPackets, RecentLoss.Figures recent) {
    public static final int UNKNOWN = -1;

    /** Only a sign of life. */
    public static final Measurement NOTHING = new Measurement(UNKNOWN, UNKNOWN, 0, 0);

    public Measurement {
        if (bandwidthKbps < UNKNOWN || receivedKbps < UNKNOWN || burstPackets < 0) {
            throw new IllegalArgumentException("a rate or a burst length cannot be negative");
        }
        if (lossPpm < 0 || lossPpm > 1_000_000) {
            throw new IllegalArgumentException("a loss of " + lossPpm + " ppm is not from 0 to 1,000,000");
        }
    }

    public Measurement(int bandwidthKbps, int receivedKbps, int lossPpm, int burstPackets) {
        this(bandwidthKbps, receivedKbps, lossPpm, burstPackets, RecentLoss.Figures.NONE);
    }

    public Measurement with(RecentLoss.Figures figures) {
        return new Measurement(bandwidthKbps, receivedKbps, lossPpm, burstPackets, figures);
    }

    public static Measurement ofBandwidth(int kbps) {
        return new Measurement(kbps, UNKNOWN, 0, 0);
    }
}
