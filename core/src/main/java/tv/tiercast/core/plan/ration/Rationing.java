package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * Plans one record with the whole site in view. Each step changes who is present or what someone is entitled to, and ends
 * with a {@link SurveyedDraft#fit}. Nothing else places a viewer, so the record inherits what the last fit guarantees.
 */
public final class Rationing {
    private static final int MAX_ROUNDS = 8;

    private final SurveyedDraft site;
    private final Draft draft;
    private final SiteHolds holds;
    private final WaitingClaims claims;
    private final Admission admission;
    private final long budgetKbps;
    private final Collection<Reservation> reservations;
    private int fits;
    private boolean denied;
    private boolean offered;
    private boolean resumedAnyone;
    private int favouredRank = Priorities.COUNT;

    /** Brings the survey up to date. It is either empty, or the one that the ledger's last record left. */
    public Rationing(Draft draft, SiteSurvey survey, SiteHolds holds) {
        boolean whole = survey.channels.isEmpty();
        int[] channels = whole ? draft.ledger.groups().channels() : survey.outdated.toIntArray();
        this.site = new SurveyedDraft(draft, survey, channels.length);
        this.draft = draft;
        this.holds = holds;
        this.claims = new WaitingClaims(site, holds);
        this.budgetKbps = holds.budgetKbps();
        this.reservations = holds.reservations(draft.ledger);
        this.admission = new Admission(site, claims, budgetKbps);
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
        denied |= !site.fit(budgetKbps, cut);
        // A fit leaves no room for those that it parked itself, unless they could ride up into an open group.
        boolean mayResume = draft.ledger.parked() > 0 || site.strandedAnyone();
        for (int rank = 0; rank < Priorities.COUNT && mayResume; rank++) {
            resume(rank);
        }
    }

    /** Whether the draft parks or resumes anyone. */
    public boolean changesPictures() {
        return resumedAnyone
                || (site.parkedAnyone()
                        && draft.edited().stream().anyMatch(seat -> seat.kbps() == 0 && seat.heldKbps != 0));
    }

    /** Carries out the departures, and keeps the other requests for {@link #admit}. */
    public void receive(List<SiteRequest> requests) {
        if (admission.receive(requests)) {
            fit();
        }
    }

    /** Offers what is free to everyone below its goal, in priority order. */
    public void review() {
        offered = true;
        rideOpenGroups(site.survey.channels);
        int fitsBefore = fits;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            List<ChannelSurvey> wanting = wanting(site.survey.channels, rank);
            if (!wanting.isEmpty()) {
                holds.setPrice(rank, raise(rank, wanting, seat -> true, claims.above(rank), true));
            } else if (!holds.isRestless()) {
                holds.setPrice(rank, 0);
            }
        }
        raisePassedOver(fitsBefore);
    }

    /** Offers what is free to these viewers alone, whose links have changed. */
    public void raiseChanged(Set<Long> viewers) {
        List<Seat> seats = viewers.stream().map(draft::seatOf).toList();
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            raiseAtGoingPrice(rank, seats, seat -> viewers.contains(seat.viewer), WaitingClaims.NONE);
        }
    }

    /**
     * Admits requests in priority order, and gives each what it may have before the next priority's turn. Those refused are
     * tried again until nobody more is admitted, so that a refusal is true of the record as a whole.
     */
    public void admit() {
        for (int fitsBefore = -1; fitsBefore != fits && admission.isWaiting(); ) {
            fitsBefore = fits;
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                if (admission.isWaiting(rank)) {
                    admit(rank);
                }
            }
            if (offered) {
                raisePassedOver(fitsBefore);
            }
        }
        denied |= !admission.refusals().isEmpty();
        draft.refusals.addAll(admission.refusals());
    }

    /** Regroups wasteful channels, and returns whether waste is left. */
    public boolean consolidate() {
        return Consolidation.run(site, holds.settledVersion());
    }

    /** Whether anyone was denied uplink. */
    public boolean denied() {
        return denied;
    }

    /** The highest priority that was given uplink. */
    public int favouredRank() {
        return favouredRank;
    }

    /** Leaves the survey ready for the next record. */
    public void finish() {
        if (holds.isRestless()) {
            holds.notePassedOver(
                    IntStream.range(0, Priorities.COUNT)
                            .mapToObj(rank -> (IntList) IntArrayList.toList(
                                    claims.passedOver(rank).stream().mapToInt(channel -> channel.ladder.number())))
                            .toList(),
                    offered);
        }
        site.survey.outdated.clear();
        site.survey.outdated.addAll(draft.editedChannels());
    }

    /** Moves into open groups cost nothing. They come before any offer, so that what they free goes to the highest priority. */
    private void rideOpenGroups(List<ChannelSurvey> channels) {
        boolean any = false;
        for (int rank = 0; rank < Priorities.COUNT && holds.raisingCapKbps(rank) == budgetKbps; rank++) {
            any |= UplinkOffer.grantOpenGroups(site, wanting(channels, rank), rank);
        }
        if (any) {
            fit();
        }
    }

    /** Those of these channels in which viewers of a rank are below their goal, and may be raised now. */
    private List<ChannelSurvey> wanting(List<ChannelSurvey> channels, int rank) {
        List<ChannelSurvey> wanting = new ArrayList<>();
        for (ChannelSurvey earlier : channels) {
            int number = earlier.ladder.number();
            ChannelSurvey channel = site.surveyOf(number);
            if ((claims.of(channel).wantingRanks >> rank & 1) != 0) {
                if (holds.mayRaise(number, rank)) {
                    wanting.add(channel);
                } else {
                    denied = true;
                }
            }
        }
        return wanting;
    }

    /**
     * Ends a review. One priority's moves or requests can make another's step cheaper, so whoever is passed over after
     * them is offered the room again. Each grant improves the plan, so this comes to rest.
     */
    private void raisePassedOver(int fitsBefore) {
        for (int round = 0, seen = fitsBefore; round < MAX_ROUNDS && fits > seen; round++) {
            seen = fits;
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                List<ChannelSurvey> wanting = wanting(claims.passedOver(rank), rank);
                if (!wanting.isEmpty()) {
                    raise(rank, wanting, seat -> true, claims.above(rank), true);
                }
            }
        }
    }

    private void refresh(int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder != null) {
            site.refresh(site.audience(ladder));
        }
    }

    private void admit(int rank) {
        WaitingClaims.Above above = claims.above(rank);
        List<Seat> admitted = admission.admit(rank, above, reservations);
        if (!admitted.isEmpty()) {
            favouredRank = Math.min(favouredRank, rank);
            fit();
            admitted.removeIf(seat -> seat.isAtGoal(site.surveyOf(seat.channel).ladder));
            raiseAtGoingPrice(rank, admitted, new HashSet<>(admitted)::contains, above);
        }
    }

    private void resume(int rank) {
        int level = Levels.parking(rank);
        List<ChannelSurvey> parked = site.survey.channels.stream()
                .filter(channel -> claims.of(channel).resumeKbps[rank] > 0)
                .toList();
        if (parked.isEmpty()) {
            return;
        }
        long freeKbps = budgetKbps - site.survey.keptKbps(Levels.LAST_PARKING);
        long capKbps = budgetKbps - Math.min(freeKbps, claims.reservedKbps(reservations, rank));
        long roomKbps = capKbps - site.survey.keptKbps(level);
        List<ChannelSurvey> hopeful = parked.stream()
                .filter(channel -> channel.openTiers != 0 || claims.of(channel).resumeKbps[rank] <= roomKbps)
                .toList();
        UplinkOffer offer =
                new UplinkOffer(site, level, hopeful, seat -> seat.rank == rank && seat.kbps() == 0, Long.MAX_VALUE);
        offer.choose(roomKbps, roomKbps, 0, false);
        if (offer.grant(Long.MAX_VALUE)) {
            resumedAnyone = true;
            favouredRank = Math.min(favouredRank, rank);
            long floorKbps = site.survey.keptKbps(Levels.LAST_PARKING);
            if (capKbps < Math.min(budgetKbps, floorKbps) && lowestTiersKbps() > budgetKbps) {
                site.fit(capKbps, false); // only to choose who is parked: the kept room stays free of lowest tiers
            }
            fit();
        }
        denied |= hopeful.size() < parked.size() || !offer.served();
    }

    /** The least uplink that would give everyone a picture. */
    private long lowestTiersKbps() {
        long kbps = 0;
        for (ChannelSurvey channel : site.survey.channels) {
            Menu menu = channel.menu;
            if (Arrays.stream(claims.of(channel).resumeKbps).anyMatch(resumeKbps -> resumeKbps > 0)) {
                Census wishes = new Census(1);
                site.audience(channel.ladder).seats.forEach(seat -> wishes.add(seat.wish()));
                menu = site.menu(channel.ladder, wishes);
            }
            kbps += menu.kbps(menu.stripped(menu.last(), Levels.LAST_PARKING));
        }
        return kbps;
    }

    /** While a rank is short, its newcomers get only what is worth the going price: more would soon be taken back. */
    private void raiseAtGoingPrice(int rank, List<Seat> seats, Predicate<Seat> eligible, WaitingClaims.Above earlier) {
        IntSet numbers = new IntAVLTreeSet();
        seats.stream().filter(seat -> seat.rank == rank).forEach(seat -> numbers.add(seat.channel));
        List<ChannelSurvey> channels = numbers.intStream()
                .mapToObj(site.survey::get)
                .filter(Objects::nonNull)
                .toList();
        if (!channels.isEmpty()) {
            raise(rank, channels, eligible, claims.above(rank).or(earlier), false);
            if (!holds.isRestless()) {
                rideOpenGroups(channels);
            }
        }
    }

    /** Returns the gain per kbit/s of the first step that was denied. */
    private double raise(
            int rank,
            List<ChannelSurvey> channels,
            Predicate<Seat> eligible,
            WaitingClaims.Above above,
            boolean review) {
        long capKbps = review ? holds.raisingCapKbps(rank) : holds.placingCapKbps(rank);
        long reserveKbps = capKbps / 100;
        long roomKbps = capKbps - site.survey.keptKbps(Levels.shortfall(rank));
        if (review && capKbps < budgetKbps) {
            denied = true;
            if (above.any() || roomKbps <= reserveKbps) {
                return 0; // the rank waits out the uplink's hold
            }
        }
        long shortRoomKbps = roomKbps - reserveKbps;
        if (holds.isRestless()) {
            // Not what regrouping other channels would free, since a restless audience soon undoes that.
            shortRoomKbps = claims.roomKbps(rank, capKbps);
            for (ChannelSurvey channel : channels) {
                shortRoomKbps += claims.of(channel).stayKbps[rank] - channel.keptKbps(Levels.shortfall(rank));
            }
        }
        boolean rankIsShort = holds.isRestless() || (!review && holds.price(rank) > 0);

        // Whatever higher priorities wait for must still fit without taking back what this rank is given.
        long openableKbps = above.any() ? claims.roomKbps(rank, capKbps) - above.keptKbps() : Long.MAX_VALUE;

        UplinkOffer offer = new UplinkOffer(
                site,
                Levels.shortfall(rank),
                channels,
                seat -> seat.rank == rank && seat.kbps() > 0 && eligible.test(seat),
                openableKbps);
        offer.choose(
                rankIsShort ? shortRoomKbps : roomKbps,
                shortRoomKbps,
                review ? 0 : holds.price(rank),
                review && !holds.isRestless() && holds.raisingCapKbps(Priorities.COUNT - 1) == budgetKbps);
        long reservedKbps = review ? 0 : claims.reservedKbps(reservations, rank);
        long floorRoomKbps = reservedKbps == 0
                ? Long.MAX_VALUE
                : Math.max(0, budgetKbps - site.survey.keptKbps(Levels.LAST_PARKING) - reservedKbps);
        if (offer.grant(floorRoomKbps)) {
            favouredRank = Math.min(favouredRank, rank);
            fit();
        }
        denied |= !offer.served() || above.any();
        return offer.price();
    }

    private void fit() {
        fits++;
        denied |= !site.fit(budgetKbps, false);
    }
}
