package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SilentViewerClaims;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reservation;

/** The room that is kept for higher priorities: for viewers that wait to be raised or resumed, and for refused requests. */
final class WaitingClaims {
    /** Whether any rank above one is waiting, and the uplink that they could use. */
    record Above(boolean any, long keptKbps) {
        /** Whichever keeps more. */
        Above or(Above other) {
            return other.any && other.keptKbps >= keptKbps ? other : this;
        }
    }

    static final Above NONE = new Above(false, 0);

    private final SurveyedDraft site;
    private final Draft draft;
    private final SiteHolds holds;
    private final long budgetKbps;
    private final Function<ChannelSurvey, ChannelClaims> claimsOf = this::of;

    WaitingClaims(SurveyedDraft site, SiteHolds holds) {
        this.site = site;
        this.draft = site.draft;
        this.holds = holds;
        this.budgetKbps = holds.budgetKbps();
    }

    ChannelClaims of(ChannelSurvey channel) {
        ChannelClaims claims = channel.claims;
        if (claims == null) {
            Ladder ladder = channel.ladder;
            claims = site.survey.claimSearch.claimsOf(
                    site.audience(ladder), channel.openTiers, seat -> claim(seat, ladder), draft.lineup.maxGroups());
            channel.claims = claims;
        }
        return claims;
    }

    /** The claims on the whole budget of the ranks above one. A tier that cannot fit anyway is no claim. */
    Above above(int rank) {
        return aboveEach(rank)[rank];
    }

    /** The same for each rank through this one. */
    Above[] aboveEach(int rank) {
        return aboveEach(rank, -1);
    }

    /** For each rank, the uplink that is free or spent on lower ones, less the claims above it. */
    long[] unclaimedKbps() {
        Above[] above = aboveEach(Priorities.COUNT - 1);
        long[] kbps = new long[above.length];
        Arrays.setAll(kbps, rank -> roomKbps(rank, budgetKbps) - above[rank].keptKbps);
        return kbps;
    }

    /** Whether the claims above a rank can all be met without lowering that rank or those above it. */
    boolean fitBeside(int rank) {
        return rank == 0 || aboveEach(rank, rank)[rank].keptKbps <= Math.max(0, roomKbps(rank, budgetKbps));
    }

    /** Whether each move that a viewer of a rank could make alone would still fit in so much less room. */
    boolean fitWithout(int rank, long takenKbps) {
        return passedOver(rank, budgetKbps).stream().allMatch(channel -> fitWithout(channel, rank, takenKbps));
    }

    /** The same for one channel's viewers. */
    boolean fitWithout(ChannelSurvey channel, int rank, long takenKbps) {
        long roomKbps = stepRoomKbps(rank, budgetKbps);
        return !of(channel).hasStepBetween(rank, roomKbps - takenKbps, roomKbps);
    }

    /** What it takes from a rank's room if these groups of a channel stay open when lower ranks fall. */
    int keepingOpenKbps(ChannelSurvey channel, int rank, int tiers) {
        int kbps = site.survey.claimSearch.stayKbps(
                site.audience(channel.ladder), channel.openTiers, rank, tiers, draft.lineup.maxGroups());
        return Math.max(0, kbps - of(channel).stayKbps(rank));
    }

    /** For each rank above one, the load if it and those above it stay where they are, and all others fall. */
    long[] stayKbps(int rank) {
        long[] stayKbps = new long[rank];
        for (int higher = 0; higher < rank; higher++) {
            stayKbps[higher] = index().stayKbps(higher);
        }
        return stayKbps;
    }

    /** A channel counts with its largest claim. A tier that {@code lastPaid} or its betters hold costs a claim nothing. */
    private Above[] aboveEach(int lastRank, int lastPaid) {
        Above[] above = new Above[lastRank + 1];
        above[0] = NONE;
        ClaimSum sum = new ClaimSum();
        for (int rank = 0; rank < lastRank; rank++) {
            ClaimIndex index = index();
            long roomKbps = budgetKbps - index.stayKbps(rank);
            ChannelsByRate raisable = index.raisable(rank);
            for (int i = raisable.countWithin(roomKbps) - 1; i >= 0; i--) {
                ChannelClaims claims = index.of(raisable.channel(i));
                sum.add(claims, claims.claimKbps(rank, roomKbps, lastPaid));
            }
            addResumptions(rank, sum);
            above[rank + 1] = new Above(sum.any(), sum.kbps());
        }
        return above;
    }

    /** Adds the parked viewers whose lowest tiers fit beside those of their equals and betters. */
    private void addResumptions(int rank, ClaimSum sum) {
        ClaimIndex index = index();
        ChannelsByRate resumable = index.resumable(rank);
        long roomKbps = resumable.size() == 0 ? 0 : pictureRoomKbps(rank);
        for (int i = resumable.countWithin(roomKbps) - 1; i >= 0; i--) {
            ChannelClaims claims = index.of(resumable.channel(i));
            if (claims.resumeKbps(rank) <= roomKbps) {
                sum.add(claims, claims.resumeKbps(rank));
            }
        }
    }

