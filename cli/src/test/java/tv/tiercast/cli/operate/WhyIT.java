package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Event;
import tv.tiercast.api.model.Site;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.SiteSummary.Condition;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;

/** What an operator is told of a viewer, against real processes. */
class WhyIT {
    @Test
    void eachMoveHasItsTrueCauseAndAPendingOneIsNotShownAsMade(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            cluster.tiercast.run("budget", 0, 3);
            Distribution.Command watch = cluster.tiercast.start("watch", "--viewer", 7, "--site", 0);
            watch.says("it asked for this channel");
            assertThat(why(cluster).getEvents(0).getExplanation()).contains("budget kept it below its goal");
            eventually(() -> assertThat(why(cluster).getExplanation()).contains("set by 'operator'"));

            eventually(() -> assertThat(why(cluster).getSite().getSimulated()).isTrue());
            cluster.tiercast.run("site", 0).says("Forwarder +steers no video");
            cluster.tiercast.run("status").says("Video +none at");

            cluster.tiercast.run("priority", 7, "revoke", "--site", 0);
            watch.says("its priority changed");
            assertThat(why(cluster).getExplanation()).contains("Its tickets are revoked");
            assertThat(lastEvent(cluster)).contains("its priority changed").doesNotContain("asked");

            watch.process().destroyForcibly().onExit().join();
            assertThat(why(cluster).getExplanation()).doesNotContain("not been told");
            cluster.tiercast.run("budget", 0, 1.5);
            eventually(() -> assertThat(why(cluster).getExplanation()).contains("It has not been told"));

            int heldKbps = why(cluster).getPlace().getKbps();
            cluster.killBothAgents();
            cluster.tiercast.start("budget", 0, 0).says("pending");
            eventually(() -> assertThat(why(cluster).getSite().getCondition()).isEqualTo(Condition.BUDGET_PENDING));
            assertThat(why(cluster).getPlace().getKbps()).isPositive().isEqualTo(heldKbps);
            // Nobody plans for a site that has no agent.
            assertThat(why(cluster).getExplanation())
                    .contains("Mbit/s is pending, so it may be lowered or parked")
                    .doesNotContain("It is parked");
            assertThat(lastEvent(cluster)).doesNotContain("parked");
            cluster.tiercast.run("site", 0).says("Pending +0");

            Site site = cluster.call(
                    Endpoints.SITE, SiteRequest.newBuilder().setSite("0").build());
            assertThat(site.getSummary().getParked()).isZero();
            assertThat(site.getByPriority(0).getParked()).isZero();
            assertThat(site.getGroups(0).getKbps()).isEqualTo(heldKbps);
        }
    }

    private static String lastEvent(LocalCluster cluster) {
        return why(cluster).getEventsList().stream().map(Event::getExplanation).reduce("", (earlier, later) -> later);
    }

    private static Viewer why(LocalCluster cluster) {
        return cluster.call(
                Endpoints.VIEWER, ViewerRequest.newBuilder().setViewer(7).build());
    }
}
