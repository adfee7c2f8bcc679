package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Compares what the uplink brings with what the site has joined, and repeats the messages that seem to be lost. */
final class UpstreamAudit {
    /** Upstream forgets a group 260 s after the last report, so pictures outlive the forwarder by about 250 s. */
    private static final long REPORT_ALL_EVERY_US = 10_000_000;

    /** After a deep cut, the uplink's queue alone can take a second to empty. */
    private static final long SLOW_LEAVE_US = 1_500_000;

    private final Uplink device;
    private final UpstreamMemberships upstream;
    private final UplinkMeter meter;
    private long lastUs;
    private long reportedAllUs;
    private List<Flow> unasked = List.of();
    private List<Flow> intruders = List.of();

    UpstreamAudit(Uplink device, UpstreamMemberships upstream, UplinkMeter meter, long nowUs) {
        this.device = device;
        this.upstream = upstream;
        this.meter = meter;
        this.lastUs = nowUs;
        this.reportedAllUs = nowUs;
    }

    /** Call it about once a second. */
    void run(long nowUs) {
        meter.read(nowUs);
        long sinceUs = lastUs;
        lastUs = nowUs;
        List<Flow> silent = upstream.joined(sinceUs).stream()
                .filter(flow -> !meter.hasMovedSince(flow, sinceUs))
                .toList();
        if (nowUs - reportedAllUs >= REPORT_ALL_EVERY_US) {
            reportedAllUs = nowUs;
            device.join(upstream.joined(nowUs));
        }
        device.joinSilent(silent);
        List<Flow> unwanted = meter.movedSince(sinceUs).stream()
                .filter(flow -> !isAskedFor(flow, sinceUs) && !isAskedFor(flow.fromAnySource(), sinceUs))
                .toList();
        leave(unwanted, nowUs);
        upstream.forgetDrained(nowUs);
        meter.forgetIdle(nowUs);
    }

    void answer(int group, long nowUs) {
        device.join(upstream.joined(nowUs).stream()
                .filter(flow -> group == 0 || flow.group() == group)
                .toList());
    }

    List<Flow> unasked() {
        return unasked;
    }

    /** Further senders to groups that the site has joined. An upstream switch that speaks IGMPv2 cannot stop them. */
    List<Flow> intruders() {
        return intruders;
    }

    private boolean isAskedFor(Flow flow, long sinceUs) {
        return upstream.viewers(flow) > 0
                || upstream.leftUs(flow) > sinceUs - Math.max(SLOW_LEAVE_US, upstream.leaveUs());
    }

    /** An earlier forwarder may have joined a flow by its source, or from any. */
    private void leave(List<Flow> flows, long nowUs) {
        Set<Integer> joined = upstream.joined(nowUs).stream().map(Flow::group).collect(toSet());
        intruders = flows.stream().filter(flow -> joined.contains(flow.group())).toList();
        unasked = flows.stream().filter(flow -> !joined.contains(flow.group())).toList();
        List<Flow> left = new ArrayList<>(flows);
        unasked.forEach(flow -> left.add(flow.fromAnySource()));
        upstream.leave(left);
    }
}
