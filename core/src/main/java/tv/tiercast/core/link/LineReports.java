package tv.tiercast.core.link;

import static tv.tiercast.core.link.LineScreen.any;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the screens of a line without a declared rate show of it. Each shows only that the line carries <em>at least</em> so much,
 * since its own Wi-Fi may be the narrower part. So the best of them counts, whether it reports capacity or is paced.
 */
final class LineReports {
    /**
     * Several screens fill a line far more exactly than one does, so its swings need more headroom: in proportion to how far they
     * pass {@link #COVERED_SWING}, up to this many times.
     */
    private static final double MAX_EXTRA_HEADROOM = 1.5;

    private static final double COVERED_SWING = 1.15;

    private final List<LineScreen> screens;
    private final long loadKbps;
    private final long nowMs;

    LineReports(List<LineScreen> screens, long nowMs) {
        this.screens = screens;
        this.loadKbps = LineDivision.loadKbps(screens, screen -> screen.heldKbps);
        this.nowMs = nowMs;
    }

    /**
     * The rate for a survey; null if nothing is known. Where an overflow is the line's, this also takes back the verdicts of the
     * paced screens on their own links. All lose packets then, but not all need be lowered.
     */
    @Nullable
    LineRate read() {
        if (screens.size() < 2) {
            return null;
        }
        screens.forEach(screen -> screen.filter.setLineLoad((int) Math.min(Integer.MAX_VALUE, loadKbps)));
        List<LineScreen> gauges = measured(true);
        List<LineScreen> paced = measured(false);
        boolean overflows = !any(paced, screen -> !overflows(screen));
        if (gauges.isEmpty() && (paced.size() < 2 || !overflows || hasUnheardScreen(screens, nowMs))) {
            return null;
        }
        LineRate rate = gauges.isEmpty() ? readOverflow(paced) : readCapacity(gauges, paced);
        boolean narrow = !any(gauges, screen -> screen.filter.kbps(0) >= loadKbps);
        for (LineScreen screen : paced) {
            if ((overflows && narrow) || (overflows(screen) && predatesRelief(screen))) {
                screen.state = LinkState.of(Math.max(1, screen.heldKbps), 0);
            }
        }
        return rate;
    }

    /** What the line probably carries, less headroom; 0 if no fresh report says. A load that arrives whole needs none. */
    long bestGuessKbps(LinkFilter asker) {
        long kbps = asker.bestGuessKbps(nowMs);
        for (LineScreen screen : screens) {
            kbps = Math.max(kbps, screen.showsRoom ? screen.filter.bestGuessKbps(nowMs) : 0);
        }
        return kbps > 0 && any(screens, this::receivesAll) ? Math.max(kbps, loadKbps) : kbps;
    }

    /** The most that reports of capacity support a raise to. */
    long riseKbps() {
        long kbps = 0;
        for (LineScreen screen : screens) {
            if (screen.showsRoom && screen.filter.reportsCapacity() && count(screen) > 0) {
                kbps = Math.max(kbps, offerKbps(screen.filter, count(screen)));
            }
        }
        return kbps;
    }

    /** As for one viewer, a single report each is enough if a tier that is not yet known to fit has made them all overflow. */
    private LineRate readOverflow(List<LineScreen> paced) {
        long movedMs = paced.stream()
                .mapToLong(screen -> screen.filter.movedMs())
                .max()
                .orElseThrow();
        boolean tryFailed = paced.stream().anyMatch(screen -> screen.filter.isOnUntriedTier(nowMs))
                && paced.stream().allMatch(screen -> screen.filter.overflowsSince(movedMs, screen.kbpsUpTo(0)));
        long kbps = LineDivision.loadKbps(
                screens,
                screen -> screen.heldKbps,
                screen -> tryFailed && screen.isMeasured() ? screen.filter.kbps(0) : carriedKbps(screen));
        return rateOf(kbps, 0, true);
    }

