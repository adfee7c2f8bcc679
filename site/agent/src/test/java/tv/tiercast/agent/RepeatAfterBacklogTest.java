package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;

class RepeatAfterBacklogTest {
    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);
    private final Player noisy = rig.watching(2, 5);

    @Test
    void aLostMoveIsRepeatedSoonAfterABriefBacklog() {
        rig.run(2_000);
        byte[] report = noisy.sent.stream()
                .filter(sent -> Datagrams.readFromViewer(sent, sent.length).hasReport())
                .findFirst()
                .orElseThrow();
        viewer.reporting = false;
        viewer.deaf = true;
        rig.controllers.declare(800);
        rig.run(25);
        rig.agent.pause();
        IntStream.range(0, 2_100).forEach(i -> noisy.sendRaw(report));
        rig.run(20);
        rig.agent.resume();
        viewer.deaf = false;
        assertThat(viewer.assignment.getKbps()).isNotEqualTo(800);

        rig.run(100);

        assertThat(viewer.assignment.getKbps()).isEqualTo(800);
    }
}
