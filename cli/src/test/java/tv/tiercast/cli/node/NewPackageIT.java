package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.lab.fleet.Ports;
import tv.tiercast.runtime.Address;

/** A new package removes the last release's files, and restarts nothing. */
class NewPackageIT {
    @Test
    void aRunningControllerStillServesItsPages(@TempDir Path home) throws Exception {
        try (Ports ports = Ports.claim();
                Distribution tiercast = new Distribution(home)) {
            Address api = ports.take();
            tiercast.run(
                    "keys",
                    "create",
                    "keys",
                    "--controller",
                    ports.take() + "," + ports.take().port() + "," + api.port());
            Files.writeString(home.resolve("network.yaml"), "catalog: built-in\nsites: [{site: 0, uplink_mbps: 100}]");
            tiercast.run(
                    "init", "--keys", "keys/controller-0", "--data", "c", "--network", "network.yaml", "--shards", 1);
            String built = Distribution.ROOT.resolve("cli/target/tiercast").toString();
            tiercast.startProgram(List.of("cp", "-r", built, "last")).ends(0);
            tiercast.startProgram(
                            List.of("last/bin/tiercast", "controller", "--keys", "keys/controller-0", "--data", "c"))
                    .says("controller ready");

            tiercast.startProgram(List.of("rm", "-r", "last")).ends(0);

            for (String path : List.of("/", "/console/console.css", "/runbook")) {
                try (InputStream page =
                        URI.create("http://" + api + path).toURL().openStream()) {
                    assertThat(page).isNotEmpty();
                }
            }
        }
    }
}
