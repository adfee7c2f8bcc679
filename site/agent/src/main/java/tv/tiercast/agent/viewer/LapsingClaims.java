package tv.tiercast.agent.viewer;

import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkFilter;

/**
 * Passes on, to the second, for how long the viewers that have a claim to room have gone unmeasured, so that a change of
 * agent does not keep that room from others. A standby gets a brief, and a lone agent writes it in the forwarder's note.
 */
final class LapsingClaims {
    /** More would be a burden just when a whole site has fallen silent. */
    private static final int MOST = 256;

    /** It leaves a viewer that has just come back the time to find the new agent, and to be measured. */
    private static final int MAX_CARRIED_MS = LinkFilter.LAPSE_MS - 3_000;

    private final Standing site;
    private final MemberFacts facts;
    private Map<Long, Integer> unmeasuredS = new LinkedHashMap<>(0);

    LapsingClaims(Standing site, MemberFacts facts) {
        this.site = site;
        this.facts = facts;
    }

    /** Goes on from another agent's count. */
    static void carry(Session session, int countedMs) {
        session.filter()
                .restoreSilence(countedMs < LinkFilter.LAPSE_MS ? Math.min(countedMs, MAX_CARRIED_MS) : countedMs);
    }

    /** Call it for each viewer of a survey. Returns whether this one is followed to the second. */
    boolean follow(SessionRow row) {
        int silentMs = row.filter().silentMs();
        if (silentMs < 1_000 || unmeasuredS.size() >= MOST) {
            return false;
        }
        Ledger ledger = site.delivered();
        int slot = ledger.slotOf(row.viewer());
        if (slot == Ledger.NONE || !ledger.isRationed(slot)) {
            return false;
        }
        unmeasuredS.put(row.viewer(), silentMs / 1_000);
        return true;
    }

    /** A new owner's first surveys may come before it has taken the last one's counts. */
    void onSurveyed() {
        if (site.caughtUp()) {
            facts.noteClaimants(site.whereabouts().standby() == null ? unmeasuredS : Map.of());
        }
        unmeasuredS = new LinkedHashMap<>(0);
    }
}
