package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SoftHeapLimitTest {
    private static final long MB = 1 << 20;

    private long suppliedBytes = 600 * MB;
    private final SoftHeapLimit limit = new SoftHeapLimit(16_000 * MB, () -> suppliedBytes);

    @Test
    void aSmallAudienceGetsTheLeastRoomAndNoMemoryAhead() {
        limit.makeRoomFor(() -> 1_000);
        limit.onCollected(50 * MB);

        assertThat(limit.bytes()).isEqualTo((50 + 640) * MB);
        assertThat(limit.dueBytes()).isLessThan(100 * MB);
    }

    @Test
    void aLargeOneGetsItsRoomOnlyAsTheMemoryComes() {
        limit.makeRoomFor(() -> 2_000_000);
        limit.onCollected(500 * MB);
        assertThat(limit.bytes()).isEqualTo((500 + 640) * MB);
        assertThat(limit.dueBytes()).isEqualTo(616 * MB);

        supplyAll();

        assertThat(limit.bytes()).isEqualTo(2_600_000_000L);
    }

    @Test
    void aBurstTakesNoMoreMemory() {
        limit.makeRoomFor(() -> 2_000_000);
        limit.onCollected(500 * MB);
        supplyAll();

        limit.onCollected(1_200 * MB);

        assertThat(limit.dueBytes()).isEqualTo(suppliedBytes);
        assertThat(limit.bytes()).isLessThan(suppliedBytes);
    }

    @Test
    void aHeapThatHoldsFarMoreThanItsAudienceExplainsGetsAsMuchRoomAgain() {
        limit.makeRoomFor(() -> 2_000_000);
        supplyAll();

        limit.onCollected(3_000 * MB);

        assertThat(limit.bytes()).isEqualTo(6_000 * MB);
    }

    @Test
    void halfOfWhatIsFreeStaysFree() {
        limit.makeRoomFor(() -> 20_000_000);
        limit.onCollected(500 * MB);
        supplyAll();

        assertThat(limit.bytes()).isEqualTo(8_250 * MB);
    }

    private void supplyAll() {
        while (limit.dueBytes() > suppliedBytes) {
            suppliedBytes = limit.dueBytes();
        }
    }
}
