package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** No controller answers here, so the nodes run but serve nobody. */
@EnabledOnOs(OS.LINUX)
class SupervisedNodesIT {
    @TempDir
    Path home;

    private final List<ProcessHandle> nodes = new ArrayList<>();

    @AfterEach
    void endNodes() {
        nodes.forEach(ProcessHandle::destroyForcibly);
    }

    @Test
    void aNodeIsRestartedAfterJavaIsUpdatedAndDownStopsThoseThatOutliveUp() throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            Distribution tiercast = cluster.tiercast;
            writeSiteFile(cluster);
            String copy = "mkdir jdk; cp -a \"$0/bin\" \"$0/conf\" \"$0/lib\" jdk";
            tiercast.startProgram(List.of("sh", "-ec", copy, System.getProperty("java.home")))
                    .ends(0);
            Distribution.Command up = tiercast.startProgram(List.of(
                    "env", "JAVA_HOME=" + home.resolve("jdk"), Distribution.LAUNCHER.toString(), "up", "site.yaml"));
            started(up, "Started forwarder");
            ProcessHandle agent = started(up, "Started agent");

            Files.delete(home.resolve("jdk/lib/jspawnhelper"));
            agent.destroyForcibly();
            assertThat(up.says("(?s)has ended.*?(Started|Cannot start) agent").group(1))
                    .isEqualTo("Started");
            started(up, "(?s)has ended.*?Started agent");
            tiercast.start("down", "site").ends(1).says("another 'tiercast up' is using site");

            eventually(() -> assertThat(home.resolve("site/run/forwarder")).isNotEmptyFile());
            eventually(() -> assertThat(commandLine(nodes.get(2))).contains("-Dtiercast.node="));
            up.process().destroyForcibly().waitFor();
            tiercast.run("down", "site").says("(?s)Stopping agent.*Stopping forwarder");
            assertThat(nodes).allMatch(node -> commandLine(node).isEmpty());
        }
    }

    @Test
    void aStopThatComesBeforeUpHasReadItsFileStopsTheNodes() throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            Distribution tiercast = cluster.tiercast;
            writeSiteFile(cluster);
            Distribution.Command first = tiercast.start("up", "site.yaml");
            started(first, "Started forwarder");
            started(first, "Started agent");
            eventually(
                    () -> assertThat(nodes).allMatch(node -> commandLine(node).contains("-Dtiercast.node=")));
            first.process().destroyForcibly().waitFor();

            // Opening the pipe waits for its reader. The reader then waits until its thread for the stop runs, or it
            // has ended.
            tiercast.startProgram(List.of("mkfifo", "pipe.yaml")).ends(0);
            Distribution.Command second = tiercast.start("up", "pipe.yaml");
            String feed =
                    "exec 3>pipe.yaml; kill $0; while kill -0 $0 && ! grep -qx stopping /proc/$0/task/*/comm; do sleep 0.05; done;"
                            + " cat site.yaml >&3";
            tiercast.startProgram(
                    List.of("sh", "-c", feed, String.valueOf(second.process().pid())));

            second.ends(143);
            assertThat(nodes).allMatch(node -> commandLine(node).isEmpty());
        }
    }

    private void writeSiteFile(LocalCluster cluster) throws Exception {
        cluster.tiercast.run("keys", "create", "keys", "--controller", "127.0.0.1:7100");
        cluster.tiercast.run("keys", "enrol", "keys", "forwarder", "forwarder", "--sites", 0);
        cluster.tiercast.run("keys", "enrol", "keys", "agent", "agent", "--sites", 0);
        Files.writeString(
                home.resolve("site.yaml"),
                "{address: 127.0.0.1, folder: site, keys: keys, controllers: '%s', forwarder: {listen: '%s'}, agent: {listen: '%s'}}"
                        .formatted("127.0.0.1:1", cluster.forwarder, cluster.agent));
    }

    private ProcessHandle started(Distribution.Command up, String words) throws Exception {
        ProcessHandle node = ProcessHandle.of(
                        Long.parseLong(up.says(words + " \\(process (\\d+)\\)").group(1)))
                .orElseThrow();
        nodes.add(node);
        return node;
    }

    /** Empty once it has ended, though nobody may have collected it. */
    private static String commandLine(ProcessHandle node) {
        return node.info().commandLine().orElse("");
    }
}
