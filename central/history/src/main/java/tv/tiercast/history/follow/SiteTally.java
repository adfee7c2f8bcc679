package tv.tiercast.history.follow;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tv.tiercast.controller.query.Darkness;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.history.row.PastEventOrBuilder;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.ledger.Priority;

/** Adds up one site's minute. */
final class SiteTally {
    /** Players ask again every few seconds. One that has not for this long has given up. */
    private static final long WAITS_MS = 10_000;

    private static final long FIRST_LOOK_WITHIN_MS = 5000;

    private record Key(Harm harm, String cause, Priority priority) {}

    private record Wait(Key key, long sinceMs) {}

    private final SiteMinute.Builder sums = SiteMinute.newBuilder();

    /** In thousandths. */
    private final Map<Key, Long> amounts = new LinkedHashMap<>();

    /** Those whose joins were refused, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Wait> shutOut = new Long2ObjectLinkedOpenHashMap<>(0);

    /** They belong to the next minute, which begins here only with its first look. */
    private final List<PastEventOrBuilder> early = new ArrayList<>();

    private final int site;
    private long endMs;

    /** While all are dark no session can end, so newcomers would be counted on top of those whom they replace. */
    private long darkUntilMs;

    SiteTally(int site) {
        this.site = site;
    }

    /** @param shortage why the site lacks uplink, if it does */
    void addEvent(PastEventOrBuilder event, String shortage) {
        long pastEndMs = event.getAtMs() + event.getDelayMs() - endMs;
        if (pastEndMs >= 0 && pastEndMs < FIRST_LOOK_WITHIN_MS) {
            early.add(event);
        } else {
            count(event, shortage);
        }
    }

    private void count(PastEventOrBuilder event, String shortage) {
        switch (event.getKind()) {
            case JOINED, TUNED -> {
                sums.setAdmitted(sums.getAdmitted() + 1);
                endWait(event.getViewer(), event.getAtMs());
            }
            case MOVED -> sums.setMoves(sums.getMoves() + (event.getKbps() == event.getFromKbps() ? 0 : 1));
            case REFUSED -> {
                String cause = LedgerEvents.isForBudget(event.getReason())
                        ? shortage
                        : event.getReason().name().toLowerCase(Locale.ROOT);
                add(new Key(Harm.REFUSED, cause, event.getPriority()), 1);
                endWait(event.getViewer(), event.getAtMs());
                if (event.getFromChannel() == 0 && shutOut.size() < Ledger.MAX_VIEWERS) {
                    shutOut.put(
                            event.getViewer(),
                            new Wait(new Key(Harm.SHUT_OUT, cause, event.getPriority()), event.getAtMs()));
                }
            }
            default -> {}
        }
    }

    void addSeconds(SiteSecond second, long seconds, Ledger ledger, ShardSecond look, SiteNeed need) {
        endMs = look.minuteMs() + HistoryTable.MINUTE_MS;
        darkUntilMs = second.isBlackedOut() ? look.wallMs() + 1000 : darkUntilMs;
        if (sums.getSeconds() == 0) {
            early.forEach(event -> count(event, need.cause()));
            early.clear();
        }
        boolean cutOff = !second.contact().connected() && ledger.owner().getEpoch() != 0;
        sums.setSeconds(sums.getSeconds() + seconds)
                .setShortS(sums.getShortS() + (need.isShort() ? seconds : 0))
                .setCutOffS(sums.getCutOffS() + (cutOff ? seconds : 0))
                .setViewerS(sums.getViewerS() + seconds * second.viewers())
                .setBudgetKbit(sums.getBudgetKbit() + seconds * second.budgetKbps())
                .setNeedKbit(sums.getNeedKbit() + seconds * need.kbps())
                .setLoadKbit(sums.getLoadKbit() + (second.isBlackedOut() ? 0 : seconds * second.loadKbps()))
                .setPeakNeedKbps(Math.max(sums.getPeakNeedKbps(), need.kbps()))
                .setPeakViewers(Math.max(sums.getPeakViewers(), second.viewers()));
        while (!shutOut.isEmpty() && look.wallMs() - shutOut.get(shutOut.firstLongKey()).sinceMs >= WAITS_MS) {
            endWait(shutOut.firstLongKey(), look.wallMs());
        }
        if (second.fallenBack() && !second.isBlackedOut()) {
            // No ledger tells who they are.
            add(new Key(Harm.PARKED, need.cause(), Priority.PRIORITY_UNSPECIFIED), seconds * second.parked());
            add(new Key(Harm.LOWERED, need.cause(), Priority.PRIORITY_UNSPECIFIED), seconds * second.lowered());
            return;
        }
        Darkness darkness = new Darkness(second.vitals());
        if (need.isShort() || second.isBlackedOut() || darkness.count(ledger) > 0) {
            addHarmed(second, seconds, ledger, look.lineup(), darkness, need.cause());
        }
    }

