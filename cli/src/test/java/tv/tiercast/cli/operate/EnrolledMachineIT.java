package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.enrol.MachineKeys;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.cli.Distribution;
import tv.tiercast.replication.Member;

@EnabledOnOs(OS.LINUX)
class EnrolledMachineIT {
    @TempDir
    Path home;

    @Test
    void itFollowsNewControllersAtOnceAndStartsWhileNoneAnswers() throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            Distribution tiercast = cluster.tiercast;
            cluster.startCentre(LocalCluster.EXAMPLE.resolve("network.yaml"));
            writeFileWithNewToken(cluster);
            Distribution.Command up = tiercast.start("up", "site.yaml");
            up.says("site ready");
            cluster.awaitStatus(status -> status.getTotals().getSitesConnected() == 1);
            writeFileWithNewToken(cluster);

            String addresses = cluster.freeAddresses();
            Member added = MemberAddresses.parse(3, addresses);
            tiercast.run("cluster", "add", addresses, "--keys", cluster.keys);
            MachineKeys keys = MachineKeys.open(home.resolve("site/keys"));
            eventually(() -> assertThat(keys.sitePorts()).contains(added.siteAddress()));
            cluster.kill(0, 1, 2);
            tiercast.start("keys", "refresh", "site/keys")
                    .ends(1)
                    .says(added.apiAddress().toString());

            long agent =
                    Long.parseLong(up.says("Started agent \\(process (\\d+)\\)").group(1));
            ProcessHandle.of(agent).orElseThrow().destroyForcibly();
            String next =
                    up.says("(?s)has ended.*Started agent \\(process (\\d+)\\)").group(1);
            eventually(() -> assertThat(Path.of("/proc", next, "cmdline"))
                    .content()
                    .contains(added.siteAddress().toString()));

            up.process().destroy();
            up.process().waitFor();
            Distribution.Command cutOff = tiercast.start("up", "site.yaml");
            cutOff.says("site ready");
            assertThat(cutOff.all()).as("it has not yet given its token up").doesNotContain("Keeping the present keys");
        }
    }

    private void writeFileWithNewToken(LocalCluster cluster) throws Exception {
        String token = cluster.tiercast
                .run("enrolment", "tokens", 0)
                .says("0,main,(.*)")
                .group(1);
        Files.writeString(
                home.resolve("site.yaml"),
                "{address: 127.0.0.1, folder: site, token: %s, forwarder: {listen: '%s'}, agent: {listen: '%s'}}"
                        .formatted(token, cluster.forwarder, cluster.agent));
    }
}
