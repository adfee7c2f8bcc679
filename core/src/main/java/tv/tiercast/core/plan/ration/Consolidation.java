package tv.tiercast.core.plan.ration;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Levels;

/**
 * Regroups channels whose viewers would be as well off on less uplink. Some waste is cheaper than the moves that end it,
 * so only the channels that save most per move are regrouped, and only while the site wastes more than its allowance.
 */
final class Consolidation {
    private static final double ALLOWED_WASTE = 0.01;

    private record Candidate(ChannelSurvey channel, double kbpsPerMove) {}

    private Consolidation() {}

    /** Viewers placed by a record after {@code settledVersion} are neither moved nor followed.
     * @return whether the site still wastes more than its allowance */
    static boolean run(SurveyedDraft site, RideRelief relief, long settledVersion) {
        long leastKbps = site.survey.keptKbps(Levels.LAST);
        long excessKbps = site.draft.loadKbps() - leastKbps - relief.spentKbps() - (long) (leastKbps * ALLOWED_WASTE);
        if (excessKbps <= 0) {
            return false;
        }
        List<Candidate> candidates = new ArrayList<>();
        for (ChannelSurvey channel : site.survey.channels) {
            int moves = wasteKbps(channel, relief) > 0
                    ? calmMoves(site, channel, relief.tiersOf(channel), settledVersion)
                    : 0;
            if (moves > 0) {
                candidates.add(new Candidate(channel, (double) wasteKbps(channel, relief) / moves));
            }
        }
        candidates.sort(Comparator.comparingDouble(Candidate::kbpsPerMove).reversed());
        for (int i = 0; i < candidates.size() && excessKbps > 0; i++) {
            ChannelSurvey channel = candidates.get(i).channel();
            site.carry(channel, relief.tiersOf(channel));
            excessKbps -= wasteKbps(channel, relief);
        }
        return excessKbps > 0;
    }

    /**
     * The moves that regrouping takes, or 0 if it should wait: it would move someone who was just placed, or into a group
     * of only such viewers, who may be surfing.
     */
    private static int calmMoves(SurveyedDraft site, ChannelSurvey channel, int tiers, long settledVersion) {
        ChannelAudience audience = site.audience(channel.ladder);
        int moves = 0;
        int entered = 0;
        int steady = ~channel.openTiers;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int kbps = seat.kbps() == 0 ? 0 : channel.ladder.kbps(seat.bestOf(tiers));
            int tier = audience.ladder.bitOf(seat.kbps());
            boolean moved = seat.kbps() != seat.heldKbps;
            if ((tier & ~steady) != 0 && !moved && anyNumber(site.draft, seat, number -> number <= settledVersion)) {
                steady |= tier;
            }
            if (kbps != seat.kbps()) {
                if (moved || anyNumber(site.draft, seat, number -> number > settledVersion)) {
                    return 0;
                }
                moves += seat.viewers();
                entered |= audience.ladder.bitOf(kbps);
            }
        }
        return (entered & ~steady) == 0 ? moves : 0;
    }

    /** Whether the assignment number of any of a seat's viewers passes a test. */
    private static boolean anyNumber(Draft draft, Seat seat, LongPredicate test) {
        int slot = draft.firstSlotOf(seat);
        while (slot != Ledger.NONE && !test.test(draft.ledger.number(slot))) {
            slot = draft.nextSlotOf(seat, slot);
        }
        return slot != Ledger.NONE;
    }

    /** The uplink that could be saved with no priority worse off, and no ride that is worth ending. */
    private static int wasteKbps(ChannelSurvey channel, RideRelief relief) {
        return channel.openKbps - ChannelSurvey.costKbps(channel.ladder, relief.tiersOf(channel));
    }
}