    SiteMinute totals(long minuteMs) {
        SiteMinute.Builder row = sums.clone().setMinuteMs(minuteMs).setSite(site);
        for (HarmMinute harm : harms(minuteMs)) {
            long amount = harm.getAmount();
            long forUplink = harm.getCause().equals(BudgetSource.NORMAL.cause()) ? amount : 0;
            switch (harm.getHarm()) {
                case PARKED ->
                    row.setParkedS(row.getParkedS() + amount).setUplinkLostS(row.getUplinkLostS() + forUplink);
                case SHUT_OUT ->
                    row.setShutOutS(row.getShutOutS() + amount).setUplinkLostS(row.getUplinkLostS() + forUplink);
                case LOWERED ->
                    row.setLoweredS(row.getLoweredS() + amount).setUplinkLoweredS(row.getUplinkLoweredS() + forUplink);
                case DARK -> row.setDarkS(row.getDarkS() + amount);
                default -> row.setRefused(row.getRefused() + amount);
            }
        }
        return row.build();
    }

    List<HarmMinute> harms(long minuteMs) {
        List<HarmMinute> rows = new ArrayList<>();
        amounts.forEach((key, thousandths) -> rows.add(HarmMinute.newBuilder()
                .setMinuteMs(minuteMs)
                .setSite(site)
                .setHarm(key.harm)
                .setCause(key.cause)
                .setPriority(key.priority)
                .setAmount((thousandths + 500) / 1000)
                .build()));
        rows.removeIf(row -> row.getAmount() == 0);
        return rows;
    }

    void clear() {
        sums.clear();
        amounts.clear();
    }

    private void addHarmed(
            SiteSecond second, long seconds, Ledger ledger, Lineup lineup, Darkness darkness, String shortage) {
        int[] parked = new int[Priorities.COUNT];
        int[] lowered = new int[Priorities.COUNT];
        Lineup own = lineup.under(ledger.budget());
        for (int slot = 0; slot < ledger.size(); slot++) {
            Darkness.Cause dark = darkness.ofViewer(ledger, slot);
            if (second.isBlackedOut() || dark != null) {
                add(new Key(Harm.DARK, dark == null ? "forwarder_down" : dark.alarm(), ledger.priority(slot)), seconds);
            } else if (ledger.kbps(slot) > 0) {
                lowered[ledger.rank(slot)] += ledger.isRationed(slot) ? 1 : 0;
            } else if (own.unshared().hasTierFor(ledger.channel(slot), ledger.device(slot))) {
                parked[ledger.rank(slot)]++;
            } else {
                add(new Key(Harm.PARKED, "catalog", ledger.priority(slot)), seconds);
            }
        }
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            add(new Key(Harm.PARKED, shortage, Priorities.ofRank(rank)), seconds * parked[rank]);
            add(new Key(Harm.LOWERED, shortage, Priorities.ofRank(rank)), seconds * lowered[rank]);
        }
    }

    private void endWait(long viewer, long wallMs) {
        Wait wait = shutOut.remove(viewer);
        if (wait != null) {
            long waitedMs = Math.min(wallMs, wait.sinceMs + WAITS_MS) - Math.max(wait.sinceMs, darkUntilMs);
            amounts.merge(wait.key, Math.max(0, waitedMs), Long::sum);
        }
    }

    private void add(Key key, long amount) {
        if (amount > 0) {
            amounts.merge(key, 1000 * amount, Long::sum);
        }
    }
}
