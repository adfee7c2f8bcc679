package tv.tiercast.controller.story;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.core.chain.SiteFacts;

/** The budget and load that a site has applied over the last few minutes: a sample every two seconds, and at each new budget. */
public final class LoadSeries {
    private static final long PERIOD_MS = 2000;
    private static final int SAMPLES = 300;

    private final RowRing rows = new RowRing();
    private long period = Long.MIN_VALUE;

    /** True once in each period, at a moment that differs between sites. */
    public boolean isDue(int site, long nowMs) {
        long last = period;
        period = Math.floorDiv(nowMs + site * 37L, PERIOD_MS);
        return period != last;
    }

    public void sample(long wallMs, SiteFacts facts, long sentKbps) {
        long rates = RowRing.pair(facts.budgetKbps(), facts.loadKbps());
        long viewers = RowRing.pair(facts.viewers(), facts.parked());
        rows.add(SAMPLES, wallMs, rates, sentKbps, viewers);
    }

    public void sample(long wallMs, StandingFallback fallback, int members, long sentKbps) {
        long rates = RowRing.pair(fallback.getBudgetKbps(), fallback.getLoadKbps());
        long viewers = RowRing.pair(members, fallback.getParked());
        rows.add(SAMPLES, wallMs, rates, sentKbps, viewers);
    }

    public List<LoadSample> samples() {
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

    /** Drops what was sampled by a clock that has been set back since. */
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
}
