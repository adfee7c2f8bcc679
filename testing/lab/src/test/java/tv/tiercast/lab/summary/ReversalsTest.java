package tv.tiercast.lab.summary;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReversalsTest {
    @ParameterizedTest
    @CsvSource({
        "1, 5, false, 10000000, true",
        "1, 5, false, 10000001, false",
        "1, 5, true, 1, false",
        "1, 6, false, 1, false",
        "2, 5, false, 1, false"
    })
    void aMoveUpIsReversedOnlyBySoonMovingThatViewerDownOnThatChannel(
            long viewer, int channel, boolean up, long atUs, boolean reversal) {
        Reversals reversals = new Reversals();

        assertThat(reversals.onMove(1, 5, true, 0)).isFalse();
        assertThat(reversals.onMove(viewer, channel, up, atUs)).isEqualTo(reversal);
    }
}
