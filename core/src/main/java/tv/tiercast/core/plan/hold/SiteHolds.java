package tv.tiercast.core.plan.hold;

import java.util.Collection;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.UplinkHold;

/**
 * All that the planner remembers of time at one site, under one agent. What a successor could not work out again, it saves
 * in the site's records: the uplink's hold, and when requests were refused.
 */
public final class SiteHolds {
    private final long clockId;

    /** From 0 to 1, and far apart for neighbouring sites. */
    private final double phase;

    /** The holds' clock, less site time. */
    private final long offsetMs;

    private final ReviewClock reviews;
    private final SilentViewers silent = new SilentViewers();
    private final double[] prices = new double[Priorities.COUNT];
    private UplinkDamper damper;
    private long nowMs;
    private boolean scarce;
    private boolean wave;

    public SiteHolds(Ledger ledger, long siteNowMs) {
        Holds saved = ledger.holds().saved();
        clockId = ledger.owner().getClockId();
        phase = ((ledger.site() * 0x9E3779B9) >>> 8) / (double) (1 << 24);
        offsetMs = !saved.hasUplink() ? 0 : saved.getNowMs() - (saved.hasSiteMs() ? saved.getSiteMs() : siteNowMs);
        reviews = new ReviewClock(phase, siteNowMs + offsetMs);
        damper = new UplinkDamper(phase);
        reload(ledger);
    }

    /** Site time starts anew with each agent. */
    public boolean isFor(Ledger ledger) {
        return clockId == ledger.owner().getClockId();
    }

    /** Starts again from the ledger, at first and after a record that was planned but not committed. */
    public void reload(Ledger ledger) {
        damper = new UplinkDamper(phase);
        if (ledger.holds().saved().hasUplink()) {
            damper.restore(ledger.holds().saved().getUplink(), ledger.budgetKbps());
        }
        scarce |= ledger.rationed() > 0;
        if (scarce) {
            reviews.hurry();
        }
    }

    /** Takes the time and the budget of each planning. */
    public void observe(Ledger ledger, long budgetKbps, long siteNowMs) {
        nowMs = siteNowMs + offsetMs;
        scarce |= ledger.holds().nextLapseMs(nowMs) != Long.MAX_VALUE;
        if (damper.observe(budgetKbps, ledger.loadKbps(), scarce, nowMs)) {
            wave = true;
            reviews.hurry();
            reviews.noteLinkChanges();
        }
    }

    public void lookForSilence(Ledger ledger, LongPredicate measured, LongConsumer lapses) {
        silent.look(ledger, measured, nowMs, lapses);
    }

    /** Whether anyone was waiting for uplink before this record. */
    public boolean wasScarce() {
        return scarce;
    }

    /** Someone was denied uplink. */
    public void noteShortage() {
        scarce = true;
    }

    public void noteLinkChanges() {
        reviews.noteLinkChanges();
    }

    public boolean isReviewDue(Ledger ledger) {
        return nowMs >= reviews.dueMs(ledger.version());
    }

    /** Whether the review that is due is a wave of recovery. */
    public boolean isWave() {
        return wave;
    }

    /** After a review, which has {@code denied} someone uplink or not, and has left waste for later or not. */
    public void reviewed(Ledger ledger, boolean denied, boolean wasteLeft) {
        reviews.reviewed(ledger.version(), wasteLeft, nowMs);
        wave = false;
        scarce = denied || silent.anyKeepsClaim();
        if (silent.anyKeepsClaim() || !reservations(ledger).isEmpty()) {
            reviews.noteLinkChanges(); // room will come free by the mere passing of time
        }
    }

    /** In site time; {@link Long#MAX_VALUE} if nothing is waited for. A review waits for {@code fresh} measurements. */
    public long dueAtMs(Ledger ledger, boolean fresh) {
        long dueMs = Math.min(damper.nextWaveMs(), fresh ? reviews.dueMs(ledger.version()) : Long.MAX_VALUE);
        if (ledger.parked() > 0) {
            dueMs = Math.min(dueMs, ledger.holds().nextLapseMs(nowMs));
        }
        return dueMs == Long.MAX_VALUE ? dueMs : dueMs - offsetMs;
    }

    public long settledVersion() {
        return reviews.settledVersion();
    }

    public long budgetKbps() {
        return damper.budgetKbps();
    }

    /** What may be spent on raising a rank. */
    public long raisingCapKbps(int rank) {
        return damper.capKbps(rank);
    }

    /** What may be spent on a rank's newcomers. */
    public long placingCapKbps(int rank) {
        return damper.placingCapKbps(rank);
    }

    /** The gain per kbit/s that uplink fetched in a rank at the last review; 0 if there was enough. */
    public double price(int rank) {
        return prices[rank];
    }

    public void setPrice(int rank, double gainPerKbps) {
        prices[rank] = gainPerKbps;
    }

    public boolean keepsClaim(long viewer) {
        return silent.keepsClaim(viewer);
    }

    public Collection<Reservation> reservations(Ledger ledger) {
        return ledger.holds().reservationsAt(nowMs);
    }

    /** Whether a hold is running that the ledger cannot yet time by the new agent's clock. */
    public boolean mustSave(Ledger ledger) {
        return scarce
                && ledger.holds().saved().hasUplink()
                && !ledger.holds().saved().hasSiteMs();
    }

    /** Adds to a record whatever its ledger would otherwise not know. */
    public void save(Ledger ledger, SiteRecord.Builder record) {
        boolean routine =
                !scarce && !record.hasBudget() && ledger.holds().saved().hasSiteMs() && ledger.rationed() == 0;
        if (routine && record.getRefusalsCount() == 0) {
            return;
        }
        UplinkHold uplink = damper.save();
        if (record.getRefusalsCount() > 0
                || !ledger.holds().saved().hasSiteMs()
                || !uplink.equals(ledger.holds().saved().getUplink())) {
            record.setHolds(Holds.newBuilder()
                    .setNowMs(nowMs)
                    .setSiteMs(nowMs - offsetMs)
                    .setUplink(uplink));
        }
    }
}
