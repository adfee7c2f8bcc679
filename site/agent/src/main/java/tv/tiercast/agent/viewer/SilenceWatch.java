package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts a site's silent and expired viewers for the alarms. It also stops the clock of a <em>stranded</em> viewer: one
 * that may still be writing to a failed agent's address, and has no way to learn of ours. It stops every viewer's clock
 * while the agent seems <em>out of reach</em>: many fell silent together, and nobody has been heard since. That time
 * counts after all if the {@link Absence} says so.
 */
public final class SilenceWatch {
    public static final long SILENT_AFTER_MS = 15_000;
    /** Fewer may well be switched off together. */
    public static final int MANY = 5;

    private static final long COUNT_EVERY_MS = 5_000;
    /** Expiries within this time of the first are counted together. */
    private static final long WAVE_MS = 30_000;

    private final Sessions sessions;
    private final AgentAddresses agents;
    private final MemberFacts facts;
    private final RetiredKeys retiredKeys;
    private final List<Session> stranded = new ArrayList<>();
    private @Nullable String lastOwner;
    private @Nullable Absence absence;
    private long gainedAtMs;
    /** Members that were last heard by then have been silent ever since an absence. */
    private long absentSinceMs = Long.MIN_VALUE;

    private long countInMs;
    private int members;
    private int silent;
    private int expired;
    private long waveEndsMs;
    /** Time that was counted before the agent proved to be out of reach, and that is left out once it is back. */
    private long owedMs;

    SilenceWatch(Sessions sessions, AgentAddresses agents, Keyring keyring) {
        this.sessions = sessions;
        this.agents = agents;
        this.facts = keyring.members;
        this.retiredKeys = keyring.retired;
        sessions.onHeardAgain(session -> facts.onHeard(session.viewer));
    }

    /** Admitted viewers, at the last count. */
    public int members() {
        return members;
    }

    public int silent() {
        return silent;
    }

    /** In a recent half minute. */
    public int expired() {
        return expired;
    }

    /** @param lastAgent the address of the owner before us */
    void onGained(String lastAgent) {
        lastOwner = lastAgent;
        gainedAtMs = sessions.runningMs();
        countInMs = 0;
        silent = 0;
        absence = null;
        absentSinceMs = Long.MIN_VALUE;
    }

    /** As the new owner: goes on from the last owner's brief or, for a member that we know nothing of, from its note. */
    void resume(Session member) {
        if (member.endpoint() == null && member.briefedSilenceMs() == 0) {
            sessions.restartSilence(member);
            member.setBriefedSilenceMs(facts.silentMs(member.viewer));
        }
        if (member.endpoint() == null && member.lastAgent == null) {
            member.lastAgent = facts.lastAgentOf(member.viewer);
        }
        sessions.resumeSilence(member);
    }

    void onExpiry() {
        waveEndsMs = expired++ == 0 ? sessions.runningMs() + WAVE_MS : waveEndsMs;
    }

    /** Call it as the owner. Returns by how much the sessions' clock may run on. */
    long look(long periodMs, long siteMs) {
        long nowMs = sessions.runningMs();
        long elapsedMs = owedMs > 0 ? 0 : periodMs;
        boolean inReach = owedMs <= 0 || !isOutOfReach(nowMs);
        owedMs = owedMs > 0 && inReach ? owedMs - periodMs : owedMs;
        if (absence != null) {
            absence.pass(periodMs, elapsedMs, inReach);
            absence = absence.isSettled(sessions.all(), nowMs) ? null : absence;
        }
        if (lastOwner != null) {
            findStranded(lastOwner);
            lastOwner = null;
        }
        stranded.removeIf(session -> session.lastAgent == null || !session.isMember());
        for (Session session : stranded) {
            if (cannotFindUs(session)) {
                session.setHeardAtRunningMs(Math.min(nowMs, session.heardAtRunningMs()) + elapsedMs);
            }
        }
        expired = nowMs >= waveEndsMs ? 0 : expired;
        countInMs -= periodMs;
        if (countInMs <= 0) {
            countInMs = COUNT_EVERY_MS;
            count(nowMs);
            retiredKeys.count(sessions.all());
            if (silent >= MANY && isOutOfReach(nowMs)) {
                owedMs = SILENT_AFTER_MS + COUNT_EVERY_MS;
                if (absence == null || (absence.hasEnded() && fellSilentLast(Long.MIN_VALUE) >= MANY)) {
                    absence = beginAbsence(siteMs);
                }
                absentSinceMs = nowMs - SILENT_AFTER_MS;
                absence.goOn(absentSinceMs);
            }
        }
        return elapsedMs;
    }

