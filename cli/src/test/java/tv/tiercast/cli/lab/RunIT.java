package tv.tiercast.cli.lab;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

class RunIT {
    private static final String EVERY_FAULT = """
            duration_s: 48
            round_trip_ms: 10
            zaps_per_hour: 200
            sites: {count: 4, viewers: 150}
            events:
              - {at_s: 2, do: budget, to_share_of_need: 0.3, for_s: 10}
              - {at_s: 2.005, do: kill, node: leader-of-site-0, disk: empty, for_s: 1}
              - {at_s: 4, do: cut_off, sites: 3, for_s: 5}
              - {at_s: 10, do: kill, node: agent-of-site-0, for_s: 1}
              - {at_s: 16, do: pause, node: leader-of-site-1, for_s: 2}
              - {at_s: 16, do: budget, sites: 1, to_share_of_need: 0.05, by: link, for_s: 5}
              - {at_s: 20, do: isolate, node: leader-of-site-2, one_way: true, for_s: 2}
              - {at_s: 22, do: kill, node: forwarder-of-site-1, disk: old, for_s: 1}
              - {at_s: 25, do: degrade, node: controller-1, fsync_ms: 50, clock_offset_s: 900, for_s: 3}
              - {at_s: 30, do: kill, node: all-controllers, for_s: 0.5}
            """;

    @TempDir
    Path home;

    private Distribution tiercast;

    @BeforeEach
    void open() {
        tiercast = new Distribution(home);
    }

    @AfterEach
    void close() {
        tiercast.close();
    }

    @Test
    void keepsEveryPromiseThroughEveryKindOfFault() throws Exception {
        Files.writeString(home.resolve("faults.yaml"), EVERY_FAULT);

        JsonNode summary =
                tiercast.run("run", "faults.yaml", "--out", "out", "--json").json();

        assertThat(summary.get("violations")).hasSize(7).allMatch(count -> count.asLong() == 0);
        assertThat(summary.get("faults").asInt()).isEqualTo(8);
        assertThat(summary.at("/controller_links/open")).hasSize(3).allMatch(links -> links.asInt() == 8);
        assertThat(summary.at("/time_to_fit_ms/n").asInt()).isGreaterThan(100);
        assertThat(summary.at("/requests/pending").asInt()).isZero();
        assertThat(tiercast.run("check", "out", "--json").json().get("violations"))
                .isEqualTo(summary.get("violations"));
    }

    @Test
    void theDemoCanBeExploredAndLeavesNoProcessBehind() throws Exception {
        Distribution.Command demo = tiercast.start("demo", "--keep");
        demo.says("keeps running");
        Distribution.Command viewer = tiercast.start("watch");
        viewer.says("kbit/s");
        String pid = demo.says("kill -9 (\\d+) +# controller-0").group(1);
        ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly();
        demo.says("controller-0 is down");

        tiercast.run("budget", 0, 1);

        viewer.says("(?i)budget|priority");
        JsonNode site = tiercast.run("site", 0, "--json").json();
        assertThat(site.findValue("committed_kbps").asLong()).isBetween(1L, 1000L);
        demo.says("controller-0 starts again");
        List<ProcessHandle> children = demo.process().descendants().toList();
        assertThat(children).hasSizeGreaterThanOrEqualTo(8);
        demo.process().destroy();
        assertThat(demo.process().waitFor(1, MINUTES)).isTrue();
        for (ProcessHandle child : children) {
            assertThat(child.onExit().get(1, MINUTES).isAlive()).isFalse();
        }
    }

    @Test
    void namesTheLineOfABadScenarioAndSparesAFolderThatIsNotARun() throws Exception {
        Files.writeString(home.resolve("bad.yaml"), "seed: 1\nsights: 3\n");
        Files.writeString(home.resolve("fine.yaml"), "seed: 1\n");

        assertThat(tiercast.start("run", "bad.yaml").ends(2).all()).contains("bad.yaml:2", "sights");
        assertThat(tiercast.start("run", "fine.yaml", "--out", ".").ends(2).all())
                .contains("something other than a run");
        assertThat(home.resolve("fine.yaml")).exists();
    }
}
