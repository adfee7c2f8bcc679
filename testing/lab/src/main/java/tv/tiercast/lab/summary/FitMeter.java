package tv.tiercast.lab.summary;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Times one site's budget cuts. A moved viewer has fitted once the forwarder's load is within the link and the viewer
 * has heard of its move. The lab may get round to these in another order than they came.
 */
final class FitMeter {
    private static final long NOT_YET = Long.MIN_VALUE;
    /** An outage that begins later than this after a cut does not excuse a site that has not fitted. */
    private static final long EXCUSED_FOR_US = 1_000_000;

    private final int site;
    private final SummaryFacts run;
    private final Figures figures;
    private final DeliveryTable table;
    private final Long2LongOpenHashMap heardNumber = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap heardUs = new Long2LongOpenHashMap();
    private final List<Cut> cuts = new ArrayList<>();
    private final List<Cut> open = new ArrayList<>();
    private long capacityKbps = Long.MAX_VALUE;

    private static final class Cut {
        final long dueUs;
        final long kbps;
        /** The link monitor saw it; otherwise the operator declared it. */
        final boolean byLink;
        /** For each viewer that it moved, the number of its last move before the site fitted. */
        final Long2LongOpenHashMap moves = new Long2LongOpenHashMap();
        /** When viewers heard of such a move. */
        final LongList toldUs = new LongArrayList();

        long fittedUs = NOT_YET;
        int waiting;
        int viewers;
        boolean neverFitted;
        long overUs;

        Cut(Uplink uplink) {
            dueUs = uplink.getDueUs();
            kbps = uplink.getKbps();
            byLink = uplink.hasReadingKbps() && uplink.getReadingKbps() == kbps;
        }
    }

    FitMeter(int site, SummaryFacts run, Figures figures, DeliveryTable table) {
        this.site = site;
        this.run = run;
        this.figures = figures;
        this.table = table;
    }

    /** The load and the link stayed as they are during this span. */
    void pass(long fromUs, long untilUs) {
        if (table.loadKbps() > capacityKbps && !cuts.isEmpty()) {
            cuts.get(cuts.size() - 1).overUs += untilUs - fromUs;
        }
    }

    void onUplink(Uplink uplink) {
        long kbps = uplink.getKbps();
        long dueUs = uplink.getDueUs();
        if (kbps < capacityKbps && capacityKbps != Long.MAX_VALUE && run.measured(dueUs)) {
            Cut cut = new Cut(uplink);
            cuts.add(cut);
            if (table.loadKbps() > kbps) {
                open.add(cut);
            } else {
                cut.fittedUs = dueUs;
            }
        }
        capacityKbps = kbps;
        for (Cut cut : open) {
            if (cut.fittedUs == NOT_YET && table.loadKbps() <= kbps) {
                giveUp(cut, dueUs);
            }
        }
    }

    void onMove(Holding after) {
        if (after.getReason() == Reason.OWN_LINK || after.getReason() == Reason.LOSS) {
            return;
        }
        for (Cut cut : open) {
            if (cut.fittedUs == NOT_YET) {
                cut.moves.put(after.getViewer(), after.getNumber());
            }
        }
    }

    void afterDelivery(long nowUs) {
        for (Cut cut : open) {
            if (cut.fittedUs == NOT_YET && table.loadKbps() <= Math.max(cut.kbps, capacityKbps)) {
                cut.fittedUs = Math.max(nowUs, cut.dueUs);
                cut.viewers = cut.moves.size();
                cut.moves.long2LongEntrySet().removeIf(move -> {
                    boolean told = heardNumber.get(move.getLongKey()) >= move.getLongValue();
                    if (told) {
                        cut.toldUs.add(heardUs.get(move.getLongKey()));
                    }
                    return told;
                });
                cut.waiting = cut.moves.size();
            }
        }
        open.removeIf(cut -> cut.fittedUs != NOT_YET && cut.waiting == 0);
    }

    void onHeard(long viewer, long number, long nowUs) {
        if (number <= heardNumber.get(viewer)) {
            return;
        }
        heardNumber.put(viewer, number);
        if (!open.isEmpty()) {
            heardUs.put(viewer, nowUs);
        }
        stopWaiting(viewer, number, nowUs);
    }

    /** A viewer that was told that it has left waits for nothing more. */
    void onLeft(long viewer, long nowUs) {
        stopWaiting(viewer, Long.MAX_VALUE, nowUs);
    }

    void finish(long endUs) {
        for (Cut cut : cuts) {
            if (cut.fittedUs == NOT_YET) {
                giveUp(cut, endUs);
            }
            Figures.Cut moment = figures.cutAt(cut.dueUs);
            moment.sites++;
            if (run.outages().disconnected(site, cut.dueUs, Math.min(cut.fittedUs, cut.dueUs + EXCUSED_FOR_US))) {
                moment.overBudgetDisconnected.record(cut.overUs);
                continue;
            }
            moment.unfittedSites += cut.neverFitted ? 1 : 0;
            moment.overBudget.record(cut.overUs);
            (cut.byLink ? moment.overBudgetByLink : moment.overBudgetByOperator).record(cut.overUs);
            record(cut, endUs, moment.timeToFit);
            record(cut, endUs, cut.byLink ? moment.timeToFitByLink : moment.timeToFitByOperator);
            if (run.outages().deciderFailedAround(site, cut.dueUs)) {
                moment.failedSites++;
                record(cut, endUs, moment.timeToFitFailed);
            }
        }
    }

    private void stopWaiting(long viewer, long number, long nowUs) {
        for (Cut cut : open) {
            if (cut.waiting > 0 && cut.moves.containsKey(viewer) && cut.moves.get(viewer) <= number) {
                cut.moves.remove(viewer);
                cut.waiting--;
                cut.toldUs.add(nowUs);
            }
        }
    }

    /** Nobody can tell who should have moved, so every viewer of the site counts. */
    private void giveUp(Cut cut, long nowUs) {
        cut.fittedUs = nowUs;
        cut.neverFitted = true;
        cut.viewers = table.holdings().size();
    }

    private static void record(Cut cut, long endUs, Waits waits) {
        waits.record(cut.fittedUs - cut.dueUs, cut.viewers - cut.waiting - cut.toldUs.size());
        cut.toldUs.forEach((long atUs) -> waits.record(Math.max(atUs, cut.fittedUs) - cut.dueUs));
        waits.record(endUs - cut.dueUs, cut.waiting);
    }
}
