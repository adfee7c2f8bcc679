package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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
            claims = new ChannelClaims(
                    site.audience(ladder), channel.openTiers, seat -> claim(seat, ladder), draft.lineup.maxGroups());
            channel.claims = claims;
        }
        return claims;
    }

    /** The claims on the whole budget of the ranks above one. A tier that cannot fit anyway is no claim. */
    Above above(int rank) {
        return rank == 0 ? NONE : through(rank - 1, stayKbps(rank), false);
    }

    /** Whether the claims above a rank can all be met without lowering that rank or those above it. */
    boolean fitBeside(int rank) {
        return rank == 0 || through(rank - 1, stayKbps(rank), true).keptKbps <= Math.max(0, roomKbps(rank, budgetKbps));
    }

    /** For each rank above one, the uplink that is claimed by it and those above it. */
    long[] claimedKbps(int rank) {
        long[] stayKbps = stayKbps(rank);
        long[] claimedKbps = new long[rank];
        for (int higher = 0; higher < rank; higher++) {
            claimedKbps[higher] = through(higher, stayKbps, false).keptKbps;
        }
        return claimedKbps;
    }

    /** For each rank above one, the load if it and those above it stay where they are, and all others fall. */
    long[] stayKbps(int rank) {
        long[] stayKbps = new long[rank];
        for (int higher = 0; higher < rank; higher++) {
            stayKbps[higher] = index().stayKbps(higher);
        }
        return stayKbps;
    }

    /** With {@code besideNext}, a tier that the next rank or its betters hold costs a claim nothing. */
    private Above through(int lastRank, long[] stayKbps, boolean besideNext) {
        long[] resumableKbps = new long[lastRank + 1];
        for (int rank = 0; rank <= lastRank && (draft.beganWithParked() || site.parkedAnyone()); rank++) {
            resumableKbps[rank] = pictureRoomKbps(rank);
        }
        boolean any = false;
        long keptKbps = 0;
        ClaimIndex index = index();
        for (int c = 0; c < site.survey.channels.size(); c++) {
            boolean mayClaim = index.hasParked(c);
            for (int rank = 0; rank <= lastRank; rank++) {
                mayClaim |= index.hasStep(c, rank, budgetKbps - stayKbps[rank]);
            }
            if (!mayClaim) {
                continue;
            }
            ChannelClaims claims = of(site.survey.channels.get(c));
            int largest = -1;
            for (int rank = 0; rank <= lastRank; rank++) {
                long roomKbps = budgetKbps - stayKbps[rank];
                largest = Math.max(
                        largest,
                        besideNext
                                ? claims.claimBesideKbps(rank, roomKbps, lastRank + 1)
                                : claims.claimKbps(rank, roomKbps));
                if (claims.resumeKbps[rank] > 0 && claims.resumeKbps[rank] <= resumableKbps[rank]) {
                    largest = Math.max(largest, claims.resumeKbps[rank]);
                }
            }
            any |= largest >= 0;
            keptKbps += Math.max(0, largest);
        }
        return new Above(any, keptKbps);
    }

    /** Whether the lowest tier of a parked viewer fits beside those of its equals and betters. */
    boolean anyCouldResume() {
        for (int rank = 0; rank < Priorities.COUNT && draft.beganWithParked(); rank++) {
            for (ChannelSurvey channel : site.survey.channels) {
                int kbps = of(channel).resumeKbps[rank];
                if (kbps > 0 && kbps <= pictureRoomKbps(rank)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** What is left of {@code capKbps} if a rank and those above it stay, and all others fall. */
    long roomKbps(int rank, long capKbps) {
        return capKbps - index().stayKbps(rank);
    }

    /** The channels in which a viewer of a rank has a picture, and could have a better one within {@code capKbps}. */
    List<ChannelSurvey> passedOver(int rank, long capKbps) {
        long roomKbps = Math.max(0, roomKbps(rank, capKbps)); // a move that costs nothing always fits
        ClaimIndex index = index();
        List<ChannelSurvey> channels = new ArrayList<>();
        for (int c = 0; c < site.survey.channels.size(); c++) {
            if (index.hasStep(c, rank, roomKbps)) {
                channels.add(site.survey.channels.get(c));
            }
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
        Int2IntOpenHashMap byChannel = new Int2IntOpenHashMap();
        for (Reservation reservation : reservations) {
            int higher = Priorities.rank(reservation.getPriority());
            int kbps = higher < rank ? lowestKbps(reservation) : 0;
            if (kbps > 0
                    && kbps <= roomKbps[higher] + vacatedKbps(reservation.getViewer())
                    && reservation.getViewer() != asker) {
                byChannel.mergeInt(reservation.getChannel(), kbps, Math::max);
            }
        }
        return byChannel.values().intStream().asLongStream().sum();
    }

    private ClaimIndex index() {
        return site.survey.claims(this::of);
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
