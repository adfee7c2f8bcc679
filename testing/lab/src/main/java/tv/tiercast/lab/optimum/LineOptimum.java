package tv.tiercast.lab.optimum;

import java.util.List;

/** The best use of one shared line, whatever the site's budget. A line is a small site: each group on it costs its rate once. */
public final class LineOptimum {

    private LineOptimum() {}

    /** For each screen, the rate that it gets, with an equal part of what the line then has to spare. */
    public static int[] ceilingsKbps(List<Demand> screens, int lineKbps, int maxGroups) {
        Optimum.Plan plan = new Optimum(screens, maxGroups).within(lineKbps);
        return screens.stream()
                .mapToInt(screen -> plan.tierOf(screen) < 0
                        ? 0
                        : screen.ladder().kbps(plan.tierOf(screen)) + (int) (lineKbps - plan.kbps()) / screens.size())
                .toArray();
    }
}
