package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LineScreen;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.SharedLine;

/** The sessions whose tickets name a port, as of the last survey. Those with the same one share a line. */
final class PortLines {
    /** A further screen cannot join, since the work of dividing a line grows with the square of its screens. */
    private static final int MAX_SCREENS = 64;

    private record Member(Session session, int link) {}

    private final Ladders ladders;
    private final Map<String, List<Member>> byPort = new LinkedHashMap<>(0);

    PortLines(Ladders ladders) {
        this.ladders = ladders;
    }

    void clear() {
        byPort.clear();
    }

    /** Takes a session with its state for a line of its own, unless it returns false. */
    boolean add(Session session, int link) {
        if (session.port == null || !(session.isMember() || session.requestUnderWay())) {
            return false;
        }
        return lineAt(session.port).add(new Member(session, link));
    }

    /** Counts a screen that asks for a channel among its line's until the next survey, unless it is one too many. */
    boolean makeRoomFor(Session session) {
        if (session.port == null) {
            return true;
        }
        List<Member> line = lineAt(session.port);
        line.removeIf(member -> !member.session.isMember() && member.session.requests.idle());
        if (line.size() >= MAX_SCREENS && !session.isMember() && !has(line, session)) {
            return false;
        }
        enter(line, session);
        return true;
    }

    private List<Member> lineAt(String port) {
        return byPort.computeIfAbsent(port, unused -> new ArrayList<>(2));
    }

    private static void enter(List<Member> line, Session session) {
        if (!has(line, session)) {
            line.add(new Member(session, LinkState.NONE));
        }
    }

    private static boolean has(List<Member> line, Session session) {
        return line.stream().anyMatch(member -> member.session.equals(session));
    }

    /** Gives each added session its state. */
    void divide(long nowMs, ObjIntConsumer<Session> states) {
        for (List<Member> line : byPort.values()) {
            Map<Session, LineScreen> screens = line.size() == 1 ? Map.of() : screensOf(line, null);
            if (screens.size() > 1) {
                new SharedLine(List.copyOf(screens.values()), nowMs).divide();
            }
            for (Member member : line) {
                LineScreen screen = screens.get(member.session);
                states.accept(member.session, screen == null ? member.link : screen.state());
            }
        }
    }

    /** The state for a request, given the one for a line of its own. Until it is settled, the room stays taken. */
    int forRequest(PendingRequest ask, int link, long nowMs) {
        Session session = ask.session;
        int heldKbps = ask.channel == session.channel() ? session.kbps() : 0;
        LineScreen asker = session.port == null
                ? null
                : screen(session, ask.channel, ask.device, Priorities.rank(ask.priority), heldKbps, link);
        session.askedKbps = 0;
        if (session.port == null || asker == null) {
            return link;
        }
        List<Member> line = lineAt(session.port);
        int shared = new SharedLine(List.copyOf(screensOf(line, session).values()), nowMs).forRequest(asker);
        session.askedChannel = ask.channel;
        session.askedKbps = asker.likelyKbps(shared);
        enter(line, session);
        return shared;
    }

    /** When the oldest report of the session's line was measured. */
    long oldestMeasurementMs(Session session, long nowMs) {
        long oldestMs = session.filter().oldestMeasurementMs(nowMs);
        for (Member member : byPort.getOrDefault(session.port, List.of())) {
            oldestMs = Math.min(oldestMs, member.session.filter().oldestMeasurementMs(nowMs));
        }
        return oldestMs;
    }

    private Map<Session, LineScreen> screensOf(List<Member> line, @Nullable Session leftOut) {
        Map<Session, LineScreen> screens = new LinkedHashMap<>();
        for (Member member : line) {
            Session session = member.session;
            LineScreen screen = session.requestUnderWay() && session.askedKbps > session.kbps()
                    ? screen(session, session.askedChannel, "", 0, session.askedKbps, LinkState.NONE)
                    : screen(session, session.channel(), session.device, session.rank(), session.kbps(), member.link);
            if (screen != null && !session.equals(leftOut)) {
                if (session.mayHoldUndated()) {
                    screen.doubtReports();
                }
                screens.put(session, screen);
            }
        }
        return screens;
    }

    private @Nullable LineScreen screen(Session session, int channel, String device, int rank, int kbps, int link) {
        Lineup lineup = ladders.lineup();
        Ladder ladder = lineup == null ? null : lineup.ladder(channel);
        return lineup == null || ladder == null
                ? null
                : new LineScreen(session.viewer, session.filter(), lineup, ladder, lineup.device(device), rank, kbps, link);
    }
}
