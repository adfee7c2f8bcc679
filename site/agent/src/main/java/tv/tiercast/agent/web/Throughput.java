package tv.tiercast.agent.web;

import tv.tiercast.agent.viewer.TierInUse;
import tv.tiercast.protocol.WireBytes;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.viewer.Report;

/**
 * A standard player's estimate of its throughput. Where segments are sent as they are made, it shows the stream's rate
 * and not the link's, so it can be read only beside that rate and the player's buffer.
 *
 * @param trackKbps the rate of the track that it fetches, which need not be its tier; not positive if unknown
 * @param bufferMs negative if unknown
 * @param stalled the buffer has run dry since the last report
 */
record Throughput(int kbps, long trackKbps, long bufferMs, boolean stalled, long ageMs) implements Cmcd.Finding {
    /** A throughput within these shares of the track's rate is what a paced stream shows on any link that carries it. */
    private static final double LEAST_PACED_SHARE = 0.8;

    private static final double MOST_PACED_SHARE = 1.05;

    /** The standard has players round their throughput to 100 kbit/s. */
    private static final int ROUNDING_KBPS = 50;

    /** A buffer in this range is at the live edge, where a narrow link would soon empty it. */
    private static final long LEAST_EDGE_BUFFER_MS = 500;

    private static final long MOST_EDGE_BUFFER_MS = 5_000;

    /** A player has had the time to switch up by then. Lowering it must still count as a failed try, which takes 15 s at most. */
    private static final long SWITCH_MS = 9_000;

    /** A tier costs more than its track's rate: it has packet headers, and in DASH the sound is a track of its own. */
    private static final double MOST_OVERHEAD = 1.005 + WireBytes.USUAL_PERCENT / 100;

    private static final int MOST_SOUND_KBPS = 400;

    /** As a report of what was received if the stream may be paced, and else of what the link could carry. */
    Report reportOn(TierInUse tier) {
        boolean starved = stalled || (bufferMs >= 0 && bufferMs < LEAST_EDGE_BUFFER_MS);
        boolean atEdge = bufferMs >= 0 && bufferMs <= MOST_EDGE_BUFFER_MS;
        // A player whose link is a little too narrow for its tier does not starve. It takes a lower track by itself.
        long streamKbps = trackKbps > 0 ? trackKbps : tier.kbps();
        boolean paced = !starved
                && kbps - ROUNDING_KBPS <= MOST_PACED_SHARE * streamKbps
                && (atEdge || kbps + (long) ROUNDING_KBPS >= LEAST_PACED_SHARE * streamKbps);
        Report.Builder report = Report.newBuilder();
        // One that keeps to a lower tier's track has failed its own, and will never show that by loss or by starving.
        int fetchedKbps = paced && trackKbps > 0 && tier.heldMs() >= SWITCH_MS ? lowerTierFetched(tier) : 0;
        if (fetchedKbps > 0) {
            return report.setBandwidthKbps(fetchedKbps).build();
        }
        return (paced ? report.setReceivedKbps(kbps) : report.setBandwidthKbps(kbps)).build();
    }

    /** The highest lower tier that the track may belong to; 0 if it may be the viewer's own tier's. */
    private int lowerTierFetched(TierInUse tier) {
        int named = 0;
        int guessed = 0;
        for (TierConfig step : tier.ladder()) {
            int stepKbps = step.getKbps();
            // Players round a track's rate either way.
            if (stepKbps <= tier.kbps()
                    && step.getTrackKbpsList().stream().anyMatch(rate -> Math.abs(rate - trackKbps) <= 1)) {
                named = stepKbps;
            }
            if (stepKbps < tier.kbps() && trackKbps <= stepKbps && (guessed == 0 || !isTooLowFor(stepKbps))) {
                guessed = stepKbps;
            }
        }
        if (named > 0 && namesOwnTrack(tier)) {
            return named < tier.kbps() ? named : 0;
        }
        return isTooLowFor(tier.kbps()) ? guessed : 0;
    }

    /** Otherwise a lower tier's track may well have the rate of the viewer's own. */
    private static boolean namesOwnTrack(TierInUse tier) {
        return tier.ladder().stream().anyMatch(step -> step.getKbps() == tier.kbps() && step.getTrackKbpsCount() > 0);
    }

    private boolean isTooLowFor(int tierKbps) {
        return trackKbps < tierKbps / MOST_OVERHEAD - MOST_SOUND_KBPS;
    }
}
