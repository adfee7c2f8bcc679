package tv.tiercast.forwarder;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.CongestionGauge.Window;
import tv.tiercast.forwarder.plane.Arrivals;

/**
 * Infers what an uplink carries from what it loses, since no monitor can read a congested or leased link. A head-end's loss
 * looks the same, so each cut is a trial, which is taken back unless it cures the loss, or if the loss returns. One that lasts is
 * raised in growing steps until it limits nothing. See journal/inferring-a-reading.md.
 */
final class CongestionControl {
    /** As much of a link as a monitor gives TV. */
    private static final double TV_SHARE = 0.94;

    /** For the queue to empty, once the left groups have stopped. */
    private static final long SETTLE_US = 300_000;

    /** By the number of probes that have failed. Each failure spoils everybody's picture for a moment. */
    private static final long[] HOLD_US = {15_000_000, 60_000_000, 300_000_000};

    /** Longer than it takes to notice that a step was too much. */
    private static final long STEP_US = 5_000_000;

    private static final double[] STEPS = {1.1, 1.2, 1.4, 1.8, 2.6};

    /** Loss that begins this soon after the load has passed what last got through is that probe's failure. */
    private static final long PROBE_US = 10_000_000;

    /** Longer than the longest hold here and the planner's together. */
    private static final long FORGOTTEN_US = 900_000_000;

    /** Bursts of loss that end by themselves seem cured. So after this many cuts, the next waits to see if it is needed. */
    private static final int CUTS_ON_TRUST = 3;

    private static final long PATIENCE_US = 5_000_000;

    /** A cut that rests on a forecast leaves at least one part in this many of the load. */
    private static final int DEEPEST_FURTHER_CUT = 3;

    /** A site that is in touch fits within this time. Until then, what still arrives must not undo a deeper cut. */
    private static final long FIT_US = 1_000_000;

    /** A reading that the site has yet to fit follows the link when that has changed by this share. */
    private static final double LEAST_CHANGE = 0.1;

    /** This share of loss spoils nearly every picture, so a deep trial has little to spoil. */
    private static final double RUINOUS = 0.02;

    /** A pause of the forwarder that leaves a reading too old to move viewers by. */
    private static final long UNWATCHED_US = 3_000_000;

    private static final long NO_LIMIT = Long.MAX_VALUE;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private record Cut(SharedLoss loss, long beforeKbps) {}

    private final CongestionGauge gauge = new CongestionGauge();
    private final IncurableLoss incurable = new IncurableLoss();

    /** Those that may yet be taken back, the newest first. */
    private final Deque<Cut> cuts = new ArrayDeque<>(0);

    private Relapses relapses = new Relapses();
    private long kbps = NO_LIMIT;
    private boolean onTrial;
    private boolean halved;
    private long stepsFromUs;
    private int step;

    private long tickedUs = LONG_AGO;
    private long lastLoadKbps;
    private long settledUs;
    private long lastEvidenceUs = LONG_AGO;

    // What is remembered of the link, also once the reading has ended.
    private long throughKbps = NO_LIMIT;
    private long fittedThroughUs = LONG_AGO;
    private long interruptedKbps;
    private int failedProbes;
    private int unprovokedCuts;

    /** The rate of a queue that TV shares with other traffic; 0 until a trial has shown one. */
    private double queueKbps;

    private @Nullable SharedLoss awaited;
    private long awaitedSinceUs;

    OptionalLong kbps() {
        return kbps == NO_LIMIT ? OptionalLong.empty() : OptionalLong.of(kbps);
    }

    /** Whether it would notice an overfull uplink. */
    boolean judges() {
        return gauge.hasSeveralChannels() || kbps != NO_LIMIT;
    }

    /** Goes on from an earlier forwarder's reading, as if that had just cured a loss. */
    void inherit(OptionalLong earlierKbps, long nowUs) {
        kbps = earlierKbps.orElse(NO_LIMIT);
        throughKbps = (long) (kbps / TV_SHARE);
        cuts.clear();
        interruptedKbps = NO_LIMIT;
        lastEvidenceUs = nowUs;
        hold(nowUs);
    }

