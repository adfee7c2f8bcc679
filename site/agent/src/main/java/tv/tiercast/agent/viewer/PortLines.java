package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.core.link.LineScreen;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.SharedLine;
import tv.tiercast.protocol.site.LineLimit;

/**
 * The sessions whose tickets name a port, as of the last survey. Those that name the same one share a line, which their reports
 * measure. A port's rate is a further limit, on them and on all that are inside it, as {@code pon3/home17} is inside {@code pon3}.
 */
final class PortLines {

    // A further screen cannot join, since each request looks at all those of its lines.
    private static final int MAX_SCREENS = 64;
    private static final int MAX_SCREENS_WITH_RATE = 1_024;

    private static final class Member {
        final Session session;
        int link;

        Member(Session session, int link) {
            this.session = session;
            this.link = link;
        }
    }

    /** {@code ratedKbps} is 0 if only reports say what it carries. */
    private record Line(String port, int ratedKbps, List<Member> members) {

        Line(String port, int ratedKbps) {
            this(port, ratedKbps, new ArrayList<>(2));
        }

        boolean isLimited() {
            return members.size() > 1 || ratedKbps > 0;
        }

        boolean isLimitedByReports() {
            return members.size() > 1 && ratedKbps == 0;
        }

        /** Paced screens show no rate that a request could be held to. */
        boolean hasGauge() {
            return members.stream().anyMatch(member -> member.session.filter().reportsCapacity());
        }

        LineLimit describe(LineLimit.Builder limit) {
            for (Member member : members) {
                limit.addViewer(member.session.viewer);
                if (member.session.hasOwnCopy()) {
                    limit.addRelayed(member.session.viewer);
                }
            }
            return limit.setPort(port).build();
        }

        boolean has(Session session) {
            return members.stream().anyMatch(member -> member.session.equals(session));
        }

        void enter(Session session) {
            if (!has(session)) {
                members.add(new Member(session, LinkState.NONE));
            }
        }
    }

    private final Ladders ladders;
    private final Map<String, Line> byPort = new LinkedHashMap<>(0);
    private final Map<String, Line> ratedByPort = new LinkedHashMap<>(0);
    private final List<Member> surveyed = new ArrayList<>(0);

    PortLines(Ladders ladders) {
        this.ladders = ladders;
    }

    boolean isEmpty() {
        return byPort.isEmpty();
    }

    void clear() {
        byPort.clear();
        ratedByPort.clear();
        surveyed.clear();
    }

    /** Takes a session with its state for a line of its own, unless it returns false. */
    boolean add(Session session, int link) {
        if (session.port == null || !takesRoom(session)) {
            return false;
        }
        Member member = new Member(session, link);
        linesOf(session).forEach(line -> line.members.add(member));
        return surveyed.add(member);
    }

    /** Counts a screen that asks for a channel among its lines' until the next survey, unless it is one too many. */
    boolean makeRoomFor(Session session) {
        List<Line> lines = linesOf(session);
        for (Line line : lines) {
            line.members.removeIf(member -> !takesRoom(member.session));
            boolean full = line.members.size() >= (line.ratedKbps == 0 ? MAX_SCREENS : MAX_SCREENS_WITH_RATE);
            if (full && !session.isMember() && !line.has(session)) {
                return false;
            }
        }
        lines.forEach(line -> line.enter(session));
        return true;
    }

    /** Gives each added session its state, and the planner the limits of the lines that those could overfill. */
    void divide(long nowMs, ObjIntConsumer<Session> states, Consumer<LineLimit> limits) {
        List<Line> innerFirst = new ArrayList<>(byPort.values());
        innerFirst.addAll(ratedByPort.values());
        innerFirst.sort(
                Comparator.<Line>comparingInt(line -> -line.port.length()).thenComparingInt(Line::ratedKbps));
        for (Line line : innerFirst) {
            if (line.isLimited()) {
                divide(line, nowMs, limits);
            }
        }
        surveyed.forEach(member -> states.accept(member.session, member.link));
    }

