package tv.tiercast.lab.summary;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Times how long one site's viewers take to come back after a budget returns. A viewer is back on its old tier, or on
 * a lower one that reaches its minimum score. One that leaves, changes channel or is lowered by its own link first is
 * left out. A return is lasting unless another cut comes before the recovery is over.
 */
final class RecoveryMeter {
    private static final double BACK_SHARE = 0.95;
    private static final long NOT_YET = Long.MIN_VALUE;

    private final SummaryFacts run;
    private final Figures figures;
    private final Long2IntOpenHashMap deviceByViewer = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap backAtKbps = new Long2IntOpenHashMap();
    private final LongSet down = new LongOpenHashSet();
    private long capacityKbps;
    private boolean inDip;
    private long beforeDipKbps;
    private long returnedUs = NOT_YET;

    RecoveryMeter(SummaryFacts run, Figures figures) {
        this.run = run;
        this.figures = figures;
        deviceByViewer.defaultReturnValue(-1);
    }

    void onJoin(long viewer, String device) {
        deviceByViewer.put(viewer, run.lineup().device(device));
    }

    void onUplink(long kbps, long dueUs) {
        if (kbps < capacityKbps) {
            beforeDipKbps = inDip ? beforeDipKbps : capacityKbps;
            inDip = true;
            returnedUs = NOT_YET;
        } else if (inDip && returnedUs == NOT_YET && kbps >= beforeDipKbps && run.measured(dueUs)) {
            returnedUs = dueUs;
        }
        capacityKbps = kbps;
        afterDelivery(dueUs);
    }

    void onHolding(long viewer, Holding before, Holding after) {
        if (!inDip) {
            return;
        }
        boolean lowered = after.getKbps() < before.getKbps();
        boolean byOwnLink = after.getReason() == Reason.OWN_LINK || after.getReason() == Reason.LOSS;
        if (after.getChannel() != before.getChannel() || (lowered && byOwnLink)) {
            if (down.remove(viewer)) {
                backAtKbps.remove(viewer);
            }
            return;
        }
        if (lowered && !backAtKbps.containsKey(viewer)) {
            int wantedKbps = Math.min(before.getKbps(), enoughKbps(viewer, after));
            if (after.getKbps() < wantedKbps) {
                backAtKbps.put(viewer, wantedKbps);
            }
        }
        if (after.getKbps() < backAtKbps.get(viewer)) {
            down.add(viewer);
        } else {
            down.remove(viewer);
        }
    }

    void afterDelivery(long nowUs) {
        if (returnedUs == NOT_YET || backAtKbps.size() - down.size() < BACK_SHARE * backAtKbps.size()) {
            return;
        }
        if (!backAtKbps.isEmpty()) {
            figures.recovery.record(nowUs - returnedUs);
        }
        backAtKbps.clear();
        down.clear();
        inDip = false;
        returnedUs = NOT_YET;
    }

    void finish(long endUs) {
        if (returnedUs != NOT_YET) {
            figures.recovery.record(endUs - returnedUs);
            figures.unfinishedRecoveries++;
        }
    }

    /** The lowest rate of the viewer's channel that reaches its minimum score, or else its best one. */
    private int enoughKbps(long viewer, Holding holding) {
        Ladder ladder = run.lineup().ladder(holding.getChannel());
        int device = deviceByViewer.get(viewer);
        if (ladder == null || device < 0 || !Priorities.isValid(holding.getPriority())) {
            return Integer.MAX_VALUE;
        }
        double minScore = run.lineup().minScore(Priorities.rank(holding.getPriority()));
        double goal = ladder.goal(device, ladder.playable(device), 0, minScore);
        for (int tier = 0; tier < ladder.size(); tier++) {
            if (ladder.score(device, tier, 0) >= goal) {
                return ladder.kbps(tier);
            }
        }
        return Integer.MAX_VALUE;
    }
}
