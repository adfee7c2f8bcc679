package tv.tiercast.history.follow;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.core.fit.Darkness;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.history.row.PastEventOrBuilder;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.ledger.Priority;

/** Adds up one site's minutes. An event counts in the minute in which it was learnt of, however late it reaches this replica. */
final class SiteTally {
    /** Players ask again every few seconds. One that has not for this long has given up. */
    private static final long WAITS_MS = 10_000;

    private record Wait(MinuteTally.Key key, long sinceMs) {}

    /** By their starts, those that are not yet written. */
    final Map<Long, MinuteTally> minutes = new TreeMap<>();

    /** Those whose joins were refused, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Wait> shutOut = new Long2ObjectLinkedOpenHashMap<>(0);

    /** By viewer, when it got in. */
    private final Map<Long, Long> endedWaitsMs = new HashMap<>(0);

    private final DamageFollower damage = new DamageFollower();
    private final int site;

    /** While all are dark no session can end, so newcomers would be counted on top of those whom they replace. */
    private long darkUntilMs;

    SiteTally(int site) {
        this.site = site;
    }

    /** @param shortage why the site lacks uplink, if it does */
    void addEvent(PastEventOrBuilder event, String shortage) {
        MinuteTally minute = minuteOf(event.getAtMs() + event.getDelayMs());
        SiteMinute.Builder sums = minute.sums;
        switch (event.getKind()) {
            case JOINED, TUNED -> {
                sums.setAdmitted(sums.getAdmitted() + 1);
                endWait(minute, event.getViewer(), event.getAtMs());
            }
            case MOVED -> sums.setMoves(sums.getMoves() + (event.getKbps() == event.getFromKbps() ? 0 : 1));
            case REFUSED -> {
                String cause = LedgerEvents.isForBudget(event.getReason())
                        ? shortage
                        : event.getReason().name().toLowerCase(Locale.ROOT);
                minute.add(new MinuteTally.Key(Harm.REFUSED, cause, event.getPriority()), 1);
                endWait(minute, event.getViewer(), event.getAtMs());
                if (event.getFromChannel() == 0 && shutOut.size() < Ledger.MAX_VIEWERS) {
                    shutOut.put(
                            event.getViewer(),
                            new Wait(new MinuteTally.Key(Harm.SHUT_OUT, cause, event.getPriority()), event.getAtMs()));
                }
            }
            default -> {}
        }
    }

    /** For a viewer whose refusals are heard of only after its admission. */
    void endWaitAtNextLook(long viewer, long admittedMs) {
        endedWaitsMs.put(viewer, admittedMs);
    }

    void addSeconds(SiteLook second, long seconds, Ledger ledger, ShardSecond look, SiteNeed need) {
        MinuteTally minute = minuteOf(look.wallMs());
        SiteMinute.Builder sums = minute.sums;
        darkUntilMs = second.getBlackedOut() ? look.wallMs() + 1000 : darkUntilMs;
        endedWaitsMs.forEach((viewer, admittedMs) -> endWait(minute, viewer, admittedMs));
        endedWaitsMs.clear();
        if (second.hasDamage()) {
            damage.addNews(second.getDamage(), minute);
        }
        boolean cutOff = second.getUnreported()
                || (!second.getConnected() && ledger.owner().getEpoch() != 0);
        sums.setSeconds(sums.getSeconds() + seconds)
                .setShortS(sums.getShortS() + (need.isShort() ? seconds : 0))
                .setCutOffS(sums.getCutOffS() + (cutOff ? seconds : 0))
                .setViewerS(sums.getViewerS() + seconds * second.getViewers())
                .setBudgetKbit(sums.getBudgetKbit() + seconds * second.getBudgetKbps())
                .setNeedKbit(sums.getNeedKbit() + seconds * need.kbps())
                .setLoadKbit(sums.getLoadKbit() + (second.getBlackedOut() ? 0 : seconds * second.getLoadKbps()))
                .setPeakNeedKbps(Math.max(sums.getPeakNeedKbps(), need.kbps()))
                .setPeakViewers(Math.max(sums.getPeakViewers(), second.getViewers()));
        while (!shutOut.isEmpty() && look.wallMs() - shutOut.get(shutOut.firstLongKey()).sinceMs >= WAITS_MS) {
            endWait(minute, shutOut.firstLongKey(), look.wallMs());
        }
        if (second.getFallenBack() && !second.getBlackedOut()) {
            // No ledger tells who they are.
            minute.add(
                    new MinuteTally.Key(Harm.PARKED, need.cause(), Priority.PRIORITY_UNSPECIFIED),
                    seconds * second.getParked());
            minute.add(
                    new MinuteTally.Key(Harm.LOWERED, need.cause(), Priority.PRIORITY_UNSPECIFIED),
                    seconds * second.getLowered());
            return;
        }
        Darkness darkness = new Darkness(second.getVitalsList());
        if (need.isShort() || second.getBlackedOut() || darkness.count(ledger) > 0) {
            addHarmed(minute, second, seconds, ledger, look.lineup(), darkness, need.cause());
        }
    }

    private MinuteTally minuteOf(long wallMs) {
        return minutes.computeIfAbsent(
                wallMs - wallMs % HistoryTable.MINUTE_MS, minuteMs -> new MinuteTally(site, minuteMs));
    }

    private static void addHarmed(
            MinuteTally minute,
            SiteLook second,
            long seconds,
            Ledger ledger,
            Lineup lineup,
            Darkness darkness,
            String shortage) {
        int[] parked = new int[Priorities.COUNT];
        int[] lowered = new int[Priorities.COUNT];
        Lineup own = lineup.under(ledger.budget());
        for (int slot = 0; slot < ledger.size(); slot++) {
            Darkness.Cause dark = darkness.ofViewer(ledger, slot);
            if (second.getBlackedOut() || dark != null) {
                minute.add(
                        new MinuteTally.Key(
                                Harm.DARK, dark == null ? "forwarder_down" : dark.alarm(), ledger.priority(slot)),
                        seconds);
            } else if (ledger.kbps(slot) > 0) {
                lowered[ledger.rank(slot)] += ledger.isRationed(slot) ? 1 : 0;
            } else if (own.hasTierFor(ledger.channel(slot), ledger.device(slot))) {
                parked[ledger.rank(slot)]++;
            } else {
                minute.add(new MinuteTally.Key(Harm.PARKED, "catalog", ledger.priority(slot)), seconds);
            }
        }
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            minute.add(new MinuteTally.Key(Harm.PARKED, shortage, Priorities.ofRank(rank)), seconds * parked[rank]);
            minute.add(new MinuteTally.Key(Harm.LOWERED, shortage, Priorities.ofRank(rank)), seconds * lowered[rank]);
        }
    }

    private void endWait(MinuteTally minute, long viewer, long wallMs) {
        Wait wait = shutOut.remove(viewer);
        if (wait != null) {
            long waitedMs = Math.min(wallMs, wait.sinceMs + WAITS_MS) - Math.max(wait.sinceMs, darkUntilMs);
            minute.addThousandths(wait.key, waitedMs);
        }
    }
}
