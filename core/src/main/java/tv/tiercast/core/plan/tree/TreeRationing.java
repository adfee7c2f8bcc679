package tv.tiercast.core.plan.tree;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Decision;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.MoveReasons;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.ration.RequestScreening;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Plans one record of a site with a tree of links. It reads each viewer's options from a {@link Draft}, decides in a
 * {@link TreePlan}, and puts the result back, so freshness, shared lines and reasons are those of any other site.
 */
public final class TreeRationing {
    private final Draft draft;
    private final SiteHolds holds;
    private final TreePlan plan;
    private final TreeShedding shedding;
    private final TreeRaising raising;
    private final TreeSurvey survey;

    /** The channels that have changed since the last record was planned. */
    private final List<FedChannel> changed;

    /** The requests that have been admitted, with their viewers' new cohorts. */
    private final Map<Seat, TreeCohort> admitted = new LinkedHashMap<>();

    private boolean offered;
    private boolean reviewed;
    private boolean denied;
    private int favouredRank = Priorities.COUNT;

    public TreeRationing(Draft draft, TreeSurvey survey, SiteHolds holds) {
        this.draft = draft;
        this.holds = holds;
        this.survey = survey;
        plan = survey.plan;
        shedding = new TreeShedding(plan);
        raising = new TreeRaising(plan, shedding);
        changed = survey.update(draft);
    }

    /** Fits every link, follows viewers' own links down, and resumes the parked. Returns whether that has moved anyone. */
    public boolean settle() {
        changed.forEach(plan::joinStreams);
        int mark = plan.mark();
        shedding.fitAll();
        if (anyCohort(cohort -> cohort.tier == Preference.PARKED && cohort.heldKbps > 0)) {
            fitWithLastResorts(mark);
        }
        raising.restore();
        return movesAnyone();
    }

    /**
     * Offers the room to everyone in priority order, if that is due, or to the channels that have changed if nobody waits. Returns whether the record moves anyone.
     *
     * @param atOnce it is due whatever the time
     */
    public boolean offerIfDue(boolean atOnce) {
        reviewed = holds.isReviewDue(draft.ledger);
        offered = atOnce || reviewed || holds.isRaiseDue();
        if (offered || !holds.wasScarce()) {
            offerAll(offered ? plan.channels : changed);
            if (reviewed) {
                consolidateShortLinks();
            }
            raising.restore();
        }
        return movesAnyone();
    }

    /** Settles requests of different viewers, up to the first whose outcome the next must not change. Returns how many. */
    public int admit(List<SiteRequest> requests, boolean frugal) {
        TreeAdmission admission = new TreeAdmission(plan, shedding, raising, holds, draft);
        LongSet askers = new LongOpenHashSet();
        for (SiteRequest request : requests) {
            if (outranksOneAdmitted(request) || !askers.add(request.getViewer())) {
                break;
            }
            settle(request, admission, frugal);
            if (!draft.refusals.isEmpty() || draft.beganWithParked() || anyCohort(TreeCohort::hasLost)) {
                break;
            }
        }
        return askers.size();
    }

    /** In one record, the room that this one takes would seem to have gone to the lower priority. */
    private boolean outranksOneAdmitted(SiteRequest request) {
        Ladder ladder = draft.lineup.ladder(request.getChannel());
        return holds.wasScarce()
                && ladder != null
                && admitted.keySet().stream()
                        .anyMatch(seat -> seat.rank > ladder.rankOf(Priorities.rank(request.getPriority())));
    }

    /** Ends the record. Null if the draft overfills a shared line, and must be made again. */
    public @Nullable Decision finish(int settled) {
        for (FedChannel channel : plan.touched()) {
            for (TreeCohort cohort : channel.uplink.behind) {
                for (int i = 0; cohort.isMoved() && i < cohort.members.size(); i++) {
                    write(draft.seatOf(cohort.members.getLong(i)), cohort);
                }
            }
        }
        admitted.forEach(this::write);
        if (draft.misusesLine()) {
            return null;
        }
        denied |= !raising.shortLinks().isEmpty()
                || anyCohort(cohort -> cohort.hasLost() && !cohort.regrouped && !cohort.isHeldByMates());
        MoveReasons reasons = new MoveReasons(favouredRank, holds.isWave());
        if (reviewed) {
            holds.reviewed(draft, denied, false, false);
        }
        if (denied) {
            holds.noteShortage();
        }
        if (offered) {
            holds.noteOffer(draft.ledger);
        }
        return new Decision(draft, reasons, settled, 0);
    }

    /** Where devices have different lowest tiers, following a link down can park somebody. Staying above that link is better. */
    private void fitWithLastResorts(int unfitted) {
        List<TreeCohort> stayers = changed.stream()
                .flatMap(channel -> channel.uplink.behind.stream())
                .filter(TreeCohort::holdsLastResort)
                .toList();
        if (!stayers.isEmpty()) {
            plan.undo(unfitted);
            stayers.forEach(cohort -> plan.move(cohort, cohort.heldTier(), false));
            shedding.fitAll();
        }
    }

    private boolean movesAnyone() {
        return anyCohort(TreeCohort::isMoved);
    }

