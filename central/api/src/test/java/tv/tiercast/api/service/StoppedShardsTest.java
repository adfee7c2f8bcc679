package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;

class StoppedShardsTest {
    private static final Placement THREE = new Placement(List.of(0, 1, 2), Replica.NOBODY);

    @Test
    void aStoppedShardNamesWhatItWaitsFor() {
        assertThat(waiting(THREE, List.of(0), List.of(), List.of())).startsWith("1 of controllers 1, 2");
        assertThat(waiting(THREE, List.of(0), List.of(), List.of(2))).startsWith("controller 1, which cannot");
        assertThat(waiting(THREE, List.of(0), List.of(1), List.of()))
                .startsWith("controller 1, without")
                .doesNotContain("2");
        assertThat(waiting(THREE, List.of(0, 1), List.of(2), List.of())).startsWith("controller 2, without");
        assertThat(waiting(THREE, List.of(0, 1, 2), List.of(), List.of())).startsWith("an election");
        assertThat(waiting(new Placement(List.of(0, 1, 2, 3), 2), List.of(0, 1), List.of(), List.of(2)))
                .startsWith("controller 3, which cannot")
                .contains("cluster gone");
    }

    @Test
    void lostCopiesAreNoElection() {
        assertThat(afterLosing(List.of(1, 2), List.of(0), List.of()))
                .contains("lost at controllers 1, 2", "left at controller 0", "cluster recover");
        assertThat(afterLosing(List.of(0, 1, 2), List.of(), List.of())).contains("restore");
        assertThat(afterLosing(List.of(1, 2), List.of(0), List.of(0))).startsWith("controller 0, without");
    }

    private static String afterLosing(List<Integer> empty, List<Integer> survivors, List<Integer> awaited) {
        Map<Integer, ClusterStatus.LostCopies> lost = Map.of(5, new ClusterStatus.LostCopies(empty, survivors));
        return StoppedShards.waitingFor(5, THREE, List.of(), status(List.of(0, 1, 2), awaited, lost));
    }

    private static String waiting(Placement placement, List<Integer> up, List<Integer> awaited, List<Integer> gone) {
        return StoppedShards.waitingFor(5, placement, gone, status(up, awaited, Map.of()));
    }

    private static ClusterStatus status(
            List<Integer> up, List<Integer> awaited, Map<Integer, ClusterStatus.LostCopies> lost) {
        ClusterStatus.Shard keepers = new ClusterStatus.Shard(-1, 1, Replica.NOBODY, false, 0, 0, List.of(), false);
        return new ClusterStatus(up, keepers, List.of(), Map.of(0, Map.of(5, awaited)), lost, Map.of(), 0, 0);
    }
}
