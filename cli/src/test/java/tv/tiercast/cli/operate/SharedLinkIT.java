package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.SharedLinkRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.LinkEndpoints;
import tv.tiercast.cli.Distribution;
import tv.tiercast.protocol.forwarder.GroupCounter;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

/** Three sites behind one link, with real processes and viewers. Each has a premium TV on channel 1 and a basic one on channel 4. */
class SharedLinkIT {
    private static final String UNLINKED = "catalog: built-in\nsites: [{site: 0-3, uplink_mbps: 100}]\n";
    private static final String LINKED = UNLINKED + "links: [{name: ring, mbps: 100, tv_share: 0.3, sites: 0-2}]\n";
    private static final List<Integer> SITES = List.of(0, 1, 2);
    private static final int PREMIUM = 10;
    private static final int BASIC = 20;

    private LocalCluster cluster;
    private ViewerCrowd crowd;

    @Test
    void theLinkPaysForEachGroupOnceAndIsCutByPriorityWhileNodesFail(@TempDir Path home) throws Exception {
        try (LocalCluster started = new LocalCluster(home)) {
            cluster = started;
            Path network = Files.writeString(home.resolve("network.yaml"), UNLINKED);
            cluster.start(network);
            try (ViewerCrowd viewers = new ViewerCrowd(cluster)) {
                crowd = viewers;
                for (int site : SITES) {
                    crowd.ask(PREMIUM + site, site, Priority.PREMIUM, 1);
                    crowd.ask(BASIC + site, site, Priority.BASIC, 4);
                }
                awaitRates(4_500, 4_500);
                cluster.tiercast
                        .run("config", "diff", Files.writeString(network, LINKED.replace("0.3", "0.005")))
                        .says("3 lowered, 3 parked");
                cluster.tiercast.run("config", "apply", Files.writeString(network, LINKED));
                run("budget --link ring 100%").says("link ring: in force");
                run("links ring").says("carries 9(\\.0)? of 30");
                awaitRates(4_500, 4_500);

                aCutLowersTheBasicViewers();
                aBroadcastCrossesAFullLink();
                aDeepCutOutlastsAControllerAndAnAgent();

                cluster.tiercast.run("config", "apply", Files.writeString(network, UNLINKED));
                run("links").says("no shared links");
                eventually(() -> assertThat(crowd.heard(BASIC).getKbps()).isPositive());
            }
        }
    }

    private void aCutLowersTheBasicViewers() throws Exception {
        run("whatif --link ring 10.3").says("3 lowered, 0 parked");
        run("budget --link ring 10.3").says("link ring: in force");
        assertThat(carriedKbps()).isLessThanOrEqualTo(10_300);
        awaitRates(4_500, 400);
        Distribution.Command why = run("why " + BASIC);
        why.says("shared\\s+link\\s+ring");
        why.says("4,500 .* closed by its shared link");
        why.says("no room in the budget\\s+of\\s+the\\s+site\\s+or\\s+of\\s+its\\s+shared");
        run("audit").says("link ring operator: 10.3");
        run("budget --link ring --withdraw").says("in force");
        awaitRates(4_500, 4_500);
    }

    private void aBroadcastCrossesAFullLink() throws Exception {
        run("budget --link ring 0.9");
        run("emergency 9 --everywhere --for 1h");
        awaitChannels(9, 9);
        run("emergency --end --everywhere");
        awaitChannels(1, 4);
        awaitRates(400, 400);
    }

    private void awaitChannels(int premium, int basic) throws InterruptedException {
        eventually(() ->
                SITES.forEach(site -> assertThat(List.of(crowd.heard(PREMIUM + site), crowd.heard(BASIC + site)))
                        .allMatch(held -> held.getKbps() > 0)
                        .extracting(Assignment::getChannel)
                        .containsExactly(premium, basic)));
    }

    private void aDeepCutOutlastsAControllerAndAnAgent() throws Exception {
        cluster.awaitStandby();
        cluster.kill(cluster.call(Endpoints.LEADERS, Empty.getDefaultInstance()).getLeaders(0));

        run("budget --link ring 0.5");
        awaitRates(400, 0);
        eventually(() -> assertThat(carriedKbps()).isEqualTo(400));
        run("why " + BASIC).says("parked:\\s+the\\s+shared\\s+link");
        assertThat(crowd.ask(30, 1, Priority.CRITICAL, 9).getReason()).isEqualTo(Reason.BUDGET);
        assertThat(crowd.ask(31, 3, Priority.BASIC, 9).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);

        cluster.killAgent();
        run("budget --link ring 0.3");
        awaitRates(0, 0);
    }

    private long carriedKbps() {
        return cluster.call(
                        LinkEndpoints.ONE,
                        SharedLinkRequest.newBuilder().setLink("ring").build())
                .getCarriedKbps();
    }

    /** Until the viewers have heard of these rates, and the forwarder carries nothing else. */
    private void awaitRates(int premiumKbps, int basicKbps) throws InterruptedException {
        eventually(() -> SITES.forEach(site -> {
            assertThat(List.of(
                            crowd.heard(PREMIUM + site).getKbps(),
                            crowd.heard(BASIC + site).getKbps()))
                    .containsExactly(premiumKbps, basicKbps);
            assertThat(crowd.groupsAt(site).stream()
                            .mapToInt(GroupCounter::getKbps)
                            .sum())
                    .isEqualTo(premiumKbps + basicKbps);
        }));
    }

    private Distribution.Command run(String line) throws Exception {
        return cluster.tiercast.run((Object[]) line.split(" ", -1));
    }
}