    /** Whether the lowest tier of a parked viewer fits beside those of its equals and betters. */
    boolean anyCouldResume() {
        ClaimSum sum = new ClaimSum();
        for (int rank = 0; rank < Priorities.COUNT && draft.beganWithParked(); rank++) {
            addResumptions(rank, sum);
        }
        return sum.any();
    }

    /** How many channels have a parked viewer of a rank. */
    int parkedChannels(int rank) {
        return index().resumable(rank).size();
    }

    /** Those of them in which one may be able to resume within this room. */
    List<ChannelSurvey> hopeful(int rank, long roomKbps) {
        return surveysOf(index().resumable(rank).channelsWithin(Math.max(0, roomKbps)));
    }

    /** What is left of {@code capKbps} if a rank and those above it stay, and all others fall. */
    long roomKbps(int rank, long capKbps) {
        return capKbps - index().stayKbps(rank);
    }

    /** The channels in which a viewer of a rank has a picture, and could have a better one within {@code capKbps}. */
    List<ChannelSurvey> passedOver(int rank, long capKbps) {
        return surveysOf(passedOverNumbers(rank, capKbps));
    }

    int[] passedOverNumbers(int rank, long capKbps) {
        return index().raisable(rank).channelsWithin(stepRoomKbps(rank, capKbps));
    }

    /** Whether there are any for the ranks from one, and before another. */
    boolean anyPassedOver(int fromRank, int toRank, long capKbps) {
        int rank = fromRank;
        while (rank < toRank && index().raisable(rank).countWithin(stepRoomKbps(rank, capKbps)) == 0) {
            rank++;
        }
        return rank < toRank;
    }

    /** A move that costs nothing always fits. */
    private long stepRoomKbps(int rank, long capKbps) {
        return Math.max(0, roomKbps(rank, capKbps));
    }

    private List<ChannelSurvey> surveysOf(int[] numbers) {
        List<ChannelSurvey> channels = new ArrayList<>(numbers.length);
        for (int number : numbers) {
            channels.add(site.surveyOf(number));
        }
        return channels;
    }

    /** What refused requests keep from an asker of a rank: a group for each channel, if it could fit at all. */
    long reservedKbps(int rank, long asker) {
        Collection<Reservation> reservations = holds.reservations(draft.ledger);
        if (reservations.isEmpty() || rank == 0) {
            return 0;
        }
        long[] roomKbps = new long[rank];
        for (int higher = 0; higher < rank; higher++) {
            roomKbps[higher] = pictureRoomKbps(higher);
        }
        long reservedKbps = 0;
        Int2IntOpenHashMap byChannel = new Int2IntOpenHashMap();
        for (Reservation reservation : reservations) {
            int higher = Priorities.rank(reservation.getPriority());
            int kbps = higher < rank ? lowestKbps(reservation) : 0;
            if (kbps > byChannel.get(reservation.getChannel())
                    && (kbps <= roomKbps[higher] || kbps <= roomKbps[higher] + vacatedKbps(reservation.getViewer()))
                    && reservation.getViewer() != asker) {
                reservedKbps += kbps - byChannel.put(reservation.getChannel(), kbps);
            }
        }
        return reservedKbps;
    }

    private ClaimIndex index() {
        return site.survey.claims(claimsOf);
    }

    /** In the present lineup, which may be newer than the refusal. Older releases saved no device. */
    private int lowestKbps(Reservation reservation) {
        Ladder ladder = draft.lineup.ladder(reservation.getChannel());
        int device = draft.lineup.device(reservation.getDevice());
        if (ladder == null || device < 0) {
            return ladder == null ? 0 : reservation.getKbps();
        }
        return ChannelSurvey.costKbps(ladder, Integer.lowestOneBit(ladder.playable(device)));
    }

    /** The most that a viewer's leaving could take off the lowest tiers. */
    private long vacatedKbps(long viewer) {
        Seat seat = draft.seatOf(viewer);
        ChannelSurvey channel = seat.kbps() == 0 ? null : site.survey.get(seat.channel);
        return channel == null ? 0 : channel.keptKbps(Levels.LAST_PARKING);
    }

    /** The budget beyond the lowest tiers of a rank and those above it. */
    private long pictureRoomKbps(int rank) {
        return budgetKbps - site.survey.keptKbps(Levels.parking(rank));
    }

    /** A viewer that was below its goal for budget, and is briefly unmeasured, may have a link for any tier. */
    private Preference claim(Seat seat, Ladder ladder) {
        return SilentViewerClaims.keepsClaim(draft, seat) ? draft.wishWithoutCeiling(seat, ladder) : seat.wish();
    }
}
