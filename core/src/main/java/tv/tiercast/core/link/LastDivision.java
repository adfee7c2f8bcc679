package tv.tiercast.core.link;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.protocol.site.LineLimit;

/**
 * How one line was last divided, so that it is divided again only when its rate or one of its screens has changed. Surveys come
 * twice as often as reports, and a port's declared rate does not change at all.
 */
public final class LastDivision {
    private @Nullable LineRate rate;
    private long[] facts = {};
    private Ladder[] ladders = {};
    private int[] states = {};
    private @Nullable LineLimit limit;

    /** Sets the screens' states, and gives the line's limit if it has one, as {@code division} would. */
    void repeatOr(
            Supplier<@Nullable LineLimit> division,
            List<LineScreen> screens,
            LineRate now,
            Consumer<LineLimit> limits) {
        if (takeChanges(screens) || !now.equals(rate)) {
            rate = now;
            limit = division.get();
            Arrays.setAll(states, i -> screens.get(i).state);
        }
        for (int i = 0; i < states.length; i++) {
            screens.get(i).state = states[i];
        }
        if (limit != null) {
            limits.accept(limit);
        }
    }

    /** Returns whether there were any. */
    private boolean takeChanges(List<LineScreen> screens) {
        boolean any = screens.size() != states.length;
        if (any) {
            facts = new long[screens.size() * LineScreen.FACTS];
            ladders = new Ladder[screens.size()];
            states = new int[screens.size()];
        }
        for (int i = 0; i < states.length; i++) {
            LineScreen screen = screens.get(i);
            any |= !screen.ladder.equals(ladders[i]);
            ladders[i] = screen.ladder;
            for (int fact = 0, at = i * LineScreen.FACTS; fact < LineScreen.FACTS; fact++, at++) {
                any |= facts[at] != screen.fact(fact);
                facts[at] = screen.fact(fact);
            }
        }
        return any;
    }
}
