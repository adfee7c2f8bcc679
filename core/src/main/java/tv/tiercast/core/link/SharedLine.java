package tv.tiercast.core.link;

import tv.tiercast.protocol.site.LineLimit;
import org.jspecify.annotations.Nullable;
import java.util.List;
import java.util.function.Consumer;

/**
 * The screens behind one port. Each reports the whole line as if it were its own, so this works out what the line carries,
 * has it {@link LineDivision divided}, and lowers their ceilings to their shares. It keeps nothing between surveys.
 */
public final class SharedLine {
    private static final long UNKNOWN_KBPS = Integer.MAX_VALUE;

    private final List<LineScreen> screens;
    private final List<LineScreen> measured;
    private final int ratedKbps;
    private final long nowMs;
    private final long loadKbps;

    /** As for one viewer: tiers are kept while any report has room for them, and raised when all show headroom. */
    private long keepKbps;

    private long riseKbps;

    /** Few reports lower nobody, and an outage is sat out. */
    private boolean canLower;

    /** {@code ratedKbps} is 0 if only reports say what the line carries. */
    public SharedLine(List<LineScreen> screens, int ratedKbps, long nowMs) {
        this.ratedKbps = ratedKbps;
        this.screens = screens;
        this.measured = screens.stream().filter(LineScreen::isMeasured).toList();
        this.nowMs = nowMs;
        this.loadKbps = LineDivision.loadKbps(screens, screen -> screen.heldKbps);
    }

    /** Changes the screens' {@link LineScreen#state states}. */
    static double P(String n, double d) { return Double.parseDouble(System.getProperty(n, "" + d)); }
    static final double HOLD = P("hold", 0), STRIKE = P("strike", 0), HEAD = P("head", 1), RIDE = P("ride", 1), WARY = P("wary", 0), WHEAD = P("whead", 1), SWING = P("swing", 1), WRIDE = P("wride", 1);
    private boolean readRate() {
        if (ratedKbps > 0) {
            keepKbps = ratedKbps;
            riseKbps = ratedKbps;
            canLower = true;
            return true;
        }
        if (screens.size() < 2) {
            return false;
        }
        screens.forEach(screen -> screen.filter.setLineLoad((int) Math.min(UNKNOWN_KBPS, loadKbps)));
        if (measured.stream().anyMatch(screen -> screen.filter.has(0, ReportWindow.CAPACITY))) {
            readCapacity();
        } else if (measured.size() > 1 && measured.stream().allMatch(this::overflows)) {
            readOverflow();
        } else {
            return false;
        }
        boolean wary = screens.stream().anyMatch(s -> s.filter.xSince(nowMs) < WARY * 1000);
        double swing = 1;
        for (LineScreen s : measured) { int c = s.filter.count(nowMs); swing = Math.max(swing, s.filter.mostKbps(c) / Math.max(1.0, s.filter.leastKbps(c, 0)) / 1.15); }
        riseKbps = (long) (riseKbps / HEAD / (wary ? WHEAD : 1) / Math.min(SWING, swing));
        if (screens.stream().anyMatch(s -> s.filter.xSince(nowMs) < (long) (HOLD * 1000) << (STRIKE > 0 ? s.filter.xStrikes() : 0))) riseKbps = 0;
        return true;
    }

    public void divide(Consumer<LineLimit> limits) {
        if (!readRate() || measured.isEmpty() || mostKbps() <= riseKbps) {
            return;
        }
        LineDivision division = new LineDivision(screens, canLower);
        long spareKbps = (long) (division.divide(keepKbps, riseKbps) / Math.min(4, measured.size()));
        for (LineScreen screen : measured) {
            screen.dueKbps = LinkState.ceilingKbps(limited(screen, division.reachKbps(screen, spareKbps)));
        }
        long freeKbps = division.divideWhatIsHeld(keepKbps, riseKbps);
        for (LineScreen screen : measured) {
            long lentKbps = Math.min(screen.wantedKbps, division.reachKbps(screen, freeKbps));
            screen.state = limited(screen, Math.max(screen.dueKbps, lentKbps));
        }
        if (mostKbps() > riseKbps && measured.stream().anyMatch(screen -> screen.mostKbps() > screen.heldKbps)) {
            limits.accept(limit());
        }
    }

