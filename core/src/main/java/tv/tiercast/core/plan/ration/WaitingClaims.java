package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reservation;

/** The room that is kept for higher priorities: for viewers that wait to be raised or resumed, and for refused requests. */
final class WaitingClaims {
    /**
     * What the ranks above one are waiting for.
     *
     * @param keptKbps the uplink that they could use
     * @param stayKbps the load if they stay where they are, and all others fall
     */
    record Above(boolean any, long keptKbps, long stayKbps) {
        /** Whichever keeps more. */
        Above or(Above other) {
            return other.any && other.keptKbps >= keptKbps ? other : this;
        }
    }

    static final Above NONE = new Above(false, 0, 0);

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

    /** The load up to which viewers with a picture are raised: 1% is held back. */
    static long limitKbps(long capKbps) {
        return capKbps - capKbps / 100;
    }

    /** The claims of viewers that are passed over. A tier that cannot fit anyway is no claim. */
    Above above(int rank) {
        long[] stayKbps = new long[rank];
        long[] resumableKbps = new long[rank];
        List<ChannelClaims> waiting = new ArrayList<>();
        boolean parked = false;
        for (int c = 0; c < site.survey.channels.size() && rank > 0; c++) {
            ChannelClaims claims = of(site.survey.channels.get(c));
            boolean waits = false;
            for (int higher = 0; higher < rank; higher++) {
                stayKbps[higher] += claims.stayKbps[higher];
                parked |= claims.resumeKbps[higher] > 0;
                waits |= claims.resumeKbps[higher] > 0 || (claims.wantingRanks >> higher & 1) != 0;
            }
            if (waits) {
                waiting.add(claims);
            }
        }
        for (int higher = 0; higher < rank && parked; higher++) {
            resumableKbps[higher] = pictureRoomKbps(higher);
        }
        boolean any = false;
        long keptKbps = 0;
        long limitKbps = limitKbps(budgetKbps);
        for (ChannelClaims claims : waiting) {
            int largest = -1;

            for (int higher = 0; higher < rank; higher++) {
                largest = Math.max(largest, claims.claimKbps(higher, limitKbps - stayKbps[higher]));
                if (claims.resumeKbps[higher] > 0 && claims.resumeKbps[higher] <= resumableKbps[higher]) {
                    largest = Math.max(largest, claims.resumeKbps[higher]);
                }
            }
            any |= largest >= 0;
            keptKbps += Math.max(0, largest);
        }
        return new Above(any, keptKbps, rank == 0 ? 0 : stayKbps[rank - 1]);
    }

    /** The room by which a rank's viewers are judged to be passed over. */
    long roomKbps(int rank, long capKbps) {
        long roomKbps = limitKbps(capKbps);
        for (ChannelSurvey channel : site.survey.channels) {
            roomKbps -= of(channel).stayKbps[rank];
        }
        return roomKbps;
    }

    /** The channels in which a viewer of a rank has a picture, and is passed over. */
    List<ChannelSurvey> passedOver(int rank) {
        long roomKbps = Math.max(0, roomKbps(rank, budgetKbps)); // a move that costs nothing always fits
        return site.survey.channels.stream()
                .filter(channel -> of(channel).claimKbps(rank, roomKbps) >= 0)
                .toList();
    }

    /** What these refused requests keep for the ranks above one: a group for each channel, if it could fit at all. */
    long reservedKbps(Collection<Reservation> reservations, int rank) {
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
            if (higher < rank
                    && reservation.getKbps() <= roomKbps[higher] + vacatedKbps(reservation.getViewer())
                    && !draft.hasSettled(reservation.getViewer())) {
                byChannel.mergeInt(reservation.getChannel(), reservation.getKbps(), Math::max);
            }
        }
        return byChannel.values().intStream().asLongStream().sum();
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

    /** A viewer that was lowered for budget, and is briefly unmeasured, may have a link for any tier. */
    private Preference claim(Seat seat, Ladder ladder) {
        boolean silent = !seat.isMeasured()
                && seat.slot() != Ledger.NONE
                && (draft.ledger.isRationed(seat.slot()) ? holds.keepsClaim(seat.viewer) : seat.kbps() < seat.heldKbps);
        return silent ? draft.wishWithoutCeiling(seat, ladder) : seat.wish();
    }
}
