package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportBeatTest {
    private final ReportBeat beat = new ReportBeat(50_000, new SplittableRandom(1));
    private final List<Integer> phases =
            Stream.generate(beat::nextPhaseMs).limit(51_000).toList();

    @Test
    void everyBeatHasAsManyReportsAndNoneFallsBetween() {
        assertThat(phases).allMatch(phase -> phase % beat.periodMs() == 0);
        assertThat(HashMultiset.create(phases.subList(0, 50_000)).entrySet())
                .hasSize(250)
                .allMatch(moment -> moment.getCount() == 200);
    }

    @Test
    void aSmallSiteThatIsSeatedEarlyStillReportsAllThroughTheSecond() {
        assertThat(phases.subList(0, 5_000).stream().map(phase -> phase / 100).distinct())
                .hasSize(10);
    }

    @Test
    void aLateReportIsNeverMadeEarlier() {
        assertThat(IntStream.of(0, 1, 4, 4_999, 5_001).map(beat::delayMs)).containsExactly(0, 4, 4, 5_000, 5_004);
    }
}
