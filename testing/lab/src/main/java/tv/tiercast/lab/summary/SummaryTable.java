package tv.tiercast.lab.summary;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;

/** A summary for people to read. */
final class SummaryTable {
    private static final int MOST_CUTS_LISTED = 10;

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
        for (int i = 0; cuts.size() > 1 && i < Math.min(MOST_CUTS_LISTED, cuts.size()); i++) {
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
        if (whole("/requests/refused") > 0) {
            row("Refused", waits(summary.path("refusal_ms"), "requests"));
            row("  by priority", nonZero(summary.at("/requests/refused_by_priority")));
            row("  by reason", nonZero(summary.at("/requests/refused_by_reason")));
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
        row(
                "Cost",
                format(
                        "controllers %.2f cores and %,d MB, agents %.2f cores",
                        real("/controller_cores"), whole("/controller_rss_mb"), real("/agent_cores")));
        row(
                "Load offered",
                format(
                        "%,d reports/s, generator lag p99 %.1f ms, cold start %.1f s",
                        whole("/reports_per_s"), real("/generator_lag_ms_p99"), real("/cold_start_s")));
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
