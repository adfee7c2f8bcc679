package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
    @ParameterizedTest
    @CsvSource({"0, 24000, 640", "600, 24000, 1240", "2000, 24000, 3000", "100, 300, 200", "300, 300, 300"})
    void itLeavesRoomForGarbageAndStaysWithinTheHardLimit(long heldMb, long maxMb, long softMb) {
        assertThat(SoftHeapLimit.of(heldMb << 20, maxMb << 20) >> 20).isEqualTo(softMb);
    }
}
