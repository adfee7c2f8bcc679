package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.Survey;

/** A change of everything brings a review, and a successor's first viewers are all that it has measured. */
class MeasuredChangesTest {
    private final Measurements measurements = new Measurements();

    MeasuredChangesTest() {
        Survey.Builder survey = Survey.newBuilder();
        LongStream.rangeClosed(1, 1_000)
                .forEach(viewer -> survey.addViewer(viewer).addLink(TestSite.FAST));
        measurements.accept(1, survey.build());
    }

    @Test
    void aSmallPartOfTheSiteIsListed() {
        assertThat(measurements.takeChanges(50_000).size()).isEqualTo(1_000);
    }

    @Test
    void aLargePartIsNot() {
        assertThat(measurements.takeChanges(2_000) == null).isTrue();
    }
}
