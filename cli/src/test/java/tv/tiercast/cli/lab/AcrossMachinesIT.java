package tv.tiercast.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
            createKeys(tiercast, port);
            start(tiercast, CONTROLLERS, SITES, port).says("Running");

            JsonNode summary = start(tiercast, SITES, SITES, port).ends(0).json();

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

    @Test
    void aSiteHostJudgesItsOwnHistoryAndTheRunnerAddsItUp(@TempDir Path home) throws Exception {
        Files.writeString(home.resolve("storm.yaml"), """
                duration_s: 4
                zaps_per_hour: 200
                sites: {count: 2, viewers: 100}
                events: [{at_s: 1, do: budget, to_share_of_need: 0.3}]
                """);
        try (Ports ports = Ports.claim();
                Distribution tiercast = new Distribution(home)) {
            int port = ports.take().port() + 3;
            createKeys(tiercast, port);
            Distribution.Command host = start(tiercast, SITES, CONTROLLERS, port);

            JsonNode summary =
                    start(tiercast, CONTROLLERS, CONTROLLERS, port).ends(0).json();
            host.ends(0);

            assertThat(summary.at("/time_to_fit_ms/n").asInt()).isPositive();
            assertThat(summary.at("/where_the_time_goes/phases/1/last_because").has(SITES))
                    .isTrue();
            ObjectNode addedUp =
                    (ObjectNode) tiercast.run("check", CONTROLLERS, "--json").json();
            assertThat(addedUp.at("/traffic/ledgers_compared").asInt()).isEqualTo(2);
            assertThat(addedUp.get("parts_judged_elsewhere").asInt()).isEqualTo(1);
            String part = "history/part-viewers-0-0.history";
            Files.copy(
                    home.resolve(SITES).resolve(part), home.resolve(CONTROLLERS).resolve(part));
            assertThat(tiercast.run("check", CONTROLLERS, "--json").json())
                    .isEqualTo(addedUp.put("parts_judged_elsewhere", 0));
        }
    }

    private static void createKeys(Distribution tiercast, int port) throws Exception {
        tiercast.run(
                "keys",
                "create",
                "keys",
                "--controller=" + CONTROLLERS + ":" + (port + 1),
                "--controller=" + CONTROLLERS + ":" + (port + 4),
                "--controller=" + CONTROLLERS + ":" + (port + 7));
    }

    private static Distribution.Command start(Distribution tiercast, String self, String runner, int port)
            throws Exception {
        return tiercast.start(
                "run",
                "storm.yaml",
                "--json",
                "--as=" + self,
                "--out=" + self,
                "--keys=keys",
                "--port=" + port,
                "--runner=" + runner,
                "--controller-hosts=" + String.join(",", CONTROLLERS, CONTROLLERS, CONTROLLERS),
                "--site-hosts=" + SITES);
    }
}
