package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * All that the planner remembers of time at one site, under one agent. What a successor could not work out again, it saves
 * in the site's records: the uplink's hold, who has a claim, and when requests were refused.
 */
public final class SiteHolds {
    /** An offer to a whole site of 50,000 takes up to 25 ms, and is then made at most twice a second. So long the first waits, too. */
    private static final int VIEWERS_PER_MS_OF_REST = 100;

    private final long clockId;

    /** From 0 to 1, and far apart for neighbouring sites. */
    private final double phase;

    /** The holds' clock, less site time; null until both are known. */
    private @Nullable Long offsetMs;

    private final ReviewClock reviews;
    private final SilentViewerClaims silent = new SilentViewerClaims();
    private final RaiseTimers[] timers =
            IntStream.range(0, Priorities.COUNT).mapToObj(RaiseTimers::new).toArray(RaiseTimers[]::new);

    private final double[] prices = new double[Priorities.COUNT];
    private final Surfers surfers = new Surfers();
    private final LinkHolds links;
    private UplinkDamper damper;
    private long nowMs;
    private boolean fresh;
    private boolean scarce;
    private boolean wave;
    private boolean restless;
    private boolean hasReviewed;
    /** A review has left the surfers' room unspent, so the next must not wait for its period. */
    private boolean owesReview;
    /** The timers ran through the last record. If not, waits count from the last review that left nobody out. */
    private boolean wereTimed;

    private long offeredToAllMs;

    /** Of the first record since the timers were last run. */
    private long timersLeftMs = Long.MAX_VALUE;

    /** A claimant that has missed its turn is measured again, and has had no offer since. */
    private boolean claimantIsBack;

    /** Such offers rest until then. After a takeover claimants come back all the time, and a record that raises admits nobody. */
    private long restUntilMs;

    public SiteHolds(Ledger ledger) {
        Holds saved = ledger.holds().saved();
        clockId = ledger.owner().getClockId();
        phase = ((ledger.site() * 0x9E3779B9) >>> 8) / (double) (1 << 24);
        nowMs = saved.getNowMs();
        reviews = new ReviewClock(phase);
        links = new LinkHolds(phase);
        damper = new UplinkDamper(phase);
        reload(ledger);
    }

    /** Site time starts anew with each agent. */
    public boolean isFor(Ledger ledger) {
        return clockId == ledger.owner().getClockId();
    }

    /** Starts again from the ledger, at first and after a record that was planned but not committed. */
    public void reload(Ledger ledger) {
        restoreDamper(ledger.holds().saved(), ledger.budgetKbps());
        links.forget();
        restless = false;
        surfers.release();
        scarce |= ledger.rationed() > 0;
    }

    /** Has the uplink's hold go on from before a standby's cut, by way of that cut's budget. */
    public void followFallback(UnheardCut before) {
        long budgetKbps = damper.budgetKbps();
        restoreDamper(before.getHolds(), before.getBudgetKbps());
        damper.observe(before.getCutKbps(), before.getLoadKbps(), scarce, nowMs);
        wave |= damper.observe(budgetKbps, before.getLoadKbps(), scarce, nowMs);
        wave |= links.followFallback(before, scarce, nowMs);
    }

    private void restoreDamper(Holds saved, long budgetKbps) {
        damper = new UplinkDamper(phase);
        if (saved.hasUplink()) {
            damper.restore(saved.getUplink(), budgetKbps);
        }
    }

    /**
     * Takes the budget and the site time of each planning.
     *
     * @param nowFresh whether the site's measurements may be used
     */
    public void observe(Ledger ledger, Budget budget, long budgetKbps, long siteNowMs, boolean nowFresh) {
        followClock(ledger);

        offsetMs = offsetMs == null ? nowMs - siteNowMs : offsetMs;
        nowMs = Math.max(nowMs, siteNowMs + offsetMs);
        reviews.startAt(nowMs, ledger.size() / VIEWERS_PER_MS_OF_REST);

        fresh = nowFresh;
        claimantIsBack &= scarce;
        if (owesReview && !keepsRoomForSurfers()) {
            owesReview = false;
            reviews.hurry();
        }
        scarce |= ledger.holds().nextLapseMs(nowMs) != Long.MAX_VALUE;
        boolean hasLinks = budget.getLinksCount() > 0 || !ledger.tree().isEmpty();
        boolean waveBelow = hasLinks && links.observe(ledger, budget, scarce, nowMs);
        if (damper.observe(budgetKbps, ledger.loadKbps(), scarce, nowMs) || waveBelow) {
            wave = true;
            reviews.hurry();
        }
    }

    /** Whether the ledger has the holds' clock tied to site time. */
    private static boolean isTiedIn(Ledger ledger) {
        return ledger.holds().saved().hasSiteMs();
    }

    /** The ledger carries the clock over a change of agent, until a record ties it to the new one's site time. */
    private void followClock(Ledger ledger) {
        Holds saved = ledger.holds().saved();
        nowMs = Math.max(nowMs, saved.getNowMs());
        if (saved.hasSiteMs()) {
            offsetMs = saved.getNowMs() - saved.getSiteMs();
        }
    }

