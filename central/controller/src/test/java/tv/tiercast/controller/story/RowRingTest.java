package tv.tiercast.controller.story;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowRingTest {
    @Test
    void aRingKeepsItsNewestRowsInOrder() {
        RowRing ring = new RowRing();
        for (int row = 0; row < 1000; row++) {
            ring.add(100, row, 0, 0, 0);
        }
        List<Long> rows = new ArrayList<>();
        ring.forNewest(100, (a, b, c, d) -> rows.add(a));
        assertThat(rows).hasSize(100).isSorted().startsWith(900L).endsWith(999L);
        rows.clear();
        ring.forNewest(Integer.MAX_VALUE, (a, b, c, d) -> rows.add(a));
        assertThat(rows).hasSizeBetween(100, 256);
    }
}
