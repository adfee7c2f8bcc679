package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPaceTest {
    private static final long MS = 1_000_000;

    private final TurnPace pace = new TurnPace();

    @Test
    void slowReviewsGetAnEighthOfABusyShardsTime() {
        long upkeepNanos = 0;
        long nowNanos = 0;
        while (nowNanos < 10_000 * MS) {
            long startNanos = nowNanos;
            if (pace.upkeepGoesFirst(nowNanos)) {
                nowNanos += 30 * MS;
                upkeepNanos += 30 * MS;
                pace.onUpkeepWentFirst(startNanos, nowNanos);
            }
            nowNanos += pace.requestsTurnNanos(nowNanos);
            pace.onTurn(startNanos, true);
        }
        assertThat(upkeepNanos / MS).isBetween(1_100L, 1_300L);
    }

    @Test
    void turnsGrowWithABacklogAndShrinkOnceItIsGone() {
        pace.onTurn(0, true);
        assertThat(pace.requestsTurnNanos(2 * MS)).isEqualTo(MS);
        pace.onTurn(2 * MS, true);
        assertThat(pace.requestsTurnNanos(32 * MS)).isEqualTo(4 * MS);
        assertThat(pace.requestsTurnNanos(1_000 * MS)).isEqualTo(8 * MS);
        pace.onTurn(1_000 * MS, false);
        assertThat(pace.requestsTurnNanos(1_010 * MS)).isEqualTo(MS);
    }
}