    /** As for one viewer: tiers are kept while any report has room for them, and raised when all show headroom. */
    private LineRate readCapacity(List<LineScreen> gauges, List<LineScreen> paced) {
        long keepKbps = awaitsAScreen(screens, nowMs) ? loadKbps : 0;
        boolean canLower = false;
        for (LineScreen screen : gauges) {
            int count = count(screen);
            keepKbps = Math.max(keepKbps, throughKbps(screen));
            canLower |= screen.filter.isEnough(count)
                    && !LinkState.has(screen.state, LinkState.UNPROVEN)
                    && !screen.filter.sitsOutOutage(count, screen.kbpsUpTo(0), nowMs);
        }
        for (LineScreen screen : paced) {
            boolean starved = overflows(screen) && screen.isAboveItsCeiling() && !predatesRelief(screen);
            if (screen.heldKbps > 0) {
                keepKbps = Math.max(
                        keepKbps,
                        starved ? loadKbps * carriedKbps(screen) / screen.costKbps(screen.heldKbps) : loadKbps);
            }
            canLower |= starved;
        }
        long riseKbps = riseKbps();
        for (LineScreen screen : gauges) {
            screen.awaitsReports = keepKbps >= loadKbps
                    && !screen.filter.isEnough(count(screen))
                    && screen.filter.bestGuessKbps(nowMs) > riseKbps;
        }
        return rateOf(keepKbps, riseKbps, canLower);
    }

    private LineRate rateOf(long keepKbps, long riseKbps, boolean canLower) {
        return new LineRate(new LineDivision.Room(keepKbps, riseKbps, riseKbps), canLower, keepKbps < loadKbps);
    }

    /** A screen that is between two reports may be the one with the best link, and while the line does not overflow there is no hurry. */
    static boolean awaitsAScreen(List<LineScreen> screens, long nowMs) {
        return any(screens, LineReports::isSilent)
                && (hasUnheardScreen(screens, nowMs)
                        || !any(screens, screen -> screen.isMeasured() && screen.filter.losesPackets()));
    }

    /** A slow log or a takeover is no screen's own silence. Those that are heard meanwhile may be those that lose packets on their own Wi-Fi. */
    private static boolean hasUnheardScreen(List<LineScreen> screens, long nowMs) {
        return any(screens, screen -> isSilent(screen) && screen.filter.isLeftOut())
                || (any(screens, screen -> isSilent(screen) && screen.filter.isYetToBeHeard(nowMs))
                        && !any(screens, mate -> mate.filter.count(nowMs) == ReportWindow.SIZE));
    }

    private static boolean isSilent(LineScreen screen) {
        return screen.state == LinkState.NONE && screen.heldKbps > 0;
    }

    /** Whether its newest report is of a time before a mate was lowered, and so of a greater load. */
    private boolean predatesRelief(LineScreen screen) {
        long fromMs = screen.filter.measuredMs(0) - LossWindow.REPORT_COVERS_MS;
        return any(screens, mate -> !mate.equals(screen) && mate.filter.droppedMs() > fromMs);
    }

    private static long offerKbps(LinkFilter filter, int count) {
        double swing = filter.mostKbps(count) / Math.max(1.0, filter.leastKbps(count, 0));
        return (long) (filter.offerKbps(count) / Math.max(1, Math.min(MAX_EXTRA_HEADROOM, swing / COVERED_SWING)));
    }

    private int carriedKbps(LineScreen screen) {
        int kbps = throughKbps(screen);
        return screen.isAboveItsCeiling() ? kbps : Math.max(screen.costKbps(screen.heldKbps), kbps);
    }

    private int throughKbps(LineScreen screen) {
        return screen.filter.throughKbps(screen.kbpsUpTo(0), nowMs);
    }

    private boolean receivesAll(LineScreen screen) {
        return count(screen) > 0 && !screen.filter.reportsCapacity() && screen.filter.kbps(0) > 0 && !overflows(screen);
    }

    private boolean overflows(LineScreen screen) {
        return screen.heldKbps == 0 || screen.filter.anyOverflowsOwnLine(count(screen));
    }

    private List<LineScreen> measured(boolean byCapacity) {
        List<LineScreen> measured = new ArrayList<>(screens.size());
        for (LineScreen screen : screens) {
            if (screen.isMeasured() && screen.filter.reportsCapacity() == byCapacity) {
                measured.add(screen);
            }
        }
        return measured;
    }

    private int count(LineScreen screen) {
        return screen.filter.count(nowMs);
    }
}
