package tv.tiercast.agent.site;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.vitals.Concern;

/** Times a site that is not fitted or not opened, so that first its standby and then its operator can step in. */
final class StallTimers {
    /** A healthy owner needs milliseconds. A standby's cut costs it an opening, so a busy one gets far longer. */
    private static final long OWNERS_TURN_MS = 200;

    /** After a fault that both agents may share, the owner can take this much longer to get back in touch. */
    private static final long SHARED_FAULT_MS = 1_500;

    private static final long ALARM_S = 5;
    private static final long NEVER = Long.MAX_VALUE;

    private long overSinceMs = NEVER;
    private long uncutSinceMs = NEVER;
    private long closedSinceMs = NEVER;
    private long lastLoadKbps;

    /**
     * @param overloaded the site delivers more than its newest reading or declaration allows
     * @param cuttable this agent could mend that now. What stops it may stop the owner too, which is then not to blame.
     */
    void onLoad(long loadKbps, boolean overloaded, boolean cuttable, long nowMs) {
        overSinceMs = since(overSinceMs, overloaded, nowMs);
        if (!overloaded || loadKbps < lastLoadKbps) {
            uncutSinceMs = NEVER;
        }
        if (cuttable) {
            uncutSinceMs = Math.min(uncutSinceMs, nowMs);
        }
        lastLoadKbps = loadKbps;
    }

    /** @param closed this agent owns the site and reaches its forwarder and a quorum, and yet has not opened it */
    void onTenure(boolean closed, long nowMs) {
        closedSinceMs = since(closedSinceMs, closed, nowMs);
    }

    boolean isCutOverdue(boolean ownLinksHaveStalled, long nowMs) {
        return uncutSinceMs <= nowMs - (ownLinksHaveStalled ? SHARED_FAULT_MS : OWNERS_TURN_MS);
    }

    List<Concern> concerns(long nowMs) {
        List<Concern> concerns = new ArrayList<>(0);
        if (overSinceMs <= nowMs - ALARM_S * 1_000) {
            concerns.add(SiteConcerns.concern(
                    "over_budget",
                    true,
                    "it has sent more than its link or its budget allows for over " + ALARM_S
                            + " s, so viewers may be losing packets"));
        }
        if (closedSinceMs <= nowMs - ALARM_S * 1_000) {
            concerns.add(SiteConcerns.concern(
                    "site_not_open",
                    true,
                    "it has been unable to open the site for over " + ALARM_S + " s, so nobody can join or move"));
        }
        return concerns;
    }

    private static long since(long sinceMs, boolean holds, long nowMs) {
        return holds ? Math.min(sinceMs, nowMs) : NEVER;
    }
}
