package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;

/**
 * Nobody is parked for a weak link. Where devices play different tiers, following a link down can take a group that the
 * channel's other viewers cannot share. If the budget or max_groups has no room for that, the viewer stays where it is.
 */
final class WeakLinks {
    private record Group(int channel, int kbps) {}

    private WeakLinks() {}

    /** Adds those who must stay to {@code kept}, the lowest priorities first, and returns whether there were any. */
    static boolean findStuck(SurveyedDraft site, long budgetKbps, LongSet kept) {
        List<Seat> openers = new ArrayList<>(0);
        for (Seat seat : site.draft.edited()) {
            if (opensGroupForItsLink(site.draft, seat) && needsSeveralGroups(site.surveyOf(seat.channel).menu)) {
                openers.add(seat);
            }
        }
        if (openers.isEmpty()) {
            return false;
        }
        openers.sort(Comparator.comparingInt((Seat seat) -> -seat.rank).thenComparingLong(seat -> seat.viewer));
        long excessKbps = site.survey.keptKbps(Levels.LAST_PARKING) - budgetKbps;
        Set<Group> closed = new HashSet<>();
        for (Seat seat : openers) {
            Menu menu = site.surveyOf(seat.channel).menu;
            if ((excessKbps > 0 || !menu.parksNobody(menu.last()))
                    && closed.add(new Group(seat.channel, seat.kbps()))) {
                excessKbps -= seat.kbps();
            }
        }
        openers.stream()
                .filter(seat -> closed.contains(new Group(seat.channel, seat.kbps())))
                .forEach(seat -> kept.add(seat.viewer));
        return !closed.isEmpty();
    }

    private static boolean opensGroupForItsLink(Draft draft, Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        return ladder != null
                && seat.isMeasured()
                && seat.kbps() > 0
                && seat.kbps() < seat.heldKbps
                && seat.heldTier() >= 0
                && !seat.wish().accepts(seat.heldTier())
                && draft.ledger.groups().find(seat.channel, seat.kbps()) == Ledger.NONE;
    }

    /** Whether no one tier gives everybody a picture. */
    private static boolean needsSeveralGroups(Menu menu) {
        return !menu.parksNobody(menu.last())
                || Integer.bitCount(menu.tiers(menu.stripped(menu.last(), Levels.LAST_PARKING))) > 1;
    }
}