    /** Whether some members are left only because the time of an absence has not counted, and that may yet change. */
    boolean sparesAbsentViewers() {
        return absence != null && absence.hasSparedSome(sessions.runningMs());
    }

    /** Their room is needed, so that time counts after all. Returns false if it is too soon to say that they are gone. */
    boolean giveUpAbsentViewers() {
        if (absence == null || !absence.allHadTimeToReturn()) {
            return false;
        }
        for (Session session : sessions.all()) {
            if (!cannotFindUs(session)) {
                sessions.lengthenSilence(session, absence.uncountedMs(session));
            }
        }
        absence = null;
        return true;
    }

    private Absence beginAbsence(long siteMs) {
        LongSummaryStatistics heard = sessions.all().stream()
                .filter(Session::isMember)
                .mapToLong(Session::heardAtRunningMs)
                .summaryStatistics();
        return new Absence(siteMs, heard.getMin(), sessions.runningMs() - SILENT_AFTER_MS);
    }

    private boolean cannotFindUs(Session session) {
        return session.lastAgent != null && !agents.answersAt(session.lastAgent);
    }

    private boolean isOutOfReach(long nowMs) {
        return nowMs - newestMs() >= SILENT_AFTER_MS && fellSilentLast(absentSinceMs) >= MANY;
    }

    /** How many members fell silent together with the last viewer that was heard, or else by this time. */
    private long fellSilentLast(long orByMs) {
        long newestMs = newestMs();
        return sessions.all().stream()
                .filter(Session::isMember)
                .filter(member -> newestMs - heardMs(member) < SILENT_AFTER_MS || heardMs(member) <= orByMs)
                .count();
    }

    private long newestMs() {
        return sessions.all().stream().mapToLong(this::heardMs).max().orElse(sessions.runningMs());
    }

    private long heardMs(Session session) {
        return session.lastAgent == null ? session.heardAtRunningMs() : gainedAtMs;
    }

    private void findStranded(String lastAgent) {
        stranded.clear();
        for (Session session : sessions.all()) {
            boolean saidHello = !session.away && session.endpoint() != null;
            // One that was told of another standby since may have forgotten us.
            boolean knowsUs = session.checkInClockId != 0 && session.checkInHeardMs > agents.passedOverMs();
            if (saidHello || knowsUs || !session.isMember()) {
                session.lastAgent = null;
            } else if (session.lastAgent != null || !lastAgent.isEmpty()) {
                session.lastAgent = session.lastAgent == null ? lastAgent : session.lastAgent;
                session.setContactChanged(true);
                stranded.add(session);
            }
        }
    }

    private void count(long nowMs) {
        members = 0;
        silent = 0;
        boolean alone = agents.standby() == null;
        Map<Long, Integer> toNote = new LinkedHashMap<>();
        for (Session session : sessions.all()) {
            if (session.isMember()) {
                members++;
                silent += nowMs - heardMs(session) >= SILENT_AFTER_MS ? 1 : 0;
                if (sessions.silentMs(session) >= SILENT_AFTER_MS) {
                    sessions.passOnSilence(session);
                    if (alone || session.endpoint() == null) { // a note costs a write, and briefs do not
                        toNote.put(session.viewer, (int) (sessions.silentMs(session) / 1_000));
                    }
                }
            }
        }
        facts.noteSilences(toNote);
        noteStranded();
    }

    /** The ledger tells the next owner only of our own address. */
    private void noteStranded() {
        String here = agents.self().getAddress();
        Map<Long, String> lastAgents = new LinkedHashMap<>();
        for (Session session : stranded) {
            if (session.lastAgent != null && !session.lastAgent.equals(here)) {
                lastAgents.put(session.viewer, session.lastAgent);
            }
        }
        facts.noteStranded(lastAgents);
    }
}
