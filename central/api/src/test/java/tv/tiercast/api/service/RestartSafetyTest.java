package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;

class RestartSafetyTest {
    private static final Placement FIRST = new Placement(List.of(0, 1, 2), Replica.NOBODY);
    private static final Placement SECOND = new Placement(List.of(1, 2, 3), Replica.NOBODY);
    private static final Map<Integer, List<Integer>> SERVING = Map.of();

    @Test
    void aControllerNeedsEveryOtherReplicaOfItsOwnShardsToHaveCaughtUp() {
        Map<Integer, Map<Integer, List<Integer>>> thirdDown = Map.of(0, SERVING, 1, SERVING, 2, SERVING);
        assertThat(obstacles(0, SECOND, thirdDown)).isEmpty();
        assertThat(obstacles(3, SECOND, thirdDown)).isEmpty();
        assertThat(obstacles(1, SECOND, thirdDown)).containsExactly("controller 3 is unreachable (shards 1)");
        assertThat(obstacles(0, SECOND, Map.of(0, SERVING, 1, Map.of(-1, List.of()), 2, SERVING)))
                .containsExactly("controller 1 is not serving yet (the directory)");
        assertThat(obstacles(3, new Placement(List.of(0, 1, 2, 3), 2), thirdDown))
                .containsExactly("a move is under way (shards 1)");
        assertThat(obstacles(0, new Placement(List.of(0), Replica.NOBODY), thirdDown))
                .containsExactly("there is no majority without it (shards 1)");
    }

    @Test
    void aNodeThatHasRefusedAFileMayNotStartAgain() {
        NodeVitals.Builder node = NodeVitals.newBuilder().addAllConcerns(Concerns.ofRefusedFiles(List.of("bad key")));
        Map<Integer, Map<Integer, List<Integer>>> well = Map.of(0, SERVING, 1, SERVING, 2, SERVING);
        assertThat(obstacles(0, FIRST, well, Map.of(0, node.build())))
                .singleElement()
                .asString()
                .contains("refused a file");
        assertThat(obstacles(1, FIRST, well, Map.of(0, node.build()))).isEmpty();
        assertThat(RestartSafety.ofForwarder(with(node.setRole("forwarder")))).contains("refused a file");
    }

    @Test
    void aControllerNeedsTheOthersDisksToHaveFinishedAWriteLately() {
        Map<Integer, Map<Integer, List<Integer>>> well = Map.of(0, SERVING, 1, SERVING, 2, SERVING);
        Map<Integer, NodeVitals> hung =
                Map.of(1, NodeVitals.newBuilder().setDiskSilentMs(2_000).build());
        assertThat(obstacles(0, FIRST, well, hung))
                .containsExactly("the disk of controller 1 is not finishing its writes (shards 0,1)");
        assertThat(obstacles(1, FIRST, well, hung)).isEmpty();
    }

    @Test
    void aForwardersDiskMustHaveFinishedAWriteLately() {
        NodeVitals.Builder forwarder = NodeVitals.newBuilder().setRole("forwarder");
        assertThat(RestartSafety.ofForwarder(with(forwarder.setDiskSilentMs(1_300))))
                .isNull();
        assertThat(RestartSafety.ofForwarder(with(forwarder.setDiskSilentMs(2_000))))
                .contains("cannot save its tables");
    }

    @Test
    void aYesWaitsForNewsFromAfterTheCall() {
        List<String> obstacles = new ArrayList<>();

        assertThat(RestartSafety.onFreshNews(() -> List.copyOf(obstacles), () -> obstacles.add("no standby is ready")))
                .containsExactly("no standby is ready");
        assertThat(RestartSafety.onFreshNews(() -> List.copyOf(obstacles), obstacles::clear))
                .isNotEmpty();
    }

    @Test
    void anAgentNeedsASettledStandbyAndAForwarderRoomOnItsDisk() {
        NodeVitals.Builder standby = NodeVitals.newBuilder().setRole("standby");
        assertThat(RestartSafety.ofAgent(SiteState.getDefaultInstance())).startsWith("no standby");
        assertThat(RestartSafety.ofAgent(with(standby.setReadyS(3)))).contains("less than 15 s");
        assertThat(RestartSafety.ofAgent(with(standby.setReadyS(15)))).isNull();

        NodeVitals.Builder forwarder = NodeVitals.newBuilder().setRole("forwarder");
        assertThat(RestartSafety.ofForwarder(with(forwarder.setDiskFreeBytes(0))))
                .contains("disk is full");
        assertThat(RestartSafety.ofForwarder(with(forwarder.setDiskFreeBytes(1L << 30))))
                .isNull();
    }

    @Test
    void aForwarderThatCannotSaveItsTablesMayNotComeBack() {
        NodeVitals.Builder forwarder =
                NodeVitals.newBuilder().setRole("forwarder").setDiskFreeBytes(1L << 30);
        forwarder.addConcernsBuilder().setName("tables_unsaved");
        assertThat(RestartSafety.ofForwarder(with(forwarder))).contains("cannot save its tables");
    }

    @Test
    void aSiteThatHasNotReportedSinceARestoreIsNotTakenForEmpty() {
        SiteState.Builder site = SiteState.newBuilder();
        assertThat(RestartSafety.ofSite(site.build(), RestartSafety::ofAgent)).isNull();
        assertThat(RestartSafety.ofSite(site.setUnreported(true).build(), RestartSafety::ofForwarder))
                .contains("has not reported");
    }

    private static SiteState with(NodeVitals.Builder vitals) {
        return SiteState.newBuilder().addVitals(vitals).build();
    }

    private static List<String> obstacles(int id, Placement second, Map<Integer, Map<Integer, List<Integer>>> stopped) {
        return obstacles(id, second, stopped, Map.of());
    }

    private static List<String> obstacles(
            int id,
            Placement second,
            Map<Integer, Map<Integer, List<Integer>>> stopped,
            Map<Integer, NodeVitals> vitals) {
        Directory directory =
                new Directory(1, List.of(), List.of(), List.of(), FIRST, List.of(FIRST, second), 1, ByteString.EMPTY);
        ClusterStatus.Shard keepers = new ClusterStatus.Shard(-1, 1, 0, true, 0, 0, List.of(), false);
        return RestartSafety.ofController(
                id,
                directory,
                new ClusterStatus(List.copyOf(stopped.keySet()), keepers, List.of(), stopped, Map.of(), Map.of(), 0, 0),
                vitals);
    }
}
