package tv.tiercast.lab.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyntheticLinksTest {
    /** The expected values are those of the Solis office Wi-Fi traces and of the Ghent 4G traces. */
    @ParameterizedTest
    @CsvSource({"wifi, 200, 12900, 0.54, 0.48, 0.047, 0.069", "cellular, 450, 29400, 0.42, 0.77, 0.014, 0.024"})
    void matchesTheTracesThatItStandsFor(
            String name,
            int seconds,
            double medianKbps,
            double variation,
            double lagOne,
            double under1,
            double under3) {
        LinkModel model = SyntheticLinks.named(name).orElseThrow();
        SplittableRandom random = new SplittableRandom(1);
        List<double[]> traces = Stream.generate(() -> model.draw(random))
                .limit(1000)
                .map(link -> IntStream.range(0, seconds)
                        .mapToDouble(link::bandwidthKbps)
                        .toArray())
                .toList();
        double[] all = traces.stream().flatMapToDouble(Arrays::stream).toArray();

        assertThat(Quantiles.median().compute(all)).isCloseTo(medianKbps, withinPercentage(5));
        assertThat(median(traces, trace -> Stats.of(trace).populationStandardDeviation() / Stats.meanOf(trace)))
                .isCloseTo(variation, within(0.04));
        assertThat(median(traces, SyntheticLinksTest::lagOneCorrelation)).isCloseTo(lagOne, within(0.04));
        assertThat(shareUnder(all, 1000)).isCloseTo(under1, withinPercentage(20));
        assertThat(shareUnder(all, 3000)).isCloseTo(under3, withinPercentage(20));
    }

    private static double median(List<double[]> traces, ToDoubleFunction<double[]> statistic) {
        return Quantiles.median().compute(traces.stream().mapToDouble(statistic).toArray());
    }

    private static double lagOneCorrelation(double[] trace) {
        PairedStatsAccumulator pairs = new PairedStatsAccumulator();
        IntStream.range(1, trace.length).forEach(i -> pairs.add(trace[i - 1], trace[i]));
        return pairs.pearsonsCorrelationCoefficient();
    }

    private static double shareUnder(double[] all, int kbps) {
        return Arrays.stream(all).filter(value -> value < kbps).count() / (double) all.length;
    }
}
