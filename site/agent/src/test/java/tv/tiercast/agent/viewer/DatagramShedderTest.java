package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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

    @Test
    void aCrowdThatWakesIsAskedAsFastAsItAnswers() {
        assertThat(wokenAskedInASecond(false, 100_000)).isBetween(10_000L, 10_510L);
        assertThat(wokenAskedInASecond(true, 200_000)).isEqualTo(40_000);
    }

    /** Of 40,000 whose reports are read every 10 ms. Their Hellos, if any, come before the next reading. */
    private long wokenAskedInASecond(boolean answers, long fromMs) {
        long asked = 0;
        for (long nowMs = fromMs; nowMs <= fromMs + 990; nowMs += 10) {
            List<ClockSync> called = new ArrayList<>();
            for (int viewer = 0; viewer < 400; viewer++) {
                ClockSync clock = new ClockSync(new long[ClockSync.CELLS], 0);
                clock.begin();
                clock.follow(nowMs - 12_000, true, nowMs);
                if (shedder.wantsResync(clock, nowMs - 12_000, nowMs)) {
                    called.add(clock);
                }
            }
            asked += called.size();
            if (answers) {
                called.forEach(shedder::onHello);
            }
        }
        return asked;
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
