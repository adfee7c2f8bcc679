package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;

/** The faults that may have touched one site. Any controller's fault may touch every site. */
public final class Outages {
    /** The longest that a record takes from the controllers' door to the forwarder, while no fault is in its way. */
    static final long TRANSIT_US = 1_000_000;

    /** Time for a site to find its leader again after a fault has begun or ended. */
    private static final long FAILOVER_US = 2_000_000;

    /** A restart this long after another controller was killed finds it counted as absent. */
    private static final long ABSENT_US = 1_500_000;

    /** The shards then serve this long after the restart. */
    private static final long RESTART_US = 5_000_000;

    /** Time for viewers to find a restarted agent, and to fill its filters. */
    private static final long REFILL_US = 8_000_000;

    /** No measurement is this old. */
    private static final long STALE_US = 5_000_000;

    private final List<FaultSpan> spans = new ArrayList<>();
    private final List<FaultSpan> agentFaults = new ArrayList<>();
    private final NavigableSet<Long> takeoversUs = new TreeSet<>();
    private final NavigableSet<Long> ownerChangesUs = new TreeSet<>();
    private final long transitUs;
    private long ownersClockId;

    /** @param outwardUs how long a record travels before it reaches the controllers */
    Outages(long outwardUs) {
        transitUs = outwardUs + TRANSIT_US;
    }

    /** {@code whole} is the same fault for as long as its node suffered it, even if a standby took the site. */
    void add(FaultSpan span, FaultSpan whole) {
        spans.add(span);
        if (whole.hits(Fault.Target.AGENT)) {
            agentFaults.add(whole);
        }
    }

    /** Whether so many agents had a fault between these times, and one lost its memory. A paused one still has it. */
    boolean lostAgents(int agents, long fromUs, long untilUs) {
        List<Fault> faults = agentFaults.stream()
                .filter(span -> span.fromUs() <= untilUs && span.untilUs() >= fromUs)
                .map(FaultSpan::fault)
                .toList();
        return faults.stream().anyMatch(fault -> fault.getKind() == Fault.Kind.KILL)
                && faults.stream().map(Fault::getNodesList).distinct().count() >= agents;
    }

    /** For how long so many agents were dead or paused at once, between these times. */
    long agentsDownUs(int agents, long fromUs, long untilUs) {
        List<FaultSpan> down = agentFaults.stream()
                .filter(span ->
                        span.is(Fault.Kind.KILL, Fault.Target.AGENT) || span.is(Fault.Kind.PAUSE, Fault.Target.AGENT))
                .toList();
        long[] edgesUs = down.stream()
                .flatMapToLong(span -> LongStream.of(span.fromUs(), span.untilUs()))
                .map(atUs -> Math.max(fromUs, Math.min(untilUs, atUs)))
                .sorted()
                .toArray();
        long sumUs = 0;
        for (int i = 1; i < edgesUs.length; i++) {
            long atUs = edgesUs[i - 1];
            long count = down.stream()
                    .filter(span -> span.fromUs() <= atUs && atUs < span.untilUs())
                    .map(span -> span.fault().getNodesList())
                    .distinct()
                    .count();
            sumUs += agents > 0 && count >= agents ? edgesUs[i] - atUs : 0;
        }
        return sumUs;
    }

    /** A failed owner's successor may come well after the fault has ended, and viewers can find it only then. */
    void onNewOwner(long atUs) {

        if (any(atUs - REFILL_US, atUs, span -> span.hits(Fault.Target.AGENT))) {
            takeoversUs.add(atUs);
        }
    }

    void onOpenedBy(long clockId, long atUs) {
        if (clockId != ownersClockId) {
            ownersClockId = clockId;
            ownerChangesUs.add(atUs);
        }
    }

    /** Whether the site has had the same owner between these times. */
    public boolean keptItsOwner(long fromUs, long untilUs) {
        return ownerChangesUs.subSet(fromUs, true, untilUs, true).isEmpty();
    }

    public List<FaultSpan> during(long fromUs, long untilUs) {
        return spans.stream()
                .filter(span -> span.fromUs() <= untilUs && span.untilUs() >= fromUs)
                .toList();
    }

    public boolean any(long fromUs, long untilUs, Predicate<FaultSpan> kind) {
        for (FaultSpan span : spans) {
            if (span.fromUs() <= untilUs && span.untilUs() >= fromUs && kind.test(span)) {
                return true;
            }
        }
        return false;
    }

    public boolean calm(long fromUs, long untilUs) {
        return !any(fromUs, untilUs, span -> true);
    }

    /**
     * Whether the site could be planned for throughout. One dead or paused controller stops it only for a failover, and a
     * restart beside a dead one only until 5 s after it.
     */
    public boolean served(long fromUs, long untilUs) {
        return !any(
                fromUs - FAILOVER_US,
                untilUs,
                span -> !isFailover(span, fromUs, untilUs)
                        || span.fromUs() >= fromUs - FAILOVER_US
                        || span.untilUs() <= untilUs);
    }

