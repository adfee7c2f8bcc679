package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetTotalsTest {
    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE, -1})
    void oneSitesHugeFigureMakesNoTotalNegativeOrSmall(long huge) {
        assertThat(FleetTotals.sum(List.of(900_000L, huge, 300_000L), Long::longValue))
                .isEqualTo(Long.MAX_VALUE);
    }
}