    /**
     * Call it every 100 ms.
     *
     * @param limitKbps the lowest of the budget and all readings
     */
    void onTick(Arrivals arrivals, long loadKbps, long limitKbps, long nowUs) {
        if (Math.max(loadKbps, lastLoadKbps) > limitKbps) {
            settledUs = nowUs + arrivals.drainUs() + SETTLE_US;
        }
        lastLoadKbps = loadKbps;
        fittedThroughUs = loadKbps <= throughKbps ? nowUs : fittedThroughUs;
        gauge.add(arrivals, loadKbps, nowUs);
        if (nowUs - tickedUs > UNWATCHED_US) {
            withdrawUnfitted(loadKbps, nowUs);
        }
        tickedUs = nowUs;
        if (loadKbps > kbps) {
            awaitFit(nowUs);
        } else if (nowUs < settledUs) {
            gauge.clear(); // a cut is under way, which explains any loss
            relapses = new Relapses();
        } else {
            if (gauge.isLosing() && incurable.lasts(nowUs) && gauge.covers(Window.LONG)) {
                incurable.onSeen(gauge.share(Window.LONG), nowUs);
            }
            if (!cuts.isEmpty()) {
                relapses.add(arrivals, gauge.isLosing());
            }
            if (onTrial) {
                judgeTrial(loadKbps, nowUs);
            } else {
                watch(loadKbps, nowUs);
            }
        }
    }

    /** Nobody knows whether the loss has lasted. If it has, it is soon seen again. */
    private void withdrawUnfitted(long loadKbps, long nowUs) {
        while (loadKbps > kbps && !cuts.isEmpty()) {
            kbps = cuts.pop().beforeKbps;
            hold(nowUs);
        }
    }

    /** A site that is cut off fits nothing. The reading stays fresh meanwhile, and ends with the loss. */
    private void awaitFit(long nowUs) {
        SharedLoss loss = gauge.find(true);
        Cut last = cuts.peek();
        if (last == null ? loss == null && gauge.covers(Window.LONG) : hasEnded(last.loss)) {
            kbps = last == null ? NO_LIMIT : cuts.pop().beforeKbps;
            hold(nowUs);
        } else if (loss != null && (last == null || (nowUs - lastEvidenceUs > FIT_US && replaces(loss, last.loss)))) {
            kbps = last == null ? NO_LIMIT : cuts.pop().beforeKbps;
            cut(loss, nowUs);
        }
    }

    /** The long window goes on showing a heavy loss that has ended. */
    private static boolean replaces(SharedLoss next, SharedLoss last) {
        return (next.window() != Window.LONG || last.window() == Window.LONG)
                && Math.abs(next.throughKbps() - last.throughKbps()) > LEAST_CHANGE * last.throughKbps();
    }

    private void judgeTrial(long loadKbps, long nowUs) {
        SharedLoss tried = cuts.element().loss;
        Window window = tried.tellingWindow();
        if (loadKbps == 0) {
            giveUp(tried.share(), nowUs); // a spoiled picture is better than none for anybody
        } else if (gauge.covers(window)) {
            double share = gauge.share(window, tried);
            SharedLoss left = gauge.find(true);
            long roomKbps = tried.curingLoadKbps(loadKbps, share);
            boolean hasFallen = halved || tried.share() - share > tried.chance();
            if (left != null && share > 2 * tried.share()) {
                cut(left, nowUs);
            } else if (left != null && roomKbps > 0 && hasFallen) {
                queueKbps = tried.queueKbps(loadKbps, share);
                cut(left.through(Math.max(roomKbps, loadKbps / DEEPEST_FURTHER_CUT)), nowUs);
            } else if (2 * share < tried.share()) {
                queueKbps = halved && queueKbps == 0 ? tried.queueKbps(loadKbps, share) : queueKbps;
                hold(nowUs);
            } else if (isInDoubt(tried, loadKbps, share)) {
                kbps = cuts.pop().beforeKbps;
                cut(tried.through(tried.loadKbps() / 2), nowUs);
                halved = true;
            } else {
                giveUp(Math.max(share, tried.share()), nowUs);
            }
        }
    }

    /**
     * Whether chance could hide a fall that leads to a cure. A small site has too few packets to show the effect of a small cut,
     * and waiting would not sharpen the figure from before it. Half of the load shows it.
     */
    private boolean isInDoubt(SharedLoss tried, long loadKbps, double share) {
        return 2 * loadKbps > tried.loadKbps()
                && (tried.share() >= RUINOUS || queueKbps > 0)
                && tried.curingLoadKbps(loadKbps, share - tried.chance()) > 0;
    }

