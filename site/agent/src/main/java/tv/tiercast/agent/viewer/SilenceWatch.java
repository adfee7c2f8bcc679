package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts a site's silent and expired viewers for the alarms. It also stops the clock of a <em>stranded</em> viewer: one
 * that may still be writing to a failed agent's address, and has no way to learn of ours. It stops every viewer's clock
 * while the agent seems <em>out of reach</em>: many fell silent together, and nobody has been heard since. Viewers
 * that were switched off together look the same, and are kept too, since an expiry cannot be undone.
 */
public final class SilenceWatch {
    public static final long SILENT_AFTER_MS = 15_000;
    /** Fewer may well be switched off together. */
    public static final int MANY = 5;

    private static final long COUNT_EVERY_MS = 5_000;
    /** The last viewer may be heard just before a count would have shown an outage, and the others a report before it began. */
    private static final long TOGETHER_MS = SILENT_AFTER_MS + 2 * COUNT_EVERY_MS;
    /** Expiries within this time of the first are counted together. */
    private static final long WAVE_MS = 30_000;

    private final Sessions sessions;
    private final AgentAddresses agents;
    private final MemberFacts facts;
    private final RetiredKeys retiredKeys;
    private final List<Session> stranded = new ArrayList<>();
    private @Nullable String lastOwner;
    private long gainedAtMs;
    /** Members that were last heard by then have been silent ever since an outage. */
    private long absentSinceMs = Long.MIN_VALUE;

    private long countInMs;
    private int members;
    private int silent;
    private int expired;
    private long waveEndsMs;
    /** Time that was counted before the agent proved to be out of reach, and that is left out once it is back. */
    private long owedMs;
    /** For how long nobody has been heard. Unlike the sessions' clock, it never stands still. */
    private long quietMs;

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
    long look(long periodMs) {
        long nowMs = sessions.runningMs();
        long elapsedMs = owedMs > 0 ? 0 : periodMs;
        owedMs = Math.max(0, owedMs - timeInReachMs(periodMs));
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
                absentSinceMs = nowMs - SILENT_AFTER_MS;
            }
        }
        return elapsedMs;
    }

    /** Only the time between two signs of life that are close together shows that many viewers could have been heard. */
    private long timeInReachMs(long periodMs) {
        quietMs += periodMs;
        long inReachMs = 0;
        if (sessions.takeHeardAny()) {
            inReachMs = quietMs < SILENT_AFTER_MS ? quietMs : 0;
            quietMs = 0;
        }
        return members < MANY ? periodMs : inReachMs;
    }

    private boolean cannotFindUs(Session session) {
        return session.lastAgent != null && !agents.answersAt(session.lastAgent);
    }

    /** Whether many members fell silent with the last viewer that was heard, or have been silent since an outage. */
    private boolean isOutOfReach(long nowMs) {
        long newestMs = sessions.all().stream().mapToLong(this::heardMs).max().orElse(nowMs);
        return nowMs - newestMs >= SILENT_AFTER_MS
                && sessions.all().stream()
                                .filter(Session::isMember)
                                .mapToLong(this::heardMs)
                                .filter(heardMs -> newestMs - heardMs < TOGETHER_MS || heardMs <= absentSinceMs)
                                .count()
                        >= MANY;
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
                silent += Math.max(quietMs, nowMs - heardMs(session)) >= SILENT_AFTER_MS ? 1 : 0;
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
