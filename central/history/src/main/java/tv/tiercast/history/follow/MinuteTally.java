package tv.tiercast.history.follow;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.ledger.Priority;

/** The sums of one site's minute. */
final class MinuteTally {
    record Key(Harm harm, String cause, Priority priority) {}

    final SiteMinute.Builder sums = SiteMinute.newBuilder();
    private final int site;
    private final long minuteMs;
    /** In thousandths. */
    private final Map<Key, Long> amounts = new LinkedHashMap<>();

    MinuteTally(int site, long minuteMs) {
        this.site = site;
        this.minuteMs = minuteMs;
    }

    void add(Key key, long amount) {
        addThousandths(key, 1000 * amount);
    }

    void addThousandths(Key key, long thousandths) {
        if (thousandths > 0) {
            amounts.merge(key, thousandths, Long::sum);
        }
    }

    List<? extends Message> rows(HistoryTable table) {
        return switch (table) {
            case SITES -> List.of(totals());
            case HARMS -> harms();
            default -> List.of();
        };
    }

    private SiteMinute totals() {
        SiteMinute.Builder row = sums.clone().setMinuteMs(minuteMs).setSite(site);
        for (HarmMinute harm : harms()) {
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
                case DAMAGED -> {}
                default -> row.setRefused(row.getRefused() + amount);
            }
        }
        return row.build();
    }

    private List<HarmMinute> harms() {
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
}