    /** Takes back the newest cut, and those before it that were for no far greater loss than is left. */
    private void giveUp(double leftShare, long nowUs) {
        double triedShare = leftShare;
        do {
            Cut cut = cuts.pop();
            kbps = cut.beforeKbps;
            triedShare = Math.max(triedShare, cut.loss.share());
        } while (!cuts.isEmpty() && !SharedLoss.dwarfs(cuts.element().loss.share(), leftShare));
        throughKbps = cuts.isEmpty() ? NO_LIMIT : cuts.element().loss.throughKbps();
        failedProbes = cuts.isEmpty() ? 0 : failedProbes;
        queueKbps = cuts.isEmpty() ? 0 : queueKbps;
        // If the full load loses far more than is left, that is worth another trial.
        incurable.onUncured(Math.min(triedShare, 2 * leftShare), nowUs);
        hold(nowUs);
    }

    /** A loss that is growing may be a new one, so it waits for a lull. */
    private boolean hasRelapsed() {
        double share = cuts.isEmpty() ? 0 : relapses.share();
        return share > 0
                && !SharedLoss.dwarfs(cuts.element().loss.share(), share)
                && gauge.covers(Window.EXPECTED)
                && gauge.share(Window.EXPECTED) <= share;
    }

    private void watch(long loadKbps, long nowUs) {
        boolean probing = loadKbps > throughKbps && nowUs - fittedThroughUs < PROBE_US;
        SharedLoss loss = gauge.find(probing);
        if (loss != null && !incurable.explains(loss.share(), nowUs)) {
            onLoss(loss, probing, nowUs);
        } else if (hasRelapsed()) {
            awaited = null;
            giveUp(relapses.share(), nowUs);
        } else if (awaited != null) {
            awaitEnd(awaited, nowUs);
        } else if (kbps != NO_LIMIT) {
            raiseIfDue(nowUs);
        } else if (nowUs - lastEvidenceUs > FORGOTTEN_US) {
            cuts.clear();
            throughKbps = NO_LIMIT;
            interruptedKbps = 0;
            failedProbes = 0;
            queueKbps = 0;
            unprovokedCuts = 0;
        }
    }

    private void onLoss(SharedLoss loss, boolean probing, long nowUs) {
        lastEvidenceUs = nowUs;
        if (probing) {
            failedProbes++;
            unprovokedCuts = 0;
        } else if (unprovokedCuts >= CUTS_ON_TRUST) {
            awaitedSinceUs = awaited == null ? nowUs : awaitedSinceUs;
            awaited = loss;
            if (nowUs - awaitedSinceUs < PATIENCE_US) {
                return;
            }
            unprovokedCuts = 0;
        } else {
            unprovokedCuts++;
        }
        long roomKbps = Math.max(loss.roomKbps(queueKbps), loss.loadKbps() / DEEPEST_FURTHER_CUT);
        cut(loss.through(Math.min(loss.throughKbps(), roomKbps)), nowUs);
    }

    /** If this loss ends with no cut, so may those have that seemed cured. */
    private void awaitEnd(SharedLoss loss, long nowUs) {
        if (hasEnded(loss) || nowUs - awaitedSinceUs > 2 * PATIENCE_US) {
            awaited = null;
            cuts.clear();
            kbps = NO_LIMIT;
            throughKbps = NO_LIMIT;
        }
    }

    private boolean hasEnded(SharedLoss loss) {
        Window window = loss.window() == Window.LONG ? Window.LONG : Window.EXPECTED;
        return gauge.covers(window) && 2 * gauge.share(window) < loss.share();
    }

    private void cut(SharedLoss loss, long nowUs) {
        if (cuts.size() > CUTS_ON_TRUST) {
            cuts.removeLast();
        }
        cuts.push(new Cut(loss, kbps));
        throughKbps = loss.throughKbps();
        kbps = (long) (TV_SHARE * throughKbps);
        interruptedKbps = Math.max(interruptedKbps, loss.loadKbps());
        lastEvidenceUs = nowUs;
        onTrial = true;
        halved = false;
        relapses = new Relapses();
        awaited = null;
    }

    private void hold(long nowUs) {
        onTrial = false;
        step = 0;
        stepsFromUs = nowUs + HOLD_US[Math.min(failedProbes, HOLD_US.length - 1)];
    }

    /** It does not wait for the load to follow, since the planner holds each rise back by the same time. */
    private void raiseIfDue(long nowUs) {
        if (nowUs >= stepsFromUs + step * STEP_US) {
            long nextKbps = step < STEPS.length ? (long) (kbps * STEPS[step++]) : NO_LIMIT;
            kbps = nextKbps >= interruptedKbps ? NO_LIMIT : nextKbps;
            cuts.clear();
        }
    }
}