    /** Starts a record. Takes the viewers whose links have changed, or null for all. */
    public void followLinks(Draft draft, @Nullable LongList changed) {
        if (changed == null || !changed.isEmpty()) {
            reviews.noteLinkChanges();
            claimantIsBack |= silent.takeMeasured(draft, changed);
        }
        silent.startRecord();
        if (scarce || draft.ledger.parked() > 0) {
            followWaiting(draft, changed);
        } else {
            silent.follow(draft, changed, false);
        }
    }

    /** The same, once it is known that some may have to wait. After a takeover, some may have waited for long. */
    public void followWaiting(Draft draft, @Nullable LongList changed) {
        silent.follow(draft, changed, true);
        if (changed == null) {
            reviews.hurryAfterRest();
        }
    }

    /** Gives a claim to everyone whom the draft leaves below its goal, once the budget may bind. */
    public void markWaiting(Draft draft) {
        silent.follow(draft, null, true);
    }

    /** Whether anyone was waiting for uplink before this record. */
    public boolean wasScarce() {
        return scarce;
    }

    /** Whether nobody waits for uplink, and no cut has moved viewers in the last few minutes. */
    public boolean isCalm() {
        return !scarce && !damper.wasCutLately();
    }

    /** Someone was denied uplink. */
    public void noteShortage() {
        scarce = true;
    }

    /** Viewers have been lowered without measurements. */
    public void noteCut() {
        noteShortage();
        reviews.noteCut(nowMs);
    }

    /** A review waits for fresh measurements. */
    public boolean isReviewDue(Ledger ledger) {
        return fresh && nowMs >= reviews.dueMs(ledger.planVersion());
    }

    /** A review that ends a restless spell is already free of its timers. */
    public void startReview(Ledger ledger, boolean binds) {
        restless = restless && binds && reviews.isRestless(ledger);
    }

    /** Whether so many viewers have just been placed that room seldom stays free. */
    public boolean isRestless() {
        return restless && scarce;
    }

    /** Whether the room that surfers' visits have taken is kept for their next. A restless site keeps it anyway. */
    public boolean keepsRoomForSurfers() {
        return scarce && !restless && nowMs < surfers.keptUntilMs();
    }

    /** Whether room is given out only once it has lasted. */
    public boolean timesRaises() {
        return isRestless() || keepsRoomForSurfers();
    }

    /** Takes the requests that wait while the budget binds. */
    public void expect(Ledger ledger, List<SiteRequest> requests) {
        if (!requests.isEmpty() && scarce && !restless && ledger.parked() == 0) {
            surfers.expect(requests.get(0), nowMs);
        }
    }

    /** The channels in which nobody moves up unasked, since a surfer's group there will soon close. */
    public IntSet visitedChannels(Ledger ledger) {
        return keepsRoomForSurfers() && !wave && ledger.parked() == 0
                ? surfers.visitedChannels(this::hasNobodyOverdue, nowMs)
                : IntSet.of();
    }

    private boolean hasNobodyOverdue(int channel) {
        for (RaiseTimers rank : timers) {
            if (rank.isOverdue(channel, nowMs)) {
                return false;
            }
        }
        return true;
    }

    /** How often surfers have lately moved a channel's viewers; 0 unless their room is kept. */
    public int timesShaken(int channel) {
        return keepsRoomForSurfers() ? surfers.timesShaken(channel, nowMs) : 0;
    }

    /** Whether a channel's viewers of a rank may be raised in this record, if there is room. */
    public boolean mayRaise(int channel, int rank) {
        return !timesRaises() || wave || timers[rank].isDue(channel, nowMs);
    }

    /** Whether someone with a timer has been passed over for as long as it may be, or has missed a wave unmeasured. */
    public boolean isRaiseDue() {
        return fresh && nowMs >= nextRaiseMs();
    }

    /** Uplink has been offered to the whole site, in a draft that stands. */
    public void noteOffer(Ledger ledger) {
        claimantIsBack = false;
        restUntilMs = nowMs + ledger.size() / VIEWERS_PER_MS_OF_REST;
    }

    private long nextRaiseMs() {
        long dueMs = claimantIsBack ? restUntilMs : Long.MAX_VALUE;
        for (int rank = 0; rank < timers.length && timesRaises(); rank++) {
            dueMs = Math.min(dueMs, timers[rank].nextDueMs());
        }
        return dueMs;
    }

    /**
     * Takes the channels in which each rank is passed over after a record, by rising number, if raises are timed.
     *
     * @param offered whether the record offered uplink to those that were due
     */
    public void notePassedOver(IntFunction<int[]> channelsOfRank, boolean offered) {
        if (timesRaises()) {
            long sinceMs = wereTimed ? Math.min(timersLeftMs, nowMs) : offeredToAllMs;
            for (int rank = 0; rank < timers.length; rank++) {
                timers[rank].run(channelsOfRank.apply(rank), offered, sinceMs, nowMs);
            }
        }
        wereTimed = timesRaises();
        timersLeftMs = Long.MAX_VALUE;
    }

