package tv.tiercast.lab.compare.report;

import com.google.common.html.HtmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;

/** Line and bar charts as inline SVG. A series takes its colour from the page's style for its name. */
final class Chart {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 270;
    private static final int LEFT = 64;
    private static final int RIGHT = WIDTH - 16;
    private static final int TOP = 12;
    private static final int BOTTOM = HEIGHT - 28;
    private static final int MAX_POINTS = 600;

    /** For bars, {@code x} is empty and {@code y} has a value for each group. */
    @SuppressWarnings("ArrayRecordComponent") // never compared or hashed
    record Series(String name, double[] x, double[] y) {}

    private final StringBuilder svg = new StringBuilder();
    private final double floor;
    private final double ceiling;

    private Chart(String title, double floor, double highest) {
        double step = step(highest - floor);
        this.floor = floor;
        this.ceiling = floor + Math.max(1, Math.ceil((highest - floor) / step)) * step;
        draw("<h2>%s</h2><svg viewBox='0 0 %d %d' role='img' aria-label='%1$s'>", escape(title), WIDTH, HEIGHT);
        for (int line = 0; floor + line * step <= ceiling + step / 2; line++) {
            double value = floor + line * step;
            draw("<path class='grid' d='M%d %.1fH%d'/>", LEFT, y(value), RIGHT);
            draw("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 8, y(value) + 4, label(value));
        }
    }

    /** Values above {@code clipAt} run off the top. */
    static String lines(String title, double endS, double clipAt, List<Series> series) {
        List<Series> thinned = series.stream().map(Chart::thin).toList();
        Chart chart = new Chart(title, 0, Math.min(clipAt, highest(thinned)));
        double step = step(endS / 2);
        for (int mark = 0; mark * step <= endS; mark++) {
            chart.xLabel(LEFT + (RIGHT - LEFT) * mark * step / endS, label(mark * step) + " s");
        }
        for (Series line : thinned) {
            chart.draw("<polyline class='%s' points='", line.name);
            for (int i = 0; i < line.x.length; i++) {
                chart.draw("%.1f,%.1f ", LEFT + (RIGHT - LEFT) * line.x[i] / endS, chart.y(line.y[i]));
            }
            chart.draw("'><title>%s</title></polyline>", line.name);
        }
        return chart.finish(series);
    }

    static String bars(String title, double floor, List<String> groups, List<Series> series) {
        Chart chart = new Chart(title, floor, highest(series));
        double groupWidth = (RIGHT - LEFT) / (double) groups.size();
        double barWidth = Math.min(30, groupWidth * 0.8 / series.size());
        for (int group = 0; group < groups.size(); group++) {
            double middle = LEFT + (group + 0.5) * groupWidth;
            chart.xLabel(middle, groups.get(group));
            for (int i = 0; i < series.size(); i++) {
                double value = series.get(i).y[group];
                chart.draw(
                        "<rect class='%s' x='%.1f' y='%.1f' width='%.1f' height='%.1f'><title>%1$s: %.2f</title></rect>",
                        series.get(i).name,
                        middle + (i - series.size() / 2.0) * barWidth,
                        chart.y(value),
                        barWidth * 0.9,
                        Math.max(0, BOTTOM - chart.y(value)),
                        value);
            }
        }
        return chart.finish(series);
    }

    static String escape(String text) {
        return HtmlEscapers.htmlEscaper().escape(text);
    }

    private String finish(List<Series> series) {
        svg.append("</svg><p class='legend'>");
        series.forEach(one -> draw("<span class='%s'>%1$s</span> ", one.name));
        return svg.append("</p>\n").toString();
    }

    private void xLabel(double x, String text) {
        draw("<text x='%.1f' y='%d' text-anchor='middle'>%s</text>", x, BOTTOM + 20, escape(text));
    }

    @FormatMethod
    private void draw(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }

    private double y(double value) {
        return BOTTOM - (BOTTOM - TOP) * (value - floor) / (ceiling - floor);
    }

    /** Averages neighbouring points, so that a long run makes no larger a page. */
    private static Series thin(Series line) {
        int run = (line.x.length + MAX_POINTS - 1) / MAX_POINTS;
        return run <= 1 ? line : new Series(line.name, means(line.x, run), means(line.y, run));
    }

    static double[] means(double[] values, int run) {
        double[] means = new double[(values.length + run - 1) / run];
        Arrays.setAll(
                means,
                i -> Arrays.stream(values, i * run, Math.min(values.length, (i + 1) * run))
                        .average()
                        .orElse(0));
        return means;
    }

    private static double highest(List<Series> series) {
        return series.stream()
                .flatMapToDouble(one -> Arrays.stream(one.y))
                .max()
                .orElse(0);
    }

    /** A round step that divides the span into about five. */
    private static double step(double span) {
        if (span <= 0) {
            return 1;
        }
        double power = Math.pow(10, Math.floor(Math.log10(span / 5)));
        return DoubleStream.of(1, 2, 5, 10)
                .map(factor -> factor * power)
                .filter(step -> span / step <= 6)
                .findFirst()
                .orElse(span);
    }

    private static String label(double value) {
        return BigDecimal.valueOf(value)
                .round(new MathContext(6))
                .stripTrailingZeros()
                .toPlainString();
    }
}
