package tv.tiercast.checker.rules;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.DeliveryStep;
import tv.tiercast.checker.replay.LineMates;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.protocol.ledger.Reason;

/**
 * No install adds to what a port is sent beyond its declared rate, whether by a request, a move or a handoff. Only lowest tiers
 * and the moves of a cut may.
 */
final class PortRule implements PromiseRule {
    private record Group(int channel, int kbps) {}

    private final ReplayedSite site;
    private final Map<LineMates, Set<Group>> carried = new HashMap<>();

    PortRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onStep(DeliveryStep step) {
        Map<LineMates, Set<Group>> excusedByPort = new LinkedHashMap<>();
        for (DeliveryStep.Move move : step.moves()) {
            for (LineMates port : move.viewer().lines()) {
                Set<Group> excused = excusedByPort.computeIfAbsent(port, first -> new HashSet<>());
                if (isUnavoidable(move)) {
                    excused.add(new Group(move.to().channel(), move.to().kbps()));
                }
            }
        }
        excusedByPort.forEach((port, excused) -> judge(step, port, excused));
    }

    private boolean isUnavoidable(DeliveryStep.Move move) {
        Reason reason = move.to().reason();
        return (move.isDown() && (reason == Reason.BUDGET || reason == Reason.PRIORITY))
                || (move.to().kbps() > 0
                        && site.mayBeLowestTier(move.to(), move.viewer().device()));
    }

    private void judge(DeliveryStep step, LineMates port, Set<Group> excused) {
        Set<Group> before = carried.getOrDefault(port, Set.of());
        Set<Group> after = groupsOn(port);
        carried.put(port, after);
        int ratedKbps = port.ratedKbps(step.acceptedUs());
        if (ratedKbps == LineMates.ALL || !step.installed() || step.afterGap()) {
            return;
        }
        site.judge(Check.LOAD_OF_A_PORT);
        excused.removeAll(before);
        if (loadKbps(after) - loadKbps(excused) > Math.max(loadKbps(before), ratedKbps)) {
            site.report(
                    Promise.BUDGET,
                    null,
                    step.atUs(),
                    "the groups on " + port.port() + " went from " + loadKbps(before) + " to " + loadKbps(after)
                            + " kbit/s, over its rate of " + ratedKbps);
        }
    }

    private static Set<Group> groupsOn(LineMates port) {
        Set<Group> groups = new HashSet<>();
        for (ReplayedViewer screen : port.screens()) {
            groups.add(new Group(screen.place().channel(), screen.place().kbps()));
            groups.add(new Group(screen.place().channel(), screen.handoffKbps()));
        }
        return groups;
    }

    private static long loadKbps(Set<Group> groups) {
        return groups.stream().mapToLong(Group::kbps).sum();
    }
}
