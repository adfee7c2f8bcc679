package tv.tiercast.core.link;

import tv.tiercast.protocol.ledger.Reason;

/**
 * One viewer's recent reports and hold-downs, as docs/damping.md describes. The agent keeps one for each viewer, feeds
 * it reports and moves, and reads it through its site's {@link LinkSurvey}. It allocates nothing. Times are site time.
 */
public final class LinkFilter extends LossWindow {
    /** For a rate that a report leaves out. */
    public static final int ABSENT = -1;

    /** No state rests on a report older than this. */
    public static final long WINDOW_MS = MAX_AGE_MS;

    /** Surveyed further ahead, a viewer that reports every second is at times left with a lone report. */
    public static final long HARMLESS_AHEAD_MS = 1_400;

    /** A viewer that has had no fresh report for this long has {@link LinkState#LAPSED lapsed}. */
    public static final int LAPSE_MS = 15_000;

    /** Reports that are too few to measure a viewer put that off, for this long after it was last measured. */
    private static final int LONE_REPORTS_COUNT_MS = 45_000;

    /** A viewer must find its new agent and say Hello before a report counts there. */
    private static final int FIRST_REPORT_MS = 3_000;

    /** A steady link must carry this many times a tier's rate for a move up to it. */
    public static final double HEADROOM = 1.15;

    /** A link that swings needs more headroom, in proportion, up to this many times. */
    private static final double MAX_SWING = 1.15;

    /** The headroom when the window holds only one or two reports. */
    private static final double THIN_HEADROOM = 2;

    // Two reports agree if they differ by no more than this, and are about a second apart or more.
    private static final int AGREEMENT_KBPS = 100;
    private static final long AGREEMENT_MS = 900;

    /** A report below this share of the window's best is a blip, which a join or channel change overlooks. */
    private static final double BLIP_SHARE = 0.25;

    /** A report that is this many times every other is not believed. */
    private static final long INFLATED_TIMES = 8;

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

    /** For this long, the tier that a request was given counts as a try too, though its failure is no strike. */
    private static final long GUESS_MS = 5_000;

    /** A paced viewer tries one tier at a time for this long after a hold-down, and its goal at once otherwise. */
    private static final long CAUTION_MS = 300_000;

    /** In place of the rate that failed, after a move down that only undid a raise for loss. */
    private static final int NO_TIER = Integer.MAX_VALUE;

    private static final int HEAVY_LOSS_PPM = 4_000;
    private static final int MAX_SPARE_TWENTIETHS = 16;
    private static final int SAVED_LENGTH = 8;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final Column SILENT_MS = LAYOUT.add(Short.SIZE);
    private static final Column UNMEASURED_MS = LAYOUT.add(17);

    // The loss level in the newest state, and the one that the last move was made for, if that was up.
    private static final Column LOSS_LEVEL = LAYOUT.add(Byte.SIZE);
    private static final Column RAISED_FOR_LOSS_LEVEL = LAYOUT.add(Byte.SIZE);

    // All else that is remembered beyond the window is about moves.
    private static final Column STRIKES = LAYOUT.add(Byte.SIZE);
    private static final Column LOSS_STRIKES = LAYOUT.add(Byte.SIZE);
    private static final Column YIELDED_FOR_BUDGET = LAYOUT.add(1);
    private static final Column DROPPED_FOR_LOSS = LAYOUT.add(1);
    private static final Column DROPPED_ON_THIS_CHANNEL = LAYOUT.add(1);

    /** The last move was up. A move down for any other cause than the link ends the try, with no verdict. */
    private static final Column TRYING = LAYOUT.add(1);

    /** The last move was for a request. */
    private static final Column GUESSED = LAYOUT.add(1);

    /** The newest report shows loss that its line may have caused, even if that is put down to a narrow link and so not kept. */
    private static final Column LOSES_PACKETS = LAYOUT.add(1);

    private static final Column TIER_KBPS = LAYOUT.add(Integer.SIZE);

    /** What all the screens of its {@link SharedLine} held at the last survey; 0 on a line of its own. */
    private static final Column LINE_LOAD_KBPS = LAYOUT.add(Integer.SIZE);

