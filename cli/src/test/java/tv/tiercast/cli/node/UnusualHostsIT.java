package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.Year;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.lab.fleet.Ports;
import tv.tiercast.runtime.Address;

/** One controller and one site, on machines whose names, folders and languages are not the usual ones. */
class UnusualHostsIT {
    @TempDir
    Path home;

    private final Ports ports = Ports.claim();
    private final Address sitePort = ports.take();
    private final Address forwarder = ports.take();
    private Distribution tiercast;

    @BeforeEach
    void create() throws Exception {
        tiercast = new Distribution(home);
        // As others see the controller: nobody listens at its first address.
        Files.writeString(home.resolve("hosts"), "127.0.0.9 c0.example\n127.0.0.1 c0.example localhost\n");
        String addresses = "c0.example:" + ports.take().port() + "," + sitePort.port() + ","
                + ports.take().port();
        tiercast.run("keys", "create", "keys", "--controller", addresses);
        for (String role : List.of("agent", "forwarder", "monitor")) {
            tiercast.run("keys", "enrol", "keys", role, role, "--sites", 0);
        }
        Files.writeString(home.resolve("network.yaml"), "catalog: built-in\nsites: [{site: 0, uplink_mbps: 100}]");
        tiercast.run("init", "--keys", "keys/controller-0", "--data", "c", "--network", "network.yaml", "--shards", 1);
    }

    @AfterEach
    void stop() {
        tiercast.close();
        ports.close();
    }

    @Test
    void aControllerWhoseNameHasDebiansLoopbackAddressIsReachedAtItsOthers() throws Exception {
        Distribution.Command controller = startController("127.0.1.1");
        new Socket(sitePort.host(), sitePort.port()).close(); // as a health check does
        startAgent("-Djava.io.tmpdir=/proc");
        startForwarder();

        awaitOutput(": ok\n", "site", 0);
        assertThat(controller.all()).doesNotContain("No link").doesNotContain("library for Linux");
    }

    @Test
    void everyKindOfNodeIsFoundAtASecondAddressAndRaisesAnAlarmForKeysThatItRefuses() throws Exception {
        startController("127.0.0.1");
        startForwarder();
        startAgent("");
        start("", "monitor", "--keys", "keys/monitor", "--forwarder", forwarder, "--interface", "lo/unshaped")
                .says("monitor ready");
        awaitOutput(": ok\n", "site", 0);

        List<String> nodes = List.of("controller-0", "forwarder", "agent", "monitor");
        for (String node : nodes) {
            Files.writeString(home.resolve("keys").resolve(node).resolve("key.pem"), "");
            awaitOutput("keys/" + node + "/key.pem", "status");
        }
        awaitOutput("refused a file", "cluster", "safe-to-restart", "forwarder", 0);
    }

    @Test
    void underShenandoahANodeTakesNoRealTimePriorityAndInThailandItsDatesAreGregorian() throws Exception {
        assumeTrue(start("-XX:+UseShenandoahGC", "--version").process().waitFor() == 0);
        Distribution.Command agent = startAgent("-XX:+UseShenandoahGC");

        assertThat(agent.says("(?m)^(\\S+?)-.*without real-time priority.*Shenandoah")
                        .group(1))
                .isEqualTo(Year.now(ZoneId.systemDefault()).toString());
    }

    private Distribution.Command startController(String ownAddress) throws Exception {
        Files.writeString(home.resolve("own-hosts"), ownAddress + " c0.example\n127.0.0.1 localhost\n");
        Distribution.Command controller = start(
                "-Djdk.net.hosts.file=own-hosts -Djava.io.tmpdir=/proc -Xmx1g",
                "controller",
                "--keys",
                "keys/controller-0",
                "--data",
                "c");
        controller.says("controller ready");
        return controller;
    }

    private void startForwarder() throws Exception {
        start("", "forwarder", "--keys", "keys/forwarder", "--data", "f", "--listen", forwarder);
    }

    private Distribution.Command startAgent(String javaOptions) throws Exception {
        return start(
                javaOptions,
                "agent",
                "--keys",
                "keys/agent",
                "--controller",
                "c0.example:" + sitePort.port(),
                "--forwarder",
                forwarder,
                "--listen",
                ports.take());
    }

    private void awaitOutput(String wanted, Object... command) throws Exception {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        String output;
        do {
            Distribution.Command run = start("", command);
            run.process().waitFor();
            output = run.all();
        } while (!output.contains(wanted) && Instant.now().isBefore(deadline));
        assertThat(output).contains(wanted);
    }

    /** The JVM's own variable stands for a machine's locale, which need not be installed here. */
    private Distribution.Command start(String javaOptions, Object... arguments) throws Exception {
        List<String> words = new ArrayList<>(List.of(
                "env",
                "TIERCAST_CLUSTER=keys/cluster.json",
                "JAVA_TOOL_OPTIONS=-Duser.language=th -Duser.country=TH",
                "TIERCAST_JAVA_OPTS=-XX:TieredStopAtLevel=1 -Dtiercast.noRehearsals=true -Djdk.net.hosts.file=hosts "
                        + javaOptions,
                Distribution.LAUNCHER.toString()));
        Stream.of(arguments).map(Object::toString).forEach(words::add);
        return tiercast.startProgram(words);
    }
}
