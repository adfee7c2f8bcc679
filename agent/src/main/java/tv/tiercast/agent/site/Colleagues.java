package tv.tiercast.agent.site;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Attendance;

/**
 * One roster of a site's agents, as one of them reads it.
 *
 * @param alive those whose pulses the forwarder hears, this agent among them
 * @param owner another agent that is alive and owns the site
 * @param ownerIsSilent the owner still has its link, but its pulses have stopped
 * @param nextInLine the one that takes over if the owner fails; it may be this agent
 */
record Colleagues(
        List<Attendance> alive,
        @Nullable Attendance owner,
        boolean ownerIsSilent,
        @Nullable Attendance nextInLine) {

    /** @param epoch the highest that this agent knows of */
    static Colleagues of(AgentRoster roster, long ownLaneId, long epoch) {
        List<Attendance> alive = roster.getEntriesList().stream()
                .filter(entry -> !entry.getSilent())
                .map(AgentRoster.Entry::getAttendance)
                .toList();
        Attendance owner = alive.stream()
                .filter(agent -> agent.getLaneId() != ownLaneId && agent.getEpoch() >= Math.max(1, epoch))
                .findFirst()
                .orElse(null);
        Attendance nextInLine = alive.stream()
                .filter(agent -> agent.getEpoch() == 0)
                .min(Comparator.comparing(agent -> !agent.getInTouch()))
                .orElse(null);
        boolean ownerIsSilent = roster.getEntriesList().stream()
                .anyMatch(entry -> entry.getSilent() && entry.getAttendance().getEpoch() >= Math.max(1, epoch));
        return new Colleagues(alive, owner, ownerIsSilent, nextInLine);
    }

    boolean isAlive(long laneId) {
        return alive.stream().anyMatch(agent -> agent.getLaneId() == laneId);
    }

    boolean isNextInLine(long laneId) {
        return nextInLine != null && nextInLine.getLaneId() == laneId;
    }

    boolean anyAt(String viewerAddress) {
        for (Attendance agent : alive) {
            if (agent.getViewerAddress().equals(viewerAddress)) {
                return true;
            }
        }
        return false;
    }

    /** Of the other agents that are alive; 0 if there is none. */
    long fingerprintWithout(long laneId) {
        return alive.stream()
                .mapToLong(Attendance::getLaneId)
                .filter(other -> other != laneId)
                .sum();
    }
}
