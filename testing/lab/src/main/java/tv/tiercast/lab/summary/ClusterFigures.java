package tv.tiercast.lab.summary;

import static tv.tiercast.lab.summary.Summary.round;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.Restart;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.Usage;

/** The part of a summary that is measured at the processes: their CPU, their memory and their restarts. */
final class ClusterFigures {
    private static final int SPELL_S = 5;

    private ClusterFigures() {}

    static void putUsage(ObjectNode json, List<RunEvent> events) {
        Usage usage = events.stream()
                .filter(RunEvent::hasUsage)
                .map(RunEvent::getUsage)
                .reduce(Usage.getDefaultInstance(), (earlier, later) -> later);
        putCores(json, "controller", usage, Usage::getControllerCores);
        putCores(json, "agent", usage, Usage::getAgentCores);
        putCores(json, "forwarder", usage, Usage::getForwarderCores);
        putCores(json, "site", usage, used -> used.getAgentCores() + used.getForwarderCores());
        putCores(json, "audience", usage, Usage::getAudienceCores);
        putCores(json, "runner", usage, Usage::getRunnerCores);
        json.put("controller_rss_mb", Math.round(usage.getControllerRssMb()));
    }

    static void putLinks(ObjectNode json, List<RunEvent> events) {
        events.stream()
                .filter(RunEvent::hasAgentLinks)
                .map(RunEvent::getAgentLinks)
                .forEach(links -> {
                    ObjectNode node = json.putObject("controller_links").put("expected", links.getExpected());
                    links.getOpenList().forEach(node.putArray("open")::add);
                });
    }

    static void putRestarts(ObjectNode json, List<RunEvent> events, long startUs) {
        ArrayNode rows = json.putArray("controller_restarts");
        events.stream()
                .filter(RunEvent::hasRestart)
                .map(RunEvent::getRestart)
                .forEach(restart -> rows.addObject()
                        .put("node", restart.getNode())
                        .put("at_s", seconds(startUs, restart.getStartedUs()))
                        .put("listens_s", seconds(restart.getStartedUs(), restart.getListenedUs()))
                        .put(
                                "ready_s",
                                restart.hasReadyUs() ? seconds(restart.getStartedUs(), restart.getReadyUs()) : null)
                        .put("leads_s", leadsAfterS(restart, events)));
    }

    private static void putCores(ObjectNode json, String role, Usage usage, ToDoubleFunction<Usage> cores) {
        List<Usage> seconds = usage.getSecondsCount() == 0 ? List.of(usage) : usage.getSecondsList();
        int length = Math.min(SPELL_S, seconds.size());
        DoubleSummaryStatistics spells = IntStream.rangeClosed(0, seconds.size() - length)
                .mapToDouble(from -> seconds.subList(from, from + length).stream()
                                .mapToDouble(cores)
                                .sum()
                        / length)
                .summaryStatistics();
        json.put(role + "_cores", round(cores.applyAsDouble(usage), 3));
        json.withObjectProperty("calmest_cores").put(role, round(spells.getMin(), 3));
        json.withObjectProperty("busiest_cores").put(role, round(spells.getMax(), 3));
        ArrayNode bySecond = json.withObjectProperty("cores_by_second").putArray(role);
        usage.getSecondsList().forEach(second -> bySecond.add(round(cores.applyAsDouble(second), 2)));
    }

    /** Null if it took no shard over before it was next killed. */
    private static @Nullable Double leadsAfterS(Restart restart, List<RunEvent> events) {
        return events.stream()
                .filter(event -> event.getAtUs() > restart.getStartedUs())
                .takeWhile(event -> event.getFault().getKind() != Fault.Kind.KILL
                        || !event.getFault().getNodesList().contains(restart.getNode()))
                .filter(event -> event.getLeaderChange().getTo().equals(restart.getNode()))
                .findFirst()
                .map(event -> seconds(restart.getStartedUs(), event.getAtUs()))
                .orElse(null);
    }

    private static Double seconds(long fromUs, long untilUs) {
        return round((untilUs - fromUs) / 1e6, 2);
    }
}
