package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.LeaveChallenge.Stage;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;

/**
 * The flows that a site draws over its uplink. One that it has left costs its rate for the upstream switch's leave time,
 * since a stream that pauses looks like one that has stopped, and then for as long as it still arrives. A join waits for
 * that if it needs the room.
 */
final class UpstreamMemberships {
    /** A flow that outstays the leave time by this much may never stop, and joins must not wait for ever. */
    private static final long LONGEST_OVERSTAY_US = 3_000_000;

    /** Soon enough for a standard switch to end a flow within its leave time, even if the first leave was lost. */
    private static final long REPEAT_LEAVE_US = 500_000;

    private static final int SLOWEST_KBPS = 400;
    private static final int UNKNOWN_KBPS = Integer.MAX_VALUE;

    private static final class Demand {
        final Flow flow;
        /** Null for one that is only inherited. */
        @Nullable
        Feed feed;

        int kbps;
        int rank = Integer.MAX_VALUE;
        int viewers;
        long wantedUs = Long.MAX_VALUE;
        boolean joined;
        /** An earlier forwarder may have drawn it, so it must be left even if it is not known to be joined. */
        boolean inherited;

        long joinedUs;
        long bytesAtJoin;

        Demand(Flow flow) {
            this.flow = flow;
        }
    }

    private record Draining(int kbps, long pauseUs, long leftUs) {}

    private final Uplink device;
    private final UplinkMeter meter;
    private final LeaveTime leaveTime;
    private final ToLongFunction<Feed> pauses;
    private final Map<Flow, Demand> demands = new HashMap<>();
    /** Those that are wanted and not joined, or joined and not wanted. */
    private final Set<Demand> unsettled = new LinkedHashSet<>();

    private final Map<Flow, Draining> draining = new LinkedHashMap<>();
    private long repeatedUpToUs = Long.MIN_VALUE;
    private long wantedKbps;
    private @Nullable Flow withheld;

    UpstreamMemberships(Uplink device, UplinkMeter meter, LeaveTime leaveTime, ToLongFunction<Feed> pauses) {
        this.device = device;
        this.meter = meter;
        this.leaveTime = leaveTime;
        this.pauses = pauses;
    }

    long leaveUs() {
        return leaveTime.longestUs();
    }

    /** How long after its leave this group frees its room, if the upstream switch keeps its time. */
    long drainUs(Feed feed) {
        return leaveTime.drainUs(feed.flow(), feed.kbps(), pauses.applyAsLong(feed));
    }

    void want(Feed feed, int rank) {
        Demand demand = demands.computeIfAbsent(feed.flow(), Demand::new);
        wantedKbps += feed.kbps() - (demand.viewers++ == 0 ? 0 : demand.kbps);
        demand.feed = feed;
        demand.kbps = feed.kbps();
        demand.rank = Math.min(demand.rank, rank);
        if (demand.joined) {
            unsettled.remove(demand);
        } else {
            unsettled.add(demand);
        }
    }

    void release(Feed feed) {
        Demand demand = demands.get(feed.flow());
        if (demand != null && --demand.viewers == 0) {
            wantedKbps -= demand.kbps;
            unsettled.add(demand);
        }
    }

    /**
     * An earlier forwarder may have drawn this flow.
     *
     * @param known null if its rate is unknown. It then takes all room, unless somebody has wanted it since.
     * @param isJoined false if it was left or was waiting, so that its join waits for room like any other
     */
    void inherit(Flow flow, @Nullable Feed known, boolean isJoined) {
        Demand demand = demands.computeIfAbsent(flow, Demand::new);
        demand.inherited = true;
        demand.joined = isJoined;
        if (demand.kbps == 0) {
            demand.kbps = known == null ? UNKNOWN_KBPS : known.kbps();
        }
        if (demand.viewers > 0 && isJoined) {
            unsettled.remove(demand);
        } else {
            unsettled.add(demand);
        }
    }

    long wantedKbps() {
        return wantedKbps;
    }

