package tv.tiercast.agent.link;

import static tv.tiercast.agent.link.ControllerEchoes.LONGEST_GAP_MS;
import static tv.tiercast.agent.link.ControllerEchoes.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.SiteProtocol;

/**
 * Whether a lane is in touch with one shard. Controllers say nothing unasked, since thousands of idle links would fill their
 * network. Any receipt shows that the shard is served. Without one the lane asks the leader, and the other replicas if that
 * answer is late. Silence counts from the question, so the lane's own pause blames nobody.
 */
public final class ShardContact {
    /** Replicas that speak but have no leader get this long to elect one. The promise is to notice within 2 s. */
    private static final long UNSERVED_CUT_OFF_MS = SiteProtocol.CUT_OFF_MS * 3 / 4;

    /** Long enough for every link to lose a segment, and then its first repeat. */
    private static final long SILENT_CUT_OFF_MS = 650;

    /** Within the 2 s in which a cut-off must be noticed, and longer than any round trip that a site can work with. */
    private static final long LONGEST_UNPROVED_MS = SiteProtocol.CUT_OFF_MS * 7 / 8;

    /** Time for the other replicas to answer, once the leader's answer is late. */
    private static final long DOUBT_AFTER_MS = 70;

    /** Time to read what has piled up during a silence. */
    private static final long BACKLOG_MS = 250;

    /** Each round of questions to all replicas waits three times as long as the last. */
    private static final long FIRST_ROUND_GAP_MS = 100;

    private static final long FIRST_HURRIED_GAP_MS = 40;

    /** A lane that asks this much later than it should have has been paused. */
    private static final long PAUSE_MS = 250;

    private final SiteClock clock;
    private List<ControllerLink> replicas = List.of();
    private RoundTrips roundTrips = new RoundTrips();

    private long servedMs;
    private long heardMs;
    private long silenceEndedMs;
    private long lullEndedMs;

    // The first questions since a replica last said anything, and since one last said that the shard is served.
    private long unansweredSinceMs = NEVER;
    private long unservedSinceMs = NEVER;

    private long askAtMs;
    private long periodMs = SiteProtocol.ASK_MS;
    private long roundAtMs = NEVER;
    private long roundGapMs = FIRST_ROUND_GAP_MS;
    private long hurriedSinceMs = NEVER;
    private long hurryAtMs;
    private long resumedMs = -NEVER;
    private boolean resting;
    private long restedMs;

    ShardContact(SiteClock clock, long servedMs) {
        this.clock = clock;
        this.servedMs = servedMs;
    }

    void setReplicas(List<ControllerLink> links) {
        replicas = links;
    }

    /** A lane that rests lets its lease lapse between questions. It asks at once when the rest ends. */
    void setResting(boolean rests, long nowMs) {
        if (resting && !rests) {
            askAtMs = Math.min(askAtMs, nowMs);
            periodMs = SiteProtocol.ASK_MS;
        }
        resting = rests;
        restedMs = rests ? nowMs : restedMs;
    }

    /**
     * Puts the questions that are due, and returns when the next is.
     *
     * @param first the way to the leader, if there is one
     */
    long ask(@Nullable ControllerLink first, long nowMs) {
        if (first != null && first.echoes.isOwedSinceBefore(lullEndedMs)) {
            first.ask(false, nowMs); // its questions have backed off
        } else if (first != null && heardMs > first.echoes.unansweredSinceMs()) {
            first.askUnlessWithin(2 * roundTrips.lateMs(), nowMs); // or one lost datagram would change the route
        }
        if (nowMs >= askAtMs) {
            askFirst(first, nowMs);
        }
        if (nowMs >= roundAtMs) {
            replicas.forEach(replica -> replica.askUnlessWithin(FIRST_ROUND_GAP_MS * 3 / 4, nowMs));
            roundAtMs = nowMs + clock.jitter(roundGapMs, 0.25);
            roundGapMs = Math.min(LONGEST_GAP_MS, 3 * roundGapMs);
        }
        return Math.min(askAtMs, roundAtMs);
    }

    /** A cut waits for the lease, so all replicas are asked however long they have been silent. Call it while that lasts. */
    public void hurry(long nowMs) {
        if (nowMs >= hurryAtMs) {
            hurriedSinceMs = Math.min(hurriedSinceMs, nowMs);
            long gapMs = Math.max(Math.max(FIRST_HURRIED_GAP_MS, roundTrips.usualMs()), nowMs - hurriedSinceMs);
            hurryAtMs = nowMs + clock.jitter(Math.min(LONGEST_GAP_MS, gapMs), 0.25);
            replicas.forEach(replica -> replica.ask(false, nowMs));
        }
    }

    /** A controller has spoken of the shard. */
    void onWord(ControllerLink from, boolean served, long nowMs) {
        if (replicas.contains(from)) {
            silenceEndedMs = isLongUnheard(nowMs) ? nowMs : silenceEndedMs;
            heardMs = nowMs;
            lullEndedMs = isSilent(nowMs) ? nowMs : lullEndedMs;
            unansweredSinceMs = NEVER;
            if (nowMs - from.echoes.provedMs() < SiteProtocol.LEASE_MS) {
                hurriedSinceMs = NEVER;
                hurryAtMs = 0;
            }
        }
        if (served) {
            servedMs = nowMs;
            unservedSinceMs = NEVER;
            askAtMs = Math.max(askAtMs, from.echoes.provedMs() + periodMs);
        }
        // If the leader's link lags, another's may not.
        if (served && nowMs - linkProvedMs() < 2 * SiteProtocol.LEASE_MS) {
            roundAtMs = NEVER;
            roundGapMs = FIRST_ROUND_GAP_MS;
        }
    }

