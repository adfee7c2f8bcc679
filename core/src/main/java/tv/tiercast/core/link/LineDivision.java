package tv.tiercast.core.link;

import com.google.common.collect.ComparisonChain;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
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

    /** A chain of comparators took a sixth of a division. */
    private static final Comparator<Step> MOST_DESERVED = (one, other) -> ComparisonChain.start()
            .compareFalseFirst(one.pastGoal, other.pastGoal)
            .compare(one.rank, other.rank)
            .compare(one.score, other.score)
            .compareFalseFirst(one.raise, other.raise)
            .result();

    private final Long2IntOpenHashMap membersByGroup;
    private final Int2ObjectOpenHashMap<List<LineScreen>> byFeed;
    private final List<Step> steps = new ArrayList<>();
    private final List<LineScreen> screens;
    private long loadKbps;

    /** Unless {@code canLower}, all start on what they hold. */
    LineDivision(List<LineScreen> screens, boolean canLower) {
        this.screens = screens;
        membersByGroup = new Long2IntOpenHashMap(3 * screens.size());
        byFeed = new Int2ObjectOpenHashMap<>(screens.size());
        Long2ObjectLinkedOpenHashMap<List<LineScreen>> parties = new Long2ObjectLinkedOpenHashMap<>(screens.size());
        for (LineScreen screen : screens) {
            screen.baseKbps = screen.heldKbps;
            screen.wantedKbps = screen.heldKbps;
            if (screen.isMovable()) {
                int ceilingKbps = screen.ceilingKbps();
                screen.baseKbps = screen.kbpsUpTo(Math.min(screen.heldKbps, ceilingKbps));
                screen.wantedKbps = Math.max(screen.baseKbps, screen.goalKbps(ceilingKbps));
            }
            byFeed.computeIfAbsent(screen.feed, unused -> new ArrayList<>(1)).add(screen);
            parties.computeIfAbsent(group(screen, screen.baseKbps), unused -> new ArrayList<>(1))
                    .add(screen);
        }
        for (List<LineScreen> party : parties.values()) {
            enter(party, canLower && !LineScreen.any(party, screen -> !screen.isMovable() || screen.awaitsReports));
        }
        steps.sort(MOST_DESERVED);
    }

    /** What the screens' groups bring, each once. */
    static long loadKbps(List<LineScreen> screens, ToIntFunction<LineScreen> tierKbps) {
        return loadKbps(screens, tierKbps, screen -> screen.costKbps(tierKbps.applyAsInt(screen)));
    }

    /** The same with each group counted at the most that {@code costKbps} gives for a member. */
    static long loadKbps(
            List<LineScreen> screens, ToIntFunction<LineScreen> tierKbps, ToIntFunction<LineScreen> costKbps) {
        Long2IntOpenHashMap costs = new Long2IntOpenHashMap(screens.size());
        long loadKbps = 0;
        for (LineScreen screen : screens) {
            long group = group(screen, tierKbps.applyAsInt(screen));
            int moreKbps = Math.max(0, costKbps.applyAsInt(screen) - costs.get(group));
            costs.addTo(group, moreKbps);
            loadKbps += moreKbps;
        }
        return loadKbps;
    }

    /** The most that a screen could have for its share and so much more. */
    long reachKbps(LineScreen screen, long moreKbps) {
        boolean sharesItsGroup = membersByGroup.get(group(screen, screen.shareKbps)) > 1;
        long roomKbps = moreKbps + (sharesItsGroup ? 0 : screen.costKbps(screen.shareKbps));
        long reachKbps = Math.max(screen.shareKbps, screen.ladder.ceilingWithinKbps(roomKbps));
        // A group that the line carries anyway costs nothing, but a ceiling cannot leave out the tiers below it.
        int tier = screen.tierUpTo(reachKbps) + 1;
        while (tier < screen.ladder.size() && membersByGroup.get(group(screen, screen.ladder.kbps(tier))) > 0) {
            reachKbps = Math.max(reachKbps, screen.ladder.kbps(tier++));
        }
        return reachKbps;
    }

    /** Raises no priority above {@code firstRaisedRank}. Returns what is left for raises. */
    long divide(Room room, int firstRaisedRank) {
        membersByGroup.clear();
        loadKbps = 0;
        for (LineScreen screen : screens) {
            screen.shareKbps = screen.leastKbps;
            count(screen, 1);
        }

        boolean raised = false;
        for (Step step : steps) {
            if (step.raise && step.rank < firstRaisedRank) {
                continue;
            }
            long loadBeforeKbps = loadKbps;
            long limitKbps = step.raise ? room.riseKbps : raised ? room.besideRaiseKbps : room.keepKbps;
            if (takeWithin(Math.max(loadBeforeKbps, limitKbps), step)) {
                raised |= step.raise && loadKbps > loadBeforeKbps;
            }
        }
        return Math.max(0, room.riseKbps - loadKbps);
    }

    /** A step that does not fit by itself may if it closes its channel's lower groups, or goes on to a group that is carried anyway. */
    private boolean takeWithin(long limitKbps, Step step) {
        if (fits(limitKbps, step.party, () -> take(step))) {
            return true;
        }
        List<LineScreen> mates = byFeed.get(step.party.get(0).feed);
        if (step.pastGoal || mates.size() == 1) {
            return false;
        }
        int carriedKbps = mates.stream()
                .mapToInt(mate -> mate.shareKbps)
                .filter(kbps -> kbps > step.kbps)
                .min()
                .orElse(0);
        return fits(limitKbps, mates, () -> {
                    take(step);
                    gather(mates, step.rank, step.kbps);
                })
                || fits(limitKbps, step.party, () -> gather(step.party, step.rank, carriedKbps));
    }

    /** Makes moves of these screens, and undoes them unless the load is then within the limit. */
    private boolean fits(long limitKbps, List<LineScreen> moved, Runnable moves) {
        int[] beforeKbps = new int[moved.size()];
        Arrays.setAll(beforeKbps, i -> moved.get(i).shareKbps);
        moves.run();
        boolean fits = loadKbps <= limitKbps;
        for (int i = 0; i < moved.size() && !fits; i++) {
            move(moved.get(i), beforeKbps[i]);
        }
        return fits;
    }

    private void gather(List<LineScreen> mates, int firstRank, int kbps) {
        for (LineScreen mate : mates) {
            if (mate.rank >= firstRank && mate.canRiseTo(kbps)) {
                move(mate, kbps);
            }
        }
    }

    /** A lower priority that a step leaves behind needs a group of its own, and gets that only in its own turn. */
    private void take(Step step) {
        int deservedTiers = 0;
        for (LineScreen screen : step.party) {
            deservedTiers |= step.pastGoal || screen.rank <= step.rank ? screen.ladder.bitOf(reach(screen, step)) : 0;
        }
        for (LineScreen screen : step.party) {
            if (screen.isMovable() && screen.shareKbps <= step.kbps) {
                int kbps = reach(screen, step);
                boolean staysBehind = (screen.ladder.bitOf(kbps) & deservedTiers) == 0;
                move(screen, staysBehind ? screen.leastKbps : Math.max(screen.shareKbps, kbps));
            }
        }
    }

    private static int reach(LineScreen screen, Step step) {
        return screen.isMovable() ? screen.kbpsUpTo(Math.min(step.kbps, screen.wantedKbps)) : screen.shareKbps;
    }

    private void enter(List<LineScreen> party, boolean canBeLowered) {
        int first = steps.size();
        for (LineScreen screen : party) {
            screen.leastKbps = canBeLowered ? screen.kbpsUpTo(0) : screen.baseKbps;
            for (int tier = 1; screen.isMovable() && tier < screen.ladder.size(); tier++) {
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
        loadKbps +=
                (long) screen.costKbps(screen.shareKbps) * (Integer.signum(before + members) - Integer.signum(before));
    }

    private static long group(LineScreen screen, int kbps) {
        return (long) screen.feed << 32 | kbps;
    }
}