    int viewers(Flow flow) {
        Demand demand = demands.get(flow);
        return demand == null ? 0 : demand.viewers;
    }

    /** The highest priority that has wanted this flow since it was last left. */
    int rank(Flow flow) {
        Demand demand = demands.get(flow);
        return demand == null ? Integer.MAX_VALUE : demand.rank;
    }

    boolean isJoined(Flow flow) {
        Demand demand = demands.get(flow);
        return demand != null && demand.joined;
    }

    boolean hasJoinsWaiting() {
        return !unsettled.isEmpty();
    }

    /** Those that are wanted, and wait for room. */
    Stream<Flow> waiting() {
        return unsettled.stream().filter(demand -> demand.viewers > 0).map(demand -> demand.flow);
    }

    /** Has this flow left though it is wanted, so that another can have its room, until the next call. */
    void withhold(@Nullable Flow flow) {
        withheld = flow;
    }

    void leaveUnwanted(long nowUs) {
        List<Flow> left = new ArrayList<>();
        for (Demand demand : List.copyOf(unsettled)) {
            if (demand.viewers == 0) {
                unsettled.remove(demand);
                demands.remove(demand.flow);
                if (demand.joined || demand.inherited) {
                    left.add(markLeft(demand, nowUs));
                }
            }
        }
        Demand lender = withheld == null ? null : demands.get(withheld);
        if (lender != null && lender.joined) {
            unsettled.add(lender);
            left.add(markLeft(lender, nowUs));
        }
        leave(left);
    }

    /** Sends each leave a second time, as any IGMPv3 host does, unless its flow has been joined again. Call it often. */
    void repeatLeaves(long nowUs) {
        long afterUs = repeatedUpToUs;
        repeatedUpToUs = nowUs - REPEAT_LEAVE_US;
        leave(draining.keySet().stream()
                .filter(flow -> leftUs(flow) > afterUs && leftUs(flow) <= repeatedUpToUs)
                .filter(flow -> leaveTime.stageOf(flow) != Stage.REJOINED)
                .toList());
    }

    /** Ends a join that only a {@link LeaveChallenge} has made. */
    void leaveAgain(Flow flow, long nowUs) {
        Draining first = draining.get(flow);
        if (first != null) {
            draining.put(flow, new Draining(first.kbps, first.pauseUs, nowUs));
        }
        leaveTime.onLeftAgain(flow, nowUs);
        leave(List.of(flow));
    }

    /** What the joined flows cost, with those that have yet to drain. */
    long drawnKbps(long nowUs) {
        return demands.values().stream()
                        .filter(demand -> demand.joined)
                        .mapToLong(demand -> demand.kbps)
                        .sum()
                + draining.entrySet().stream()
                        .filter(each -> isStillArriving(each.getKey(), each.getValue(), nowUs))
                        .mapToLong(each -> each.getValue().kbps)
                        .sum();
    }

    /** Tells the upstream switch, sparing the joined flows that share these groups. */
    void leave(List<Flow> flows) {
        if (!flows.isEmpty()) {
            Set<Integer> groups = flows.stream().map(Flow::group).collect(toSet());
            Set<Flow> kept = new HashSet<>(joined(Long.MAX_VALUE));
            kept.removeIf(flow -> !groups.contains(flow.group()));
            device.leave(flows, kept);
        }
    }

