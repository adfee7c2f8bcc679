package tv.tiercast.core.link;

import tv.tiercast.protocol.ledger.Reason;

/**
 * One viewer's recent reports and hold-downs, as docs/damping.md describes. The agent keeps one for each viewer, feeds
 * it reports and moves, and reads it through its site's {@link LinkSurvey}. It allocates nothing. Times are site time.
 */
public final class LinkFilter extends ReportWindow {
    /** For a rate that a report leaves out. */
    public static final int ABSENT = -1;

    /** No state rests on a report older than this. */
    public static final long WINDOW_MS = MAX_AGE_MS;

    /** A steady link must carry this many times a tier's rate for a move up to it. */
    public static final double HEADROOM = 1.15;

    /** A link that swings needs more headroom, in proportion, up to this many times. */
    private static final double MAX_SWING = 1.15;

    /** The headroom when the window holds only one or two reports. */
    private static final double THIN_HEADROOM = 2;

    /** A report below this share of the window's best is a blip, which a join or channel change overlooks. */
    private static final double BLIP_SHARE = 0.25;

    /**
     * An outage lowers a viewer only in one second out of so many. Short ones are then mostly sat out, and long ones
     * followed, without remembering how long they have lasted.
     */
    private static final int PATIENCE_S = 20;

    private static final long HOLD_MS = 12_000;
    private static final int MAX_STRIKES = 6;

    /** After a move down for loss, how long any loss at all keeps the viewer there. */
    private static final long LOSSY_HOLD_MS = 200_000;

    private static final int MAX_LOSS_STRIKES = 3;

    /** A move down this soon after a move up is a failed try, and a strike. */
    private static final long TRY_MS = 15_000;

    /** A paced viewer tries one tier at a time for this long after a hold-down, and its goal at once otherwise. */
    private static final long CAUTION_MS = 300_000;

    private static final int OVERFLOW_LOSS_PPM = 20_000;
    private static final int HEAVY_LOSS_PPM = 4_000;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    // All that is remembered beyond the window is about moves.
    private long droppedMs = LONG_AGO;
    private long raisedMs = LONG_AGO;
    private int tierKbps;
    private int failedKbps;
    private int yieldedKbps;
    private byte strikes;
    private byte lossStrikes;
    private boolean droppedForLoss;
    private boolean raisedForLink;

    /**
     * Takes a report, unless it is from the future, too old to use, no newer than one already taken, or has no rate.
     *
     * @param bandwidthKbps what the link could carry, or {@link #ABSENT}
     * @param receivedKbps what it did carry, or {@link #ABSENT}
     * @param burstPackets mean packets per loss burst; 0 if unknown
     * @return whether it was taken
     */
    public boolean report(
            long measuredMs, long nowMs, int bandwidthKbps, int receivedKbps, int lossPpm, int burstPackets) {
        if (measuredMs > nowMs || measuredMs < nowMs - MAX_AGE_MS || (bandwidthKbps < 0 && receivedKbps < 0)) {
            return false;
        }
        // What a stream loses by not fitting its link says nothing about how a lower tier would fare.
        int eventsPpm = Math.min(1_000_000, Math.max(0, lossPpm)) / Math.max(1, burstPackets);
        if (bandwidthKbps >= 0) {
            return add(measuredMs, CAPACITY, bandwidthKbps, bandwidthKbps < tierKbps ? 0 : eventsPpm);
        }
        boolean overflow = receivedKbps < tierKbps && (lossPpm >= OVERFLOW_LOSS_PPM || receivedKbps < tierKbps / 2);
        return add(measuredMs, overflow ? OVERFLOW : 0, receivedKbps, overflow ? 0 : eventsPpm);
    }

