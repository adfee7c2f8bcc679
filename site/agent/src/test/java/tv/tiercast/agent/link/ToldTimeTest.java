package tv.tiercast.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ToldTimeTest {
    private static final long RIGHT_MS = 1_800_000_000_000L;

    private final ToldTime time = new ToldTime();

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void oneWrongControllerIsOutvotedThoughItSpokeLast(long wrongMs) {
        time.heard(0, RIGHT_MS, RIGHT_MS + wrongMs, 0);
        time.heard(1, RIGHT_MS, RIGHT_MS + wrongMs, 0);
        time.heard(2, RIGHT_MS + wrongMs, RIGHT_MS + wrongMs, 0);

        assertThat(time.wallMs(0, 50)).isEqualTo(RIGHT_MS + 50);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void whileTheThirdIsDownThisMachineDecides(long wrongMs) {
        time.heard(0, RIGHT_MS + wrongMs - 9_000, RIGHT_MS - 9_000, -9_000);
        time.heard(1, RIGHT_MS, RIGHT_MS, 0);
        time.heard(2, RIGHT_MS + wrongMs, RIGHT_MS, 0);

        assertThat(time.wallMs(0, 0)).isEqualTo(RIGHT_MS);
    }
}
