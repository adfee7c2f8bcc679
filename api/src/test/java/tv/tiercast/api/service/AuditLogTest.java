package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.AuditEntry;

class AuditLogTest {
    @Test
    void aBudgetsEntryGrowsButNeverShrinks() {
        assertThat(AuditLog.merged(List.of(budget(1, 2)), List.of(budget(1, 5))))
                .containsExactly(budget(1, 5));
        assertThat(AuditLog.merged(List.of(budget(1, 5)), List.of(budget(1, 2))))
                .containsExactly(budget(1, 5));
    }

    @Test
    void copyingTheShardsEntriesAgainChangesNothing() {
        List<AuditEntry> atShards =
                IntStream.rangeClosed(1, 700).mapToObj(call -> budget(call, 1)).toList();
        List<AuditEntry> trail = AuditLog.merged(List.of(), atShards);
        assertThat(trail).isEqualTo(atShards.subList(200, 700)).isEqualTo(AuditLog.merged(trail, atShards));
    }

    private static AuditEntry budget(int call, int sites) {
        return AuditEntry.newBuilder()
                .setCall(call)
                .setWallMs(call)
                .setSites(sites)
                .build();
    }
}