    private static final Column FAILED_KBPS = LAYOUT.add(Integer.SIZE);

    /** The highest tier given up, since the last move down for the link, for any other cause. */
    private static final Column YIELDED_KBPS = LAYOUT.add(Integer.SIZE);
    /** If the last drop only undid a raise for loss, the loss level that the raise was made for; otherwise 0. */
    private static final Column UNDONE_LOSS_LEVEL = LAYOUT.add(Byte.SIZE);

    /** Its line's rate for raises at the last survey, or when it gave way if that was just now. */
    private static final Column LINE_RISE_KBPS = LAYOUT.add(Integer.SIZE);

    private static final int GAVE_WAY_MS = LAYOUT.addCells(1);
    private static final int DROPPED_MS = LAYOUT.addCells(1);
    private static final int RAISED_MS = LAYOUT.addCells(1);

    /** The length of its row. */
    public static final int CELLS = LAYOUT.cells();

    /** One with a row of its own. */
    public LinkFilter() {
        this(new long[CELLS], 0);
        begin();
    }

    /** A view of a row. */
    public LinkFilter(long[] cells, int at) {
        super(cells, at);
    }

    @Override
    public void begin() {
        super.begin();
        setCell(GAVE_WAY_MS, LONG_AGO);
        setCell(DROPPED_MS, LONG_AGO);
        setCell(RAISED_MS, LONG_AGO);
    }

    void setLineLoad(int kbps) {
        set(LINE_LOAD_KBPS, kbps);
    }

    /** Takes its line's rate for raises. For a while after it has given way, it goes by the rate of that time. */
    int lineKbpsForRaises(int presentKbps, long nowMs) {
        if (nowMs - cell(GAVE_WAY_MS) >= HOLD_MS) {
            set(LINE_RISE_KBPS, presentKbps);
        }
        return get(LINE_RISE_KBPS);
    }

    boolean losesPackets() {
        return is(LOSES_PACKETS);
    }

    /** When it was last lowered for its link. */
    long droppedMs() {
        return cell(DROPPED_MS);
    }

