package tv.tiercast.core.link;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tv.tiercast.protocol.site.LineLimit;

/**
 * The screens behind one port. This lowers each screen's ceiling to what it could have of the {@link LineRate}: its <em>due</em>
 * by a {@link LineDivision}, or more while others leave theirs unused. The ceilings need not fit together, since the planner is
 * given the line as a constraint. It keeps nothing between surveys.
 */
public final class SharedLine {
    /** What is spare is split among so many at most. On a large line, few ride into a new group at once. */
    private static final int MOST_RIDERS = 4;

    private final List<LineScreen> screens;
    private final List<LineScreen> measured;
    private final int ratedKbps;
    private final long nowMs;

    /** {@code ratedKbps} is 0 if only reports say what the line carries. */
    public SharedLine(List<LineScreen> screens, int ratedKbps, long nowMs) {
        this.screens = screens;
        this.measured = screens.stream().filter(LineScreen::isMeasured).toList();
        this.ratedKbps = ratedKbps;
        this.nowMs = nowMs;
    }

    /** The rates of a line without a declared one, for a request of one of its screens. The caller adds its name and viewers. */
    public static LineLimit.Builder limitByReports(List<LineScreen> screens, LinkFilter asker, long nowMs) {
        LineReports reports = new LineReports(screens, nowMs);
        return LineLimit.newBuilder()
                .setReported(true)
                .setKbps(Ints.saturatedCast(reports.riseKbps()))
                .setMostKbps(Ints.saturatedCast(reports.bestGuessKbps(asker)));
    }

    /** Changes the screens' {@link LineScreen#state states}, and gives the line's limit if moves under them could overfill it. */
    public void divide(Consumer<LineLimit> limits) {
        LineRate rate = ratedKbps > 0 ? LineRate.declared(ratedKbps) : new LineReports(screens, nowMs).read();
        if (rate == null || measured.isEmpty()) {
            return;
        }
        long limitKbps = rate.room().besideRaiseKbps();
        measured.forEach(screen -> screen.dueKbps = screen.mostKbps());
        if (sumKbps(LineScreen::mostKbps) > limitKbps) {
            LineDivision division = new LineDivision(screens, rate.canLower());
            setDues(division, rate);
            if (offerTrials(rate)) {
                return;
            }
            lendUnusedRoom(division, rate);
        }
        if (sumKbps(LineScreen::allowedKbps) > limitKbps) {
            limits.accept(limitOf(rate.room()));
        }
    }

    private void setDues(LineDivision division, LineRate rate) {
        // With what is spare, a screen may ride a dearer group that the uplink carries anyway.
        long spareKbps = division.divide(rate.room()) / Math.min(MOST_RIDERS, measured.size());
        for (LineScreen screen : measured) {
            screen.dueKbps = LinkState.ceilingKbps(limited(screen, division.reachKbps(screen, spareKbps), rate));
        }
    }

    /**
     * Only a trial can show that a paced screen's mates report their own Wi-Fi and not the line. One that fails costs them all
     * packets, so no screen makes one beside a higher priority. Returns whether any is offered; the others then have their dues.
     */
    private boolean offerTrials(LineRate rate) {
        if (ratedKbps > 0 || rate.fails() || !rate.canLower()) {
            return false;
        }
        int firstRank = screens.stream().mapToInt(screen -> screen.rank).min().orElseThrow();
        List<LineScreen> others = measured.stream()
                .filter(screen -> screen.rank > firstRank || !screen.needsTrial())
                .toList();
        if (others.size() < measured.size()) {
            others.forEach(screen -> screen.state = limited(screen, screen.dueKbps, rate));
        }
        return others.size() < measured.size();
    }

    private void lendUnusedRoom(LineDivision division, LineRate rate) {
        long freeKbps = division.divideWhatIsHeld(rate.room());
        for (LineScreen screen : measured) {
            long unusedKbps = Math.min(screen.wantedKbps, division.reachKbps(screen, freeKbps));
            screen.state = limited(screen, Math.max(screen.dueKbps, unusedKbps), rate);
        }
    }

    /** The load if each took so much, in a group of its own. */
    private long sumKbps(ToIntFunction<LineScreen> eachKbps) {
        long kbps = 0;
        for (LineScreen screen : screens) {
            kbps += eachKbps.applyAsInt(screen);
        }
        return kbps;
    }

    private LineLimit limitOf(LineDivision.Room room) {
        LineLimit.Builder limit = LineLimit.newBuilder()
                .setReported(ratedKbps == 0)
                .setKbps(Ints.saturatedCast(room.besideRaiseKbps()))
                .setMostKbps(Ints.saturatedCast(room.keepKbps()));
        for (LineScreen screen : screens) {
            limit.addViewer(screen.viewer).addDueKbps(screen.isMeasured() ? screen.dueKbps : screen.heldKbps);
        }
        return limit.build();
    }

    private static int limited(LineScreen screen, long limitKbps, LineRate rate) {
        int tier = screen.tierUpTo(limitKbps);
        if (tier >= screen.tierUpTo(LinkState.ceilingKbps(screen.state))) {
            return screen.state;
        }
        int kbps = screen.ladder.kbps(tier);
        if (kbps < screen.heldKbps && (rate.fails() || screen.isAboveItsCeiling())) {
            return LinkState.atMost(screen.state, kbps);
        }
        // A new ladder is planned with the states of the old. Whether a dearer one fits is then left to the line's
        // limit.
        return LinkState.crowdedTo(screen.state, kbps == screen.heldKbps ? screen.ladder.kbps(tier + 1) - 1 : kbps);
    }
}
