package tv.tiercast.lab.summary;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A summary for people to read. */
final class SummaryTable {
    private static final int MOST_LISTED = 10;

    private final JsonNode summary;
    private final StringBuilder text = new StringBuilder();

    private SummaryTable(JsonNode summary) {
        this.summary = summary;
    }

    static String of(JsonNode summary) {
        SummaryTable table = new SummaryTable(summary);
        table.heading();
        table.cuts();
        table.requests();
        table.quality();
        table.cluster();
        return table.text.toString();
    }

    private void heading() {
        text.append(format(
                "%s: %,d viewers at %,d sites for %.0f s%n%n",
                summary.path("name").asText(), whole("/viewers"), whole("/sites"), real("/duration_s")));
        String broken = nonZero(summary.path("violations"));
        row("Promises", broken.isEmpty() ? "none broken" : "BROKEN: " + broken);
        summary.path("lab_doubts").forEach(doubt -> row("NOT A MEASUREMENT", doubt.asText()));
    }

    private void cuts() {
        JsonNode cuts = summary.path("cuts");
        if (cuts.isEmpty()) {
            return;
        }
        row("Time to fit", waits(summary.path("time_to_fit_ms"), "viewers"));
        if (whole("/time_to_fit_by_source_ms/link/n") > 0 && whole("/time_to_fit_by_source_ms/operator/n") > 0) {
            row("  link cuts", waits(summary.at("/time_to_fit_by_source_ms/link"), "viewers"));
            row("  operator cuts", waits(summary.at("/time_to_fit_by_source_ms/operator"), "viewers"));
        }
        if (whole("/time_to_fit_failed_ms/n") > 0) {
            row("  a node failed", waits(summary.path("time_to_fit_failed_ms"), "viewers"));
        }
        for (int i = 0; cuts.size() > 1 && i < Math.min(MOST_LISTED, cuts.size()); i++) {
            row(
                    format("  cut at %.1f s", cuts.get(i).path("at_s").asDouble()),
                    waits(cuts.get(i).path("time_to_fit_ms"), "viewers"));
        }
        row("Over budget", waits(summary.path("over_budget_ms"), "cuts"));
        if (whole("/over_budget_disconnected_ms/n") > 0) {
            row("  disconnected sites", waits(summary.path("over_budget_disconnected_ms"), "cuts"));
        }
        if (whole("/recoveries/n") > 0) {
            long unfinished = whole("/recoveries/unfinished");
            row(
                    "Recovery",
                    format("%.1f s at the slowest site", real("/recovery_s"))
                            + (unfinished == 0 ? "" : format("; %,d sites had not finished", unfinished)));
        }
    }

    private void requests() {
        row("Join or change", waits(summary.path("tune_ms"), "requests"));
        if (whole("/tune_with_fault_ms/n") > 0) {
            row("  without a fault", waits(summary.path("tune_without_fault_ms"), "requests"));
            row("  with a fault", waits(summary.path("tune_with_fault_ms"), "requests"));
        }
        if (whole("/tune_agent_lost_ms/n") > 0) {
            row("  the agent failed", waits(summary.path("tune_agent_lost_ms"), "requests"));
        }
        if (whole("/requests/refused") > 0) {
            row("Refused", waits(summary.path("refusal_ms"), "requests"));
            row("  by priority", nonZero(summary.at("/requests/refused_by_priority")));
            row("  by reason", nonZero(summary.at("/requests/refused_by_reason")));
            summary.at("/requests/refused_by_reason_and_priority")
                    .forEachEntry((reason, counts) -> row("    " + reason, nonZero(counts)));
        }
        if (whole("/requests/pending") > 0) {
            row("Never settled", format("%,d requests", whole("/requests/pending")));
        }
    }