    private int tierKbps() {
        return get(TIER_KBPS);
    }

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
        int lostPpm = Math.min(1_000_000, Math.max(0, lossPpm));
        boolean taken = take(measuredMs, nowMs, bandwidthKbps, receivedKbps, lostPpm, burstPackets);
        set(LOSES_PACKETS, taken ? mayBeOverflow(bandwidthKbps, lostPpm) : is(LOSES_PACKETS));
        return taken;
    }

    /** A line as narrow as this report would drop all that is above its rate. Far less loss than that is the screen's own. */
    private boolean mayBeOverflow(int bandwidthKbps, int lostPpm) {
        long loadKbps = get(LINE_LOAD_KBPS);
        return lostPpm > 0 && (bandwidthKbps < 0 || 2 * loadKbps * lostPpm >= 1_000_000 * (loadKbps - bandwidthKbps));
    }

    private boolean take(
            long measuredMs, long nowMs, int bandwidthKbps, int receivedKbps, int lostPpm, int burstPackets) {
        if (bandwidthKbps >= 0) {
            // Loss on a link that it knows to be too narrow says nothing of a lower tier, nor of what is upstream.
            boolean narrow = bandwidthKbps < Math.max(tierKbps(), get(LINE_LOAD_KBPS));
            return add(measuredMs, nowMs, CAPACITY, bandwidthKbps, narrow ? 0 : lostPpm, burstPackets);
        }
        if (receivedKbps == 0) {
            return add(measuredMs, nowMs, 0, 0, 0, 0); // the stream has stopped, and no tier would mend that
        }
        // A low rate without loss is a quiet scene.
        boolean overflow = receivedKbps < tierKbps() && lostPpm >= OVERFLOW_LOSS_PPM;
        return add(measuredMs, nowMs, overflow ? OVERFLOW : 0, receivedKbps, lostPpm, burstPackets);
    }

    /** Call when the viewer has come to another channel, as well as {@link #moved}. */
    public void changedChannel() {
        set(DROPPED_ON_THIS_CHANNEL, false);
    }

    /** Call for every change of the viewer's place that is installed, joins and channel changes too. 0 is no tier. */
    public void moved(int fromKbps, int toKbps, Reason reason, long nowMs) {
        if (reason == Reason.REQUESTED && toKbps < tierKbps() && reportsCapacity()) {
            // The open groups may give a request less than the viewer held, which no hold-down has forbidden.
            set(YIELDED_KBPS, Math.max(get(YIELDED_KBPS), tierKbps()));
        }
        set(TIER_KBPS, toKbps);
        changedGroup(nowMs);
        set(GUESSED, reason == Reason.REQUESTED);
        boolean forLink = reason == Reason.OWN_LINK || reason == Reason.LOSS;
        if (reason != Reason.REQUESTED && toKbps > fromKbps) {
            setCell(RAISED_MS, nowMs);
            set(TRYING, true);
        }
        if (toKbps < fromKbps) {
            if (reason == Reason.SHARED_PORT) {
                setCell(GAVE_WAY_MS, nowMs);
            }
            // A screen that seldom reports would otherwise rise at each report, and give way in each silence.
            if (forLink || (reason == Reason.SHARED_PORT && get(LINE_LOAD_KBPS) > 0 && count(nowMs) == 0)) {
                dropped(fromKbps, reason == Reason.LOSS, nowMs);
            } else if (reason == Reason.CONSOLIDATION && get(LOSS_LEVEL) < get(RAISED_FOR_LOSS_LEVEL)) {
                // Slight loss can make a higher tier the cheapest at goal, and comes and goes. No tier has failed.
                set(TRYING, false);
                dropped(NO_TIER, true, nowMs);
                set(UNDONE_LOSS_LEVEL, get(RAISED_FOR_LOSS_LEVEL));
            } else if (reason != Reason.REQUESTED) {
                set(YIELDED_KBPS, Math.max(get(YIELDED_KBPS), fromKbps));
                set(YIELDED_FOR_BUDGET, is(YIELDED_FOR_BUDGET) || reason == Reason.BUDGET || reason == Reason.PRIORITY);
            }
            set(TRYING, false);
        }
        set(RAISED_FOR_LOSS_LEVEL, forLink && toKbps > fromKbps ? get(LOSS_LEVEL) : 0);
    }

    private void dropped(int fromKbps, boolean forLoss, long nowMs) {
        if (cell(RAISED_MS) > cell(DROPPED_MS)) {
            set(STRIKES, isTrying(nowMs) ? Math.min(MAX_STRIKES, get(STRIKES) + 1) : 0);
            boolean again =
                    forLoss && is(DROPPED_FOR_LOSS) && nowMs - cell(RAISED_MS) < LOSSY_HOLD_MS << MAX_LOSS_STRIKES;
            set(LOSS_STRIKES, again ? Math.min(MAX_LOSS_STRIKES, get(LOSS_STRIKES) + 1) : 0);
        }
        setCell(DROPPED_MS, nowMs);
        set(DROPPED_FOR_LOSS, forLoss);
        set(DROPPED_ON_THIS_CHANNEL, true);
        set(FAILED_KBPS, fromKbps);
        set(UNDONE_LOSS_LEVEL, 0);
        set(YIELDED_KBPS, 0);
        set(YIELDED_FOR_BUDGET, false);
    }

    /** What it remembers of moves, for {@link #restoreHolds} on another clock. Empty if the link was never tried. */
    public long[] saveHolds(long nowMs) {
        if (cell(DROPPED_MS) == LONG_AGO && !isTrying(nowMs)) {
            return new long[0];
        }
        return new long[] {
            cell(DROPPED_MS) == LONG_AGO ? -1 : nowMs - cell(DROPPED_MS),
            cell(RAISED_MS) == LONG_AGO ? -1 : nowMs - cell(RAISED_MS),
            get(FAILED_KBPS),
            get(YIELDED_KBPS),
            get(STRIKES),
            get(LOSS_STRIKES),
            get(RAISED_FOR_LOSS_LEVEL),
            (is(DROPPED_FOR_LOSS) ? 1 : 0)
                    | (is(DROPPED_ON_THIS_CHANNEL) ? 2 : 0)
                    | (is(TRYING) ? 4 : 0)
                    | (is(YIELDED_FOR_BUDGET) ? 8 : 0)
                    | (get(UNDONE_LOSS_LEVEL) << 4)
        };
    }

    /** Whether what {@link #saveHolds} gave has a move down in it. */
    public static boolean holdsDown(long[] saved) {
        return saved.length == SAVED_LENGTH && saved[0] >= 0;
    }

    /** Ignores an array that this version's {@link #saveHolds} did not fill. */
    public void restoreHolds(long[] saved, long nowMs) {
        if (saved.length != SAVED_LENGTH) {
            return;
        }
        setCell(DROPPED_MS, saved[0] < 0 ? LONG_AGO : nowMs - saved[0]);
        setCell(RAISED_MS, saved[1] < 0 ? LONG_AGO : nowMs - saved[1]);
        set(FAILED_KBPS, (int) saved[2]);
        set(YIELDED_KBPS, (int) saved[3]);
        set(STRIKES, (int) saved[4]);
        set(LOSS_STRIKES, (int) saved[5]);
        set(RAISED_FOR_LOSS_LEVEL, (int) saved[6]);
        set(LOSS_LEVEL, get(RAISED_FOR_LOSS_LEVEL));
        set(DROPPED_FOR_LOSS, (saved[7] & 1) != 0);
        set(DROPPED_ON_THIS_CHANNEL, (saved[7] & 2) != 0);
        set(TRYING, (saved[7] & 4) != 0);
        set(YIELDED_FOR_BUDGET, (saved[7] & 8) != 0);
        set(UNDONE_LOSS_LEVEL, (int) (saved[7] >> 4) & 0xFF);
    }

    /** For how long it has been silent while its site was surveyed; at most {@link #LAPSE_MS}. */
    public int silentMs() {
        return get(SILENT_MS);
    }

    public boolean hasFreshReport(long nowMs) {
        return count(nowMs) > 0;
    }

    /** Whether its newest report says what the link could carry. */
    public boolean reportsCapacity() {
        return has(0, CAPACITY);
    }

    /** Whether it is inherited from another agent, and may not yet have had the time to report to this one. */
    boolean isYetToBeHeard(long nowMs) {
        return !hasEverReported() && !isOnGuess(nowMs) && silentMs() < FIRST_REPORT_MS;
    }

    /** Goes on from another agent's count. */
    public void restoreSilence(int countedMs) {
        set(SILENT_MS, Math.max(0, Math.min(LAPSE_MS, countedMs)));
    }

    /** The state of a viewer that a survey must leave out. */
    public int unsurveyedState() {
        return get(SILENT_MS) < LAPSE_MS ? LinkState.NONE : LinkState.LAPSED;
    }

    /** Counts the time since the last survey as silence unless this state ends it, and returns the state to send. */
    int timeSilence(int state, int count, int elapsedMs) {
        boolean measured = LinkState.showsGoal(state) || (count > 0 && isEnough(count));
        set(UNMEASURED_MS, measured ? 0 : Math.min(LONE_REPORTS_COUNT_MS, get(UNMEASURED_MS) + elapsedMs));
        // A new agent needs several reports to learn that a viewer sends no more than these.
        boolean heard =
                measured || (count > 0 && get(SILENT_MS) < LAPSE_MS && get(UNMEASURED_MS) < LONE_REPORTS_COUNT_MS);
        set(SILENT_MS, heard ? 0 : Math.min(LAPSE_MS, get(SILENT_MS) + elapsedMs));
        return get(SILENT_MS) < LAPSE_MS ? state : LinkState.LAPSED;
    }

    private boolean isTrying(long nowMs) {
        return is(TRYING) && nowMs - cell(RAISED_MS) < TRY_MS;
    }

    /** When the oldest report behind a state made at {@code nowMs} was measured; {@code nowMs} if there is none. */
    public long oldestMeasurementMs(long nowMs) {
        return oldestMs(count(nowMs), nowMs);
    }

    /** {@code count} is the number of reports that are fresh at {@code nowMs}, here and below. */
    long oldestMs(int count, long nowMs) {
        return count == 0 ? nowMs : measuredMs(count - 1);
    }

    /** The state for a survey. Only {@code count} may be of a later time, since hold-downs run by {@code nowMs}. */
    int state(int[] ladderKbps, int presentKbps, int count, long nowMs) {
        set(TIER_KBPS, presentKbps);
        set(LINE_LOAD_KBPS, 0);
        int state = count == 0 ? LinkState.NONE : freshState(ladderKbps, count, nowMs);
        set(LOSS_LEVEL, LinkState.isFresh(state) ? LinkState.lossLevel(state) : get(LOSS_LEVEL));
        return state;
    }

    private int freshState(int[] ladderKbps, int count, long nowMs) {
        if ((!has(0, CAPACITY) && !isEnough(count)) || awaitsVerdict(count)) {
            return LinkState.of(keepOrRise(ladderKbps, 0), 0, LinkState.THIN);
        }
        if (!isEnough(count)) {
            // While the report that placed a newcomer is fresh, it is as good for a tier as it was for its request.
            boolean placedByThese = isOnGuess(nowMs) && measuredMs(count - 1) <= movedMs();
            double offerKbps =
                    placedByThese ? leastKbps(count, 0) / HEADROOM : corroborated(ladderKbps, offerKbps(count), count);
            return held(ladderKbps, offerKbps, allowedKbps(count, nowMs), 0, count) | (count == 1 ? LinkState.THIN : 0);
        }
        if (isStarved(count, ladderKbps[0], nowMs)) {
            return starvedState(ladderKbps, count);
        }
        // No trial is offered to a stream that overflows, so an overflow soon after a raise came with that raise.
        if (overflowsUpstream(isTrying(nowMs))) {
            return LinkState.of(snap(ladderKbps, Math.min(tierKbps() - 1, mostKbps(count))), 0);
        }
        if (hasSteppedDown(count, ladderKbps[0])) {
            return LinkState.of(snap(ladderKbps, mostKbps(2)), 0);
        }
        if (hasFailedItsTry(ladderKbps[0], nowMs)) {
            return LinkState.of(snap(ladderKbps, kbps(0)), 0);
        }
        boolean onFormerTier = measuredMs(0) < cell(DROPPED_MS) + 1000;
        int lossPpm = onFormerTier || overlooksLoss(count, nowMs) ? 0 : ownEventsPpm(count);
        if (lossPpm >= HEAVY_LOSS_PPM && isTrying(nowMs)) {
            return LinkState.of(snap(ladderKbps, tierKbps() - 1), 0, LinkState.LOSSY);
        }
        int allowed = allowedKbps(count, nowMs);
        if (!has(0, CAPACITY)) {
            return held(ladderKbps, trialKbps(ladderKbps, true, count, nowMs), allowed, lossPpm, count);
        }
        double offerKbps = offerKbps(count);
        int state = held(ladderKbps, corroborated(ladderKbps, offerKbps, count), allowed, lossPpm, count);
        // A lone report's one step is not the viewer's goal, so room must be kept for more.
        boolean isStep = count == 1 && snap(ladderKbps, Math.min(offerKbps, allowed)) > LinkState.ceilingKbps(state);
        return isStep ? state | LinkState.THIN : state;
    }

    /** The state for a join or channel change. The viewer is placed anyway, so the best guess beats caution. */
    int stateForRequest(int[] ladderKbps, int presentKbps, boolean sameChannel, long nowMs, long aheadMs) {
        set(TIER_KBPS, presentKbps);
        int count = count(nowMs + aheadMs);
        if (count == 0) {
            return LinkState.NONE;
        }
        set(SILENT_MS, 0);
        if (!sameChannel && isBelowTier(count)) {
            return starvedState(ladderKbps, count);
        }
        boolean lossHasLasted = is(DROPPED_FOR_LOSS) && !(sameChannel && overlooksLoss(count, nowMs));
        int lossPpm = lossHasLasted ? ownEventsPpm(count) : 0;
        double offerKbps =
                has(0, CAPACITY) ? bestGuessKbps(nowMs + aheadMs) : trialKbps(ladderKbps, sameChannel, count, nowMs);
        int allowed = sameChannel ? allowedKbps(count, nowMs) : allowedOnAnyChannelKbps(nowMs);
        return held(ladderKbps, offerKbps, allowed, lossPpm, count);
    }

    /**
     * The state from so many reports, with the most headroom that a survey asks. Its viewer must move anyway, so two are enough, and
     * one that shows twice the rate, or that a paced stream arrives whole.
     */
    int stateForRide(int[] ladderKbps, int count, long nowMs) {
        if (count == 0) {
            return LinkState.NONE;
        }
        return has(0, CAPACITY)
                ? LinkState.of(
                        rideKbps(count, count == 1 ? THIN_HEADROOM : HEADROOM * MAX_SWING, nowMs), ownEventsPpm(count))
                : LinkState.of(pacedRideKbps(ladderKbps, count, nowMs), 0, LinkState.TRIAL);
    }

    /** The most that a survey at {@code thenMs} would allow, if the reports to come are like the fresh ones, or else the last. */
    int mayShowKbps(int[] ladderKbps, long nowMs, long thenMs) {
        int count = Math.max(1, count(nowMs));
        return has(0, CAPACITY)
                ? rideKbps(count, HEADROOM * MAX_SWING, thenMs)
                : pacedRideKbps(ladderKbps, count, thenMs);
    }

    /** Whether the reports that are fresh now would raise it above its tier. */
    boolean outgrows(int[] ladderKbps, long nowMs) {
        int count = count(nowMs);
        return count > 1
                && has(0, CAPACITY)
                && snap(ladderKbps, rideKbps(count, count > 2 ? HEADROOM * MAX_SWING : THIN_HEADROOM, nowMs))
                        > Math.max(ladderKbps[0], tierKbps());
    }

    private int rideKbps(int count, double headroom, long nowMs) {
        return (int) Math.min(leastKbps(count, 0) / headroom, Math.max(allowedKbps(count, nowMs), get(YIELDED_KBPS)));
    }

    private int pacedRideKbps(int[] ladderKbps, int count, long nowMs) {
        return showsLoss(count)
                ? tierKbps()
                : Math.min(
                        trialKbps(ladderKbps, true, count, nowMs),
                        Math.max(allowedKbps(count, nowMs), get(YIELDED_KBPS)));
    }

    /** What the link probably carries, less headroom; 0 if no fresh report says. */
    int bestGuessKbps(long nowMs) {
        int count = count(nowMs);
        return count > 0 && has(0, CAPACITY) ? (int) (leastKbps(count, blipKbps(count)) / HEADROOM) : 0;
    }

    /** The most that reports of capacity support a move up to. */
    double offerKbps(int count) {
        return isEnough(count) ? sureKbps(count) : leastKbps(count, 0) / THIN_HEADROOM;
    }

    private boolean isBelowTier(int count) {
        for (int i = 0; i < count; i++) {
            if (kbps(i) >= tierKbps() || !(has(i, CAPACITY) || overflowsOwnLine(i))) {
                return false;
            }
        }
        return true;
    }

    /** This channel's lowest tier is no ground for a tier of the viewer's next channel. */
    private int starvedState(int[] ladderKbps, int count) {
        int mostKbps = mostKbps(count);
        return LinkState.of(snap(ladderKbps, mostKbps), 0, mostKbps < ladderKbps[0] ? LinkState.UNPROVEN : 0);
    }

    /** Whether every fresh report is below the present tier, and a move down would help. */
    private boolean isStarved(int count, int lowestTierKbps, long nowMs) {
        return isBelowTier(count) && !sitsOutOutage(count, lowestTierKbps, nowMs);
    }

    /** Whether the reports are of an erratic outage, and this is not the second in which one is followed. */
    boolean sitsOutOutage(int count, int lowestTierKbps, long nowMs) {
        int least = leastKbps(count, 0);
        boolean outage = least < lowestTierKbps && 2 * least <= mostKbps(count);
        return outage && !isSlow() && nowMs / 1000 % PATIENCE_S != 0;
    }

    /** Whether the newest two reports agree on a rate below the present tier. In a passing fade they seldom do. */
    private boolean hasSteppedDown(int count, int lowestTierKbps) {
        return newestTwoAgree(count, lowestTierKbps) && isSurelyBelowTier(2);
    }

    private boolean newestTwoAgree(int count, int lowestTierKbps) {
        return count > 2
                && measuredMs(0) - measuredMs(1) >= AGREEMENT_MS
                && leastKbps(2, 0) >= Math.max(lowestTierKbps, mostKbps(2) - AGREEMENT_KBPS);
    }

    /** The most that still gets through to it on a shared line. Older reports cease to count just when they would on its own. */
    int throughKbps(int lowestTierKbps, long nowMs) {
        int count = count(nowMs);
        boolean steppedDown = has(0, CAPACITY)
                ? losesPackets() && has(1, CAPACITY) && newestTwoAgree(count, lowestTierKbps)
                : hasSteppedDown(count, lowestTierKbps);
        return mostKbps(steppedDown ? 2 : count);
    }

    /**
     * Whether a paced stream has overflowed on a tier that is not yet known to fit. One report is then enough, unless it is
     * of an outage, which says nothing about the tier.
     */
    private boolean hasFailedItsTry(int lowestTierKbps, long nowMs) {
        return isOnUntriedTier(nowMs) && overflowsSince(movedMs(), lowestTierKbps);
    }

    boolean overflowsSince(long sinceMs, int lowestTierKbps) {
        return has(0, OVERFLOW) && measuredMs(0) > sinceMs && kbps(0) >= lowestTierKbps && isSurelyBelowTier(1);
    }

    boolean isOnUntriedTier(long nowMs) {
        return isTrying(nowMs) || isOnGuess(nowMs);
    }

    /** Whether a request has only just placed it. */
    public boolean isOnGuess(long nowMs) {
        return is(GUESSED) && nowMs - movedMs() < GUESS_MS;
    }

    /** A move on few reports waits for the forwarder's word on whether the newest loss is the viewer's own. */
    private boolean isSurelyBelowTier(int count) {
        return isBelowTier(count) && (has(0, CAPACITY) || !lacksNewestFigure());
    }

    /** What the link will surely carry. A tier that was given up for budget needs no allowance for swings. */
    private double sureKbps(int count) {
        double least = leastKbps(count, 0);
        double swing = Math.min(MAX_SWING, mostKbps(count) / Math.max(1, least));
        return Math.max(
                least / HEADROOM / Math.max(1, swing),
                Math.min(least / HEADROOM, is(YIELDED_FOR_BUDGET) ? get(YIELDED_KBPS) : 0));
    }

    /**
     * A lone report may be inflated, as by a cached segment, so it is good for one step up, and only if no other is to be had.
     * One that a slow path has left alone counts as two, or each lost report would cost the viewer its place in a plan.
     */
    private double corroborated(int[] ladderKbps, double offerKbps, int count) {
        if (count > 1) {
            return offerKbps;
        }
        boolean step = isEnough(count) && measuredMs(0) > cell(RAISED_MS);
        int stepKbps = Math.max(get(YIELDED_KBPS), step ? next(ladderKbps) : tierKbps());
        return Math.min(offerKbps, Math.max(stepKbps, isLeftAlone() ? kbps(0) / THIN_HEADROOM : 0));
    }

    /** Reports below this are blips. The best may be inflated, unless the others are too low for the tier held. */
    private double blipKbps(int count) {
        int best = mostKbps(count);
        int second = secondMostKbps(count);
        boolean inflated = best > INFLATED_TIMES * second && 2L * second >= tierKbps();
        return BLIP_SHARE * (inflated ? second : best);
    }

    private int next(int[] ladderKbps) {
        int next = 0;
        while (next < ladderKbps.length - 1 && ladderKbps[next] <= tierKbps()) {
            next++;
        }
        return ladderKbps[next];
    }

    /** A paced stream cannot show spare capacity, so the viewer is offered a tier to try. */
    private int trialKbps(int[] ladderKbps, boolean sameChannel, int count, long nowMs) {
        if (anyHas(count, CAPACITY)
                || (sameChannel ? overflowBarsTrial(count) : anyOverflowsOwnLine(count))
                || (tierKbps() > 0 && mostKbps(count) == 0)) {
            return tierKbps();
        }
        if (get(FAILED_KBPS) == NO_TIER || nowMs - cell(DROPPED_MS) > (HOLD_MS << get(STRIKES)) + CAUTION_MS) {
            return Integer.MAX_VALUE;
        }
        return Math.max(get(YIELDED_KBPS), nowMs - cell(RAISED_MS) < HOLD_MS ? tierKbps() : next(ladderKbps));
    }

    /** Loss that has come and gone is no ground for the same raise again. Unlike a hold-down, this bars no tier. */
    private boolean overlooksLoss(int count, long nowMs) {
        return get(UNDONE_LOSS_LEVEL) > 0
                && is(DROPPED_ON_THIS_CHANNEL)
                && nowMs - cell(DROPPED_MS) < LOSSY_HOLD_MS << get(LOSS_STRIKES)
                && LinkState.levelOf(ownEventsPpm(count)) <= get(UNDONE_LOSS_LEVEL);
    }

    /** The most that the hold-downs allow on the viewer's present channel. */
    private int allowedKbps(int count, long nowMs) {
        if (get(FAILED_KBPS) == NO_TIER) {
            return Integer.MAX_VALUE;
        }
        boolean stillLossy = is(DROPPED_FOR_LOSS)
                && nowMs - Math.max(cell(DROPPED_MS), cell(RAISED_MS)) < LOSSY_HOLD_MS << get(LOSS_STRIKES)
                && showsLoss(count);
        boolean pinned = nowMs - cell(DROPPED_MS) < HOLD_MS || (stillLossy && is(DROPPED_ON_THIS_CHANNEL));
        return pinned ? tierKbps() : allowedOnAnyChannelKbps(nowMs);
    }

    /** Tiers and their scores belong to a channel. All that holds for another is that the link failed at some rate. */
    private int allowedOnAnyChannelKbps(long nowMs) {
        return nowMs - cell(DROPPED_MS) < HOLD_MS << get(STRIKES) ? get(FAILED_KBPS) - 1 : Integer.MAX_VALUE;
    }

    /** A state whose ceiling is the offer, less what the hold-downs forbid, but never below the present tier. */
    private int held(int[] ladderKbps, double offerKbps, int allowed, int lossPpm, int count) {
        int offered = keepOrRise(ladderKbps, offerKbps);
        int ceiling = allowed >= offered
                ? offered
                : Math.min(offered, keepOrRise(ladderKbps, Math.max(allowed, get(YIELDED_KBPS))));
        boolean unproven = has(0, CAPACITY) && mostKbps(count) < ceiling;
        int flags = (ceiling < offered ? LinkState.HELD_DOWN : 0) | (unproven ? LinkState.UNPROVEN : 0);
        return LinkState.of(
                ceiling == tierKbps() ? withSpare(Math.min(offerKbps, allowed)) : ceiling,
                lossPpm,
                ceiling > tierKbps() && !has(0, CAPACITY) ? flags | LinkState.TRIAL : flags);
    }

    /**
     * The present tier and what the link has to spare above it, rounded down to 5%, 10%, 20% and so on, so that it seldom
     * changes. That adds no tier of this ladder. But a new ladder is planned, and previewed, with the states of the old.
     */
    private int withSpare(double limitKbps) {
        int twentieths = (int) Math.max(0, Math.min(MAX_SPARE_TWENTIETHS, 20 * (limitKbps - tierKbps()) / tierKbps()));
        return tierKbps() + tierKbps() * Integer.highestOneBit(twentieths) / 20;
    }

    /** The present tier counts even if this ladder lacks it, since the ledger may still be under an older catalog. */
    private int keepOrRise(int[] ladderKbps, double kbps) {
        return Math.max(tierKbps(), snap(ladderKbps, kbps));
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
