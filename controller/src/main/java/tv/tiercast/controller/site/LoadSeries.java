package tv.tiercast.controller.site;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;

/** A site's budget and load over the last few minutes: a sample every two seconds, and at each new budget. */
final class LoadSeries {
    static final long PERIOD_MS = 2000;
    private static final int SAMPLES = 300;

    private final RowRing rows = new RowRing();

    void sample(long wallMs, Ledger ledger, long sentKbps) {
        rows.add(
                SAMPLES,
                wallMs,
                RowRing.pair(ledger.budgetKbps(), ledger.loadKbps()),
                sentKbps,
                RowRing.pair(ledger.size(), parked(ledger.groups())));
    }

    List<LoadSample> samples() {
        List<LoadSample> samples = new ArrayList<>();
        rows.forNewest(
                SAMPLES,
                (wallMs, rates, sentKbps, viewers) -> samples.add(LoadSample.newBuilder()
                        .setWallMs(wallMs)
                        .setBudgetKbps(RowRing.high(rates))
                        .setCommittedKbps(RowRing.low(rates))
                        .setSentKbps(sentKbps)
                        .setViewers((int) RowRing.high(viewers))
                        .setParked((int) RowRing.low(viewers))
                        .build()));
        return inOrder(samples);
    }

    /** A replica that is catching up samples old records after the present. What it took for the present was wrong. */
    private static List<LoadSample> inOrder(List<LoadSample> taken) {
        List<LoadSample> kept = new ArrayList<>();
        for (LoadSample sample : taken) {
            while (!kept.isEmpty() && kept.get(kept.size() - 1).getWallMs() > sample.getWallMs()) {
                kept.remove(kept.size() - 1);
            }
            kept.add(sample);
        }
        return kept;
    }

    private static int parked(Groups groups) {
        int parked = 0;
        for (int group = 0; group < groups.limit(); group++) {
            if (groups.isOpen(group) && groups.kbps(group) == 0) {
                parked += groups.members(group);
            }
        }
        return parked;
    }
}
