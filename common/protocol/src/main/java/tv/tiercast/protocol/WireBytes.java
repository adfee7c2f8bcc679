package tv.tiercast.protocol;

/** What a datagram takes of a link beside its payload. Tiers, budgets, readings and counters all include it. */
public final class WireBytes {
    /** The header and checksum of a frame, its preamble, and the gap after it. */
    public static final int ETHERNET = 14 + 4 + 8 + 12;

    public static final int IP_AND_UDP = 20 + 8;

    private static final int RTP = 12;
    private static final int USUAL_PAYLOAD = 1_316;

    /** What RTP on Ethernet adds to a stream, rounded up. */
    public static final double USUAL_PERCENT = Math.ceil(100.0 * (ETHERNET + IP_AND_UDP + RTP) / USUAL_PAYLOAD);

    private WireBytes() {}
}
