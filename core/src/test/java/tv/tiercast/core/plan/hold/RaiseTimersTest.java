package tv.tiercast.core.plan.hold;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import org.junit.jupiter.api.Test;

class RaiseTimersTest {
    @Test
    void aTimerThatFiresInVainIsTriedAgainSoon() {
        RaiseTimers timers = new RaiseTimers(1);
        timers.run(IntList.of(5), false, 0);
        timers.run(IntList.of(5, 6), true, 7_000);

        assertThat(timers.nextDueMs()).isEqualTo(7_500);
        assertThat(timers.isDue(6, 7_500)).isFalse();
    }
}
