package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Release;

/** What controllers gather for {@code status} and {@code why}. */
class StatusDataTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void everyControllerHearsOfAnothersDiskAndFailingChecks() {
        cluster.controllers.get(2).disk().fill(50 << 20);
        cluster.operator(2).addCheck(() -> new HealthCheck("fan", false, false, "stopped"));
        cluster.run(2000);
        NodeVitals heard = cluster.operator(0).vitals().getOrDefault(2, NodeVitals.getDefaultInstance());
        assertThat(heard.getDiskFreeBytes()).isBetween(1L, 50L << 20);
        assertThat(heard.getVersion()).isEqualTo(Release.VERSION).matches("\\d+\\.\\d+.*");
        assertThat(heard.getConcernsList()).extracting(Concern::getName).containsExactly("fan");
    }

    @Test
    void anAgentsOwnRefusalsJoinTheStoryOnceInAnyOrderAndItsVitalsAreKept() {
        TestAgent agent = cluster.audience(0, 1);
        cluster.run(100);
        agent.vitals = NodeVitals.newBuilder().setRole("forwarder").build();
        Digest.Builder digest = Digest.newBuilder().addVitals(agent.vitals);
        digest.addLocalRefusalsBuilder()
                .setNumber(1)
                .setAtMs(agent.header().getNowMs())
                .getRefusalBuilder()
                .setViewer(1)
                .setChannel(7)
                .setReason(Reason.CUT_OFF);
        Digest.Builder later = Digest.newBuilder();
        later.addLocalRefusalsBuilder().setNumber(2).getRefusalBuilder().setViewer(2);
        agent.send(agent.header().setDigest(later));
        agent.send(agent.header().setDigest(digest));
        agent.send(agent.header().setDigest(digest));
        cluster.run(100);
        agent.request(1, 7);
        cluster.run(100);

        List<ViewerEvent> story = cluster.read(0, 0, site -> site.story(1));
        assertThat(story)
                .extracting(ViewerEvent::getReason)
                .containsExactly(Reason.REQUESTED, Reason.CUT_OFF, Reason.REQUESTED);
        assertThat(cluster.<List<NodeVitals>>read(0, 0, SiteView::vitals)).isEqualTo(digest.getVitalsList());
    }
}
