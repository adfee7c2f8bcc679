package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Gives each screen of a line a {@link LineScreen#shareKbps share}. All start on their lowest tier, and take steps up
 * while those fit: by priority, and within one the worst picture first. Screens in one group step together, and a group
 * counts once.
 */
final class LineDivision {

    /** The most load for a step to a tier that is held, for one that comes after a raise, and for a raise. */
    record Room(long keepKbps, long besideRaiseKbps, long riseKbps) {}

    /** @param score of the picture that it improves */
    private record Step(List<LineScreen> party, int kbps, boolean pastGoal, int rank, double score, boolean raise) {}

    private static final Comparator<Step> MOST_DESERVED = Comparator.comparing(Step::pastGoal)
            .thenComparingInt(Step::rank)
            .thenComparingDouble(Step::score)
            .thenComparing(Step::raise);

    private final Long2IntOpenHashMap membersByGroup = new Long2IntOpenHashMap();
    private final List<Step> steps = new ArrayList<>();
    private final List<LineScreen> screens;
    private long loadKbps;

    /** Unless {@code canLower}, all start on what they hold. */
    LineDivision(List<LineScreen> screens, boolean canLower) {
        this.screens = screens;
        Long2ObjectLinkedOpenHashMap<List<LineScreen>> parties = new Long2ObjectLinkedOpenHashMap<>(screens.size());
        for (LineScreen screen : screens) {
            screen.baseKbps = screen.heldKbps;
            screen.wantedKbps = screen.heldKbps;
            if (screen.isMeasured()) {
                int ceilingKbps = LinkState.ceilingKbps(screen.state);
                screen.baseKbps = screen.kbpsUpTo(Math.min(screen.heldKbps, ceilingKbps));
                screen.wantedKbps = Math.max(screen.baseKbps, screen.goalKbps(ceilingKbps));
            }
            parties.computeIfAbsent(group(screen, screen.baseKbps), unused -> new ArrayList<>(1))
                    .add(screen);
        }
        parties.values()
                .forEach(party -> enter(party, canLower && party.stream().allMatch(LineScreen::isMeasured)));
        steps.sort(MOST_DESERVED);
    }

    /** The rates of the screens' groups, each once. */
    static long loadKbps(List<LineScreen> screens, ToIntFunction<LineScreen> tierKbps) {
        return loadKbps(screens, tierKbps, tierKbps);
    }

    /** The same with each group counted at the most that {@code costKbps} gives for a member. */
    static long loadKbps(
            List<LineScreen> screens, ToIntFunction<LineScreen> tierKbps, ToIntFunction<LineScreen> costKbps) {
        Long2IntOpenHashMap costs = new Long2IntOpenHashMap(screens.size());
        screens.forEach(screen ->
                costs.mergeInt(group(screen, tierKbps.applyAsInt(screen)), costKbps.applyAsInt(screen), Math::max));
        return costs.values().intStream().asLongStream().sum();
    }

    /** Returns what is left for raises. */
    long divide(Room room) {
        return divide(room, true);
    }

    /** The same if nobody is raised. */
    long divideWhatIsHeld(Room room) {
        return divide(room, false);
    }

    /** The most that a screen could have for its share and so much more. */
    long reachKbps(LineScreen screen, long moreKbps) {
        boolean sharesItsGroup = membersByGroup.get(group(screen, screen.shareKbps)) > 1;
        long reachKbps = Math.max(screen.shareKbps, moreKbps + (sharesItsGroup ? 0 : screen.shareKbps));
        // A group that the line carries anyway costs nothing, but a ceiling cannot leave out the tiers below it.
        int tier = screen.tierUpTo(reachKbps) + 1;
        while (tier < screen.ladder.size() && membersByGroup.get(group(screen, screen.ladder.kbps(tier))) > 0) {
            reachKbps = Math.max(reachKbps, screen.ladder.kbps(tier++));
        }
        return reachKbps;
    }

    private long divide(Room room, boolean withRaises) {
        membersByGroup.clear();
        loadKbps = 0;
        for (LineScreen screen : screens) {
            screen.shareKbps = screen.leastKbps;
            count(screen, 1);
        }
        int[] before = new int[screens.size()];
        boolean raised = false;
        for (Step step : steps) {
            if (step.raise && !withRaises) {
                continue;
            }
            long loadBeforeKbps = loadKbps;
            take(step, before);
            long limitKbps = step.raise ? room.riseKbps : raised ? room.besideRaiseKbps : room.keepKbps;
            if (loadKbps <= Math.max(loadBeforeKbps, limitKbps)) {
                raised |= step.raise && loadKbps > loadBeforeKbps;
            } else {
                for (int i = 0; i < step.party.size(); i++) {
                    move(step.party.get(i), before[i]);
                }
            }
        }
        return Math.max(0, room.riseKbps - loadKbps);
    }

    /** A lower priority that a step leaves behind needs a group of its own, and gets that only in its own turn. */
    private void take(Step step, int[] before) {
        int deservedTiers = 0;
        for (LineScreen screen : step.party) {
            deservedTiers |= step.pastGoal || screen.rank <= step.rank ? screen.ladder.bitOf(reach(screen, step)) : 0;
        }
        for (int i = 0; i < step.party.size(); i++) {
            LineScreen screen = step.party.get(i);
            before[i] = screen.shareKbps;
            if (screen.isMeasured()) {
                int kbps = reach(screen, step);
                boolean staysBehind = (screen.ladder.bitOf(kbps) & deservedTiers) == 0;
                move(screen, staysBehind ? screen.leastKbps : Math.max(screen.shareKbps, kbps));
            }
        }
    }

    private static int reach(LineScreen screen, Step step) {
        return screen.isMeasured() ? screen.kbpsUpTo(Math.min(step.kbps, screen.wantedKbps)) : screen.shareKbps;
    }

    private void enter(List<LineScreen> party, boolean canBeLowered) {
        int first = steps.size();
        for (LineScreen screen : party) {
            screen.leastKbps = canBeLowered ? screen.kbpsUpTo(0) : screen.baseKbps;
            for (int tier = 1; screen.isMeasured() && tier < screen.ladder.size(); tier++) {
                int kbps = screen.ladder.kbps(tier);
                double score = screen.scoreUpTo(kbps - 1L);
                boolean pastGoal = score >= screen.minScore;
                if (kbps > screen.leastKbps && (pastGoal ? kbps == screen.baseKbps : kbps <= screen.wantedKbps)) {
                    Step step = new Step(party, kbps, pastGoal, screen.rank, score, kbps > screen.baseKbps);
                    // Screens that are alike make one step, so the work does not grow with the square of a group.
                    if (party.size() == 1 || !steps.subList(first, steps.size()).contains(step)) {
                        steps.add(step);
                    }
                }
            }
        }
    }

    private void move(LineScreen screen, int kbps) {
        if (kbps != screen.shareKbps) {
            count(screen, -1);
            screen.shareKbps = kbps;
            count(screen, 1);
        }
    }

    private void count(LineScreen screen, int members) {
        int before = membersByGroup.addTo(group(screen, screen.shareKbps), members);
        loadKbps += (long) screen.shareKbps * (Integer.signum(before + members) - Integer.signum(before));
    }

    private static long group(LineScreen screen, int kbps) {
        return (long) screen.ladder.number() << 32 | kbps;
    }
}