    /** Call for every change of the viewer's place that is installed, joins and channel changes too. 0 is no tier. */
    public void moved(int fromKbps, int toKbps, Reason reason, long nowMs) {
        tierKbps = toKbps;
        boolean forLink = reason == Reason.OWN_LINK || reason == Reason.LOSS;
        if (toKbps >= fromKbps) {
            raisedMs = toKbps > fromKbps && reason != Reason.REQUESTED ? nowMs : raisedMs;
        } else if (reason == Reason.BUDGET || reason == Reason.PRIORITY) {
            yieldedKbps = Math.max(yieldedKbps, fromKbps);
        } else if (forLink) {
            dropped(fromKbps, reason == Reason.LOSS, nowMs);
            yieldedKbps = 0;
        } else if (reason == Reason.CONSOLIDATION && raisedForLink) {
            // Slight loss can make a higher tier the cheapest at goal, and comes and goes.
            dropped(fromKbps, true, nowMs);
        }
        raisedForLink = forLink && toKbps > fromKbps;
    }

    private void dropped(int fromKbps, boolean forLoss, long nowMs) {
        if (raisedMs > droppedMs) {
            strikes = (byte) (nowMs - raisedMs < TRY_MS ? Math.min(MAX_STRIKES, strikes + 1) : 0);
            boolean again = forLoss && droppedForLoss && nowMs - raisedMs < LOSSY_HOLD_MS << MAX_LOSS_STRIKES;
            lossStrikes = (byte) (again ? Math.min(MAX_LOSS_STRIKES, lossStrikes + 1) : 0);
        }
        droppedMs = nowMs;
        droppedForLoss = forLoss;
        failedKbps = fromKbps;
    }

    /** When the oldest report behind a state made at {@code nowMs} was measured; {@code nowMs} if there is none. */
    public long oldestMeasurementMs(long nowMs) {
        return oldestMs(count(nowMs), nowMs);
    }

    /** {@code count} is the number of reports that are fresh at {@code nowMs}, here and below. */
    long oldestMs(int count, long nowMs) {
        return count == 0 ? nowMs : measuredMs(count - 1);
    }

    /** Reads fields from both ends of the object, which spans two cache lines or three. */
    long touch() {
        return measuredMs(0) + droppedMs + yieldedKbps;
    }

    /** Whether one of the newest {@code reports} shows loss that a narrow link of its own does not explain. */
    boolean showsLoss(int reports) {
        for (int i = 0; i < reports; i++) {
            if (lossPpm(i) >= LinkState.LEAST_LOSS_PPM || (has(i, OVERFLOW) && kbps(i) >= tierKbps * 0.75)) {
                return true;
            }
        }
        return false;
    }

    /** The state for a digest. With {@code upstream}, whatever the viewer loses is not its own link's doing. */
    int state(int[] ladderKbps, int presentKbps, boolean upstream, int count, long nowMs) {
        tierKbps = presentKbps;
        if (count == 0) {
            return LinkState.NONE;
        }
        if (!has(0, CAPACITY) && (upstream || !isEnough(count))) {
            return LinkState.of(snap(ladderKbps, presentKbps), 0);
        }
        if (!isEnough(count)) {
            return held(ladderKbps, leastKbps(count, 0) / THIN_HEADROOM, 0, 0, count, nowMs);
        }
        if (isStarved(count, ladderKbps[0], nowMs)) {
            return LinkState.of(snap(ladderKbps, mostKbps(count)), 0);
        }
        boolean onFormerTier = measuredMs(0) < droppedMs + 1000;
        int lossPpm = upstream || onFormerTier ? 0 : leastLossPpm(count);
        if (lossPpm >= HEAVY_LOSS_PPM && raisedMs > droppedMs && nowMs - raisedMs < TRY_MS) {
            return LinkState.of(snap(ladderKbps, presentKbps - 1), 0, LinkState.LOSSY);
        }
        return has(0, CAPACITY)
                ? held(ladderKbps, sureKbps(count), lossPpm, 0, count, nowMs)
                : held(ladderKbps, trialKbps(ladderKbps, count, nowMs), lossPpm, LinkState.TRIAL, count, nowMs);
    }