    /** The limits of the session's lines, each with all its screens. Only the planner knows what those are about to hold. */
    List<LineLimit> limitsFor(Session asker, long nowMs) {
        List<LineLimit> limits = new ArrayList<>(0);
        for (Line line : linesOf(asker)) {
            line.enter(asker);
            if (line.isLimitedByReports() && line.hasGauge()) {
                List<LineScreen> screens = List.copyOf(
                        screensOf(line, PortLines::channelHeldOrAsked).values());
                limits.add(line.describe(SharedLine.limitByReports(screens, asker.filter(), nowMs)));
            }
            if (line.ratedKbps > 0) {
                limits.add(line.describe(LineLimit.newBuilder().setKbps(line.ratedKbps)));
            }
        }
        return limits;
    }

    /** When the oldest report was measured that says what the session's own line carries. */
    long oldestMeasurementMs(Session session, long nowMs) {
        long oldestMs = nowMs;
        for (Session witness : witnessesOf(session)) {
            oldestMs = Math.min(oldestMs, witness.filter().oldestMeasurementMs(nowMs));
        }
        return oldestMs;
    }

    /** The session, and the others whose reports say what its own line carries. */
    List<Session> witnessesOf(Session session) {
        Line line = byPort.get(session.port);
        return line == null || !line.isLimitedByReports()
                ? List.of(session)
                : Stream.concat(Stream.of(session), line.members.stream().map(member -> member.session))
                        .distinct()
                        .toList();
    }

    private static boolean takesRoom(Session session) {
        return session.isMember() || !session.requests.idle();
    }

    /** Its own, and then the rates around it. */
    private List<Line> linesOf(Session session) {
        String port = session.port;
        if (port == null) {
            return List.of();
        }
        Lineup lineup = ladders.lineup();
        PortRates rates = lineup == null ? PortRates.NONE : lineup.portRates();
        List<Line> lines = new ArrayList<>(2);
        lines.add(byPort.computeIfAbsent(port, name -> new Line(name, 0)));
        for (String rated : rates.around(port)) {
            lines.add(ratedByPort.computeIfAbsent(rated, name -> new Line(name, rates.kbps(name))));
        }
        return lines;
    }

    private void divide(Line line, long nowMs, Consumer<LineLimit> limits) {
        Map<Member, LineScreen> screens = screensOf(line, Session::channel);
        SharedLine.divide(List.copyOf(screens.values()), line.ratedKbps, nowMs, limits);
        screens.forEach((member, screen) -> member.link = screen.state());
    }

    /** A screen whose join is under way has no channel yet, but its reports show what the line carries. */
    private static int channelHeldOrAsked(Session session) {
        return session.isMember() ? session.channel() : session.requests.askedChannel();
    }

    private Map<Member, LineScreen> screensOf(Line line, ToIntFunction<Session> channelOf) {
        Map<Member, LineScreen> screens = new LinkedHashMap<>();
        for (Member member : line.members) {
            Session session = member.session;
            LineScreen screen = screen(session, channelOf.applyAsInt(session), member.link);
            if (screen != null) {
                if (session.mayHoldUndated()) {
                    screen.doubtReports();
                }
                if (session.hasOwnCopy()) {
                    screen.sendOwnCopy(screens.size());
                }
                screens.put(member, screen);
            }
        }
        return screens;
    }

    private @Nullable LineScreen screen(Session session, int channel, int link) {
        Lineup lineup = ladders.lineup();
        Ladder ladder = lineup == null ? null : lineup.ladder(channel);
        return lineup == null || ladder == null
                ? null
                : new LineScreen(
                        session.viewer,
                        session.filter(),
                        lineup,
                        ladder,
                        lineup.device(session.device),
                        session.rank(),
                        session.kbps(),
                        link);
    }
}
