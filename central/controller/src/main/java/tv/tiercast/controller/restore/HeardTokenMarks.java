package tv.tiercast.controller.restore;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.protocol.ticket.RevokedTokens;

/**
 * The marks of revoked tokens that agents have named, and the settings lacked. Each agent may add only so many, and none is
 * ever dropped, so made-up marks crowd out no true one. Any thread may call it.
 */
final class HeardTokenMarks {
    /** An agent's sites may have been left with the lists of several histories. */
    static final int MOST_FROM_ONE_AGENT = 20 * RevokedTokens.MOST_KEPT;

    private final Set<Long> heard = new HashSet<>();
    private final Multiset<String> addedBy = HashMultiset.create();

    synchronized void add(String agent, List<Long> marks, Set<Long> inSettings) {
        for (long mark : marks) {
            if (addedBy.count(agent) < MOST_FROM_ONE_AGENT && !inSettings.contains(mark) && heard.add(mark)) {
                addedBy.add(agent);
            }
        }
    }

    synchronized Set<Long> all() {
        return Set.copyOf(heard);
    }
}
