package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tv.tiercast.core.ledger.Ledger;

/**
 * Regroups channels whose viewers would be as well off on less uplink. Some waste is cheaper than the moves that end it,
 * so only the channels that save most per move are regrouped, and only while the site wastes more than its allowance.
 */
final class Consolidation {
    private static final double ALLOWED_WASTE = 0.01;

    private record Candidate(Standing standing, double kbpsPerMove) {}

    private Consolidation() {}

    /** Viewers placed by a record after {@code settledVersion} are neither moved nor followed. */
    static void run(Worksheet sheet, long settledVersion) {
        long leastKbps = sheet.survey.keptKbps(Levels.LAST);
        long excessKbps = sheet.draft.loadKbps() - leastKbps - (long) (leastKbps * ALLOWED_WASTE);
        if (excessKbps <= 0) {
            return;
        }
        List<Candidate> candidates = new ArrayList<>();
        for (Standing standing : sheet.survey.standings()) {
            int moves = standing.wasteKbps() > 0 ? calmMoves(sheet, standing, settledVersion) : 0;
            if (moves > 0) {
                candidates.add(new Candidate(standing, (double) standing.wasteKbps() / moves));
            }
        }
        candidates.sort(Comparator.comparingDouble(Candidate::kbpsPerMove).reversed());
        for (int i = 0; i < candidates.size() && excessKbps > 0; i++) {
            Standing standing = candidates.get(i).standing();
            sheet.carry(standing, standing.kept(Levels.LAST));
            excessKbps -= standing.wasteKbps();
        }
    }

    /**
     * The moves that regrouping takes, or 0 if it should wait: it would move someone who was just placed, or into a group
     * of only such viewers, who may be surfing.
     */
    private static int calmMoves(Worksheet sheet, Standing standing, long settledVersion) {
        Ledger ledger = sheet.draft.ledger;
        Roster roster = sheet.roster(standing.channel);
        int tiers = standing.menu.tiers(standing.kept(Levels.LAST));
        int moves = 0;
        int entered = 0;
        int steady = ~standing.openTiers;
        for (int i = 0; i < roster.seats.size(); i++) {
            Seat seat = roster.seats.get(i);
            boolean settled = seat.kbps == seat.heldKbps && ledger.number(seat.slot) <= settledVersion;
            int kbps = roster.kbps(seat.bestOf(tiers));
            steady |= settled ? roster.ladder.bitOf(seat.kbps) : 0;
            if (kbps != seat.kbps) {
                if (!settled) {
                    return 0;
                }
                moves++;
                entered |= roster.ladder.bitOf(kbps);
            }
        }
        return (entered & ~steady) == 0 ? moves : 0;
    }
}
