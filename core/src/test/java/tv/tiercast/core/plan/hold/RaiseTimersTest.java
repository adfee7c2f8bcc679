package tv.tiercast.core.plan.hold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaiseTimersTest {
    @Test
    void aTimerThatFiresInVainIsTriedAgainSoon() {
        RaiseTimers timers = new RaiseTimers(1);
        timers.run(new int[] {5}, false, 0, 0);
        timers.run(new int[] {5, 6}, true, 7_000, 7_000);

        assertThat(timers.nextDueMs()).isEqualTo(7_500);
        assertThat(timers.isDue(6, 7_500)).isFalse();
    }

    @Test
    void aTimerRunsOnlyWhileItsChannelStaysPassedOver() {
        RaiseTimers timers = new RaiseTimers(1);
        timers.run(new int[] {2, 5, 9}, false, 0, 0);
        timers.run(new int[] {1, 5}, false, 2_000, 2_000);
        timers.run(new int[] {2, 5, 9}, false, 4_000, 4_000);

        assertThat(IntStream.rangeClosed(1, 9).filter(channel -> timers.isDue(channel, 9_000)))
                .containsExactly(5);
    }
}
