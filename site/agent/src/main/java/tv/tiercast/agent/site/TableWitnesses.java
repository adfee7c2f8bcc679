package tv.tiercast.agent.site;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tv.tiercast.protocol.standby.AgentRoster;

/**
 * The agents that may have told viewers of something that a restarted forwarder has lost. Once each of them has handed its copy
 * back, the table is as good as if the forwarder had run all along.
 */
final class TableWitnesses {
    /** An agent that restarts, or starts the site afresh, has lost its copy. */
    private record Life(long laneId, int freshStarts) {}

    private final Set<Life> awaited = new HashSet<>();
    private AgentRoster roster = AgentRoster.getDefaultInstance();
    private int mostAlive;
    private boolean anyMissing;

    /**
     * @param next empty when the link to the forwarder opens or closes
     * @param tableWasWhole the table has had all that viewers were told, up to this moment
     */
    void onRoster(AgentRoster next, boolean tableWasWhole) {
        // An agent that has only left may come back unseen, so it is forgotten once another has taken its place.
        if (tableWasWhole && alive() >= mostAlive) {
            awaited.retainAll(lives(entry -> true));
        }
        roster = next;
        awaited.addAll(lives(entry -> true));
        mostAlive = Math.max(mostAlive, alive());
        anyMissing = awaited.size() > 1
                && !lives(entry -> entry.getAttendance().getHandedBack()).containsAll(awaited);
    }

    boolean isAnyMissing() {
        return anyMissing;
    }

    /** A restarted agent's last life may linger on the roster, at the same address. */
    private int alive() {
        return (int) roster.getEntriesList().stream()
                .filter(entry -> !entry.getSilent())
                .map(entry -> entry.getAttendance().getViewerAddress())
                .distinct()
                .count();
    }

    private Set<Life> lives(Predicate<AgentRoster.Entry> which) {
        return roster.getEntriesList().stream()
                .filter(which)
                .map(AgentRoster.Entry::getAttendance)
                .map(agent -> new Life(agent.getLaneId(), agent.getFreshStarts()))
                .collect(Collectors.toSet());
    }
}