    /** If each took all that it may, in a group of its own. */
    private long mostKbps() {
        long kbps = 0;
        for (LineScreen screen : screens) {
            kbps += screen.mostKbps();
        }
        return kbps;
    }

    private LineLimit limit() {
        LineLimit.Builder limit = LineLimit.newBuilder().setKbps((int) riseKbps);
        for (LineScreen screen : screens) {
            limit.addViewer(screen.viewer).addDueKbps(screen.isMeasured() ? screen.dueKbps : screen.heldKbps);
        }
        return limit.build();
    }

    /**
     * The state for the request of a screen that is not among this line's. It gets only what the others leave, a group
     * that one of them has, or what it holds of the channel already. If its priority gives it more, the next survey makes room first.
     */
    public int forRequest(LineScreen asker) {
        if (ratedKbps == 0 ? !asker.isMeasured() || screens.isEmpty() : !asker.canPlay()) {
            return asker.state;
        }
        long lineKbps = ratedKbps > 0 ? ratedKbps : bestGuessKbps(asker);
        long limitKbps = lineKbps == 0 ? UNKNOWN_KBPS : Math.max(asker.heldKbps, lineKbps - loadKbps);
        int goalKbps = asker.goalKbps(LinkState.ceilingKbps(asker.state));
        for (LineScreen screen : screens) {
            boolean shareable = screen.ladder.number() == asker.ladder.number() && screen.heldKbps <= goalKbps;
            limitKbps = Math.max(limitKbps, shareable ? screen.heldKbps : 0);
        }
        // A declared rate holds for a guess too.
        return asker.isMeasured()
                ? limited(asker, limitKbps)
                : limitKbps < asker.kbpsUpTo(UNKNOWN_KBPS)
                        ? LinkState.of(asker.kbpsUpTo(limitKbps), 0, LinkState.THIN | LinkState.UNPROVEN)
                        : asker.state;
    }

    private long bestGuessKbps(LineScreen asker) {
        long kbps = asker.filter.bestGuessKbps(nowMs);
        for (LineScreen screen : screens) {
            kbps = Math.max(kbps, screen.showsRoom ? screen.filter.bestGuessKbps(nowMs) : 0);
        }
        return kbps;
    }

    /** The line is as fast as the screen with the best link shows it to be. */
    private void readCapacity() {
        for (LineScreen screen : measured) {
            int count = screen.filter.count(nowMs);
            if (screen.filter.has(0, ReportWindow.CAPACITY)) {
                keepKbps = Math.max(keepKbps, screen.filter.mostKbps(count));
                riseKbps = Math.max(riseKbps, screen.showsRoom ? (long) screen.filter.offerKbps(count) : 0);
                canLower |= screen.filter.isEnough(count) && !LinkState.has(screen.state, LinkState.UNPROVEN);
            } else if (!overflows(screen)) {
                keepKbps = Math.max(keepKbps, loadKbps);
            }
        }
    }

    /** Paced screens show a line's rate only when it overflows. All lose packets then, but not all need be lowered. */
    private void readOverflow() {
        canLower = true;
        keepKbps = LineDivision.loadKbps(screens, screen -> screen.heldKbps, this::carriedKbps);
        for (LineScreen screen : measured) {
            screen.state = LinkState.of(Math.max(1, screen.heldKbps), 0);
        }
    }

    private int carriedKbps(LineScreen screen) {
        int mostKbps = screen.filter.mostKbps(screen.filter.count(nowMs));
        boolean starved = screen.isMeasured() && LinkState.ceilingKbps(screen.state) < screen.heldKbps;
        return starved ? mostKbps : Math.max(screen.heldKbps, mostKbps);
    }

    private boolean overflows(LineScreen screen) {
        return screen.heldKbps == 0 || screen.filter.anyOverflowsOwnLine(screen.filter.count(nowMs));
    }

    private static int limited(LineScreen screen, long limitKbps) {
        return limitKbps >= LinkState.ceilingKbps(screen.state)
                ? screen.state
                : LinkState.withCeiling(screen.state, screen.kbpsUpTo(limitKbps));
    }
}
