package tv.tiercast.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentLinesTest {
    private final RecentLines lines = new RecentLines();

    @Test
    void linesThatTakeTurnsAreEachLoggedOnceInTenMinutes() {
        assertThat(IntStream.range(0, 1_200).filter(second -> lines.admit("cause " + second % 2, second * 1_000L)))
                .containsExactly(0, 1, 600, 601);
    }

    @Test
    void manyDifferentLinesCannotFloodTheLog() {
        assertThat(IntStream.range(0, 5_000).filter(caller -> lines.admit("caller " + caller, 0)))
                .hasSize(256);
        lines.forget();
        assertThat(lines.admit("caller 0", 0)).isTrue();
    }
}
