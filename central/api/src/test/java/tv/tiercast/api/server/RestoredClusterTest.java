package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.wire.JsonFiles;

class RestoredClusterTest {
    private static final String OVERRIDE = "/v1/sites/0/priorities/7";

    @Test
    void whatOnlyAnUnreportedSiteMayHoldCanBeOverruled(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            assertThat(cluster.call("DELETE", OVERRIDE, "").body()).contains("there is no override");
            Path file = Files.writeString(
                    folder.resolve("backup.json"), cluster.get("/v1/backup").body());
            Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
            cluster.start(
                    folder.resolve("restored"),
                    (id, data) -> ClusterInit.restore(
                            cluster.keys.controllerKeys(id), data, backup, List.of(), List.of(), List.of()));
            ThreeControllers.await(
                    () -> cluster.get("/v1/config").json().path("version").asLong() > 1_000_000);

            assertThat(cluster.call("DELETE", OVERRIDE, "").body()).contains("pending");
            long restored = cluster.get("/v1/config").json().path("version").asLong();
            String same = "{'roll_back_to': " + restored + "}";
            for (int times = 0; times < 2; times++) {
                assertThat(cluster.call("PUT", "/v1/config", same)
                                .json()
                                .path("version")
                                .asLong())
                        .isEqualTo(restored + 1);
            }
        }
    }
}
