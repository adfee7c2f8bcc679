package tv.tiercast.agent.viewer;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A time in which an agent heard none of its many viewers, and so counted nobody's silence. Either it was out of their
 * reach, or they were all switched off. If the path was at fault, one of them goes on unprompted once it is mended. If only
 * newcomers and viewers that tune in anew are heard, the others are taken for switched off as soon as their room is needed.
 */
final class Absence {
    /** Three reports. */
    private static final long RETURN_MS = 3_000;

    private final long beganMs;
    private final long firstSilentAtRunningMs;
    private final long lastHeardAtRunningMs;
    /** For each time that the clock was stopped: by when the silent were last heard, and what was uncounted before. */
    private final NavigableMap<Long, Long> stops = new TreeMap<>();

    private long uncountedMs;
    private long inReachMs;

    Absence(long beganMs, long firstSilentAtRunningMs, long lastHeardAtRunningMs) {
        this.beganMs = beganMs;
        this.firstSilentAtRunningMs = firstSilentAtRunningMs;
        this.lastHeardAtRunningMs = lastHeardAtRunningMs;
    }

    void pass(long periodMs, long countedMs, boolean inReach) {
        uncountedMs += periodMs - countedMs;
        inReachMs += inReach ? periodMs : 0;
    }

    /** Nobody has been heard since that time. */
    void goOn(long sinceRunningMs) {
        inReachMs = 0;
        stops.putIfAbsent(sinceRunningMs, uncountedMs);
    }

    /** How much of this member's silence has not counted. A visitor's began later than the others'. */
    long uncountedMs(Session session) {
        Map.Entry<Long, Long> stop =
                isStillAway(session) ? stops.firstEntry() : stops.ceilingEntry(session.heardAtRunningMs());
        return stop == null || !session.isMember() ? 0 : uncountedMs - stop.getValue();
    }

    /** Whether somebody has been heard since. */
    boolean hasEnded() {
        return inReachMs > 0;
    }

    /** Whether a viewer that has run all along has had the time to be heard. */
    boolean allHadTimeToReturn() {
        return inReachMs > RETURN_MS;
    }

    /** Whether a session would have expired by now, had the time counted. */
    boolean hasSparedSome(long runningMs) {
        return runningMs - firstSilentAtRunningMs + uncountedMs >= Sessions.SILENCE_MS;
    }

    /** Whether nothing is left to judge: the absent have expired anyway, or one of them has gone on without a request. */
    boolean isSettled(List<Session> sessions, long runningMs) {
        return runningMs - lastHeardAtRunningMs >= Sessions.SILENCE_MS
                || (allHadTimeToReturn() && sessions.stream().anyMatch(this::wentOn));
    }

    private boolean isStillAway(Session session) {
        return session.isMember() && (session.lastAgent != null || session.heardAtRunningMs() <= lastHeardAtRunningMs);
    }

    /** A request's id is its date in microseconds. */
    private boolean wentOn(Session session) {
        return session.isMember() && !isStillAway(session) && session.requests.newestId / 1_000 < beganMs;
    }
}
