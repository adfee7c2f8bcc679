package tv.tiercast.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.cli.monitor.SnmpTable.Row;

class SnmpRowTest {
    private static final Row GIGABIT = new Row(1, 1_000_000_000, 1_000);
    private static final Row DOWN = new Row(2, 1_000_000_000, 1_000);
    private static final Row NOT_PRESENT = new Row(6, 0, 0);
    private static final Row UNKNOWN = new Row(4, 0, 0);
    private static final Row UP_WITH_NO_SPEED = new Row(1, 0, 0);

    @Test
    void theExactSpeedCountsUnlessItHasStuckOrWrapped() {
        assertThat(kbps(new Row(1, 2_560_000, 3))).isEqualTo(2_560);
        assertThat(kbps(new Row(1, 448_000, 0))).isEqualTo(448);
        assertThat(kbps(new Row(1, 0xFFFF_FFFFL, 10_000))).isEqualTo(10_000_000);
        assertThat(kbps(new Row(1, 1_410_065_408, 10_000))).isEqualTo(10_000_000);
        assertThat(kbps(new Row(1, 0xFFFF_FFFFL, 0))).isEqualTo(Row.UNSURE);
    }

    @Test
    void aStaleRowNeitherZeroesNorFreezesItsSuccessor() {
        assertThat(kbps(GIGABIT, NOT_PRESENT)).isEqualTo(1_000_000);
        assertThat(kbps(NOT_PRESENT, GIGABIT)).isEqualTo(1_000_000);
        assertThat(kbps(GIGABIT, new Row(1, 100_000_000, 100))).isEqualTo(100_000);
        assertThat(kbps(UP_WITH_NO_SPEED, NOT_PRESENT)).isEqualTo(Row.UNSURE);
        assertThat(kbps(DOWN, UNKNOWN)).isZero();
    }

    private static long kbps(Row... rows) {
        return Row.kbpsOf(List.of(rows));
    }
}