    /** Whether the replicas have been silent, or without a leader, for too long. */
    boolean isLost(long nowMs) {
        return (heardMs != 0 && nowMs - unansweredSinceMs > SILENT_CUT_OFF_MS + roundTrips.usualMs())
                || nowMs - servedMs > UNSERVED_CUT_OFF_MS;
    }

    /** Whether no replica has shown for too long that its link keeps up, counting from no earlier than {@code sinceMs}. */
    public boolean isUnheard(long sinceMs, long nowMs) {
        long provedMs = linkProvedMs();
        return provedMs != 0 && nowMs - Math.max(provedMs, sinceMs) > LONGEST_UNPROVED_MS;
    }

    /** Whether no replica has answered in time. */
    boolean isSilent(long nowMs) {
        return isOverdue(unansweredSinceMs, nowMs);
    }

    /**
     * Whether this replica is silent by its own fault, as the others' later answers show. One must be the first to speak after
     * a silence of all, and taking the rest for silent would make every site repeat its work, twice.
     */
    boolean isSilentAlone(ControllerLink replica) {
        return replica.echoes.isSilentBetween(lullEndedMs, clock.nowMs())
                && leaseRenewedMs() > replica.echoes.unansweredSinceMs();
    }

    /** Whether none has said in time that the shard is served, or we have not asked in time. */
    boolean isInDoubt(long nowMs) {
        return isOverdue(Math.min(unservedSinceMs, askAtMs), nowMs) || (servedMs < resumedMs);
    }

    /** Whether the lane has come out of a pause, in which nothing was asked, and the first answer may still come in time. */
    public boolean awaitsFirstAnswer(long nowMs) {
        long askedMs = isPaused(nowMs) ? nowMs : resumedMs;
        return servedMs < askedMs && nowMs - askedMs < Math.min(SiteProtocol.LEASE_MS, roundTrips.lateMs() + PAUSE_MS);
    }

    /** When a replica is last proved to have spoken; long ago if none has. */
    public long leaseRenewedMs() {
        long provedMs = 0;
        for (ControllerLink replica : replicas) {
            provedMs = Math.max(provedMs, replica.echoes.provedMs());
        }
        return provedMs;
    }

    /** Whether what the replicas say now may have waited through a silence, theirs or our own. */
    public boolean mayBeReadingBacklog(long nowMs) {
        return isLongUnheard(nowMs) || nowMs - silenceEndedMs < BACKLOG_MS;
    }

    /** When a replica last spoke of the shard; 0 if none has. */
    public long lastWordMs() {
        return heardMs;
    }

    /** Whether a replica has spoken within so long, or is only behind. */
    boolean hasAnsweringReplica(long withinMs, long nowMs) {
        return (heardMs != 0 && nowMs - heardMs < withinMs)
                || replicas.stream().anyMatch(replica -> replica.echoes.queueing.isBehind(nowMs));
    }

    /** When a replica last spoke after a stall, as on a path that loses packets. */
    long stallEndedMs() {
        long endedMs = 0;
        for (ControllerLink replica : replicas) {
            endedMs = Math.max(endedMs, replica.echoes.stallEndedMs());
        }
        return endedMs;
    }

    long servedMs() {
        return servedMs;
    }

    private long linkProvedMs() {
        long provedMs = 0;
        for (ControllerLink replica : replicas) {
            provedMs = Math.max(provedMs, replica.linkProvedMs());
        }
        return provedMs;
    }

    /** A rest is no silence. */
    private boolean isLongUnheard(long nowMs) {
        return heardMs != 0 && nowMs - Math.max(heardMs, restedMs) > SiteProtocol.LEASE_MS;
    }

    private boolean isPaused(long nowMs) {
        return askAtMs != 0 && nowMs - askAtMs > PAUSE_MS;
    }

    private boolean isJustWoken(long nowMs) {
        return nowMs - resumedMs <= UNSERVED_CUT_OFF_MS;
    }

    private boolean isOverdue(long askedMs, long nowMs) {
        return nowMs - askedMs > roundTrips.lateMs() + DOUBT_AFTER_MS;
    }

    private void askFirst(@Nullable ControllerLink first, long nowMs) {
        resumedMs = isPaused(nowMs) ? nowMs : resumedMs;
        if (first != null) {
            roundTrips = first.echoes.roundTrips();
            // A shard that has long had no leader is asked little, since the next one tells its agents.
            boolean unserved = nowMs - servedMs > UNSERVED_CUT_OFF_MS && !isJustWoken(nowMs);
            first.askUnlessWithin(unserved ? LONGEST_GAP_MS * 3 / 4 : SiteProtocol.ASK_MS / 2, nowMs);
        }
        if (first == null || first.echoes.unansweredSinceMs() != NEVER) {
            unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
        }
        unservedSinceMs = Math.min(unservedSinceMs, nowMs);
        roundAtMs = roundAtMs == NEVER ? nowMs + roundTrips.lateMs() : roundAtMs;
        // No lease is to be had behind a slower controller, so it is asked less.
        long slowedMs = Math.min(2 * SiteProtocol.ASK_MS, Math.max(SiteProtocol.ASK_MS, roundTrips.usualMs() / 2));
        periodMs = clock.jitter(resting ? SiteProtocol.RESTING_ASK_MS : slowedMs, 0.05);
        askAtMs = nowMs + periodMs;
    }
}
