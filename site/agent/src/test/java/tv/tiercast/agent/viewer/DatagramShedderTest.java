package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Priorities;

class DatagramShedderTest {
    private final DatagramShedder shedder = new DatagramShedder();

    @Test
    void reportsAreThinnedFromTheLowestPriorityUp() {
        assertThat(thinnedRanks(65_536, 1_000, 1_000)).isEmpty();
        assertThat(thinnedRanks(65_537, 1_000, 2_000)).containsExactly(3);
        assertThat(thinnedRanks(300_000, 1_000, 3_000)).containsExactly(2, 3);
        assertThat(thinnedRanks(2_000_000, 1_000, 4_000)).containsExactly(1, 2, 3);
        assertThat(thinnedRanks(1 << 30, 1_000, 5_000)).containsExactly(0, 1, 2, 3);
        assertThat(thinnedRanks(1, 1_000, 6_000)).isEmpty();
    }

    @Test
    void noBacklogLeavesAViewerUnmeasured() {
        assertThat(thinnedRanks(1 << 30, 3_000, 1_000)).isEmpty();
    }

    @Test
    void aCrowdIsAskedForHellosAtABoundedRateAndSlowlyWhileTheLaneIsBehind() {
        assertThat(recallsInASecond(1, 10_000)).isBetween(10_000L, 10_210L);
        assertThat(recallsInASecond(DatagramShedder.BEHIND + 1, 20_000)).isBetween(500L, 515L);
    }

    private long recallsInASecond(int readInARow, long fromMs) {
        return IntStream.range(0, 100_000)
                .filter(viewer -> {
                    shedder.observe(readInARow, fromMs + viewer / 100);
                    return shedder.mayRecall(fromMs + viewer / 100);
                })
                .count();
    }

    private List<Integer> thinnedRanks(int readInARow, long lastAgeMs, long nowMs) {
        shedder.observe(readInARow, nowMs);
        return IntStream.range(0, Priorities.COUNT)
                .filter(rank -> !shedder.wantsReport(rank, lastAgeMs, nowMs))
                .boxed()
                .toList();
    }
}
