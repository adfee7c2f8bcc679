package tv.tiercast.core.plan.ration;

import static java.util.Comparator.comparingInt;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Decision;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.MoveReasons;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.ration.SiteSurvey.Fit;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Plans one record with the whole site in view. Each step changes who is present or what someone is entitled to, and ends
 * with a {@link SurveyedDraft#fit}. Nothing else places a viewer, so the record inherits what the last fit guarantees.
 * A fit may move more viewers up than an offer reckoned with, so each step that makes offers is then {@link #judge judged}.
 */
public final class Rationing {
    private static final int MAX_ROUNDS = 8;

    /** At a restless site, newcomers leave so much more for the next, which then need not lower anyone. Reviews give it out. */
    private static final int RESTLESS_SLACK_PERCENT = 2;

    private final SurveyedDraft site;
    private final Draft draft;
    private final SiteHolds holds;
    private final WaitingClaims claims;
    private final OfferBar bar;
    private final long budgetKbps;
    private final boolean recovering;
    private int fits;
    private int judgedFits;
    private int riders;
    private boolean denied;
    private boolean offered;
    private boolean cut;
    private boolean asked;
    /** Surfers keep no room at the price of a refusal. */
    private boolean blocksRequest;

    /** The channels that free requests have changed since they were surveyed; null if the survey is that of the draft. */
    private @Nullable IntSet unsurveyed;

    private int favouredRank = Priorities.COUNT;

    /** Brings the survey up to date. It is either empty, or the one that the ledger's last record or a rejected draft left. */
    public Rationing(Draft draft, SiteSurvey survey, SiteHolds holds, OfferBar bar) {
        boolean whole = survey.channels.isEmpty();
        survey.stands = false;
        survey.unclaimedKbps = null;
        survey.follow(draft.barred.visited(), holds::timesShaken);
        int[] channels = whole ? draft.ledger.groups().channels() : survey.outdated.toIntArray();
        this.site = new SurveyedDraft(draft, survey, channels.length);
        this.draft = draft;
        this.holds = holds;
        this.bar = bar;
        bar.startDraft();
        this.claims = new WaitingClaims(site, holds);
        this.budgetKbps = holds.budgetKbps();
        this.recovering = holds.isWave();
        this.denied = !draft.barred.channels().isEmpty();
        if (whole) {
            draft.prefetch();
        }
        int[] edited = draft.editedChannels().toIntArray();
        for (int channel : channels) {
            refresh(channel);
        }
        for (int channel : edited) {
            if (survey.get(channel) == null) {
                refresh(channel);
            }
        }
    }

    /** Fits the budget, and resumes the parked in priority order, parking lower priorities for them if need be. */
    public void settle(boolean cut) {
        this.cut = cut;
        LowestRiders.freeGroups(site);
        denied |= !site.fit(budgetKbps, cut ? Fit.AFRESH : Fit.AS_THEY_STAND);
        // A fit leaves no room for those that it parked itself.
        for (int rank = 0; rank < Priorities.COUNT && draft.beganWithParked(); rank++) {
            resume(rank);
        }
    }

    /** Returns whether a review was due, or a raise at a restless site. */
    public boolean reviewIfDue() {
        if (holds.isReviewDue(draft.ledger)) {
            holds.startReview(draft.ledger, binds());
            raiseAll();
            long calmKbps = holds.isCalm() && !denied ? AmplePlan.maxLoadKbps(draft, budgetKbps) : 0;
            RideRelief relief = RideRelief.give(site, calmKbps);
            boolean wasteLeft = Consolidation.run(site, relief, holds.settledVersion());
            if (judge()) {
                holds.reviewed(draft, denied, binds(), wasteLeft);
            }
        } else if (holds.isRaiseDue()) {
            raiseAll();
        }
        return offered;
    }

    /** Offers what is free to everyone below its goal, in priority order. */
    public void raiseAll() {
        offered = true;
        rideOpenGroups(site.survey.channels);
        int fitsBefore = fits;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            List<ChannelSurvey> wanting = unshakenIfAny(wanting(site.survey.channels, rank));
            if (!wanting.isEmpty()) {
                holds.setPrice(rank, raise(rank, wanting, false));
                raiseThoseOwedBeforeAFirstHold(rank);
            } else if (!holds.timesRaises() && !bar.bars(rank)) {
                holds.setPrice(rank, 0);
            }
        }
        raisePassedOver(fitsBefore);
        spendAllButMargin();
    }

    /** Surfers' room that must be given out will be taken back, so it goes first to those who have not just given way. */
    private List<ChannelSurvey> unshakenIfAny(List<ChannelSurvey> channels) {
        List<ChannelSurvey> unshaken = !holds.keepsRoomForSurfers()
                ? List.of()
                : channels.stream()
                        .filter(channel -> holds.timesShaken(channel.ladder.number()) == 0)
                        .toList();
        return unshaken.isEmpty() ? channels : unshaken;
    }

    /** Offers what is free to these viewers alone, whose links have changed. */
    public void raiseChanged(Set<Long> viewers) {
        List<Seat> seats = viewers.stream().map(draft::seatOf).toList();
        for (Seat seat : seats) {
            Ladder ladder = draft.lineup.ladder(seat.channel);
            if (ladder != null) {
                site.audience(ladder).singleOut(seat.viewer);
            }
        }
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            raiseAtGoingPrice(
                    rank, seats, seat -> !seat.isCohort() && viewers.contains(seat.viewer), WaitingClaims.NONE, 0);
        }
    }

    /**
     * Makes again the raises for which a request was put off, in the draft where their lines have room for them. The mates that
     * give way have moved, so this draft takes no request, which would otherwise have led to those raises.
     */
    public void raiseClaimants() {
        raiseClaimants(Priorities.COUNT - 1, 0);
    }

    /** Settles the {@link FreeRequests} with which these begin, or else at most one request. Returns how many. */
    public int admit(List<SiteRequest> requests, boolean frugal, int mostRiders) {
        if (requests.isEmpty()) {
            return 0;
        }
        long[] roomKbps = requests.size() > 1 ? claims.unclaimedKbps() : null;
        FreeRequests free = new FreeRequests(draft, site.survey, holds, roomKbps);
        int settled = free.settle(requests, mostRiders);
        if (settled == 0) {
            return admitFirst(requests, frugal) ? 1 : 0;
        }
        riders = free.riders();
        site.survey.unclaimedKbps = roomKbps;
        // Only the judging of offers, and the timers that an offer has ended, need to see the site after these.
        if (offered || fits > judgedFits || !draft.barred.channels().isEmpty() || !holds.mayLeaveTimers()) {
            free.changedChannels().forEach(site::surveyAnew);
        } else {
            unsurveyed = free.changedChannels();
        }
        return settled;
    }

    /**
     * The same in a draft where mates give way, and no claimant has taken their room. It was then for a screen whose group the
     * first request closes, and which must ride a dearer one or be lowered.
     */
    public int admitBesideMates(List<SiteRequest> requests, boolean frugal) {
        return admitFirst(requests, frugal) ? 1 : 0;
    }

    /**
     * Settles the first of these requests, and returns whether it did. If higher priorities wait for the room that it
     * needs, the record raises them instead, and the next one sees whether the request fits in what they have left.
     */
    private boolean admitFirst(List<SiteRequest> requests, boolean frugal) {
        SiteRequest request = requests.get(0);
        Seat present = draft.seatOf(request.getViewer());
        if (!RequestScreening.passes(draft, request, present)) {
            return true;
        }
        asked = true;
        Admission admission = new Admission(site, claims, holds);
        Seat seat = draft.seatFor(request);
        if (seat.isAbsent() || draft.keepsPlace(request)) {
            admission.swap(present, seat);
            fit();
            return true;
        }
        if (!RequestScreening.findsGroup(draft, request, seat)) {
            return true;
        }
        if (admission.regroupsFor(request, present) && keepsAnyMove()) {
            return false;
        }
        WaitingClaims.Above[] above = claims.aboveEach(seat.rank);
        Admission.Obstacle obstacle = admission.seat(request, present, seat, above);
        if (obstacle == null) {
            favouredRank = Math.min(favouredRank, seat.rank);
            fit();
            if (!frugal && !seat.isAtGoal(site.surveyOf(seat.channel).ladder)) {
                raiseAtGoingPrice(seat.rank, List.of(seat), seat::equals, above[seat.rank], seat.viewer);
            }
            return true;
        }
        if (obstacle.takenKbps() > 0) {
            raiseClaimants(seat.rank, obstacle.takenKbps());
            raiseClaimants(seat.rank, 0);
            if (keepsAnyMove()) {
                return false;
            }
        }
        denied = true;
        draft.refusals.add(obstacle.refusal());
        return true;
    }

    /** A request waits only for a record that does something, or it would wait for ever. */
    private boolean keepsAnyMove() {
        returnTheExempt();
        return draft.movesAnyone();
    }

    private void returnTheExempt() {
        if (!draft.barred.channels().isEmpty() && new Risers(site, claims).returnTheExempt(budgetKbps)) {
            fit();
        }
    }

    /**
     * Ends the record, which has settled so many requests, and leaves the survey and the holds ready for the next.
     *
     * @return null if the draft is rejected. The next then surveys again only the channels that this one has touched.
     */
    public @Nullable Decision finish(int settled) {
        if (!judge()) {
            site.survey.outdated.addAll(draft.editedChannels());
            site.survey.outdated.addAll(draft.barred.channels());
            return null;
        }
        if (denied) {
            holds.noteShortage();
        }
        if (offered) {
            holds.noteOffer(draft.ledger);
        }
        if (unsurveyed == null) {
            runTimers();
        } else {
            holds.leaveTimers();
        }
        site.survey.stands = true;
        site.survey.outdated.clear();
        site.survey.outdated.addAll(unsurveyed == null ? IntSet.of() : unsurveyed);
        // What a viewer is given becomes what it holds, which may change its preference.
        draft.forEachRearrangedChannel(site.survey.outdated::add);
        site.survey.outdated.addAll(draft.barred.channels());
        return new Decision(draft, new MoveReasons(cut ? Priorities.COUNT : favouredRank, recovering), settled, riders);
    }

    private void runTimers() {
        // A visit that fills the site to its last 1% shows that the room is still the surfers'.
        long roomKbps =
                holds.isRestless() || leavesMoreThanMargin(budgetKbps) ? budgetKbps : budgetKbps - budgetKbps / 100;
        holds.notePassedOver(rank -> claims.passedOverNumbers(rank, roomKbps), offered);
    }

    /** Returns whether the draft stands. No rank may open or enter a group unless the claims above it still fit beside what it has. */
    private boolean judge() {
        if (fits > judgedFits) {
            LoneRiders.regroup(site);
        }
        returnTheExempt();
        if (bar.hasRejected() || draft.misusesLine()) {
            return false;
        }
        for (int ranks = fits > judgedFits ? Openers.ranks(site) : 0; ranks != 0; ranks &= ranks - 1) {
            int opener = Integer.numberOfTrailingZeros(ranks);
            if (!bar.bars(opener) && !claims.fitBeside(opener)) {
                bar.reject(opener);
            } else if (!bar.hasRejected()
                    && bar.bars(opener)
                    && !claims.fitBeside(opener)
                    && LoneRiders.bar(site, opener)) {
                bar.redraft();
            }
        }
        if (!bar.hasRejected() && Risers.mayChangeBars(draft) && new Risers(site, claims).changeBars()) {
            bar.redraft();
        }
        judgedFits = fits;
        return !bar.hasRejected();
    }

    /** A site may leave the last 1% unspent. */
    private List<ChannelSurvey> passedOver(int rank) {
        return claims.passedOver(rank, budgetKbps - budgetKbps / 100);
    }

    /**
     * Raises those above a rank at once, into the whole budget but for {@code sparedKbps}, unless the uplink is held or their
     * timers still run.
     */
    private void raiseClaimants(int rank, long sparedKbps) {
        blocksRequest = holds.keepsRoomForSurfers();
        for (int higher = 0; higher < rank && !isHeld(higher); higher++) {
            raisePassedOverWithin(higher, budgetKbps - sparedKbps);
        }
    }

    /** They would have been raised had the budget not risen, and a first hold is too short to cover their wait. */
    private void raiseThoseOwedBeforeAFirstHold(int rank) {
        long capKbps = holds.raisingCapKbps(rank);
        if (holdsBack(capKbps) && !holdsBack(holds.placingCapKbps(rank)) && roomKbps(rank, capKbps) > capKbps / 100) {
            raisePassedOverWithin(rank, capKbps - capKbps / 100);
        }
    }

    private void raisePassedOverWithin(int rank, long limitKbps) {
        List<ChannelSurvey> channels = wanting(claims.passedOver(rank, limitKbps), rank);
        if (!channels.isEmpty()) {
            long roomKbps = roomAsItStandsKbps(rank, channels, limitKbps);
            UplinkOffer offer = offer(rank, channels, seat -> true, claims.above(rank), Long.MAX_VALUE);
            offer.choose(roomKbps, roomKbps, 0, false);
            grant(rank, offer, Long.MAX_VALUE);
        }
    }

    /** Moves into open groups cost nothing. They come before any offer, so that what they free goes to the highest priority. */
    private void rideOpenGroups(List<ChannelSurvey> channels) {
        boolean any = false;
        for (int rank = 0; rank < Priorities.COUNT && !isHeld(rank); rank++) {
            any |= UplinkOffer.grantOpenGroups(site, wanting(channels, rank), rank);
        }
        if (any) {
            fit();
        }
    }

    /** A viewer may be denied a tier by max_groups alone, at a site with room for any. */
    private boolean binds() {
        return draft.loadKbps() > AmplePlan.maxLoadKbps(draft, budgetKbps);
    }

    private boolean isHeld(int rank) {
        return holdsBack(holds.raisingCapKbps(rank)) || bar.bars(rank);
    }

    /** Readings that wobble keep a cap a little below the budget for good, which must not pass for a hold. */
    private boolean holdsBack(long capKbps) {
        return capKbps < budgetKbps - budgetKbps / 100;
    }

    /** Those of these channels in which viewers of a rank are below their goal, and may be raised now. */
    private List<ChannelSurvey> wanting(List<ChannelSurvey> channels, int rank) {
        List<ChannelSurvey> wanting = new ArrayList<>();
        for (ChannelSurvey earlier : channels) {
            ChannelSurvey channel = earlier.replaced ? site.surveyOf(earlier.ladder.number()) : earlier;
            if (!channel.content && (claims.of(channel).wantingRanks >> rank & 1) != 0) {
                if ((blocksRequest || holds.mayRaise(channel.ladder.number(), rank)) && !bar.bars(rank)) {
                    wanting.add(channel);
                } else {
                    denied = true;
                }
            }
        }
        return wanting;
    }

    /**
     * Ends a review. One priority's moves can make another's step cheaper, so whoever is passed over after
     * them is offered the room again. Each grant improves the plan, so this comes to rest.
     */
    private void raisePassedOver(int fitsBefore) {
        for (int round = 0, seen = fitsBefore; round < MAX_ROUNDS && fits > seen; round++) {
            seen = fits;
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                List<ChannelSurvey> wanting = wanting(passedOver(rank), rank);
                if (!wanting.isEmpty()) {
                    raise(rank, wanting, false);
                    raiseThoseOwedBeforeAFirstHold(rank);
                }
            }
        }
    }

    /**
     * A rank that is short is offered 1% less than there is. But a step that ends in that margin may be large, and its claim
     * keeps lower ranks from the room too. So while more than the margin is free, or a lower rank is passed over, the smallest such step is taken.
     */
    private void spendAllButMargin() {
        for (int rank = 0, rounds = 0; rank < Priorities.COUNT && rounds < MAX_ROUNDS; ) {
            int fitsBefore = fits;
            raiseIntoMargin(rank);
            raisePassedOver(fitsBefore);
            rounds += fits > fitsBefore ? 1 : 0;
            rank = fits > fitsBefore ? 0 : rank + 1;
        }
    }

    private void raiseIntoMargin(int rank) {
        long capKbps = holds.raisingCapKbps(rank);
        boolean isOwed = leavesMoreThanMargin(capKbps)
                || claims.anyPassedOver(rank + 1, Priorities.COUNT, budgetKbps - budgetKbps / 100);
        List<ChannelSurvey> wanting = isOwed ? wanting(claims.passedOver(rank, capKbps), rank) : List.of();
        if (!wanting.isEmpty()) {
            int fitsBefore = fits;
            raise(
                    rank,
                    List.of(Collections.min(
                            wanting, comparingInt(channel -> claims.of(channel).leastStepKbps(rank)))),
                    true);
            if (fits == fitsBefore && wanting.size() > 1) {
                raise(rank, wanting, true);
            }
        }
    }

    private boolean leavesMoreThanMargin(long capKbps) {
        return draft.loadKbps() < capKbps - capKbps / 100;
    }

    private void refresh(int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder != null) {
            site.refresh(site.audience(ladder));
        }
    }

    private void resume(int rank) {
        int level = Levels.parking(rank);
        int parkedChannels = claims.parkedChannels(rank);
        if (parkedChannels == 0) {
            return;
        }
        long roomKbps = budgetKbps - site.survey.keptKbps(level);
        List<ChannelSurvey> hopeful = claims.hopeful(rank, roomKbps);
        UplinkOffer offer =
                new UplinkOffer(site, level, hopeful, seat -> seat.rank == rank && seat.kbps() == 0, Long.MAX_VALUE);
        offer.choose(roomKbps, roomKbps, 0, false);
        grant(rank, offer, Long.MAX_VALUE);
        denied |= hopeful.size() < parkedChannels;
    }

    /** While a rank is short, its newcomers get only what is worth the going price: more would soon be taken back. */
    private void raiseAtGoingPrice(
            int rank, List<Seat> seats, Predicate<Seat> eligible, WaitingClaims.Above earlier, long asker) {
        IntSet numbers = new IntAVLTreeSet();
        seats.stream().filter(seat -> seat.rank == rank).forEach(seat -> numbers.add(seat.channel));
        List<ChannelSurvey> channels = numbers.intStream()
                .mapToObj(site.survey::get)
                .filter(Objects::nonNull)
                .toList();
        if (channels.isEmpty() || bar.bars(rank)) {
            denied |= !channels.isEmpty();
            return;
        }
        long capKbps = holds.placingCapKbps(rank);
        UplinkOffer offer = offer(rank, channels, eligible, claims.above(rank).or(earlier), Long.MAX_VALUE);
        long slackKbps = holds.isRestless() ? capKbps * RESTLESS_SLACK_PERCENT / 100 : 0;
        long shortRoomKbps = shortRoomKbps(rank, channels, capKbps) - slackKbps;
        boolean rankIsShort = holds.isRestless() || holds.price(rank) > 0;
        offer.choose(rankIsShort ? shortRoomKbps : roomKbps(rank, capKbps), shortRoomKbps, holds.price(rank), false);
        long reservedKbps = claims.reservedKbps(rank, asker);
        long floorRoomKbps = budgetKbps - site.survey.keptKbps(Levels.LAST_PARKING) - reservedKbps;
        grant(rank, offer, reservedKbps == 0 ? Long.MAX_VALUE : Math.max(0, floorRoomKbps));
        // Whoever has just changed channel may soon change again, so others follow it only at the next review.
        if (!holds.isRestless() && !draft.ledger.contains(asker)) {
            rideOpenGroups(channels);
        }
    }

    /** A review's offer to one rank. Returns the gain per kbit/s of the first step that was denied. */
    private double raise(int rank, List<ChannelSurvey> channels, boolean intoMargin) {
        long capKbps = holds.raisingCapKbps(rank);
        if (capKbps < budgetKbps) {
            denied = true;
            if (roomKbps(rank, capKbps) <= capKbps / 100) {
                return 0; // the rank waits out the uplink's hold
            }
        }
        // Nobody is lowered or regrouped while the real budget has room, so a hold can spend only what is free.
        long freeKbps = holdsBack(capKbps) ? capKbps - draft.loadKbps() : Long.MAX_VALUE;
        if (bar.narrows(rank)) {
            freeKbps = Math.min(freeKbps, roomAsItStandsKbps(rank, channels, capKbps));
        }
        UplinkOffer offer = offer(rank, channels, seat -> true, claims.above(rank), freeKbps);
        long roomKbps = Math.min(freeKbps, roomKbps(rank, capKbps));
        long shortRoomKbps =
                Math.min(freeKbps, shortRoomKbps(rank, channels, capKbps) + (intoMargin ? capKbps / 100 : 0));
        offer.choose(
                holds.isRestless() ? shortRoomKbps : roomKbps,
                shortRoomKbps,
                0,
                !holds.isRestless() && !holdsBack(holds.raisingCapKbps(Priorities.COUNT - 1)));
        grant(rank, offer, Long.MAX_VALUE);
        return offer.price();
    }

    /** Whatever higher priorities wait for must still fit without taking back what this rank is given. */
    private UplinkOffer offer(
            int rank,
            List<ChannelSurvey> channels,
            Predicate<Seat> eligible,
            WaitingClaims.Above above,
            long openableKbps) {
        denied |= above.any() && binds(); // a claim that waits for its line makes no shortage
        return new UplinkOffer(
                site,
                Levels.shortfall(rank),
                channels,
                seat -> seat.rank == rank && seat.kbps() > 0 && eligible.test(seat),
                above.any()
                        ? Math.min(openableKbps, claims.roomKbps(rank, budgetKbps) - above.keptKbps())
                        : openableKbps);
    }

    private boolean grant(int rank, UplinkOffer offer, long floorRoomKbps) {
        boolean any = offer.grant(floorRoomKbps);
        if (any) {
            favouredRank = Math.min(favouredRank, rank);
            fit();
        }
        denied |= !offer.served();
        return any;
    }

    /** The uplink that is free, or spent on lower priorities. */
    private long roomKbps(int rank, long capKbps) {
        return capKbps - site.survey.keptKbps(Levels.shortfall(rank));
    }

    /** The same if not all can be served: less 1%, and less what a restless audience would soon take back. */
    private long shortRoomKbps(int rank, List<ChannelSurvey> channels, long capKbps) {
        long limitKbps = capKbps - capKbps / 100;
        return holds.isRestless() ? roomAsItStandsKbps(rank, channels, limitKbps) : roomKbps(rank, limitKbps);
    }

    /** The room for these channels, without what regrouping the others would free. */
    private long roomAsItStandsKbps(int rank, List<ChannelSurvey> channels, long capKbps) {
        long roomKbps = claims.roomKbps(rank, capKbps);
        for (ChannelSurvey channel : channels) {
            roomKbps += claims.of(channel).stayKbps(rank) - channel.keptKbps(Levels.shortfall(rank));
        }
        return roomKbps;
    }

    private void fit() {
        fits++;
        denied |= !site.fit(budgetKbps, asked && claims.anyCouldResume() ? Fit.BEFORE_RESUMING : Fit.AS_THEY_STAND);
    }
}
