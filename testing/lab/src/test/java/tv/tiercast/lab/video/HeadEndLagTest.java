package tv.tiercast.lab.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadEndLagTest {
    private static final long S = 1_000_000;

    @Test
    void tellsWhatWasBeingSentThroughStarvationAStallAndTheCatchingUp(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("lag.csv");
        HeadEndLag.Notes notes = new HeadEndLag.Notes(file);
        PlayClock clock = new PlayClock();
        Map<Long, Long> playedUsAt = new TreeMap<>();
        long playedUs = 0;
        for (long nowUs = 0; nowUs < 40 * S; nowUs += 1_000) {
            boolean starved = nowUs >= S && nowUs < 3 * S && nowUs % 20_000 != 0;
            boolean stalled = nowUs >= 5 * S && nowUs < 7 * S;
            if (!starved && !stalled) {
                playedUs = clock.advanceTo(nowUs);
                notes.add(nowUs, nowUs - playedUs);
            }
            playedUsAt.put(nowUs, playedUs);
        }
        HeadEndLag lag = new HeadEndLag(file);

        playedUsAt.forEach((atUs, played) -> assertThat(lag.dueUs(atUs)).isCloseTo(played, within(20_000L)));
        assertThat(lag.worstUs(0, 40 * S)).isCloseTo(2_750_000, within(20_000L));
        assertThat(lag.worstUs(4 * S, 6 * S)).isCloseTo(1_750_000, within(20_000L));
    }
}
