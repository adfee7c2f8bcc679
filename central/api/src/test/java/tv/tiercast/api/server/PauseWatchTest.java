package tv.tiercast.api.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseWatchTest {
    private long nowMs;
    private final PauseWatch watch = new PauseWatch(() -> MILLISECONDS.toNanos(nowMs));

    @Test
    void onlyWhatMayHaveBeenSentBeforeAPauseEndedIsHeldUp() {
        run(10_000);
        assertThat(heldUp(0)).as("a slow call is no pause").isFalse();

        nowMs += 5_000;
        assertThat(heldUp(15_000)).as("asked before the next tick").isTrue();
        run(3_000);
        assertThat(heldUp(9_000)).as("under way at the pause").isTrue();
        assertThat(heldUp(15_200)).as("read from a socket or the listen queue").isTrue();
        assertThat(heldUp(17_000)).as("long after it").isFalse();
    }

    private void run(long forMs) {
        for (long endMs = nowMs + forMs; nowMs < endMs; ) {
            nowMs += PauseWatch.TICK_MS;
            watch.tick();
        }
    }

    private boolean heldUp(long readMs) {
        return watch.heldUp(MILLISECONDS.toNanos(readMs));
    }
}
