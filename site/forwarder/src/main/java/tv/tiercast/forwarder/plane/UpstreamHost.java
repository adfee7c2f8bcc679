package tv.tiercast.forwarder.plane;

import static tv.tiercast.forwarder.plane.MulticastSwitch.name;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.LeaveChallenge.Stage;
import tv.tiercast.protocol.forwarder.MeasuredLoss;

/**
 * A site's IGMP host towards the upstream switch, whatever switch the site itself has. Messages get lost, and a left group
 * goes on for a while, so it repeats what it has said, checks that against what arrives, and holds a join back until there
 * is room. A plane says what it wants to {@link #memberships}, and then calls {@link #settle}. See journal/one-igmp-host.md.
 */
final class UpstreamHost {
    private static final long DRAIN_POLL_US = 3_000;

    final UplinkMeter meter;
    final UplinkLossMeter loss = new UplinkLossMeter();
    final LeaveTime leaveTime;
    final UpstreamMemberships memberships;
    private final UpstreamAudit audit;

    /** @param statedLeaveTime how long the upstream switch may go on sending a group that was left, or null to measure it */
    UpstreamHost(Uplink uplink, @Nullable Duration statedLeaveTime, long nowUs) {
        meter = new UplinkMeter(uplink);
        leaveTime = new LeaveTime(statedLeaveTime, meter);
        memberships = new UpstreamMemberships(uplink, meter, leaveTime, loss::longestPauseUs);
        audit = new UpstreamAudit(uplink, memberships, meter, nowUs);
    }

    /** Leaves what is not wanted. Returns what there is room for now, which the caller must join once its ports are ready. */
    List<Flow> settle(long roomKbps, long nowUs) {
        memberships.leaveUnwanted(nowUs);
        LeaveChallenge challenge = leaveTime.challenge();
        List<Flow> joins = new ArrayList<>();
        if (challenge != null && advance(challenge, roomKbps, nowUs)) {
            joins.add(challenge.flow);
        }
        joins.addAll(memberships.admit(roomKbps, nowUs));
        return joins;
    }

    /** When to {@link #settle} again, if nothing changes. */
    long nextUs(long nowUs) {
        return memberships.hasJoinsWaiting() || leaveTime.challenge() != null ? nowUs + DRAIN_POLL_US : Long.MAX_VALUE;
    }

    /** The flow that a challenge has joined again, if any. It comes with a gap, which a receiver would blame on its line. */
    Set<Flow> challenged() {
        LeaveChallenge challenge = leaveTime.challenge();
        return challenge == null || challenge.stage() == Stage.LEFT ? Set.of() : Set.of(challenge.flow);
    }

    /** Call it every {@link UplinkMeter#EVERY_US}. */
    void look(long nowUs) {
        meter.read(nowUs);
        leaveTime.look(nowUs);
        memberships.repeatLeaves(nowUs);
    }

    /** Call it about once a second. Returns what an operator must mend. */
    List<String> audit(long nowUs) {
        audit.run(nowUs);
        List<String> faults = new ArrayList<>();
        name(faults, "groups arrive though they were left", audit.unasked());
        name(faults, "other senders use the site's groups, and take room on the uplink", audit.intruders());
        return faults;
    }

    /** Reports this group if it is joined or, for 0, all that are. */
    void answer(int group, long nowUs) {
        audit.answer(group, nowUs);
    }

    MeasuredLoss takeLoss() {
        return loss.take(memberships.memberships());
    }

    Arrivals arrivals() {
        return new Arrivals(meter.totalBytes(), meter.countedUntilUs(), leaveTime.stayUs(), loss.newestCounts());
    }

    /** Returns whether to join its flow now. */
    private boolean advance(LeaveChallenge challenge, long roomKbps, long nowUs) {
        meter.read(nowUs);
        boolean overfull = memberships.drawnKbps(nowUs) > roomKbps;
        Stage before = challenge.stage();
        if (before == Stage.LEFT && overfull && !memberships.hasJoinsWaiting()) {
            leaveTime.endChallenge(false); // no viewer gains by a packet more on that uplink
            return false;
        }
        challenge.advance(meter, overfull, nowUs);
        Stage after = challenge.stage();
        if (before == Stage.REJOINED && after != before) {
            memberships.leaveAgain(challenge.flow, nowUs);
        }
        if (after == Stage.PASSED || after == Stage.FAILED) {
            leaveTime.endChallenge(after == Stage.PASSED);
        }
        return after == Stage.REJOINED && after != before;
    }
}
