package tv.tiercast.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.lab.fleet.Ports;

/** Two loopback addresses stand for two machines. */
@EnabledOnOs(OS.LINUX)
class AcrossMachinesIT {
    private static final String CONTROLLERS = "127.0.0.2";
    private static final String SITES = "127.0.0.3";

    @Test
    void eachMachinePlaysItsShareAndTheRunnerChecksTheWhole(@TempDir Path home) throws Exception {
        Files.writeString(home.resolve("storm.yaml"), """
                duration_s: 10
                zaps_per_hour: 200
                sites: {count: 3, viewers: 150}
                events:
                  - {at_s: 3, do: budget, to_share_of_need: 0.3}
                  - {at_s: 3.005, do: pause, node: controller-0, for_s: 1}
                  - {at_s: 7, do: pause, node: all-controllers, for_s: 1}
                  - {at_s: 4.5, do: kill, silent: true, node: agent-of-site-0, for_s: 0.5}
                  - {at_s: 9, do: pause, node: agent-of-site-0, for_s: 0.9}
                """);
        try (Ports ports = Ports.claim();
                Distribution tiercast = new Distribution(home)) {
            int port = ports.take().port() + 3; // the three below it serve the probes
            tiercast.run(
                    "keys",
                    "create",
                    "keys",
                    "--controller=" + CONTROLLERS + ":" + (port + 1),
                    "--controller=" + CONTROLLERS + ":" + (port + 4),
                    "--controller=" + CONTROLLERS + ":" + (port + 7));
            start(tiercast, CONTROLLERS, port).says("Running");

            JsonNode summary = start(tiercast, SITES, port).ends(0).json();

            assertThat(summary.get("faults").asInt()).isEqualTo(4);
            assertThat(summary.at("/controller_links/open")).hasSize(3).allMatch(links -> links.asInt() == 6);
            assertThat(summary.at("/failovers/agent_takeovers").asInt()).isGreaterThanOrEqualTo(3);
            assertThat(summary.at("/time_to_fit_ms/n").asInt()).isGreaterThan(100);
            assertThat(summary.at("/busiest_cores/controller").asDouble()).isPositive();
            assertThat(summary.at("/tune_agent_lost_ms/n").asInt()).isPositive();
            assertThat(summary.get("violations")).allMatch(count -> count.asLong() == 0);
            JsonNode times = summary.get("where_the_time_goes");
            assertThat(times.at("/requests/0/limit_ms/n").asInt()).isPositive();
            assertThat(times.at("/requests/0/until_delivered_ms/n")).isEqualTo(summary.at("/tune_ms/n"));
            assertThat(times.at("/phases/1/last_because").has(SITES)).isTrue();
            assertThat(times.get("machines").findValuesAsText("kind")).contains("controller", "site");
            assertThat(times.at("/machines/0/threads").isEmpty()).isFalse();
        }
    }

    private static Distribution.Command start(Distribution tiercast, String self, int port) throws Exception {
        return tiercast.start(
                "run",
                "storm.yaml",
                "--json",
                "--as=" + self,
                "--out=" + self,
                "--keys=keys",
                "--port=" + port,
                "--runner=" + SITES,
                "--controller-hosts=" + String.join(",", CONTROLLERS, CONTROLLERS, CONTROLLERS),
                "--site-hosts=" + SITES);
    }
}
