package tv.tiercast.forwarder.plane;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;

/**
 * Searches for as much of a refused table as the switch will take. The first order only removes, so it needs no room and ends
 * any overload. The other entries are then added, half as many after each refusal.
 */
final class SwitchFitting {
    /** The site's answers wait for the search, and the owner goes on trying after it. */
    private static final int MOST_REFUSALS = 128;
    /** A switch that refuses so many in a row is probably full. */
    private static final int MOST_IN_A_ROW = 16;

    private final List<Entry> wanted;
    private final boolean mayClear;
    private final Deque<List<Entry>> untried = new ArrayDeque<>();
    private Set<Entry> start;
    private @Nullable Set<Entry> taken;
    private boolean lastFailed;
    private int refusals;
    private int refusalsInARow;

    /**
     * @param wanted group by group, the most important first
     * @param held what the switch has had
     * @param mayClear whether to begin with an empty switch, should it refuse even that
     */
    SwitchFitting(List<Entry> wanted, Set<Entry> held, boolean mayClear) {
        this.mayClear = mayClear;
        this.wanted = wanted;
        this.start = Set.copyOf(Sets.intersection(Set.copyOf(wanted), held));
    }

    /** What to order next, or null if the switch has all that it will take. */
    @Nullable
    Set<Entry> next() {
        if (taken == null) {
            return start;
        }
        if (untried.isEmpty()) {
            return lastFailed ? taken : null;
        }
        return Set.copyOf(Sets.union(taken, Set.copyOf(untried.element())));
    }

    /** Whether the switch has taken the first order. */
    boolean hasBegun() {
        return taken != null;
    }

    void onTaken(Set<Entry> ordered) {
        if (taken != null) {
            untried.poll();
        } else if (ordered.size() < wanted.size()) {
            untried.add(
                    wanted.stream().filter(entry -> !ordered.contains(entry)).toList());
        }
        taken = ordered;
        lastFailed = false;
        refusalsInARow = 0;
    }

    /** Returns false if the switch refuses even what needs no room, so that the search is pointless. */
    boolean onRefused() {
        lastFailed = true;
        if (taken == null && mayClear && !start.isEmpty()) {
            start = Set.of(); // it has less room than it had
            return true;
        }
        List<Entry> refused = untried.poll();
        refusals++;
        refusalsInARow++;
        if (refused != null && refused.size() > 1 && refusals < MOST_REFUSALS && refusalsInARow < MOST_IN_A_ROW) {
            int middle = middleOf(refused);
            untried.addFirst(refused.subList(middle, refused.size()));
            untried.addFirst(refused.subList(0, middle));
        }
        return refused != null;
    }

    /** Between two groups, if there are several. */
    private static int middleOf(List<Entry> entries) {
        int[] borders = IntStream.range(1, entries.size())
                .filter(i -> !entries.get(i).flow().equals(entries.get(i - 1).flow()))
                .toArray();
        return borders.length == 0 ? entries.size() / 2 : borders[borders.length / 2];
    }
}