    /** Whether the site's agent had all the reports that were sent for a decision between these times. */
    public boolean reportsReachedAgent(long fromUs, long untilUs) {
        Long takeoverUs = takeoversUs.floor(untilUs);
        return (takeoverUs == null || takeoverUs < fromUs - REFILL_US)
                && !any(
                        fromUs - REFILL_US,
                        untilUs,
                        span -> span.hits(Fault.Target.AGENT) || leavesAgentWithoutKeys(span));
    }

    /** An agent that restarts beside a forwarder that has lost its table gets its keys only from the controllers. */
    private boolean leavesAgentWithoutKeys(FaultSpan outage) {
        return (outage.fault().getKind() == Fault.Kind.CUT_OFF || outage.fault().getMajority())
                && any(outage.fromUs(), outage.untilUs(), span -> span.is(Fault.Kind.KILL, Fault.Target.AGENT))
                && any(
                        outage.fromUs(),
                        outage.untilUs(),
                        span -> span.hits(Fault.Target.FORWARDER) && span.spoiledDisk());
    }

    /** The agent plans, so the controllers' faults keep no report from it. */
    public boolean reportsReachedPlanner(long fromUs, long untilUs) {

        boolean stayedOpen = locallyCalm(fromUs - FAILOVER_US, untilUs)
                && !any(fromUs - FAILOVER_US, untilUs, FaultSpan::losesHistory);
        return (stayedOpen || served(fromUs, untilUs)) && reportsReachedAgent(fromUs, untilUs);
    }

    /** For how long, at least, no planner had a fresh measurement of the site between these times. */
    public long leastUnmeasuredUs(long fromUs, long untilUs) {
        return spans.stream()
                .filter(span -> span.fault().getKind() == Fault.Kind.CUT_OFF
                        || (span.fault().getNodesCount() > 1
                                && (span.is(Fault.Kind.KILL, Fault.Target.CONTROLLER)
                                        || span.is(Fault.Kind.PAUSE, Fault.Target.CONTROLLER))))
                .mapToLong(span -> Math.min(untilUs, span.untilUs()) - Math.max(fromUs, span.fromUs() + STALE_US))
                .reduce(0, Math::max);
    }

    /** The earliest start of a silence that has lasted so long by this time, if no fault's time counts as silence. */
    public long silentSinceUs(long atUs, long silenceUs) {
        long sinceUs = atUs - silenceUs;
        for (int i = spans.size() - 1; i >= 0; i--) {
            FaultSpan span = spans.get(i);
            if (span.fromUs() <= atUs && span.untilUs() + REFILL_US >= sinceUs) {
                sinceUs -= Math.min(atUs, span.untilUs() + REFILL_US) - span.fromUs();
            }
        }
        return sinceUs;
    }

    /** The earliest that a record may have been planned, if it reached the forwarder between these times. */
    public long decidedAfterUs(long fromUs, long untilUs) {
        long afterUs = fromUs - transitUs;
        for (int i = spans.size() - 1; i >= 0; i--) {
            FaultSpan span = spans.get(i);
            if (span.fromUs() <= untilUs
                    && span.untilUs() >= afterUs - FAILOVER_US
                    && span.fromUs() - transitUs < afterUs) {
                afterUs = span.fromUs() - transitUs;
                i = spans.size();
            }
        }
        return afterUs;
    }

    /** A second fault can leave a shard waiting for the first controller to return. */
    private boolean isFailover(FaultSpan span, long fromUs, long untilUs) {
        List<FaultSpan> others = during(span.fromUs() - FAILOVER_US, untilUs).stream()
                .filter(other -> !other.equals(span) && other.hits(Fault.Target.CONTROLLER))
                .toList();
        return (others.isEmpty() || (others.size() == 1 && isOutlivedRestart(span, others.get(0), fromUs)))
                && !span.fault().getMajority()
                && (span.is(Fault.Kind.KILL, Fault.Target.CONTROLLER)
                        || span.is(Fault.Kind.PAUSE, Fault.Target.CONTROLLER));
    }

    private static boolean isOutlivedRestart(FaultSpan dead, FaultSpan restart, long atUs) {
        return dead.is(Fault.Kind.KILL, Fault.Target.CONTROLLER)
                && restart.is(Fault.Kind.KILL, Fault.Target.CONTROLLER)
                && restart.fromUs() >= dead.fromUs() + ABSENT_US
                && restart.untilUs() <= atUs - RESTART_US;
    }

    /** Neither the site's agent nor its forwarder was touched. */
    public boolean locallyCalm(long fromUs, long untilUs) {
        return !any(fromUs, untilUs, span -> span.hits(Fault.Target.AGENT) || span.hits(Fault.Target.FORWARDER));
    }
}
