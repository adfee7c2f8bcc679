package tv.tiercast.core.link;

import java.util.List;

/**
 * The screens behind one port. Each reports the whole line as if it were its own, so this works out what the line carries,
 * has it {@link LineDivision divided}, and lowers their ceilings to their shares. It keeps nothing between surveys.
 */
public final class SharedLine {
    private static final long UNKNOWN_KBPS = Integer.MAX_VALUE;

    private final List<LineScreen> screens;
    private final List<LineScreen> measured;
    private final long nowMs;
    private final long loadKbps;

    /** As for one viewer: tiers are kept while any report has room for them, and raised when all show headroom. */
    private long keepKbps;

    private long riseKbps;

    /** Few reports lower nobody, and an outage is sat out. */
    private boolean canLower;

    public SharedLine(List<LineScreen> screens, long nowMs) {
        this.screens = screens;
        this.measured = screens.stream().filter(LineScreen::isMeasured).toList();
        this.nowMs = nowMs;
        this.loadKbps = LineDivision.loadKbps(screens, screen -> screen.heldKbps);
    }

    /** Changes the screens' {@link LineScreen#state states}. */
    public void divide() {
        screens.forEach(screen -> screen.filter.setLineLoad((int) Math.min(UNKNOWN_KBPS, loadKbps)));
        if (measured.stream().anyMatch(screen -> screen.filter.has(0, ReportWindow.CAPACITY))) {
            readCapacity();
        } else if (measured.size() > 1 && measured.stream().allMatch(this::overflows)) {
            readOverflow();
        } else {
            return;
        }
        LineDivision division = new LineDivision(screens, canLower);
        long spareKbps = division.divide(keepKbps, riseKbps) / measured.size();
        for (LineScreen screen : measured) {
            // With what is spare it may ride a dearer group that the uplink carries anyway.
            long limitKbps = spareKbps + (division.sharesItsGroup(screen) ? 0 : screen.shareKbps);
            screen.state = limited(screen, Math.max(screen.shareKbps, limitKbps));
        }
    }

    /**
     * The state for the request of a screen that is not among this line's. It gets only what the others leave, a group
     * that one of them has, or what it holds of the channel already. If its priority gives it more, the next survey makes room first.
     */
    public int forRequest(LineScreen asker) {
        if (!asker.isMeasured() || screens.isEmpty()) {
            return asker.state;
        }
        long lineKbps = asker.filter.bestGuessKbps(nowMs);
        for (LineScreen screen : screens) {
            lineKbps = Math.max(lineKbps, screen.showsRoom ? screen.filter.bestGuessKbps(nowMs) : 0);
        }
        long limitKbps = lineKbps == 0 ? UNKNOWN_KBPS : Math.max(asker.heldKbps, lineKbps - loadKbps);
        int goalKbps = asker.goalKbps(LinkState.ceilingKbps(asker.state));
        for (LineScreen screen : screens) {
            boolean shareable = screen.ladder.number() == asker.ladder.number() && screen.heldKbps <= goalKbps;
            limitKbps = Math.max(limitKbps, shareable ? screen.heldKbps : 0);
        }
        return limited(asker, limitKbps);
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
