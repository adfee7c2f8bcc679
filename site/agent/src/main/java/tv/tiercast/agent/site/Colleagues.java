package tv.tiercast.agent.site;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.protocol.viewer.Standby;

/**
 * One roster of a site's agents, as one of them reads it.
 *
 * @param alive those whose pulses the forwarder hears, this agent among them
 * @param owner another agent that is alive and owns the site
 * @param ownerIsLate whether that one's pulses are overdue
 * @param line those that own nothing, in the order in which they would take over; this agent may be among them
 */
record Colleagues(List<Attendance> alive, @Nullable Attendance owner, boolean ownerIsLate, List<Attendance> line) {

    private static final int MAX_NAMED = 4;
    private static final int MAX_NAMED_BYTES = 300;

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
        List<Attendance> line = alive.stream()
                .filter(agent -> agent.getEpoch() == 0)
                .sorted(Comparator.comparing(agent -> !agent.getInTouch()))
                .toList();
        boolean late = roster.getEntriesList().stream()
                .anyMatch(entry -> entry.getLate() && Objects.equals(entry.getAttendance(), owner));
        return new Colleagues(alive, owner, late, line);
    }

    boolean isAlive(long laneId) {
        return alive.stream().anyMatch(agent -> agent.getLaneId() == laneId);
    }

    /** The one that takes over if the owner fails. */
    @Nullable
    Attendance nextInLine() {
        return line.isEmpty() ? null : line.get(0);
    }

    boolean isNextInLine(long laneId) {
        return !line.isEmpty() && line.get(0).getLaneId() == laneId;
    }

    /** The line as viewers are told it, as far as a datagram has room; null if no other agent is in it. */
    @Nullable
    Standby notice(long ownLaneId) {
        List<Attendance> others =
                line.stream().filter(agent -> agent.getLaneId() != ownLaneId).toList();
        if (others.isEmpty()) {
            return null;
        }
        Standby.Builder notice = Standby.newBuilder()
                .setAddress(others.get(0).getViewerAddress())
                .setId(others.get(0).getLaneId());
        int bytes = notice.getAddressBytes().size();
        for (Attendance agent : others.subList(1, Math.min(MAX_NAMED, others.size()))) {
            bytes += agent.getViewerAddressBytes().size();
            if (bytes <= MAX_NAMED_BYTES) {
                notice.addOthers(agent.getViewerAddress()).setId(31 * notice.getId() + agent.getLaneId());
            }
        }
        return notice.build();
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
                .filter(other -> other.getLaneId() != laneId)
                .mapToLong(other -> other.getLaneId() + other.getFreshStarts())
                .sum();
    }
}
