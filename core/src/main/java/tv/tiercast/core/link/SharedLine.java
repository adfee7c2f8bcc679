package tv.tiercast.core.link;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.site.LineLimit;

/**
 * The screens behind one port. This lowers each screen's ceiling to what it could have of the {@link LineRate}: its <em>due</em>
 * by a {@link LineDivision}, or more while others leave theirs unused. The ceilings need not fit together, since the planner is
 * given the line as a constraint. Its result depends only on the rate and on the screens' {@link LineScreen#fact facts}.
 */
public final class SharedLine {
    /** What is spare is split among so many at most. On a large line, few ride into a new group at once. */
    private static final int MOST_RIDERS = 4;

    private final List<LineScreen> screens;
    private final List<LineScreen> movable;
    private final int ratedKbps;
    private final long nowMs;

    private SharedLine(List<LineScreen> screens, int ratedKbps, long nowMs) {
        this.screens = screens;
        // A mate's reports may be of its own Wi-Fi, so they lower a silent screen only for a higher priority.
        int firstRank = Priorities.COUNT;
        for (LineScreen screen : screens) {
            firstRank = screen.isMeasured() ? Math.min(firstRank, screen.rank) : firstRank;
        }
        boolean waits = ratedKbps == 0 && LineReports.awaitsAScreen(screens, nowMs);
        this.movable = new ArrayList<>(screens.size());
        for (LineScreen screen : screens) {
            screen.yieldsUnmeasured = ratedKbps > 0 || (screen.rank > firstRank && !waits);
            if (screen.isMovable()) {
                movable.add(screen);
            }
        }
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

    /**
     * Changes the screens' {@link LineScreen#state states}, and gives each limit that moves under them could pass.
     *
     * @param ratedKbps 0 if only reports say what the line carries
     */
    public static void divide(List<LineScreen> screens, int ratedKbps, long nowMs, Consumer<LineLimit> limits) {
        divide(screens, ratedKbps, nowMs, new LastDivision(), limits);
    }

    /** The same for a line that is surveyed again and again. */
    public static void divide(
            List<LineScreen> screens, int ratedKbps, long nowMs, LastDivision last, Consumer<LineLimit> limits) {
        LineRate rate = ratedKbps > 0 ? LineRate.declared(ratedKbps) : new LineReports(screens, nowMs).read();
        if (rate != null) {
            new SharedLine(screens, ratedKbps, nowMs).divide(rate, last, limits);
        }
    }

    private void divide(LineRate rate, LastDivision last, Consumer<LineLimit> limits) {
        if (movable.isEmpty()) {
            return;
        }
        if (ratedKbps == 0) {
            movable.forEach(screen -> keepToRateOfGivingWay(screen, rate));
        }
        if (sumKbps(LineScreen::allowedKbps) > rate.room().besideRaiseKbps()) {
            last.repeatOr(() -> ration(rate), screens, rate, limits);
        }
    }

    /** Returns the limit that the planner must be given, if any. */
    private @Nullable LineLimit ration(LineRate rate) {
        long limitKbps = rate.room().besideRaiseKbps();
        movable.forEach(screen -> screen.dueKbps = screen.mostKbps());
        if (sumKbps(LineScreen::mostKbps) > limitKbps) {
            LineDivision division = new LineDivision(screens, rate.canLower());
            setDues(division, rate);
            if (offerTrials(rate)) {
                return null;
            }
            lendUnusedRoom(division, rate);
        }
        return sumKbps(LineScreen::allowedKbps) > limitKbps ? limitOf(rate.room()) : null;
    }

    /** Room that comes and goes with the line's rate is not taken back at once. Room that a mate frees is. */
    private void keepToRateOfGivingWay(LineScreen screen, LineRate rate) {
        int kbps =
                screen.filter.lineKbpsForRaises(Ints.saturatedCast(rate.room().riseKbps()), nowMs);
        if (kbps < rate.room().riseKbps()) {
            long limitKbps = Math.max(kbps, loadKbps(screen, screen.heldKbps));
            int mostKbps = screen.mostKbps();
            while (mostKbps > Math.max(screen.heldKbps, screen.kbpsUpTo(0)) && loadKbps(screen, mostKbps) > limitKbps) {
                mostKbps = screen.kbpsUpTo(mostKbps - 1L);
            }
            screen.state = limited(screen, Math.max(mostKbps, screen.heldKbps), rate);
        }
    }

    /** The line's load if just one screen moved. */
    private long loadKbps(LineScreen moved, int toKbps) {
        return LineDivision.loadKbps(screens, screen -> screen.equals(moved) ? toKbps : screen.heldKbps);
    }

    private void setDues(LineDivision division, LineRate rate) {
        // With what is spare, a screen may ride a dearer group that the uplink carries anyway.
        long spareKbps = division.divide(rate.room(), 0) / Math.min(MOST_RIDERS, movable.size());
        for (LineScreen screen : movable) {
            int state = limited(screen, division.reachKbps(screen, spareKbps), rate);
            screen.dueKbps = LinkState.mostKbps(state, screen.heldKbps);
        }
    }

    /**
     * Only a trial can show that a paced screen's mates report their own Wi-Fi and not the line. One that fails costs them all
     * packets, so no screen makes one beside a higher priority. Returns whether any is offered; the others then have their dues.
     */
    private boolean offerTrials(LineRate rate) {
        if (ratedKbps > 0 || rate.fails() || !rate.canLower() || !LineScreen.any(movable, LineScreen::needsTrial)) {
            return false;
        }
        int firstRank = screens.stream().mapToInt(screen -> screen.rank).min().orElseThrow();
        List<LineScreen> others = movable.stream()
                .filter(screen -> screen.rank > firstRank || !screen.needsTrial())
                .toList();
        if (others.size() < movable.size()) {
            others.forEach(screen -> screen.state = limited(screen, screen.dueKbps, rate));
        }
        return others.size() < movable.size();
    }

    /** A due may go unused, as for lack of uplink. Others may keep what they hold of it, or take it by priority. */
    private void lendUnusedRoom(LineDivision division, LineRate rate) {
        int firstOwedRank = Priorities.COUNT;
        for (LineScreen screen : movable) {
            screen.lentKbps = screen.dueKbps;
            screen.state = screen.rides() ? LinkState.sharingGroup(screen.state, screen.shareKbps) : screen.state;
            firstOwedRank = screen.shareKbps > screen.baseKbps ? Math.min(firstOwedRank, screen.rank) : firstOwedRank;
        }
        for (int rank = Math.min(firstOwedRank + 1, Priorities.COUNT); rank <= Priorities.COUNT; rank++) {
            long freeKbps = division.divide(rate.room(), rank);
            for (LineScreen screen : movable) {
                long kbps = rank == Priorities.COUNT ? division.reachKbps(screen, freeKbps) : screen.shareKbps;
                screen.lentKbps = Math.max(screen.lentKbps, Math.min(screen.wantedKbps, kbps));
            }
        }
        movable.forEach(screen -> screen.state = limited(screen, screen.lentKbps, rate));
    }

    /** The load if each took so much, in a group of its own. */
    private long sumKbps(ToIntFunction<LineScreen> eachKbps) {
        long kbps = 0;
        for (LineScreen screen : screens) {
            int mostKbps = eachKbps.applyAsInt(screen);
            kbps += Math.max(mostKbps, screen.costKbps(screen.mostKbps()));
        }
        return kbps;
    }

    private LineLimit limitOf(LineDivision.Room room) {
        LineLimit.Builder limit = LineLimit.newBuilder()
                .setReported(ratedKbps == 0)
                .setKbps(Ints.saturatedCast(room.besideRaiseKbps()))
                .setMostKbps(Ints.saturatedCast(room.keepKbps()));
        for (LineScreen screen : screens) {
            limit.addViewer(screen.viewer).addDueKbps(screen.isMovable() ? screen.dueKbps : screen.heldKbps);
            if (screen.feed < 0) {
                limit.addRelayed(screen.viewer);
            }
        }
        return limit.build();
    }

    private static int limited(LineScreen screen, long limitKbps, LineRate rate) {
        int tier = screen.tierUpTo(limitKbps);
        if (tier >= screen.tierUpTo(screen.ceilingKbps())) {
            return screen.state;
        }
        int kbps = screen.ladder.kbps(tier);
        if (kbps < screen.heldKbps && screen.isMeasured() && (rate.fails() || screen.isAboveItsCeiling())) {
            return LinkState.atMost(screen.state, kbps);
        }
        // A new ladder is planned with the states of the old. Whether a dearer one fits is then left to the line's
        // limit.
        return LinkState.crowdedTo(screen.state, kbps == screen.heldKbps ? screen.ladder.kbps(tier + 1) - 1 : kbps);
    }
}
