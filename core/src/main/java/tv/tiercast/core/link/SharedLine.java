package tv.tiercast.core.link;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tv.tiercast.protocol.site.LineLimit;

/**
 * The screens behind one port. This works out what the line carries, and lowers each screen's ceiling to what it could have of
 * that: its <em>due</em> by a {@link LineDivision}, or more while others leave theirs unused. The ceilings need not fit together,
 * since the planner is given the line as a constraint. It keeps nothing between surveys.
 */
public final class SharedLine {

    private static final long UNKNOWN_KBPS = Integer.MAX_VALUE;
    /** What is spare is split among so many at most. On a large line, few ride into a new group at once. */
    private static final int MOST_RIDERS = 4;
    /**
     * Several screens fill a line far more exactly than one does, so its swings need more headroom: in proportion to how far they
     * pass {@link #COVERED_SWING}, up to this many times.
     */
    private static final double MAX_EXTRA_HEADROOM = 1.5;

    private static final double COVERED_SWING = 1.15;

    /** Without this gap, each channel change at a full port would lower or raise its least deserving screens. */
    private static final double RATED_SHARE_FOR_RAISES = 0.95;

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
        this.screens = screens;
        this.measured = screens.stream().filter(LineScreen::isMeasured).toList();
        this.ratedKbps = ratedKbps;
        this.nowMs = nowMs;
        this.loadKbps = LineDivision.loadKbps(screens, screen -> screen.heldKbps);
    }

    /** Changes the screens' {@link LineScreen#state states}, and gives the line's limit if raises under them could overfill it. */
    public void divide(Consumer<LineLimit> limits) {
        if (!readRate() || measured.isEmpty()) {
            return;
        }
        measured.forEach(screen -> screen.dueKbps = screen.mostKbps());
        if (sumKbps(LineScreen::mostKbps) > limitKbps()) {
            lowerCeilings();
        }
        if (sumKbps(LineScreen::allowedKbps) > limitKbps()) {
            limits.accept(limit());
        }
    }

    private void lowerCeilings() {
        LineDivision.Room room = new LineDivision.Room(keepKbps, limitKbps(), riseKbps);
        LineDivision division = new LineDivision(screens, canLower);
        // With what is spare, a screen may ride a dearer group that the uplink carries anyway.
        long spareKbps = division.divide(room) / Math.min(MOST_RIDERS, measured.size());
        for (LineScreen screen : measured) {
            screen.dueKbps = LinkState.ceilingKbps(limited(screen, division.reachKbps(screen, spareKbps)));
        }
        long freeKbps = division.divideWhatIsHeld(room);
        for (LineScreen screen : measured) {
            long unusedKbps = Math.min(screen.wantedKbps, division.reachKbps(screen, freeKbps));
            screen.state = limited(screen, Math.max(screen.dueKbps, unusedKbps));
        }
    }

    /**
     * The state for the request of a screen that is not among this line's. It gets only what the others leave, a group
     * that one of them has, or what it holds of the channel already. If its priority gives it more, that follows the next survey.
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
        if (asker.isMeasured()) {
            return limited(asker, limitKbps);
        }
        // A declared rate holds for a guess too.
        return limitKbps < asker.kbpsUpTo(UNKNOWN_KBPS)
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

    /** Returns whether anything is known of it. */
    private boolean readRate() {
        if (ratedKbps > 0 || screens.size() < 2) {
            keepKbps = ratedKbps;
            riseKbps = (long) (ratedKbps * RATED_SHARE_FOR_RAISES);
            canLower = true;
            return ratedKbps > 0;
        }
        screens.forEach(screen -> screen.filter.setLineLoad((int) Math.min(UNKNOWN_KBPS, loadKbps)));
        if (measured.stream().anyMatch(screen -> screen.filter.has(0, ReportWindow.CAPACITY))) {
            readCapacity();
        } else if (measured.size() > 1 && measured.stream().allMatch(this::overflows)) {
            readOverflow();
        } else {
            return false;
        }
        return true;
    }

    /** Each screen reports the whole line, which is as fast as the one with the best link shows it to be. */
    private void readCapacity() {
        for (LineScreen screen : measured) {
            int count = screen.filter.count(nowMs);
            if (screen.filter.has(0, ReportWindow.CAPACITY)) {
                keepKbps = Math.max(keepKbps, screen.filter.mostKbps(count));
                riseKbps = Math.max(riseKbps, screen.showsRoom ? offerKbps(screen.filter, count) : 0);
                canLower |= screen.filter.isEnough(count) && !LinkState.has(screen.state, LinkState.UNPROVEN);
            } else if (!overflows(screen)) {
                keepKbps = Math.max(keepKbps, loadKbps);
            }
        }
    }

    private static long offerKbps(LinkFilter filter, int count) {
        double swing = filter.mostKbps(count) / Math.max(1.0, filter.leastKbps(count, 0));
        return (long) (filter.offerKbps(count) / Math.max(1, Math.min(MAX_EXTRA_HEADROOM, swing / COVERED_SWING)));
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

    /** The load if each took so much, in a group of its own. */
    private long sumKbps(ToIntFunction<LineScreen> eachKbps) {
        long kbps = 0;
        for (LineScreen screen : screens) {
            kbps += eachKbps.applyAsInt(screen);
        }
        return kbps;
    }

    /** What a record with a raise may bring the line to. */
    private long limitKbps() {
        return ratedKbps > 0 ? ratedKbps : riseKbps;
    }

    private LineLimit limit() {
        LineLimit.Builder limit = LineLimit.newBuilder().setKbps((int) limitKbps());
        for (LineScreen screen : screens) {
            limit.addViewer(screen.viewer).addDueKbps(screen.isMeasured() ? screen.dueKbps : screen.heldKbps);
        }
        return limit.build();
    }

    private static int limited(LineScreen screen, long limitKbps) {
        return limitKbps >= LinkState.ceilingKbps(screen.state)
                ? screen.state
                : LinkState.withCeiling(screen.state, screen.kbpsUpTo(limitKbps));
    }
}
