package tv.tiercast.lab.compare.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import tv.tiercast.lab.compare.Comparison;
import tv.tiercast.lab.compare.ComparisonTimeline;
import tv.tiercast.lab.compare.RuleOutcome;
import tv.tiercast.lab.compare.report.Chart.Series;
import tv.tiercast.lab.compare.rules.Contender;

/** A comparison as one HTML page, with no script and nothing to fetch. */
public final class ComparisonPage {
    private static final String HEAD = """
            <!doctype html><html lang="en"><meta charset="utf-8">
            <meta name="viewport" content="width=device-width,initial-scale=1"><title>Tiercast comparison</title>
            <style>
            body{font:15px/1.45 system-ui,sans-serif;color:#1c2128;max-width:1000px;margin:2em auto;padding:0 1em}
            h1{margin-bottom:0}h2{font-size:1.05em;margin:1.8em 0 .3em}p,dd{color:#57606a;margin:.3em 0}
            table{border-collapse:collapse;width:100%;margin:1em 0;font-variant-numeric:tabular-nums}
            th,td{padding:.3em .5em;text-align:right;white-space:nowrap;border-bottom:1px solid #d8dee4}tr>:first-child{text-align:left}
            tr:nth-child(2){font-weight:600}dl{display:grid;grid-template-columns:auto 1fr;gap:0 1em}dt{margin:.3em 0}
            svg{width:100%}text{font-size:12px;fill:#57606a}.grid{stroke:#e6eaef}rect{fill:var(--c)}
            polyline{fill:none;stroke:var(--c);stroke-width:1.5}polyline.tiercast{stroke-width:3}
            polyline.budget,polyline.optimum{stroke-dasharray:6 4}
            .legend{text-align:center}.legend span{margin:0 .5em;white-space:nowrap}
            .legend span::before{content:"";display:inline-block;width:.8em;height:.8em;margin-right:.3em;background:var(--c)}
            .tiercast{--c:#0072b2}.naive{--c:#d55e00}.player{--c:#e69f00}.player_tv_capped{--c:#b8ad1f}
            .tiercast_receiver{--c:#56b4e9}
            .player_at_goal{--c:#009e73}.router{--c:#cc79a7}.optimum{--c:#1c2128}.budget{--c:#8c959f}
            </style><h1>Tiercast beside the alternatives</h1>
            """;

    private final Comparison comparison;
    private final JsonNode figures;
    private final double[] tickS;
    private final StringBuilder html = new StringBuilder(HEAD);

    private ComparisonPage(Comparison comparison) {
        this.comparison = comparison;
        figures = ComparisonJson.of(comparison);
        tickS = IntStream.range(0, comparison.timeline().ticks())
                .mapToDouble(ComparisonTimeline::seconds)
                .toArray();
    }

    public static String of(Comparison comparison) {
        ComparisonPage page = new ComparisonPage(comparison);
        page.table();
        page.uplink();
        page.bars("Viewer-seconds at goal by priority, %", "/at_goal_share", 0, 100);
        page.bars("Mean score by priority", "/mean_score", 1, 1);
        page.bars("Mean score by device", "/by_device/mean_score", 1, 1);
        page.moves();
        page.glossary();
        return page.html.append("</html>\n").toString();
    }

    private void table() {
        element("p", ComparisonTable.subtitle(figures));
        html.append("<table>");
        String cell = "th";
        for (List<String> row : ComparisonTable.rows(figures)) {
            html.append("<tr>");
            for (String text : row) {
                element(cell, text);
            }
            html.append("</tr>\n");
            cell = "td";
        }
        html.append("</table>");
        ComparisonTable.notes(figures).forEach(note -> element("p", note));
    }

    private void uplink() {
        List<Series> lines = overTime(1, outcome -> outcome.always().uplinkMbps());
        double busiest = lines.stream()
                .flatMapToDouble(line -> Arrays.stream(line.y()))
                .max()
                .orElse(0);
        lines.add(new Series(
                "optimum",
                comparison.timeline().sampledS(),
                comparison.optimum().uplinkMbps()));
        lines.add(new Series("budget", tickS, comparison.budgetMbps()));
        html.append(Chart.lines("Uplink against budget, Mbit/s per site", endS(), busiest * 1.1, lines));
    }

    private void moves() {
        List<Series> lines = overTime(
                ComparisonTimeline.TICKS_PER_S, outcome -> outcome.moves().perSecond());
        html.append(Chart.lines("Moves a second, whole fleet", endS(), Double.MAX_VALUE, lines));
        List<Series> sums = overTime(1, outcome -> {
            double[] moves = outcome.moves().perSecond();
            Arrays.parallelPrefix(moves, Double::sum);
            double viewers = Math.max(1, figures.path("viewers").asDouble());
            return Arrays.stream(moves)
                    .map(sum -> sum / ComparisonTimeline.TICKS_PER_S / viewers)
                    .toArray();
        });
        sums.removeIf(line -> line.name().equals(Contender.NAIVE.label()));
        html.append(Chart.lines("Moves per viewer so far, without naive", endS(), Double.MAX_VALUE, sums));
    }

    /** A line for each rule, with each point the mean of a run of ticks. */
    private List<Series> overTime(int run, Function<RuleOutcome, double[]> values) {
        List<Series> lines = new ArrayList<>();
        comparison
                .outcomes()
                .forEach((contender, outcome) -> lines.add(new Series(
                        contender.label(), Chart.means(tickS, run), Chart.means(values.apply(outcome), run))));
        return lines;
    }

    private void bars(String title, String pointer, double floor, double scale) {
        JsonNode rules = figures.path("rules");
        List<String> groups = rules.path("optimum")
                .at(pointer)
                .propertyStream()
                .map(Map.Entry::getKey)
                .toList();
        List<Series> bars = rules.propertyStream()
                .map(rule -> new Series(
                        rule.getKey(),
                        new double[0],
                        groups.stream()
                                .mapToDouble(group -> scale
                                        * rule.getValue()
                                                .at(pointer)
                                                .path(group)
                                                .asDouble())
                                .toArray()))
                .toList();
        html.append(Chart.bars(title, floor, groups, bars));
    }

    private void glossary() {
        html.append("<h2>The rules</h2><dl>");
        for (Contender contender : comparison.outcomes().keySet()) {
            element("dt", contender.label());
            element("dd", contender.description());
        }
        html.append("</dl>");
    }

    private void element(String tag, String text) {
        html.append('<')
                .append(tag)
                .append('>')
                .append(Chart.escape(text))
                .append("</")
                .append(tag)
                .append('>');
    }

    private double endS() {
        return ComparisonTimeline.seconds(tickS.length);
    }
}
