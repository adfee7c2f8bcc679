package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeardTokenMarksTest {
    @Test
    void madeUpMarksCrowdOutNoTrueOneBeforeOrAfterThem() {
        HeardTokenMarks marks = new HeardTokenMarks();

        marks.add("honest", List.of(-1L), Set.of());
        marks.add("liar", LongStream.range(0, 50_000).boxed().toList(), Set.of());
        marks.add("honest", List.of(-2L), Set.of());

        assertThat(marks.all()).contains(-1L, -2L).hasSize(HeardTokenMarks.MOST_FROM_ONE_AGENT + 2);
    }
}
