package tv.tiercast.config.ratings;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Row;
import tv.tiercast.config.table.Table;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.core.quality.Quality;

/**
 * The score against people's ratings in the Waterloo SQoE-IV database, for docs/performance.md. It runs only when named
 * with {@code -Dtest}, and reads the folder given by {@code -Dratings}.
 */
class WaterlooCheck {
    private static final Map<String, Quality.Screen> SCREENS = Map.of(
            "phone", new Quality.Screen(5, 1080),
            "hdtv", new Quality.Screen(3, 1080),
            "uhdtv", new Quality.Screen(1.5, 2160));

    /** A play's prediction is the mean over its chunks. */
    @Test
    void playsWithoutStalls() {
        assertThat(System.getProperty("ratings")).as("-Dratings=FOLDER").isNotBlank();
        Path folder = Path.of(System.getProperty("ratings"));
        Map<String, List<Row>> chunks = new HashMap<>();
        Table.open(
                        folder.resolve("waterloo_sqoe4_chunks.csv"),
                        new Headings(List.of("test", "bitrate_kbps", "height", "fps"), List.of()),
                        ignoredColumns -> {})
                .forEach(row -> chunks.computeIfAbsent(row.text("test"), test -> new ArrayList<>())
                        .add(row));
        List<Row> plays = new ArrayList<>();
        Table.open(
                        folder.resolve("waterloo_sqoe4_sessions.csv"),
                        new Headings(List.of("test", "device", "codec", "mos", "stalls"), List.of()),
                        ignoredColumns -> {})
                .forEach(plays::add);

        System.out.println("device  plays  Pearson  RMSE   bias  | log bitrate's Pearson");
        for (String device : List.of("phone", "hdtv", "uhdtv")) {
            List<Row> own = plays.stream()
                    .filter(play -> play.text("device").equals(device) && value(play, "stalls") == 0)
                    .toList();
            double[] rated =
                    own.stream().mapToDouble(play -> value(play, "mos")).toArray();
            double[] scored = own.stream()
                    .mapToDouble(play -> mean(chunks.get(play.text("test")), chunk -> score(play, chunk)))
                    .toArray();
            double[] logKbps = own.stream()
                    .mapToDouble(play ->
                            mean(chunks.get(play.text("test")), chunk -> Math.log(value(chunk, "bitrate_kbps"))))
                    .toArray();
            double[] errors = new double[rated.length];
            Arrays.setAll(errors, i -> scored[i] - rated[i]);
            System.out.printf(
                    "%-6s %6d %8.2f %5.2f %+6.2f  | %.2f%n",
                    device,
                    own.size(),
                    pearson(scored, rated),
                    Math.sqrt(meanProduct(errors, errors)),
                    mean(errors),
                    pearson(logKbps, rated));
            assertThat(pearson(scored, rated)).as(device).isGreaterThan(0.7);
        }
    }

    private static double score(Row play, Row chunk) {
        double fps = value(chunk, "fps");
        return Quality.score(
                SCREENS.get(play.text("device")),
                new Quality.Video(
                        Codec.named(play.text("codec")),
                        value(chunk, "bitrate_kbps"),
                        (int) value(chunk, "height"),
                        fps,
                        fps,
                        1));
    }

    private static double value(Row row, String column) {
        return row.number(column, 0, 1e9);
    }

    private static double mean(List<Row> rows, ToDoubleFunction<Row> value) {
        return mean(rows.stream().mapToDouble(value).toArray());
    }

    private static double mean(double[] values) {
        return Arrays.stream(values).average().orElseThrow();
    }

    private static double meanProduct(double[] a, double[] b) {
        double[] products = new double[a.length];
        Arrays.setAll(products, i -> a[i] * b[i]);
        return mean(products);
    }

    private static double pearson(double[] a, double[] b) {
        return covariance(a, b) / Math.sqrt(covariance(a, a) * covariance(b, b));
    }

    private static double covariance(double[] a, double[] b) {
        return meanProduct(a, b) - mean(a) * mean(b);
    }
}
