package tv.tiercast.cli.operate;

import com.google.common.primitives.ImmutableDoubleArray;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tv.tiercast.cli.Screen;
import tv.tiercast.history.row.HistoryGap;

/** Plots figures over time in a terminal, with a line for each figure and a character for each step. */
final class Sparklines {
    private static final String BARS = "▁▂▃▄▅▆▇█";

    private record Line(String name, ImmutableDoubleArray values) {}

    private final List<Line> lines = new ArrayList<>();
    private final long firstMs;
    private final long stepMs;
    private final double[] empty;

    /** Steps are blank if they lie within a gap and have no figure. */
    Sparklines(long firstMs, long toMs, long stepMs, List<HistoryGap> gaps) {
        this.firstMs = firstMs;
        this.stepMs = stepMs;
        this.empty = LongStream.iterate(firstMs, ms -> ms < toMs, ms -> ms + stepMs)
                .mapToDouble(ms -> gaps.stream().anyMatch(gap -> gap.getFromMs() < ms + stepMs && ms < gap.getToMs())
                        ? Double.NaN
                        : 0)
                .toArray();
    }

    <T> Sparklines add(String name, List<T> points, ToLongFunction<T> wallMs, ToDoubleFunction<T> figure) {
        double[] values = empty.clone();
        points.forEach(
                point -> values[(int) ((wallMs.applyAsLong(point) - firstMs) / stepMs)] = figure.applyAsDouble(point));
        lines.add(new Line(name, ImmutableDoubleArray.copyOf(values)));
        return this;
    }

    void print(Screen screen) {
        screen.table(
                "|>LOWEST|>HIGHEST|FROM " + HistoryCommand.minute(firstMs) + ", EVERY "
                        + HistoryCommand.lasting(stepMs / 1000),
                lines,
                line -> {
                    DoubleSummaryStatistics range = line.values.stream()
                            .filter(value -> !Double.isNaN(value))
                            .summaryStatistics();
                    String bars = line.values.stream()
                            .mapToObj(value -> bar(value, range.getMax()))
                            .collect(Collectors.joining());
                    return List.of(line.name, figure(range.getMin()), figure(range.getMax()), bars);
                });
    }

    private static String bar(double value, double highest) {
        if (value > 0) {
            return String.valueOf(BARS.charAt((int) Math.ceil(value / highest * BARS.length()) - 1));
        }
        return Double.isNaN(value) ? " " : "·";
    }

    private static String figure(double value) {
        return String.format(Locale.ROOT, value < 100 && value != Math.rint(value) ? "%.1f" : "%,.0f", value);
    }
}
