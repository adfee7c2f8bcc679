package tv.tiercast.core.plan.ration;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Keeps each claim within reach without lowering those whom a draft moves up. A move into an open group spends nothing, but the
 * claim may need just that group to close.
 */
final class Risers {
    /**
     * The tiers of a channel that ranks below one have risen into, above their lowest.
     *
     * @param apart those that nobody of that rank or above holds
     * @param beside those that just one viewer of that rank holds, whose own move would have closed them
     */
    private record Entered(ChannelSurvey channel, int apart, int beside) {}

    private final SurveyedDraft site;
    private final WaitingClaims claims;
    private final List<ChannelSurvey> edited;

    Risers(SurveyedDraft site, WaitingClaims claims) {
        this.site = site;
        this.claims = claims;
        this.edited = site.draft
                .editedChannels()
                .intStream()
                .sorted()
                .mapToObj(site.survey::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Most drafts raise nobody and bar nothing, which shows without a look at their channels. */
    static boolean mayChangeBars(Draft draft) {
        return draft.raisesAnyone() || (draft.barred.isAny() && draft.lowersAnyone());
    }

    /** Changes the draft's bars as its result demands. If it returns true, the draft must be made again. */
    boolean changeBars() {
        return exemptTheLowered() || IntStream.range(0, Priorities.COUNT - 1).anyMatch(this::barFromRoomOf);
    }

    /** A viewer that has lost its group, and is lowered only because it may not rise, would itself be passed over. */
    private boolean exemptTheLowered() {
        boolean any = false;
        for (ChannelSurvey channel : edited) {
            ChannelAudience audience = site.audience(channel.ladder);
            for (int i = 0; i < audience.size(); i++) {
                Seat seat = audience.seat(i);
                Preference wish = seat.wish();
                boolean worseOff = wish.accepts(seat.heldTier())
                        ? wish.penalty(audience.tierOf(seat)) > wish.penalty(seat.heldTier())
                        : seat.kbps() < seat.heldKbps;
                any |= worseOff && site.draft.barred.exempt(seat);
            }
        }
        return any;
    }

    /** An exemption is no gain, so its viewers go back if their group fits after all. Returns whether a fit must follow. */
    boolean returnTheExempt(long budgetKbps) {
        boolean any = false;
        for (ChannelSurvey channel : edited) {
            ChannelAudience audience = site.audience(channel.ladder);
            for (int i = 0; i < audience.size(); i++) {
                Seat seat = audience.seat(i);
                if (seat.kbps() > seat.heldKbps
                        && site.draft.barred.isExempt(seat)
                        && seat.wish().accepts(seat.heldTier())
                        && hasRoomFor(channel.ladder, seat.heldKbps, budgetKbps)) {
                    audience.takeBack(seat);
                    site.refresh(audience);
                    any = true;
                }
            }
        }
        return any;
    }

    private boolean hasRoomFor(Ladder ladder, int kbps, long budgetKbps) {
        Draft draft = site.draft;
        int open = draft.openTiers(ladder);
        int closed = ladder.bitOf(kbps) & ~open;
        return draft.loadKbps() + ChannelSurvey.costKbps(ladder, closed) <= budgetKbps
                && Integer.bitCount(open | closed) <= draft.lineup.maxGroups();
    }

    private boolean barFromRoomOf(int rank) {
        List<Entered> rises =
                edited.stream().map(channel -> enteredBelow(channel, rank)).toList();
        boolean any = false;
        long takenKbps = 0;
        for (Entered entered : rises) {
            int kbps = entered.apart == 0 ? 0 : claims.keepingOpenKbps(entered.channel, rank, entered.apart);
            if (kbps == 0 || claims.fitWithout(rank, takenKbps + kbps)) {
                takenKbps += kbps;
            } else {
                any |= bar(entered.channel, rank + 1, entered.apart);
            }
        }
        for (Entered entered : rises) {
            int kbps = ChannelSurvey.costKbps(entered.channel.ladder, entered.beside);
            if (kbps > 0 && !claims.fitWithout(entered.channel, rank, takenKbps + kbps)) {
                any |= bar(entered.channel, rank + 1, entered.beside);
            }
        }
        return any;
    }

    private boolean bar(ChannelSurvey channel, int firstRank, int tiers) {
        return site.draft.barred.bar(channel.ladder.number(), firstRank, tiers);
    }

    private Entered enteredBelow(ChannelSurvey channel, int rank) {
        ChannelAudience audience = site.audience(channel.ladder);
        int entered = 0;
        int held = 0;
        int staying = 0;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int tier = channel.ladder.bitOf(seat.kbps());
            if (seat.rank <= rank) {
                staying |= seat.rank < rank || seat.viewers() > 1 ? tier : held & tier;
                held |= tier;
            } else if (seat.heldKbps != Seat.ARRIVING && seat.kbps() > seat.heldKbps) {
                entered |= tier & ~Integer.lowestOneBit(seat.wish().options());
            }
        }
        return new Entered(channel, entered & ~held, entered & held & ~staying);
    }
}
