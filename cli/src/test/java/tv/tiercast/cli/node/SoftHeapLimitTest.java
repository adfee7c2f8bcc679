package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SoftHeapLimitTest {
    private static final long MB = 1 << 20;

    private final SoftHeapLimit limit = new SoftHeapLimit(16_000 * MB);
    private long spentMs;
    private long atMs;

    @Test
    void cheapOrTimedCollectionsGetNoMoreRoom() {
        collect(true, 100, 2_000);
        collect(false, 2_000, 10_000);

        assertThat(limit.bytes()).isEqualTo((500 + 640) * MB);
    }

    @Test
    void dearOnesGetMoreForGood() {
        collect(true, 1_000, 2_000);
        collect(true, 100, 10_000);

        assertThat(limit.bytes()).isEqualTo((500 + 960) * MB);
    }

    @Test
    void halfOfWhatIsFreeStaysFree() {
        for (int times = 0; times < 200; times++) {
            collect(true, 1_000, 1_000);
        }

        assertThat(limit.bytes()).isEqualTo(8_250 * MB);
    }

    private void collect(boolean forRoom, long tookMs, long apartMs) {
        spentMs += tookMs;
        atMs += apartMs;
        limit.onCollected(forRoom, 500 * MB, spentMs, atMs);
    }
}
