package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.viewer.Answer;

/** An evening on which one channel matters, with real processes and viewers. An uplink carries twelve lowest tiers. */
class CupFinalIT {
    private static final String NETWORK = """
            catalog: built-in
            sites:
              - {site: 0-1, region: north, uplink_mbps: 4.8, tv_share: 1}
              - {site: 2-3, region: south, uplink_mbps: 4.8, tv_share: 1}
            """;
    private static final String RULE = "channel 3 --priority critical --reserve 1500 --region North";
    private static final int NORTH = 0;
    private static final int SOUTH = 2;

    private LocalCluster cluster;

    @Test
    void aJoinToItFitsWhereItIsReservedAndTheRuleOutlastsEveryFaultButNotItsTime(@TempDir Path home) throws Exception {
        try (LocalCluster started = new LocalCluster(home)) {
            cluster = started;
            cluster.start(Files.writeString(home.resolve("network.yaml"), NETWORK));
            Path backup = home.resolve("backup.json");
            cluster.tiercast.run("backup", backup);
            run(RULE + " --for 3h --from " + (System.currentTimeMillis() + 3_000))
                    .says("critical +1500 +north");
            awaitReserved(NORTH, 400, 1_500);
            run("site 0").says("channel 3, at least critical, with 400 and 1500 kbit/s reserved");

            try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
                assertThat(admittedOfTwelveHomes(crowd, SOUTH)).isEqualTo(12);
                assertThat(crowd.ask(2, SOUTH, Priority.PREMIUM, 3).getReason()).isEqualTo(Reason.BUDGET);
                assertThat(admittedOfTwelveHomes(crowd, NORTH)).isEqualTo(7);
                assertThat(crowd.ask(1, NORTH, Priority.PREMIUM, 3).getOutcome())
                        .isEqualTo(Answer.Outcome.ADMITTED);
                eventually(() -> assertThat(crowd.heard(1).getKbps()).isEqualTo(1_500));
                run("why 1").says("Its\\s+channel\\s+makes\\s+it\\s+critical");
                previewsWhomAReserveLowers(crowd);
                aCutBelowTheReserveParksNobody(crowd);
                thePolicyLetsACriticalJoinParkAHome(crowd, home);

                cluster.awaitStandby();
                long epoch = ledger(NORTH).getOwner().getEpoch();
                cluster.killAgent();
                eventually(() -> assertThat(ledger(NORTH).getOwner().getEpoch()).isGreaterThan(epoch));
                awaitReserved(NORTH, 400, 1_500);
                anotherRuleEndsWhileTheControllersAreRestored(backup);
                eventually(() -> assertThat(crowd.heard(1).getKbps()).isEqualTo(1_500));
                run("channel 3 --clear").says("no rule");
                awaitReserved(NORTH);
            }
        }
    }

    private static int admittedOfTwelveHomes(ViewerCrowd crowd, int site) throws InterruptedException {
        int admitted = 0;
        for (int home = 0; home < 12; home++) {
            Answer answer = crowd.ask(100L * (site + 1) + home, site, Priority.BASIC, 10 + home);
            admitted += answer.getOutcome() == Answer.Outcome.ADMITTED ? 1 : 0;
        }
        return admitted;
    }

    private void previewsWhomAReserveLowers(ViewerCrowd crowd) throws Exception {
        crowd.ask(3, 3, Priority.BASIC, 10);
        eventually(() -> assertThat(crowd.heard(3).getKbps()).isGreaterThan(1_500));
        run("channel 3 --reserve 2500 --region south --dry-run").says("1 lowered, 0 parked");
    }

    private void aCutBelowTheReserveParksNobody(ViewerCrowd crowd) throws Exception {
        run("whatif 0 3.2").says("1 lowered, 0 parked");
        run("budget 0 3.2");
        awaitReserved(NORTH, 400);
        eventually(() -> assertThat(crowd.heard(1).getKbps()).isEqualTo(400));
        assertThat(ledger(NORTH).getKbpsList()).hasSize(8).containsOnly(400);
        run("budget 0 4.8");
    }

    private void thePolicyLetsACriticalJoinParkAHome(ViewerCrowd crowd, Path home) throws Exception {
        assertThat(crowd.ask(4, SOUTH, Priority.CRITICAL, 3).getReason()).isEqualTo(Reason.BUDGET);
        cluster.tiercast.run(
                "config",
                "apply",
                Files.writeString(home.resolve("parking.yaml"), NETWORK + "joins_may_park: [critical]"));
        run("config export").says("joins_may_park");
        crowd.tune(4, 3);
        eventually(() -> assertThat(ledger(SOUTH).getKbpsList()).hasSize(13).containsOnlyOnce(0));
    }

    /** The backup is older than both rules, so only the sites know them. */
    private void anotherRuleEndsWhileTheControllersAreRestored(Path backup) throws Exception {
        run("channel 4 --reserve 400 --region south --for 8s");
        awaitReserved(3, 400);
        cluster.kill(0, 1, 2);
        for (int id = 0; id < 3; id++) {
            MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
            cluster.tiercast.run("restore", backup, "--keys", cluster.keysOf(id), "--data", cluster.dataOf(id));
        }
        cluster.startControllers(0, 1, 2);
        cluster.awaitStatus(status -> status.getTotals().getViewers() >= 21);
        awaitReserved(3);
        awaitReserved(NORTH, 400, 1_500);
    }

    private Distribution.Command run(String line) throws Exception {
        return cluster.tiercast.run((Object[]) line.split(" ", -1));
    }

    private void awaitReserved(int site, Integer... rates) throws InterruptedException {
        eventually(() -> assertThat(ledger(site).getBudget().getTiers().getReservedList())
                .map(ReservedTier::getKbps)
                .isEqualTo(List.of(rates)));
    }

    private SiteSnapshot ledger(int site) {
        return cluster.call(
                Endpoints.LEDGER, SiteRequest.newBuilder().setSite("" + site).build());
    }
}
