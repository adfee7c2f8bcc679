package tv.tiercast.lab.summary;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import tv.tiercast.checker.history.LeaderChange;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.core.ledger.Epochs;

/** The changes of each site's deciding controller, from the start of measuring, and of its agent. */
final class Failovers {
    /** The lab asks who leads every 50 ms, so it may learn of a change after the viewers that waited for it. */
    private static final long NOTICED_WITHIN_US = 250_000;

    private final ListMultimap<Integer, Long> unprovokedUsBySite = ArrayListMultimap.create();
    private long afterFault;
    private long agentTakeovers;

    Failovers(List<RunEvent> events, long startUs, FaultWindows outages) {
        for (RunEvent event : events) {
            agentTakeovers +=
                    Math.max(0, Epochs.count(event.getLedger().getOwner().getEpoch()) - 1);
            if (!event.hasLeaderChange() || event.getAtUs() < startUs) {
                continue;
            }
            LeaderChange change = event.getLeaderChange();
            if (outages.provoked(change, event.getAtUs())) {
                afterFault += change.getSitesCount();
            } else {
                change.getSitesList().forEach(site -> unprovokedUsBySite.put(site, event.getAtUs()));
            }
        }
    }

    long afterFault() {
        return afterFault;
    }

    long agentTakeovers() {
        return agentTakeovers;
    }

    long unprovoked() {
        return unprovokedUsBySite.size();
    }

    /** Whether a change that no fault provoked may have fallen in this span. */
    boolean unprovokedDuring(int site, long fromUs, long untilUs) {
        for (long noticedUs : unprovokedUsBySite.get(site)) {
            if (fromUs <= noticedUs && noticedUs - NOTICED_WITHIN_US <= untilUs) {
                return true;
            }
        }
        return false;
    }
}
