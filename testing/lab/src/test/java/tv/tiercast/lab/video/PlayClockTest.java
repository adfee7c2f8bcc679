package tv.tiercast.lab.video;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlayClockTest {
    @Test
    void aStallIsMadeUpWithoutOverflowingTheQueueOfALinkThatIsFourFifthsFull() {
        PlayClock clock = new PlayClock();
        long playedUs = 0;
        long queuedUs = 0;
        for (long nowUs = 100_000; nowUs <= 1_000_000; nowUs += 500) {
            long stepUs = clock.advanceTo(nowUs) - playedUs;
            playedUs += stepUs;
            queuedUs = Math.max(0, queuedUs - 500) + stepUs * 4 / 5;

            assertThat(queuedUs).isLessThan(Shaper.QUEUE_MS * 1_000L);
        }
        assertThat(playedUs).isEqualTo(1_000_000);
    }
}