    private void quality() {
        row("At goal", list(summary.path("at_goal_share"), share -> format("%.1f%%", 100 * share.asDouble()), true));
        String causes = nonZero(summary.path("lost_viewer_seconds_by_cause"));
        row(
                "Without a picture",
                format("%,d viewer-seconds", whole("/lost_viewer_seconds")) + (causes.isEmpty() ? "" : ": " + causes));
        row(
                "Moves",
                format(
                        "%.1f per viewer-hour, %.1f of them reversals",
                        real("/moves_per_viewer_hour"), real("/reversals_per_viewer_hour")));
        row("Uplink", format("%,.0f Mbit/s per site", real("/uplink_mbps_mean")));
    }

    private void cluster() {
        row(
                "Faults",
                format(
                        "%,d; sites changed controller %,d times after one, %,d times unprovoked",
                        whole("/faults"), whole("/failovers/after_fault"), whole("/failovers/unprovoked")));
        if (whole("/failovers/agent_takeovers") + whole("/failovers/unprovoked_takeovers") > 0) {
            row(
                    "Takeovers",
                    format(
                            "sites changed agent %,d times, %,d of them unprovoked",
                            whole("/failovers/agent_takeovers"), whole("/failovers/unprovoked_takeovers")));
        }
        summary.path("controller_restarts").valueStream().limit(MOST_LISTED).forEach(this::restart);
        if (summary.has("controller_links")) {
            String open = summary.at("/controller_links/open")
                    .valueStream()
                    .map(count -> format("%,d", count.asLong()))
                    .collect(Collectors.joining("; "));
            row("Controllers' links", format("%s, of %,d each", open, whole("/controller_links/expected")));
        }
        row("Cores", "the mean; the calmest 5 s; the busiest 5 s");
        row("  controllers", cores("controller") + format(", and %,d MB", whole("/controller_rss_mb")));
        row("  agents", cores("agent"));
        row("  forwarders", cores("forwarder"));
        row("  the lab's viewers", cores("audience"));
        row("  the lab's runner", cores("runner"));
        row(
                "Load offered",
                format(
                        "%,d reports/s, generator lag p99 %.1f ms, cold start %.1f s",
                        whole("/reports_per_s"), real("/generator_lag_ms_p99"), real("/cold_start_s")));
        row("The lab's sockets", format("dropped %,d datagrams", whole("/dropped_at_viewers")));
    }

    private void restart(JsonNode restart) {
        Function<String, String> after = key -> restart.path(key).isNumber()
                ? format("after %.1f s", restart.path(key).asDouble())
                : "never";
        row(
                format("Restart at %.1f s", restart.path("at_s").asDouble()),
                format(
                        "%s listens %s, is ready %s, leads %s",
                        restart.path("node").asText(),
                        after.apply("listens_s"),
                        after.apply("ready_s"),
                        after.apply("leads_s")));
    }

    private String cores(String role) {
        return format(
                "%.2f; %.2f; %.2f",
                real("/" + role + "_cores"), real("/calmest_cores/" + role), real("/busiest_cores/" + role));
    }

    private void row(String label, String value) {
        text.append(format("  %-21s %s%n", label, value));
    }

    private long whole(String pointer) {
        return summary.at(pointer).asLong();
    }

    private double real(String pointer) {
        return summary.at(pointer).asDouble();
    }

    private static String waits(JsonNode waits, String what) {
        if (waits.path("n").asLong() == 0) {
            return "no " + what;
        }
        return format(
                "p50 %,.1f ms, p99 %,.1f ms, max %,.1f ms (%,d %s)",
                waits.path("p50").asDouble(),
                waits.path("p99").asDouble(),
                waits.path("max").asDouble(),
                waits.path("n").asLong(),
                what);
    }

    private static String nonZero(JsonNode counts) {
        return list(counts, count -> format("%,d", count.asLong()), false);
    }

    private static String list(JsonNode values, Function<JsonNode, String> shown, boolean withZeros) {
        StringJoiner list = new StringJoiner(", ");
        values.forEachEntry((name, value) -> {
            if (value.isNumber() && (withZeros || value.asDouble() != 0)) {
                list.add(name.replace('_', ' ') + " " + shown.apply(value));
            }
        });
        return list.toString();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
