package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import tv.tiercast.simulator.SimNetwork;

/** An owner that not all of its shard's replicas hear, as an idle one is not. */
class IdleOwnerTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 5);
    private final int leader = agent.leader();

    @Test
    void isConnectedOnAnotherReplicasWordForAsLongAsItLives() throws InvalidProtocolBufferException {
        cluster.world.network().partition(agent.machine, cluster.controllers.get(leader));
        cluster.run(10_000);
        assertThat(cluster.state(leader, 0).getConnected()).isTrue();

        agent.machine.pause();
        cluster.run(2_000);
        assertThat(cluster.state(leader, 0).getConnected()).isFalse();
    }

    @Test
    void itsShardIsNotHandedToAControllerThatItHasNoLinkTo() {
        SimNetwork.Partition apart = cluster.world.network().partition(agent.machine, cluster.controllers.get(leader));
        cluster.controllers.get(leader).restart();
        cluster.run(40_000);
        assertThat(agent.leader()).isNotEqualTo(leader);

        apart.heal();
        cluster.await("its shard's return", () -> agent.leader() == leader);
    }
}
