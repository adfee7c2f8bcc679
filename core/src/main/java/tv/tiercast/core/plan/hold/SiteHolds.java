package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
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

    /** The holds' clock, less site time; null until both are known. */
    private @Nullable Long offsetMs;

    private final ReviewClock reviews;
    private final SilentViewers silent = new SilentViewers();
    private final RaiseTimers timers = new RaiseTimers();
    private final double[] prices = new double[Priorities.COUNT];
    private UplinkDamper damper;
    private long nowMs;
    private boolean scarce;
    private boolean wave;
    private boolean restless;

    public SiteHolds(Ledger ledger) {
        Holds saved = ledger.holds().saved();
        clockId = ledger.owner().getClockId();
        phase = ((ledger.site() * 0x9E3779B9) >>> 8) / (double) (1 << 24);
        nowMs = saved.getNowMs();
        offsetMs = saved.hasSiteMs() ? saved.getNowMs() - saved.getSiteMs() : null;
        reviews = new ReviewClock(phase);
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
        restless = false;
        scarce |= ledger.rationed() > 0;
        if (scarce) {
            reviews.hurry();
        }
    }

    /** Takes the budget and the site time of each planning. While that time is not known, the holds' clock stands still. */
    public void observe(Ledger ledger, long budgetKbps, OptionalLong siteNowMs) {
        if (siteNowMs.isPresent()) {
            offsetMs = offsetMs == null ? nowMs - siteNowMs.getAsLong() : offsetMs;
            nowMs = Math.max(nowMs, siteNowMs.getAsLong() + offsetMs);
            reviews.startAt(nowMs);
        }
        scarce |= ledger.holds().nextLapseMs(nowMs) != Long.MAX_VALUE;
        if (damper.observe(budgetKbps, ledger.loadKbps(), scarce, nowMs)) {
            wave = true;
            reviews.hurry();
            reviews.noteLinkChanges();
        }
    }

    /**
     * Follows the silences of viewers that were lowered for budget, and tells {@code lapses} of each claim that ends.
     *
     * @param changed the viewers whose links have changed; null for all
     */
    public void followSilences(Ledger ledger, @Nullable LongList changed, LongPredicate measured, LongConsumer lapses) {
        LongPredicate isSilent =
                viewer -> ledger.contains(viewer) && ledger.isRationed(ledger.slotOf(viewer)) && !measured.test(viewer);
        silent.update(isSilent, nowMs, lapses);
        for (int i = 0; ledger.rationed() > 0 && i < (changed == null ? ledger.size() : changed.size()); i++) {
            long viewer = changed == null ? ledger.viewer(i) : changed.getLong(i);
            if (isSilent.test(viewer)) {
                silent.note(viewer, nowMs);
            }
        }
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

    /** Whether a review is due. One that ends a restless spell is already free of its timers. */
    public boolean startReview(Ledger ledger) {
        boolean due = nowMs >= reviews.dueMs(ledger.version());
        restless = restless && (!due || reviews.isRestless(ledger));
        return due;
    }

    /** Whether so many viewers have just been placed that room seldom stays free. */
    public boolean isRestless() {
        return restless && scarce;
    }

    /** Whether a channel's viewers of a rank may be raised in this record, if there is room. */
    public boolean mayRaise(int channel, int rank) {
        return !isRestless() || wave || timers.isDue(RaiseTimers.key(channel, rank), nowMs);
    }

    /** Whether someone at a restless site has been passed over for as long as it may be. */
    public boolean isRaiseDue() {
        return isRestless() && nowMs >= timers.nextDueMs();
    }

    /**
     * Takes who is passed over after a record at a restless site.
     *
     * @param channelsByRank the channels that have such a viewer, for each rank
     * @param offered whether the record offered uplink to those that were due
     */
    public void notePassedOver(List<IntList> channelsByRank, boolean offered) {
        IntList keys = new IntArrayList();
        for (int rank = 0; rank < channelsByRank.size(); rank++) {
            for (int channel : channelsByRank.get(rank)) {
                keys.add(RaiseTimers.key(channel, rank));
            }
        }
        timers.run(keys, offered, nowMs);
    }

    /** Whether the review that is due is a wave of recovery. */
    public boolean isWave() {
        return wave;
    }

    /** After a review, which has {@code denied} someone uplink or not, and has left waste for later or not. */
    public void reviewed(Ledger ledger, boolean denied, boolean wasteLeft) {
        restless = denied && reviews.isRestless(ledger);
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
        if (fresh && isRestless()) {
            dueMs = Math.min(dueMs, timers.nextDueMs());
        }
        if (ledger.parked() > 0) {
            dueMs = Math.min(dueMs, ledger.holds().nextLapseMs(nowMs));
        }
        return offsetMs == null ? 0 : dueMs == Long.MAX_VALUE ? dueMs : dueMs - offsetMs;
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

    /** A viewer has been placed without a fresh measurement. */
    public void noteSilent(long viewer) {
        silent.note(viewer, nowMs);
    }

    /** For a viewer that was lowered for budget, and is unmeasured. */
    public boolean keepsClaim(long viewer) {
        return silent.note(viewer, nowMs);
    }

    public Collection<Reservation> reservations(Ledger ledger) {
        return ledger.holds().reservationsAt(nowMs);
    }

    /** Whether a hold is running that the ledger cannot yet time by the new agent's clock. */
    public boolean mustSave(Ledger ledger) {
        return scarce
                && offsetMs != null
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
            Holds.Builder holds = Holds.newBuilder().setNowMs(nowMs).setUplink(uplink);
            record.setHolds(offsetMs == null ? holds : holds.setSiteMs(nowMs - offsetMs));
        }
    }
}