    /**
     * Counts as joined the waiting flows that fit, and the caller must join them. None passes one that has waited longer,
     * not even a flow that is still draining, so each waits only for the groups that had been left before it was wanted.
     */
    List<Flow> admit(long roomKbps, long nowUs) {
        if (unsettled.isEmpty()) {
            return List.of();
        }
        if (!draining.isEmpty()) {
            meter.read(nowUs);
        }
        Map<Flow, Integer> arriving = new HashMap<>();
        long drainingKbps = 0;
        for (Map.Entry<Flow, Draining> each : draining.entrySet()) {
            if (isStillArriving(each.getKey(), each.getValue(), nowUs)) {
                arriving.put(each.getKey(), each.getValue().kbps);
                drainingKbps += each.getValue().kbps;
            }
        }
        List<Demand> waiting = new ArrayList<>(unsettled);
        long freeKbps = roomKbps - wantedKbps;
        for (Demand demand : waiting) {
            freeKbps += demand.kbps;
        }
        waiting.removeIf(demand -> demand.flow.equals(withheld));
        waiting.forEach(demand -> demand.wantedUs = Math.min(demand.wantedUs, nowUs));
        waiting.sort(Comparator.<Demand>comparingLong(demand -> demand.wantedUs)
                .thenComparing(demand -> !arriving.containsKey(demand.flow))
                .thenComparingInt(demand -> demand.rank));
        List<Flow> admitted = new ArrayList<>();
        for (Demand demand : waiting) {
            freeKbps -= demand.kbps;
            if (arriving.containsKey(demand.flow)) {
                drainingKbps -= arriving.get(demand.flow);
            } else if (drainingKbps > Math.max(0, freeKbps)) {
                break;
            }
            admitted.add(markJoined(demand, nowUs));
        }
        return admitted;
    }

    long bytesSinceJoining(Flow flow) {
        Demand demand = demands.get(flow);
        return demand == null || !demand.joined ? 0 : Math.max(0, meter.bytes(flow) - demand.bytesAtJoin);
    }

    /** Those joined before this time. */
    List<Flow> joined(long beforeUs) {
        return demands.values().stream()
                .filter(demand -> demand.joined && demand.joinedUs <= beforeUs)
                .map(demand -> demand.flow)
                .toList();
    }

    List<Membership> memberships() {
        List<Membership> joined = new ArrayList<>(demands.size());
        for (Demand demand : demands.values()) {
            if (demand.joined && demand.feed != null) {
                joined.add(new Membership(demand.feed, demand.joinedUs));
            }
        }
        return joined;
    }

    /** When the site left this flow, if that was in the last few seconds. */
    long leftUs(Flow flow) {
        Draining left = draining.get(flow);
        return left == null ? Long.MIN_VALUE : left.leftUs;
    }

    void forgetDrained(long nowUs) {
        draining.values().removeIf(left -> nowUs - left.leftUs > leaveUs() + LONGEST_OVERSTAY_US);
    }

    private Flow markJoined(Demand demand, long nowUs) {
        demand.joined = true;
        demand.joinedUs = nowUs;
        demand.bytesAtJoin = meter.bytes(demand.flow);
        unsettled.remove(demand);
        draining.remove(demand.flow);
        leaveTime.onJoined(demand.flow);
        return demand.flow;
    }

    private Flow markLeft(Demand demand, long nowUs) {
        demand.joined = false;
        demand.inherited = false;
        demand.wantedUs = Long.MAX_VALUE;
        long pauseUs = demand.feed == null ? Pauses.UNKNOWN_US : pauses.applyAsLong(demand.feed);
        draining.put(demand.flow, new Draining(demand.kbps, pauseUs, nowUs));
        leaveTime.onLeft(demand.flow, knownKbps(demand.kbps), pauseUs, nowUs);
        return demand.flow;
    }

    private boolean isStillArriving(Flow flow, Draining left, long nowUs) {
        long sinceUs = nowUs - left.leftUs;
        long silenceUs = leaveTime.silenceUs(
                knownKbps(left.kbps), sinceUs <= leaveUs() + LeaveTime.JITTER_US ? left.pauseUs : 0);
        return sinceUs < leaveTime.stayUs() + silenceUs
                || leaveTime.stageOf(flow) != null
                || (sinceUs <= leaveUs() + LONGEST_OVERSTAY_US
                        && meter.hasMovedSince(flow, meter.countedUntilUs() - silenceUs));
    }

    private static int knownKbps(int kbps) {
        return kbps == UNKNOWN_KBPS ? SLOWEST_KBPS : kbps;
    }
}
