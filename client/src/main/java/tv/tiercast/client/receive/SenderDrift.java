package tv.tiercast.client.receive;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import com.google.common.math.StatsAccumulator;
import java.util.Queue;

/** How much faster a sender's clock runs than this machine's. It is a median of minutes, so that a move's step is no drift. */
final class SenderDrift {
    private static final long SPELL_MS = 60_000;
    private static final int SPELLS = 15;

    private final Queue<Double> rates = EvictingQueue.create(SPELLS);
    private StatsAccumulator leadsMs = new StatsAccumulator();
    private long spellBeganMs;
    private double lastLeadMs = Double.NaN;
    private double rate;

    /** @param leadMs of a picture's time over this machine's, from any origin */
    void onPicture(double leadMs, long nowMs) {
        spellBeganMs = leadsMs.count() == 0 ? nowMs : spellBeganMs;
        if (nowMs - spellBeganMs >= SPELL_MS) {
            if (!Double.isNaN(lastLeadMs)) {
                rates.add((leadsMs.mean() - lastLeadMs) / (double) (nowMs - spellBeganMs));
                rate = rates.size() < SPELLS ? 0 : Quantiles.median().compute(rates);
            }
            lastLeadMs = leadsMs.mean();
            leadsMs = new StatsAccumulator();
            spellBeganMs = nowMs;
        }
        leadsMs.add(leadMs);
    }

    /** As a fraction; 0 until it is known. */
    double rate() {
        return rate;
    }
}
