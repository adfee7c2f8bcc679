package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Place;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.protocol.viewer.Assignment;

class RestoreIT {
    private static final String NETWORK = """
            sites: [{site: 0-3, uplink_mbps: 100}]
            channels:
              - {number: 1, name: old, tiers: [{kbps: 900, height: 540, fps: 25, codec: h264, address: "239.9.1.%d:5004"}]}
            """;
    private static final String ADDED =
            "  - {number: 2, name: new, tiers: [{kbps: 700, height: 540, fps: 25, codec: h264, scores: {tv: 4, phone: 5, tablet: 4.5}}]}";

    @Test
    void channelsThatChangedAfterTheBackupKeepTheirViewersWhereTheyAre(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            Path file = home.resolve("network.yaml");
            Path backup = home.resolve("backup.json");
            cluster.start(Files.writeString(file, NETWORK.formatted(1)));
            cluster.tiercast.run("backup", backup);
            cluster.tiercast.run("config", "apply", Files.writeString(file, NETWORK.formatted(2) + ADDED));
            for (int viewer : List.of(1, 2)) {
                cluster.tiercast
                        .start("watch", "--viewer", viewer, "--site", viewer, "--channel", viewer)
                        .says("it asked for");
            }
            List<Place> before = places(cluster);

            cluster.kill(0, 1, 2);
            for (int id = 0; id < 3; id++) {
                MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
                cluster.tiercast.run("restore", backup, "--keys", cluster.keysOf(id), "--data", cluster.dataOf(id));
            }
            cluster.startControllers(0, 1, 2);
            cluster.awaitStatus(status -> status.getTotals().getViewers() == 2 && status.getAlarmsCount() == 0);

            // An opening numbers everyone anew. A move in it shows in the place, and one after it is dated.
            assertThat(places(cluster))
                    .zipSatisfy(
                            before,
                            (now, was) -> assertThat(now.toBuilder()
                                            .setNumber(was.getNumber())
                                            .build())
                                    .isEqualTo(was));
            assertThat(viewers(cluster))
                    .flatMap(Viewer::getEventsList)
                    .isNotEmpty()
                    .allMatch(event -> event.getRecord().getWallMs() == 0);

            cluster.tiercast.run("audit").says("which an agent had kept");
            cluster.tiercast
                    .start("watch", "--viewer", 3, "--site", 3, "--channel", 2)
                    .says("700 kbit/s");
        }
    }

    @Test
    void aRestoreWithoutABackupKeepsViewersAndBudgetsAndItsSitesCanMove(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            Path network = LocalCluster.EXAMPLE.resolve("network.yaml");
            cluster.start(network);
            try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
                crowd.gather();
                String exported = Files.readString(
                        cluster.tiercast.run("config", "export").outFile());
                Path renamed = Files.writeString(home.resolve("renamed.yaml"), exported.replace("harbour", "haven"));
                cluster.tiercast.run("config", "apply", renamed);
                cluster.tiercast.run("budget", 0, 20);
                crowd.assertPromisesKept();
                Assignment lowered = crowd.heard(1);

                cluster.kill(0, 1, 2);
                for (int id = 0; id < 3; id++) {
                    MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
                    cluster.tiercast.run(
                            "restore",
                            "--keys",
                            cluster.keysOf(id),
                            "--data",
                            cluster.dataOf(id),
                            "--network",
                            renamed);
                }
                cluster.startControllers(0, 1, 2);
                assertOpenedAsItWas(cluster, crowd, lowered);

                Assignment reopened = crowd.heard(1);
                cluster.moveSites();
                assertOpenedAsItWas(cluster, crowd, reopened);
                cluster.killBothAgents();
                crowd.tune(1, 2);
            }
        }
    }

    private static void assertOpenedAsItWas(LocalCluster cluster, ViewerCrowd crowd, Assignment first)
            throws Exception {
        LocalCluster.eventually(() -> assertThat(crowd.heard(1).getNumber()).isGreaterThan(first.getNumber()));
        crowd.assertPromisesKept();
        assertThat(crowd.heard(1).getAddress()).isEqualTo(first.getAddress());
        cluster.tiercast.run("site", 0).says("Budget +20.0");
    }

    private static Stream<Viewer> viewers(LocalCluster cluster) {
        return Stream.of(1, 2)
                .map(viewer -> cluster.call(
                        Endpoints.VIEWER,
                        ViewerRequest.newBuilder().setViewer(viewer).build()));
    }

    private static List<Place> places(LocalCluster cluster) {
        return viewers(cluster)
                .map(Viewer::getPlace)
                .map(place -> Place.newBuilder()
                        .setKbps(place.getKbps())
                        .setAddress(place.getAddress())
                        .setNumber(place.getNumber())
                        .build())
                .toList();
    }
}
