package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Gives each screen of a line its {@link LineScreen#shareKbps share}. All start on their lowest tier, and take steps up
 * while those fit: by priority, and within one the worst picture first. Screens in one group step together, and a group
 * counts once.
 */
final class LineDivision {
    /** @param score of the picture that it improves */
    private record Step(List<LineScreen> party, int kbps, boolean pastGoal, int rank, double score, boolean raise) {}

    private static final Comparator<Step> MOST_DESERVED = Comparator.comparing(Step::pastGoal)
            .thenComparingInt(Step::rank)
            .thenComparingDouble(Step::score)
            .thenComparing(Step::raise);

    private final Long2IntOpenHashMap membersByGroup = new Long2IntOpenHashMap();
    private final List<Step> steps = new ArrayList<>();
    private long loadKbps;

    /** Unless {@code canLower}, all start on what they hold. */
    LineDivision(List<LineScreen> screens, boolean canLower) {
        Map<Long, List<LineScreen>> parties = new LinkedHashMap<>();
        for (LineScreen screen : screens) {
            screen.baseKbps = screen.heldKbps;
            screen.wantedKbps = screen.heldKbps;
            if (screen.isMeasured()) {
                int ceilingKbps = LinkState.ceilingKbps(screen.state);
                screen.baseKbps = screen.kbpsUpTo(Math.min(screen.heldKbps, ceilingKbps));
                screen.wantedKbps = Math.max(screen.baseKbps, screen.goalKbps(ceilingKbps));
            }
            parties.computeIfAbsent(group(screen, screen.baseKbps), unused -> new ArrayList<>())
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

    /** What is held must fit {@code keepKbps}; a raise, and all that yields to it, {@code riseKbps}. Returns what is left of that. */
    long divide(long keepKbps, long riseKbps) {
        boolean raised = false;
        for (Step step : steps) {
            int[] before =
                    step.party.stream().mapToInt(screen -> screen.shareKbps).toArray();
            long loadBeforeKbps = loadKbps;
            for (LineScreen screen : step.party) {
                if (screen.isMeasured()) {
                    move(
                            screen,
                            staysBehind(screen, step)
                                    ? screen.leastKbps
                                    : Math.max(screen.shareKbps, reach(screen, step)));
                }
            }
            if (loadKbps <= Math.max(loadBeforeKbps, raised || step.raise ? riseKbps : keepKbps)) {
                raised |= step.raise && loadKbps > loadBeforeKbps;
            } else {
                for (int i = 0; i < before.length; i++) {
                    move(step.party.get(i), before[i]);
                }
            }
        }
        return Math.max(0, riseKbps - loadKbps);
    }

    boolean sharesItsGroup(LineScreen screen) {
        return membersByGroup.get(group(screen, screen.shareKbps)) > 1;
    }

    private static int reach(LineScreen screen, Step step) {
        return screen.isMeasured() ? screen.kbpsUpTo(Math.min(step.kbps, screen.wantedKbps)) : screen.shareKbps;
    }

    /** A lower priority that a step leaves behind needs a group of its own, and gets that only in its own turn. */
    private static boolean staysBehind(LineScreen screen, Step step) {
        return !step.pastGoal
                && screen.rank > step.rank
                && step.party.stream()
                        .noneMatch(mate -> mate.rank <= step.rank && reach(mate, step) == reach(screen, step));
    }

    private void enter(List<LineScreen> party, boolean canBeLowered) {
        for (LineScreen screen : party) {
            screen.shareKbps = canBeLowered ? screen.kbpsUpTo(0) : screen.baseKbps;
            screen.leastKbps = screen.shareKbps;
            count(screen, 1);
            for (int tier = 1; screen.isMeasured() && tier < screen.ladder.size(); tier++) {
                int kbps = screen.ladder.kbps(tier);
                double score = screen.scoreUpTo(kbps - 1L);
                boolean pastGoal = score >= screen.minScore;
                if (kbps > screen.shareKbps && (pastGoal ? kbps == screen.baseKbps : kbps <= screen.wantedKbps)) {
                    steps.add(new Step(party, kbps, pastGoal, screen.rank, score, kbps > screen.baseKbps));
                }
            }
        }
    }

    private void move(LineScreen screen, int kbps) {
        count(screen, -1);
        screen.shareKbps = kbps;
        count(screen, 1);
    }

    private void count(LineScreen screen, int members) {
        int before = membersByGroup.addTo(group(screen, screen.shareKbps), members);
        loadKbps += (long) screen.shareKbps * (Integer.signum(before + members) - Integer.signum(before));
    }

    private static long group(LineScreen screen, int kbps) {
        return (long) screen.ladder.number() << 32 | kbps;
    }
}
