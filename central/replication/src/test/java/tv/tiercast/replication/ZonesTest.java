package tv.tiercast.replication;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.directory.Balancer;

/** With more than three controllers, a data centre's loss must take at most one replica of each shard. */
class ZonesTest {
    /** Each letter is the zone of one controller. */
    @ParameterizedTest
    @ValueSource(strings = {"abcabc", "aabbcc", "aaabbbccc", "cabbcaacb", "aabbccdd"})
    void foundersInEqualZonesShareTheShardsEvenly(String zones) {
        List<List<Integer>> shards = IntStream.range(0, 4 * zones.length())
                .mapToObj(shard -> Balancer.firstPlacement(members(zones), shard))
                .toList();

        assertThat(shards).allSatisfy(replicas -> assertApart(replicas, zones));
        assertThat(shards.stream()
                        .flatMap(List::stream)
                        .collect(groupingBy(Function.identity(), counting()))
                        .values())
                .containsOnly(12L);
        assertThat(shards.stream()
                        .collect(groupingBy(replicas -> replicas.get(0), counting()))
                        .values())
                .containsOnly(4L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"aabbcc", "aaabc", "abbccc"})
    void aClusterThatIsToldItsZonesLaterSurvivesTheLossOfOne(String zones) {
        ReplicationCluster cluster = ReplicationCluster.started(1, zones.length(), 6);
        cluster.takeLongestGapMs();
        members(zones).forEach(member -> cluster.await(cluster.node(0).cluster.add(member)));
        cluster.awaitSettled(0);

        assertThat(cluster.takeLongestGapMs()).isLessThan(50);
        assertApart(cluster.node(0).directory, zones);
        IntStream.range(0, zones.length())
                .filter(id -> zones.charAt(id) == 'a')
                .forEach(id -> cluster.machine(id).kill());
        cluster.awaitProgress();
    }

    @Test
    void aDrainedControllersShardsStayInItsZone() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 6, 6);
        members("aabbcc")
                .forEach(member -> cluster.await(cluster.node(0).cluster.add(member)));
        cluster.await(cluster.node(0).cluster.drain(5, true));
        cluster.awaitSettled(0);

        assertApart(cluster.node(0).directory, "aabbcc");
        assertThat(cluster.node(4).cluster.status().shards()).hasSize(6);
    }

    @Test
    void twoZonesStillGiveEachShardThreeReplicas() {
        assertThat(IntStream.range(0, 12).mapToObj(shard -> Balancer.firstPlacement(members("aaab"), shard)))
                .allSatisfy(replicas ->
                        assertThat(replicas).hasSize(3).doesNotHaveDuplicates().contains(3));
    }

    @Test
    void addingAMemberAgainWithoutAZoneKeepsItsZone() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 1);
        Member zoned = ReplicationCluster.member(1).inZone("north");
        cluster.await(cluster.node(0).cluster.add(zoned));

        assertThat(cluster.await(cluster.node(0).cluster.add(ReplicationCluster.member(1)))
                        .member(1))
                .contains(zoned);
    }

    @Test
    void aNewcomerMustNameItsZoneOnceAnotherHas() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 1);
        Cluster changes = cluster.node(0).cluster;
        Member newcomer = ReplicationCluster.member(3);
        cluster.await(changes.add(ReplicationCluster.member(1).inZone("north")));

        assertThatThrownBy(() -> cluster.await(changes.add(newcomer)))
                .hasMessageContaining("ZONE=" + newcomer.peerAddress());
        assertThat(cluster.await(changes.add(newcomer.inZone("north"))).members())
                .hasSize(4);
    }

    @Test
    void aZoneThatCouldBeMistakenForAnotherIsRefused() {
        assertThatThrownBy(() -> ReplicationCluster.member(0).inZone("North ")).hasMessageContaining("'North '");
    }

    private static List<Member> members(String zones) {
        return IntStream.range(0, zones.length())
                .mapToObj(id -> ReplicationCluster.member(id).inZone(zones.substring(id, id + 1)))
                .toList();
    }

    private static void assertApart(Directory directory, String zones) {
        IntStream.range(Cluster.NO_SHARD, directory.shardCount())
                .forEach(shard -> assertApart(directory.placement(shard).replicas(), zones));
    }

    private static void assertApart(List<Integer> replicas, String zones) {
        assertThat(replicas).hasSize(3).map(zones::charAt).doesNotHaveDuplicates();
    }
}
