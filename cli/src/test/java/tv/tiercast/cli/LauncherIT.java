package tv.tiercast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.Release;

class LauncherIT {
    private static final String FROM_ARCHIVE = "tv.tiercast.cli.Main source: shared objects file";

    @TempDir
    Path home;

    @Test
    void nodesStartFromTheArchiveAndWithoutOneThatDoesNotFit() throws Exception {
        assertThat(launch("-Xlog:class+load", "agent", "--version")).doesNotContain(FROM_ARCHIVE);

        launch("", "--make-class-archive");
        assertThat(launch("-Xlog:class+load -Xms64m", "agent", "--version")).contains(FROM_ARCHIVE);
        assertThat(launch("-Xlog:class+load", "agent", "--version")).contains(FROM_ARCHIVE);
        assertThat(launch("-Xlog:class+load", "status", "--version")).contains(FROM_ARCHIVE);
        assertThat(launch("-Xlog:class+load", "controller", "--version")).contains(FROM_ARCHIVE);

        try (Stream<Path> files = Files.walk(home)) {
            for (Path archive :
                    files.filter(file -> file.toString().endsWith(".jsa")).toList()) {
                Files.delete(archive);
                Files.writeString(archive, "of another JDK");
            }
        }
        assertThat(launch("", "agent", "--version")).isEqualTo("tiercast " + Release.VERSION + "\n");
    }

    @Test
    void theArchivesNameFollowsTheJarsAndNotTheirBlocksOrLinks() throws Exception {
        String script = """
                mkdir bin lib; cp "$0" bin; echo 'echo "$3"' >bin/class-archive.sh
                truncate -s 1M lib/a.jar; touch -d @0 lib/a.jar
                bin/tiercast --make-class-archive
                head -c 1M /dev/zero >lib/a.jar; touch -d @0 lib/a.jar; ln lib/a.jar backup
                bin/tiercast --make-class-archive
                echo >>lib/a.jar
                bin/tiercast --make-class-archive
                """;
        try (Distribution shell = new Distribution(home)) {
            List<String> names = shell.startProgram(List.of("sh", "-ec", script, Distribution.LAUNCHER.toString()))
                    .ends(0)
                    .all()
                    .lines()
                    .toList();
            assertThat(names.get(1)).isEqualTo(names.get(0)).isNotEqualTo(names.get(2));
        }
    }

    @Test
    void anOperatorsHeapOrCollectorReplacesTheUsualOne() throws Exception {
        assertThat(launch("-Xlog:gc", "agent", "--version")).contains("Using Serial");
        assertThat(launch("-Xms64m -Xlog:gc", "agent", "--version")).contains("Using The Z Garbage Collector");
        assertThat(launch("-XX:+UseG1GC -Xlog:gc", "agent", "--version")).contains("Using G1");
        assertThat(launch("-XX:-UseG1GC -XX:+UseSerialGC -Xlog:gc", "forwarder", "--version"))
                .contains("Using Serial");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 31})
    void anAgentWithOverThirtySitesTakesTheCollectorThatNeverStopsItForLong(int sites) throws Exception {
        try (Distribution tiercast = new Distribution(home)) {
            tiercast.run("keys", "create", "keys", "--controller=127.0.0.1:1");
            tiercast.run("keys", "enrol", "keys", "agent", "agent", "--sites=1-" + sites);
            Distribution.Command agent = startAgent(tiercast, "-Xlog:gc");

            agent.says("viewers at");
            assertThat(agent.all().contains("Using The Z Garbage Collector")).isEqualTo(sites > 30);
            assertThat(agent.process().info().command().orElseThrow()).endsWith("java");
        }
    }

    @Test
    void aLargeAgentKeepsNoPortOfItsFirstStart() throws Exception {
        int port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        try (Distribution tiercast = new Distribution(home)) {
            tiercast.run("keys", "create", "keys", "--controller=127.0.0.1:1");
            tiercast.run("keys", "enrol", "keys", "agent", "agent", "--sites=1-31");

            startAgent(tiercast, "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:" + port)
                    .says("viewers at");
        }
    }

    private static Distribution.Command startAgent(Distribution tiercast, String option) throws Exception {
        return tiercast.startProgram(List.of(
                "env",
                "TIERCAST_JAVA_OPTS=-Xmx200m -Dtiercast.noRehearsals=true " + option,
                Distribution.LAUNCHER.toString(),
                "agent",
                "--keys=keys/agent",
                "--controller=127.0.0.1:2",
                "--forwarder=127.0.0.1:3",
                "--listen=127.0.0.1:0"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"controller", "agent", "forwarder"})
    void aNodesHeapFollowsItsContainerAndItsOperator(String node) throws Exception {
        assertThat(heapLimitMib("TIERCAST_JAVA_OPTS=-XX:MaxRAM=64g", node))
                .isEqualTo(node.equals("controller") ? 24_576 : 4_096);
        assertThat(heapLimitMib("TIERCAST_JAVA_OPTS=-XX:MaxRAM=512m", node)).isLessThan(400);
        assertThat(heapLimitMib("TIERCAST_JAVA_OPTS=-Xmx1g", node)).isEqualTo(1_024);
        assertThat(heapLimitMib("JAVA_TOOL_OPTIONS=-XX:MaxRAM=16g -XX:MaxRAMPercentage=50 -XX:+UseG1GC", node))
                .isEqualTo(8_192);
    }

    private long heapLimitMib(String setting, String node) throws Exception {
        try (Distribution tiercast = new Distribution(home)) {
            List<String> words = List.of(
                    "env",
                    setting,
                    "JDK_JAVA_OPTIONS=-XX:+PrintFlagsFinal",
                    Distribution.LAUNCHER.toString(),
                    node,
                    "--version");
            return Long.parseLong(tiercast.startProgram(words)
                            .ends(0)
                            .says(" MaxHeapSize += (\\d+)")
                            .group(1))
                    >> 20;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void argumentsKeepTheirLettersWhereNoLocaleIsSetOrInstalled(String setting) throws Exception {
        String asFromCron = "unset LANG LC_ALL LC_CTYPE; exec env " + setting + " \"$0\" \"$(printf 'S\\303\\274d')\"";
        try (Distribution tiercast = new Distribution(home)) {
            assertThat(tiercast.startProgram(List.of("sh", "-c", asFromCron, Distribution.LAUNCHER.toString()))
                            .ends(2)
                            .all())
                    .contains("S\u00FCd");
        }
    }

    private String launch(String javaOptions, String... arguments) throws Exception {
        List<String> words = new ArrayList<>(List.of(
                "env",
                "XDG_CACHE_HOME=" + home.resolve("cache"),
                "TIERCAST_JAVA_OPTS=" + javaOptions,
                Distribution.ROOT.resolve("cli/target/tiercast/bin/tiercast").toString()));
        words.addAll(List.of(arguments));
        try (Distribution tiercast = new Distribution(home)) {
            return tiercast.startProgram(words).ends(0).all();
        }
    }
}
