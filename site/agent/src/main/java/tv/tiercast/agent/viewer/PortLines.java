package tv.tiercast.agent.viewer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.core.link.LastDivision;
import tv.tiercast.core.link.LineScreen;
import tv.tiercast.core.link.SharedLine;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.runtime.Crew;

/**
 * The sessions whose tickets name a port, as of the last survey. Those that name the same one share a line, which their reports
 * measure. A port's rate is a further limit, on them and on all that are inside it, as {@code pon3/home17} is inside {@code pon3}.
 */
final class PortLines {

    // A further screen cannot join, since each request looks at all those of its lines.
    private static final int MAX_SCREENS = 64;
    private static final int MAX_SCREENS_WITH_RATE = 1_024;

    /** So many take about a third of a millisecond, which is worth waking a thread for. */
    private static final int LINES_IN_A_JOB = 128;

    /** A session on the lines that one port has under one table of rates. It lasts for as long as each survey adds it. */
    static final class Member {
        private final Session session;
        private final String port;
        private final PortRates rates;
        /** Its own, and then the rates around it. */
        private final List<Line> lines = new ArrayList<>(1);

        private long survey;
        private int link;
        private @Nullable LineScreen screen;

        private Member(Session session, String port, PortRates rates) {
            this.session = session;
            this.port = port;
            this.rates = rates;
        }
    }

    /** {@code ratedKbps} is 0 if only reports say what it carries. */
    private record Line(String port, int ratedKbps, List<Member> members, LastDivision last) {
        Line(String port, int ratedKbps) {
            this(port, ratedKbps, new ArrayList<>(2), new LastDivision());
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
    }

    private record Rated(String port, int kbps) {}

    private static final Comparator<Rated> INNER_FIRST = Comparator.<Rated>comparingInt(rated -> -rated.port.length())
            .thenComparing(Rated::port)
            .thenComparingInt(Rated::kbps);

    private final Ladders ladders;
    private final Supplier<Crew> crew;
    private final Map<String, Line> byPort = new LinkedHashMap<>(0);
    private final Map<Rated, Line> byRate = new TreeMap<>(INNER_FIRST);
    private final List<Member> surveyed = new ArrayList<>(0);
    /** Counts from 1, so that a member which no survey has added is of none. */
    private long survey = 1;

    PortLines(Ladders ladders, Supplier<Crew> crew) {
        this.crew = crew;
        this.ladders = ladders;
    }

    boolean isEmpty() {
        return byPort.isEmpty();
    }

    void clear() {
        byPort.values().forEach(line -> line.members.forEach(member -> member.session.onLines = null));
        byPort.clear();
        byRate.clear();
        beginSurvey();
    }

    /** Those that are not added again leave their lines when these are divided. */
    void beginSurvey() {
        survey++;
        surveyed.clear();
    }

    /** Takes a session with its state for a line of its own, unless it returns false. */
    boolean add(Session session, int link) {
        if (session.port == null || !takesRoom(session)) {
            return false;
        }
        Member member = enter(session, session.port);
        member.survey = survey;
        member.link = link;
        return surveyed.add(member);
    }

    /** Counts a screen that asks for a channel among its lines' until the next survey, unless it is one too many. */
    boolean makeRoomFor(Session session) {
        if (session.port == null) {
            return true;
        }
        for (Line line : linesOf(session.port, rates())) {
            line.members.stream()
                    .filter(member -> !takesRoom(member.session))
                    .toList()
                    .forEach(PortLines::remove);
            boolean full = line.members.size() >= (line.ratedKbps == 0 ? MAX_SCREENS : MAX_SCREENS_WITH_RATE);
            if (full && !session.isMember() && !line.has(session)) {
                return false;
            }
        }
        enter(session, session.port);
        return true;
    }

    /** Gives each added session its state, and the planner the limits of the lines that those could overfill. */
    void divide(long nowMs, ObjIntConsumer<Session> states, Consumer<LineLimit> limits) {
        Lineup lineup = ladders.lineup();
        // These share no screen, so a large site's are divided on several cores. A rate's lines may lie inside each
        // other.
        List<Crew.Job> jobs = new ArrayList<>();
        for (List<Line> some : Lists.partition(limitedAmong(byPort), LINES_IN_A_JOB)) {
            List<LineLimit> found = new ArrayList<>();
            jobs.add(new Crew.Job(
                    () -> some.forEach(line -> divide(line, lineup, nowMs, found::add)), () -> found.forEach(limits)));
        }
        (jobs.size() > 1 ? crew.get() : Crew.NONE).run(jobs);
        limitedAmong(byRate).forEach(line -> divide(line, lineup, nowMs, limits));
        for (Member member : surveyed) {
            states.accept(member.session, member.link);
        }
    }