    /** Whether a record that offers nothing may {@link #leaveTimers}. It may not be the one with which they start or stop. */
    public boolean mayLeaveTimers() {
        return wereTimed == timesRaises();
    }

    /** In place of {@link #notePassedOver}. Whoever the next call finds has then waited since now, and a review makes one in time. */
    public void leaveTimers() {
        timersLeftMs = Math.min(timersLeftMs, nowMs);
    }

    /** Whether the review that is due is a wave of recovery. */
    public boolean isWave() {
        return wave;
    }

    /** After a review, which has {@code denied} someone uplink or not, and has left waste for later or not. A site is restless only while its budget {@code binds}. */
    public void reviewed(Draft draft, boolean denied, boolean binds, boolean wasteLeft) {
        Ledger ledger = draft.ledger;
        boolean wasRestless = isRestless();
        owesReview = keepsRoomForSurfers();
        offeredToAllMs = timesRaises() ? offeredToAllMs : nowMs;
        restless = denied && binds && reviews.isRestless(ledger);
        reviews.reviewed(ledger.planVersion(), wasteLeft, nowMs);
        if (wasRestless && denied && !restless) {
            reviews.hurry(); // this review left some to their timers, which now stop
        }
        // A wave may have come while the site had no planner.
        silent.noteMissed(draft, wave || !hasReviewed);
        hasReviewed = true;
        wave = false;
        boolean roomIsKept =
                SilentViewerClaims.anyKeepsClaim(draft) || !reservations(ledger).isEmpty();
        scarce = denied || roomIsKept;
        if (roomIsKept || raisingCapKbps(Priorities.COUNT - 1) < budgetKbps()) {
            reviews.noteLinkChanges(); // room will come free, or a hold will end, by the mere passing of time
        }
    }

    /** In site time; {@link Long#MAX_VALUE} if nothing is waited for. */
    public long dueAtMs(Ledger ledger) {
        followClock(ledger);
        long raiseMs = fresh ? Math.min(reviews.dueMs(ledger.planVersion()), nextRaiseMs()) : Long.MAX_VALUE;
        long dueMs = Math.min(Math.min(damper.nextWaveMs(), links.nextWaveMs()), raiseMs);
        dueMs = owesReview ? Math.min(dueMs, Math.max(nowMs, surfers.keptUntilMs())) : dueMs;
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

    /** {@link #raisingCapKbps(int)} for a link of the next record's tree. */
    public long raisingCapKbps(LinkTree tree, int link, int rank) {
        return damperOf(tree, link).capKbps(rank);
    }

    /** Likewise {@link #placingCapKbps(int)}. */
    public long placingCapKbps(LinkTree tree, int link, int rank) {
        return damperOf(tree, link).placingCapKbps(rank);
    }

    private UplinkDamper damperOf(LinkTree tree, int link) {
        return link == LinkTree.UPLINK ? damper : links.of(tree.name(link));
    }

    /** The gain per kbit/s that uplink fetched in a rank at the last review; 0 if there was enough. */
    public double price(int rank) {
        return prices[rank];
    }

    public void setPrice(int rank, double gainPerKbps) {
        prices[rank] = gainPerKbps;
    }

    public Collection<Reservation> reservations(Ledger ledger) {
        return ledger.holds().reservationsAt(nowMs);
    }

    /** Whether a claim has begun or ended, or a hold is running that the ledger cannot yet time by the new agent's clock. */
    public boolean mustSave(Ledger ledger) {
        if (silent.mustSave()) {
            return true;
        }
        return scarce && offsetMs != null && ledger.holds().saved().hasUplink() && !isTiedIn(ledger);
    }

    /** Adds to a record whatever its ledger would otherwise not know. */
    public void save(Draft draft, SiteRecord.Builder record) {
        Ledger ledger = draft.ledger;
        silent.save(draft, record, scarce);
        if (scarce && !restless) {
            surfers.follow(ledger, record, nowMs);
        }
        boolean routine = !scarce && !record.hasBudget() && isTiedIn(ledger) && ledger.rationed() == 0;
        if (routine && record.getRefusalsCount() == 0) {
            return;
        }
        if (record.getRefusalsCount() > 0
                || !isTiedIn(ledger)
                || !damper.save().equals(ledger.holds().saved().getUplink())
                || !links.save().equals(ledger.holds().saved().getLinksMap())) {
            saveUplink(record);
        }
    }

    /** Adds the uplink's hold and the clock to a record. */
    public void saveUplink(SiteRecord.Builder record) {
        Holds.Builder holds = Holds.newBuilder().setNowMs(nowMs).setUplink(damper.save());
        links.save().forEach(holds::putLinks);
        record.setHolds(offsetMs == null ? holds : holds.setSiteMs(nowMs - offsetMs));
    }
}