    /** The state for a join or channel change. The viewer is placed anyway, so the best guess beats caution. */
    int stateForRequest(int[] ladderKbps, int presentKbps, long nowMs) {
        tierKbps = presentKbps;
        int count = count(nowMs);
        if (count == 0) {
            return LinkState.NONE;
        }
        int lossPpm = droppedForLoss ? leastLossPpm(count) : 0; // any other loss may be upstream
        return has(0, CAPACITY)
                ? held(ladderKbps, leastKbps(count, mostKbps(count) * BLIP_SHARE) / HEADROOM, lossPpm, 0, count, nowMs)
                : held(ladderKbps, trialKbps(ladderKbps, count, nowMs), lossPpm, LinkState.TRIAL, count, nowMs);
    }

    /** Whether every fresh report is below the present tier, and a move down would help. */
    private boolean isStarved(int count, int lowestTierKbps, long nowMs) {
        for (int i = 0; i < count; i++) {
            if (kbps(i) >= tierKbps || !has(i, CAPACITY | OVERFLOW)) {
                return false;
            }
        }
        int least = leastKbps(count, 0);
        boolean outage = least < lowestTierKbps && 2 * least <= mostKbps(count);
        return !outage || isSlow() || nowMs / 1000 % PATIENCE_S == 0;
    }

    /** What the link will surely carry. A tier that was given up for budget needs no allowance for swings. */
    private double sureKbps(int count) {
        double least = leastKbps(count, 0);
        double swing = Math.min(MAX_SWING, mostKbps(count) / Math.max(1, least));
        return Math.max(least / HEADROOM / Math.max(1, swing), Math.min(least / HEADROOM, yieldedKbps));
    }

    /** A paced stream cannot show spare capacity, so the viewer is offered a tier to try. */
    private int trialKbps(int[] ladderKbps, int count, long nowMs) {
        for (int i = 0; i < count; i++) {
            if (has(i, OVERFLOW)) {
                return tierKbps;
            }
        }
        if (nowMs - droppedMs > (HOLD_MS << strikes) + CAUTION_MS) {
            return Integer.MAX_VALUE;
        }
        int next = 0;
        while (next < ladderKbps.length - 1 && ladderKbps[next] <= tierKbps) {
            next++;
        }
        return Math.max(yieldedKbps, nowMs - raisedMs < HOLD_MS ? tierKbps : ladderKbps[next]);
    }

    /** A state whose ceiling is the offer, less what the hold-downs forbid, but never below the present tier. */
    private int held(int[] ladderKbps, double offerKbps, int lossPpm, int flagIfUp, int count, long nowMs) {
        long sinceDropMs = nowMs - droppedMs;
        long holdMs = HOLD_MS << strikes;
        boolean stillLossy = droppedForLoss
                && nowMs - Math.max(droppedMs, raisedMs) < LOSSY_HOLD_MS << lossStrikes
                && showsLoss(count);
        int offered = snap(ladderKbps, Math.max(tierKbps, offerKbps));
        int allowed = sinceDropMs < HOLD_MS || stillLossy ? tierKbps : sinceDropMs < holdMs ? failedKbps - 1 : offered;
        int ceiling = allowed >= offered
                ? offered
                : Math.min(offered, snap(ladderKbps, Math.max(tierKbps, Math.max(allowed, yieldedKbps))));
        boolean unproven = has(0, CAPACITY) && mostKbps(count) < ceiling && ceiling > ladderKbps[0];
        int flags = (ceiling < offered ? LinkState.HELD_DOWN : 0) | (unproven ? LinkState.UNPROVEN : 0);
        return LinkState.of(ceiling, lossPpm, ceiling > tierKbps ? flags | flagIfUp : flags);
    }

    /** The highest tier at or below a rate, or the lowest. */
    private static int snap(int[] ladderKbps, double kbps) {
        int tier = ladderKbps.length - 1;
        while (tier > 0 && ladderKbps[tier] > kbps) {
            tier--;
        }
        return ladderKbps[tier];
    }
}