    /** Of those that may have moved. */
    private boolean anyCohort(Predicate<TreeCohort> test) {
        for (FedChannel channel : plan.touched()) {
            for (TreeCohort cohort : channel.uplink.behind) {
                if (!cohort.gone && test.test(cohort)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** One rank's moves can make another's step cheaper, so it goes round until nobody gains. */
    private void offerAll(List<FedChannel> channels) {
        TreeClaims claims = new TreeClaims(plan);
        for (int rank = 0, unchanged = 0; unchanged < Priorities.COUNT; rank = (rank + 1) % Priorities.COUNT) {
            int offeredRank = rank;
            LinkRoom room = LinkRoom.under(plan, link -> holds.raisingCapKbps(plan.tree, link, offeredRank));
            boolean othersWait = holds.wasScarce() && (room.isHeld() || plan.hasSilentClaimants());
            boolean any = raising.offer(rank, channels, othersWait ? room.beside(claims.aboveKbps(rank)) : room);
            favouredRank = any ? Math.min(favouredRank, rank) : favouredRank;
            unchanged = any ? 0 : unchanged + 1;
        }
    }

    /** Sharing groups frees room on a link, at a cost to the others. Its moves are kept only if someone gains by that room. */
    private void consolidateShortLinks() {
        int mark = plan.mark();
        BitSet links = raising.shortLinks();
        LinkRoom room = LinkRoom.under(plan, link -> holds.raisingCapKbps(plan.tree, link, 0));
        for (int link = links.length() - 1; link >= 0; link = links.previousSetBit(link - 1)) {
            int beforeLink = plan.mark();
            LinkRoom.Bounds bounds = room.boundsOfStep(plan, 0);
            shedding.consolidate(link);
            if (shedding.fitLinks(Levels.LAST) != TreeShedding.FITS || bounds.exceededOn() != TreeShedding.FITS) {
                plan.undo(beforeLink);
            }
        }
        if (plan.mark() > mark) {
            offerAll(plan.channels);
            if (!plan.isBetterThanAt(mark)) {
                plan.undo(mark);
            }
        }
    }

    private void settle(SiteRequest request, TreeAdmission admission, boolean frugal) {
        Seat present = draft.seatOf(request.getViewer());
        if (!RequestScreening.passes(draft, request, present)) {
            return;
        }
        Seat seat = draft.seatFor(request);
        TreeCohort former = survey.singleOut(draft, present);
        int link = plan.tree.linkOf(request.getTicket().getPort());
        long copy = Copies.of(request.getViewer(), request.getTicket());
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder == null || draft.keepsPlace(request)) {
            replace(present, former, seat, ladder == null ? null : plan.feed(ladder, link, copy), copy);
            return;
        }
        LinkFeed feed = plan.feed(ladder, link, copy);
        SharedStream stream = feed.channel.streamOf(copy);
        if (stream != null && stream.tier() != Preference.PARKED) {
            draft.admitUnmeasuredTo(seat, ladder.kbps(stream.tier()));
        }
        draft.classify(seat, ladder);
        TreeCohort asker = plan.addAlone(feed, copy, seat.rank, 0, Preference.PARKED, seat.hope(), seat.hope());
        TreeAdmission.Obstacle obstacle = admission.admit(seat, asker, former, frugal);
        if (obstacle == null) {
            favouredRank = Math.min(favouredRank, seat.rank);
            draft.replace(present, seat);
            admitted.put(seat, asker);
            write(seat, asker); // the next request's line must count it
        } else {
            denied |= obstacle.reason() != Reason.CONSOLIDATION;
            draft.refusals.add(RequestScreening.refusal(request, obstacle.reason())
                    .setPriority(Priorities.ofRank(seat.rank))
                    .setDevice(request.getDevice())
                    .setNeededKbps(plan.feed(ladder, obstacle.link()).costKbps(asker.lowestOption()))
                    .setFreeKbps(obstacle.reason() == Reason.BUDGET ? freeKbps(obstacle.link()) : 0)
                    .setLink(plan.tree.name(obstacle.link()))
                    .setLastLink(plan.tree.name(link))
                    .build());
        }
    }

    private int freeKbps(int link) {
        return Ints.saturatedCast(Math.max(0, plan.budgetKbps(link) - plan.loadKbps(link)));
    }

    /** A leave, or another priority or port for a viewer that keeps its place. Neither can be refused. */
    private void replace(Seat present, @Nullable TreeCohort former, Seat seat, @Nullable LinkFeed feed, long copy) {
        if (former != null) {
            plan.move(former, Preference.PARKED, false);
            former.gone = true;
        }
        draft.replace(present, seat);
        if (feed != null) {
            admitted.put(seat, survey.enter(draft, seat, feed, copy, true));
            plan.joinStreams(feed.channel);
            shedding.fitAll();
        }
        raising.restore();
    }

    private void write(Seat seat, TreeCohort cohort) {
        draft.classify(seat, cohort.feed.channel.ladder);
        Seat.Cause cause;
        if (cohort.tier == cohort.firstTier) {
            cause = Seat.Cause.OWN;
        } else if (cohort.isHeldByMates()) {
            cause = Seat.Cause.MATES;
        } else if (cohort.hasLost()) {
            cause = cohort.regrouped && cohort.tier != Preference.PARKED ? Seat.Cause.GROUPS : Seat.Cause.BUDGET;
        } else {
            boolean gains = cohort.wish.penalty(cohort.tier) < cohort.wish.penalty(cohort.firstTier);
            cause = gains ? Seat.Cause.GRANT : Seat.Cause.GROUPS;
        }
        draft.place(seat, cohort.kbps(), cause);
    }
}
