package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.Promise.HANDOFF;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedLink;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.forwarder.Counters;

/** A viewer holds two groups only during a handoff of at most 2 s, and both count against the budget. */
final class HandoffRule implements PromiseRule {
    private static final long LONGEST_US = 2_000_000;

    private final ReplayedSite site;
    private final List<CarriedLimit> carried;
    private final Map<ReplayedViewer, Long> sinceUs = new LinkedHashMap<>();

    HandoffRule(ReplayedSite site) {
        this.site = site;
        this.carried =
                site.links().stream().map(link -> new CarriedLimit(site, link)).toList();
    }

    @Override
    public void onTime(long atUs) {
        reportOverdue(atUs, fromUs -> runningUs(fromUs, atUs));
    }

    @Override
    public void onCounters(Counters counters, long atUs) {
        reportOverdue(atUs, fromUs -> atUs - fromUs);
    }

    private void reportOverdue(long atUs, LongUnaryOperator lengthSince) {
        Iterator<Map.Entry<ReplayedViewer, Long>> oldestFirst =
                sinceUs.entrySet().iterator();
        while (oldestFirst.hasNext()) {
            Map.Entry<ReplayedViewer, Long> handoff = oldestFirst.next();
            long lengthUs = lengthSince.applyAsLong(handoff.getValue());
            if (lengthUs <= LONGEST_US) {
                return;
            }
            site.report(HANDOFF, handoff.getKey(), atUs, "it has held two groups for " + lengthUs / 1_000 + " ms");
            oldestFirst.remove();
        }
    }

    @Override
    public void onStep(DeliveryStep step) {
        for (DeliveryStep.Move move : step.moves()) {
            if (move.handoffs() == 0) {
                sinceUs.remove(move.viewer());
            } else if (sinceUs.putIfAbsent(move.viewer(), step.atUs()) == null) {
                site.judge(move.viewer().way().size() == 1 ? Check.HANDOFF : Check.HANDOFF_ON_A_BRANCH);
            }
            if (move.handoffs() > 1) {
                site.report(HANDOFF, move.viewer(), step.atUs(), "it holds " + (move.handoffs() + 1) + " groups");
            }
        }
        reportOverdue(step.atUs(), fromUs -> step.atUs() - fromUs);
        site.links().forEach(link -> checkLoad(link, step.atUs()));
    }

    private void checkLoad(ReplayedLink link, long atUs) {
        int number = link.number();
        long loadKbps = site.table().loadKbps(number);
        if (loadKbps + site.table().idleKbps(number) > carried.get(number).kbpsAt(atUs)
                && link.assignedKbps() <= link.budgetKbps()) {
            site.report(
                    HANDOFF,
                    sinceUs.keySet().stream()
                            .filter(viewer -> viewer.isBehind(number))
                            .findFirst()
                            .orElse(null),
                    atUs,
                    link.heading() + "handoffs raise the load to " + loadKbps + " kbit/s, over a budget of "
                            + link.budgetKbps());
        }
    }

    @Override
    public void onGap(long atUs) {
        sinceUs.clear();
    }

    /** A paused forwarder cannot tell that a handoff has ended. The first thing that it says afterwards must. */
    private long runningUs(long fromUs, long untilUs) {
        long runningUs = untilUs - fromUs;
        if (runningUs > LONGEST_US) {
            for (FaultSpan span : site.outages().during(fromUs, untilUs)) {
                if (span.is(Fault.Kind.PAUSE, Fault.Target.FORWARDER)) {
                    runningUs -= Math.min(untilUs, span.untilUs()) - Math.max(fromUs, span.fromUs());
                }
            }
        }
        return runningUs;
    }
}
