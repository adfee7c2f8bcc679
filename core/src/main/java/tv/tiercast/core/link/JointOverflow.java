package tv.tiercast.core.link;

import java.util.List;

/**
 * Screens that name a port with a rate may be in different homes, or in one whose line carries less than that rate. Their reports
 * are alike in both cases until the load passes the best of them. Then one line overflows for all, and separate ones for none.
 */
final class JointOverflow {
    /** What arrives on a full line is within this factor of what its screens say that it carries. */
    private static final double AGREEMENT = 1.25;

    private JointOverflow() {}

    /** Whether these screens have been seen to overflow together. A screen that has come since may be of another home. */
    static boolean showsOneLine(List<LineScreen> screens) {
        if (overflows(screens)) {
            screens.forEach(screen -> screen.filter.noteJointOverflow());
        }
        return screens.stream().allMatch(screen -> screen.filter.hasOverflowedJointly());
    }

    private static boolean overflows(List<LineScreen> screens) {
        List<LineScreen> witnesses = screens.stream()
                .filter(screen -> screen.isMeasured() && screen.heldKbps > 0)
                .toList();
        if (witnesses.size() < 2
                || !witnesses.stream().allMatch(screen -> screen.filter.ownPpm(0) >= LossWindow.OVERFLOW_LOSS_PPM)) {
            return false;
        }
        long loadKbps = LineDivision.loadKbps(screens, screen -> screen.heldKbps);
        int reportedKbps = witnesses.stream()
                .filter(screen -> screen.filter.reportsCapacity())
                .mapToInt(screen -> screen.filter.kbps(0))
                .max()
                .orElse(0);
        int lostPpm = witnesses.stream()
                .mapToInt(screen -> screen.filter.ownPpm(0))
                .min()
                .orElseThrow();
        double arrivedKbps = loadKbps * (1 - lostPpm / 1e6);
        return reportedKbps < loadKbps
                && arrivedKbps <= reportedKbps * AGREEMENT
                && reportedKbps <= arrivedKbps * AGREEMENT;
    }
}
