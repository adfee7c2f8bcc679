package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts a site's silent and expired viewers for the alarms. It also stops the clock of a <em>stranded</em> viewer: one
 * that may still be writing to a failed agent's address, and has no way to learn of ours.
 */
public final class SilenceWatch {
    public static final long SILENT_AFTER_MS = 15_000;

    private static final long COUNT_EVERY_MS = 5_000;
    /** Expiries within this time of the first are counted together. */
    private static final long WAVE_MS = 30_000;

    private final Sessions sessions;
    private final AgentAddresses agents;
    private final MemberFacts facts;
    private final RetiredKeys retiredKeys;
    private final List<Session> stranded = new ArrayList<>();
    private @Nullable String lastOwner;
    private long lookedAtReachMs;
    private long countInMs;
    private int members;
    private int silent;
    private int expired;
    private long waveEndsMs;

    SilenceWatch(Sessions sessions, AgentAddresses agents, Keyring keyring) {
        this.sessions = sessions;
        this.agents = agents;
        this.facts = keyring.members;
        this.retiredKeys = keyring.retired;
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
        countInMs = 0;
        silent = 0;
    }

    /** As the new owner: every silence starts again, since the last owner may have heard a viewer and told nobody. */
    void resume(Session member) {
        if (member.endpoint() == null && member.lastAgent == null) {
            member.lastAgent = facts.lastAgentOf(member.viewer);
        }
        sessions.restartSilence(member);
    }

    void onExpiry() {
        waveEndsMs = expired++ == 0 ? sessions.runningMs() + WAVE_MS : waveEndsMs;
    }

    /** Call it as the owner, before the sessions' clock runs on. */
    void look(long periodMs) {
        long inReachMs = sessions.reachMs() - lookedAtReachMs;
        lookedAtReachMs = sessions.reachMs();
        if (lastOwner != null) {
            findStranded(lastOwner);
            lastOwner = null;
        }
        stranded.removeIf(session -> session.lastAgent == null || !session.isMember());
        for (Session session : stranded) {
            if (cannotFindUs(session)) {
                sessions.setCountedMs(session, Math.max(0, sessions.countedMs(session) - inReachMs));
            }
        }
        expired = sessions.runningMs() >= waveEndsMs ? 0 : expired;
        countInMs -= periodMs;
        if (countInMs <= 0) {
            countInMs = COUNT_EVERY_MS;
            count();
            retiredKeys.count(sessions.all());
        }
    }

    private boolean cannotFindUs(Session session) {
        return session.lastAgent != null && !agents.answersAt(session.lastAgent);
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

    private void count() {
        members = 0;
        silent = 0;
        for (Session session : sessions.all()) {
            if (session.isMember()) {
                members++;
                if (sessions.silentMs(session) >= SILENT_AFTER_MS) {
                    silent++;
                    sessions.passOnSilence(session);
                }
            }
        }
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
