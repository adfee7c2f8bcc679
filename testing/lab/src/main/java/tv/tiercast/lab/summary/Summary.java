package tv.tiercast.lab.summary;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.summary.wire.PartFigures;
import tv.tiercast.lab.table.wire.PartTimes;
import tv.tiercast.protocol.ledger.Reason;

/** A run's figures, worked out from its history alone. docs/internals/summary.md defines each key. */
public final class Summary {
    /** In a history's folder, the figures of the parts that lie on other machines. */
    public static final String FIGURES_FILE = "elsewhere.figures";

    private static final double SECONDS_PER_HOUR = 3_600;

    private final ObjectNode json = JsonNodeFactory.instance.objectNode();
    private final SummaryFacts run;
    private final Figures figures = new Figures();
    private final List<PartTimes> partTimes;

    private Summary(History history, Map<String, Long> violations) {
        run = SummaryFacts.of(history);
        List<PartFigures> parts = new ArrayList<>(measureParts(history));
        parts.addAll(history.ofAbsentParts(
                FIGURES_FILE, PartFigures.parser(), part -> part.getTimes().getPart()));
        parts.forEach(figures::add);
        partTimes = parts.stream().map(PartFigures::getTimes).toList();
        json.put("name", history.header().getName());
        json.put("seed", history.header().getSeed());
        json.put("duration_s", round(run.durationS(), 3));
        json.put("sites", figures.sites);
        ObjectNode broken = json.putObject("violations");
        violations.forEach(broken::put);
        List<String> doubts = LabDoubts.of(figures, history.runEvents());
        json.put("is_measurement", doubts.isEmpty());
        doubts.forEach(json.putArray("lab_doubts")::add);
        putCuts();
        putRequests();
        putQuality();
        putLoad();
        putCluster(history.runEvents());
        putEachCut();
    }

    /** Sums up a run, given the checker's count of violations for each promise. */
    public static Summary of(History history, Map<String, Long> violations) {
        return new Summary(history, violations);
    }

    /** For a machine that holds only some of a run's parts. {@link #of} adds the figures up, from {@link #FIGURES_FILE}. */
    public static List<PartFigures> measureParts(History history) {
        SummaryFacts run = SummaryFacts.of(history);
        return history.parts().parallelStream()
                .map(part -> PartReplay.of(history, part, run))
                .toList();
    }

    public ObjectNode toJson() {
        return json.deepCopy();
    }

    /** The waits of each part, apart. */
    public List<PartTimes> partTimes() {
        return partTimes;
    }

    public String toTable() {
        return SummaryTable.of(json);
    }

    private void putCuts() {
        Figures.Cut all = new Figures.Cut();
        figures.cutsByDueUs.values().forEach(cut -> all.add(cut.toMessage()));
        putWaits(json, "time_to_fit_ms", all.timeToFit, false);
        putWaits(json, "time_to_fit_failed_ms", all.timeToFitFailed, false);
        ObjectNode bySource = json.putObject("time_to_fit_by_source_ms");
        putWaits(bySource, "link", all.timeToFitByLink, false);
        putWaits(bySource, "operator", all.timeToFitByOperator, false);
        putWaits(json, "over_budget_ms", all.overBudget, false);
        ObjectNode overBySource = json.putObject("over_budget_by_source_ms");
        putWaits(overBySource, "link", all.overBudgetByLink, false);
        putWaits(overBySource, "operator", all.overBudgetByOperator, false);
        ObjectNode first = json.putObject("first_time_to_fit_ms");
        putWaits(first, "link", firstStorm(cut -> cut.timeToFitByLink), false);
        putWaits(first, "operator", firstStorm(cut -> cut.timeToFitByOperator), false);
        putWaits(json, "over_budget_disconnected_ms", all.overBudgetDisconnected, false);
        json.putObject("fallbacks").put("sites", figures.fallbackSites).put("viewers", figures.fallbackViewers);
        json.put("recovery_s", round(figures.recovery.percentileMs(100) / 1_000, 3));
        json.putObject("recoveries").put("n", figures.recovery.count()).put("unfinished", figures.unfinishedRecoveries);
    }

    private Waits firstStorm(Function<Figures.Cut, Waits> ofSource) {
        return figures.cutsByDueUs.values().stream()
                .map(ofSource)
                .filter(waits -> waits.count() > 0)
                .findFirst()
                .orElseGet(Waits::new);
    }