    /** It first drops those screens and lines that the survey has not had. */
    private List<Line> limitedAmong(Map<?, Line> all) {
        List<Line> limited = new ArrayList<>(all.size());
        for (Iterator<Line> lines = all.values().iterator(); lines.hasNext(); ) {
            Line line = lines.next();
            dropUnsurveyed(line);
            if (line.members.isEmpty()) {
                lines.remove();
            } else if (line.isLimited()) {
                limited.add(line);
            }
        }
        return limited;
    }

    /** The limits of the session's lines, each with all its screens. Only the planner knows what those are about to hold. */
    List<LineLimit> limitsFor(Session asker, long nowMs) {
        List<LineLimit> limits = new ArrayList<>(0);
        for (Line line : asker.port == null ? List.<Line>of() : enter(asker, asker.port).lines) {
            if (line.isLimitedByReports() && line.hasGauge()) {
                List<LineScreen> screens = screensOf(line, ladders.lineup(), PortLines::channelHeldOrAsked);
                limits.add(line.describe(SharedLine.limitByReports(screens, asker.filter(), nowMs)));
            }
            if (line.ratedKbps > 0) {
                limits.add(line.describe(LineLimit.newBuilder().setKbps(line.ratedKbps)));
            }
        }
        return limits;
    }

    /** Whether the session shares a line, or is on one that has a rate. */
    boolean limits(Session session) {
        return session.onLines != null && session.onLines.lines.stream().anyMatch(Line::isLimited);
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

    private PortRates rates() {
        Lineup lineup = ladders.lineup();
        return lineup == null ? PortRates.NONE : lineup.portRates();
    }

    /** One that has changed its port counts on its old lines too, until the next survey. */
    private Member enter(Session session, String port) {
        Member present = session.onLines;
        if (present != null && present.port.equals(port) && present.rates.equals(rates())) {
            return present;
        }
        Member member = new Member(session, port, rates());
        for (Line line : linesOf(port, member.rates)) {
            if (present != null) {
                line.members.removeIf(mate -> mate.session.equals(session));
            }
            line.members.add(member);
            member.lines.add(line);
        }
        session.onLines = member;
        return member;
    }

    private void dropUnsurveyed(Line line) {
        for (int i = line.members.size() - 1; i >= 0; i--) {
            if (line.members.get(i).survey != survey) {
                remove(line.members.get(i));
            }
        }
    }

    private static void remove(Member member) {
        member.lines.forEach(line -> line.members.remove(member));
        if (member.equals(member.session.onLines)) {
            member.session.onLines = null;
        }
    }

    /** Its own, and then the rates around it. */
    private List<Line> linesOf(String port, PortRates rates) {
        List<Line> lines = new ArrayList<>(2);
        lines.add(byPort.computeIfAbsent(port, name -> new Line(name, 0)));
        for (String name : rates.around(port)) {
            lines.add(byRate.computeIfAbsent(new Rated(name, rates.kbps(name)), rated -> new Line(name, rated.kbps)));
        }
        return lines;
    }

    private static void divide(Line line, @Nullable Lineup lineup, long nowMs, Consumer<LineLimit> limits) {
        SharedLine.divide(screensOf(line, lineup, Session::channel), line.ratedKbps, nowMs, line.last, limits);
        for (Member member : line.members) {
            member.link = member.screen == null ? member.link : member.screen.state();
            member.screen = null;
        }
    }

    /** A screen whose join is under way has no channel yet, but its reports show what the line carries. */
    private static int channelHeldOrAsked(Session session) {
        return session.isMember() ? session.channel() : session.requests.askedChannel();
    }

    private static List<LineScreen> screensOf(Line line, @Nullable Lineup lineup, ToIntFunction<Session> channelOf) {
        List<LineScreen> screens = new ArrayList<>(line.members.size());
        for (Member member : line.members) {
            Session session = member.session;
            LineScreen screen = screen(session, lineup, channelOf.applyAsInt(session), member.link);
            if (screen != null) {
                if (session.mayHoldUndated()) {
                    screen.doubtReports();
                }
                if (session.hasOwnCopy()) {
                    screen.sendOwnCopy(screens.size());
                }
                screens.add(screen);
            }
            member.screen = screen;
        }
        return screens;
    }

    private static @Nullable LineScreen screen(Session session, @Nullable Lineup lineup, int channel, int link) {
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