    private void putRequests() {
        putWaits(json, "tune_ms", figures.tune, true);
        putWaits(json, "tune_without_fault_ms", figures.tuneWithoutFault, false);
        putWaits(json, "tune_with_fault_ms", figures.tuneWithFault, false);
        putWaits(json, "tune_agent_lost_ms", figures.tuneAgentLost, false);
        putWaits(json, "refusal_ms", figures.refusal, true);
        ObjectNode requests = json.putObject("requests")
                .put("admitted", figures.admitted)
                .put("refused", figures.refused.size())
                .put("pending", figures.pending);
        ObjectNode asked = requests.putObject("asked_by_priority");
        ObjectNode refused = requests.putObject("refused_by_priority");
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            asked.put(label(rank), figures.askedByRank[rank]);
            refused.put(label(rank), 0);
        }
        ObjectNode byReason = requests.putObject("refused_by_reason");
        ObjectNode byBoth = requests.putObject("refused_by_reason_and_priority");
        for (Reason reason : Reason.values()) {
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                int count = figures.refused.count(new Figures.Refused(reason, rank));
                if (count > 0) {
                    refused.put(label(rank), refused.path(label(rank)).asInt() + count);
                    byReason.put(reason.name(), byReason.path(reason.name()).asInt() + count);
                    byBoth.withObjectProperty(reason.name()).put(label(rank), count);
                }
            }
        }
    }

    private void putQuality() {
        long seconds = viewerSeconds();
        Map<String, Long> lost = new TreeMap<>(Map.of(
                "starved", figures.starvedSeconds,
                "parked", figures.parkedSeconds,
                "not_admitted", figures.refusedSeconds,
                "dropped", figures.droppedSeconds,
                "forwarder_down", figures.darkSeconds));
        json.put(
                "lost_viewer_seconds",
                lost.values().stream().mapToLong(Long::longValue).sum());
        ObjectNode byCause = json.putObject("lost_viewer_seconds_by_cause");
        lost.forEach(byCause::put);
        ObjectNode atGoal = json.putObject("at_goal_share");
        atGoal.put("all", share(Arrays.stream(figures.atGoalSecondsByRank).sum(), seconds));
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            if (figures.secondsByRank[rank] == 0) {
                atGoal.putNull(label(rank));
            } else {
                atGoal.put(label(rank), share(figures.atGoalSecondsByRank[rank], figures.secondsByRank[rank]));
            }
        }
        json.put("starved_share", share(figures.starvedSeconds, seconds));
        json.put("parked_share", share(figures.parkedSeconds, seconds));
        json.put("uplink_mbps_mean", round(perSecond(figures.uplinkKbit / 1_000) * ratio(1, figures.sites), 1));
        json.put("moves_per_viewer_hour", round(ratio(figures.moves, seconds) * SECONDS_PER_HOUR, 2));
        json.put("reversals_per_viewer_hour", round(ratio(figures.reversals, seconds) * SECONDS_PER_HOUR, 2));
    }

    private void putLoad() {
        json.put("viewers", Math.round(perSecond((double) viewerSeconds())));
        json.put("reports_per_s", Math.round(perSecond((double) figures.reportsSent)));
        json.put(
                "unread_report_share",
                figures.reportsCounted == 0
                        ? null
                        : Double.valueOf(Math.min(1, share(figures.datagramsDropped, figures.reportsCounted))));
        json.put("dropped_at_viewers", figures.droppedAtViewers);
        json.put("generator_lag_ms_p99", figures.generatorLag.percentileMs(99));
        json.put("generator_lag_ms_max", figures.generatorLag.percentileMs(100));
        putWaits(json, "request_lag_ms", figures.requestLag, false);
        json.put("cold_start_s", round(figures.coldStartUs() / 1e6, 2));
        json.put("cold_start_lag_ms_max", figures.coldStartLagUs / 1_000.0);
    }

    private void putCluster(List<RunEvent> events) {
        ClusterFigures.putUsage(json, events);
        ClusterFigures.putLinks(json, events);
        ClusterFigures.putRestarts(json, events, run.window().getStartUs());
        json.put("faults", run.outages().count());
        json.putObject("failovers")
                .put("after_fault", run.failovers().afterFault())
                .put("unprovoked", run.failovers().unprovoked())
                .put("agent_takeovers", run.failovers().agentTakeovers())
                .put("unprovoked_takeovers", figures.unprovokedTakeovers);
        putWaits(json, "tune_unprovoked_ms", figures.tuneUnprovoked, false);
    }

    private void putEachCut() {
        ArrayNode cuts = json.putArray("cuts");
        figures.cutsByDueUs.forEach((dueUs, cut) -> {
            ObjectNode row = cuts.addObject()
                    .put("at_s", round((dueUs - run.window().getStartUs()) / 1e6, 3))
                    .put("sites", cut.sites)
                    .put("failed_sites", cut.failedSites)
                    .put("disconnected_sites", cut.overBudgetDisconnected.count())
                    .put("unfitted_sites", cut.unfittedSites);
            putWaits(row, "time_to_fit_ms", cut.timeToFit, false);
            putWaits(row, "time_to_fit_failed_ms", cut.timeToFitFailed, false);
            putWaits(row, "over_budget_ms", cut.overBudget, false);
            long second = (dueUs - run.window().getStartUs()) / 1_000_000;
            row.put("generator_lag_ms_max", figures.worstLagUsBySecond.getOrDefault(second, 0L) / 1_000.0);
        });
    }

    private long viewerSeconds() {
        return Arrays.stream(figures.secondsByRank).sum();
    }

    private static void putWaits(ObjectNode parent, String key, Waits waits, boolean withP999) {
        ObjectNode node = parent.putObject(key)
                .put("n", waits.count())
                .put("p50", waits.percentileMs(50))
                .put("p99", waits.percentileMs(99));
        if (withP999) {
            node.put("p999", waits.percentileMs(99.9));
        }
        node.put("max", waits.percentileMs(100));
    }

    private static String label(int rank) {
        return Priorities.label(Priorities.ofRank(rank));
    }

    private static double share(long part, long whole) {
        return round(ratio(part, whole), 6);
    }

    private double perSecond(double total) {
        return run.durationS() > 0 ? total / run.durationS() : 0;
    }

    private static double ratio(long part, long whole) {
        return whole == 0 ? 0 : (double) part / whole;
    }

    static double round(double value, int decimals) {
        double scale = Math.pow(10, decimals);
        return Math.round(value * scale) / scale;
    }
}
