package tv.tiercast.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.lab.population.Population;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

class ScenarioTest {
    @Test
    void anEmptyFileMeansTheDocumentedDefaults() {
        assertThat(Scenario.parse("")).isEqualTo(Scenario.parse("""
                name: evening-storm
                seed: 1
                duration_s: 60
                controllers: 3
                round_trip_ms: 0
                sites: {count: 60, viewers: 667, spread: 0.4, uplink_mbps: [2000, 10000]}
                channels: {count: 400, zipf: 1.0}
                devices: {phone: 0.35, tablet: 0.15, tv: 0.5}
                priorities: {critical: 0.02, premium: 0.18, standard: 0.6, basic: 0.2}
                links: {phone: wifi, tablet: cellular, tv: fiber}
                zaps_per_hour: 20
                turnover_per_hour: 1
                reports: {lost: 0.01, duplicated: 0.01, late: 0.02, late_max_s: 12}
                messages_lost: 0.002
                """));
    }

    @Test
    void aMixReplacesTheDefaultOneAndIsScaled() {
        assertThat(Scenario.parse("devices: {tv: 3, phone: 1}").devices()).isEqualTo(Map.of("tv", 0.75, "phone", 0.25));
    }

    @Test
    void readsEveryKindOfEvent() {
        Scenario scenario = Scenario.parse("""
                sites: {count: 9}
                events:
                  - {at_s: 1, do: budget, sites: [1, 3-4], to_mbps: 5, by: link}
                  - {at_s: 1, do: last_mile, sites: 2, devices: phone, scale: 0.5}
                  - {at_s: 1, do: tune, share: 0.2, channel: any, over_s: 3}
                  - {at_s: 1, do: arrive, share: 2, priority: basic, channel: 7}
                  - {at_s: 1, do: depart, share: 0.5}
                  - {at_s: 1, do: delay_reports, devices: phone, by_s: 6}
                  - {at_s: 1, do: kill, node: controller-2, disk: old}
                  - {at_s: 1, do: pause, node: all-controllers}
                  - {at_s: 1, do: isolate, node: leader-of-site-8, from: sites, one_way: true}
                  - {at_s: 1, do: cut_off, sites: all}
                  - {at_s: 1, do: degrade, node: agent-of-site-0, clock_offset_s: -30, clock_rate_ppm: -500, cpu_share: 0.5}
                """);
        SiteSet all = SiteSet.parse("0-8");

        assertThat(scenario.events())
                .extracting(Event::action)
                .containsExactly(
                        new Action.Budget(
                                SiteSet.parse("1,3,4"), 5, Action.Budget.Unit.MBPS, Action.Budget.By.LINK, ""),
                        new Action.LastMile(SiteSet.parse("2"), List.of("phone"), 0.5, 0),
                        new Action.Tune(all, 0.2, Action.ANY_CHANNEL, 3),
                        new Action.Flow(all, Action.Flow.Way.ARRIVE, 2, 0, Priority.BASIC, 7),
                        new Action.Flow(all, Action.Flow.Way.DEPART, 0.5, 0, null, Action.ANY_CHANNEL),
                        new Action.DelayReports(all, List.of("phone"), 6),
                        new Action.Kill(NodeName.parse("controller-2"), Action.Kill.Disk.OLD, false),
                        new Action.Pause(NodeName.ALL_CONTROLLERS, false),
                        new Action.Isolate(
                                new NodeName(NodeName.Kind.LEADER_OF_SITE, 8), Action.Isolate.From.SITES, true, false),
                        new Action.CutOff(all),
                        new Action.Degrade(NodeName.parse("agent-of-site-0"), 0, 0, 0, -30, -500, false, 0.5));
    }

    @Test
    void repeatsAreExpandedSortedAndEndWithTheRun() {
        Scenario scenario = Scenario.parse("""
                events:
                  - {at_s: 10, do: cut_off, for_s: 2, every_s: 20, times: 5}
                  - {at_s: 15, do: pause, node: controller-0}
                """);

        assertThat(scenario.events()).extracting(Event::atS).containsExactly(10.0, 15.0, 30.0, 50.0);
        assertThat(scenario.events()).extracting(Event::untilS).containsExactly(12.0, Event.FOREVER, 32.0, 52.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            all         | 30   | 0-29
            all         | 6000 | 0-5999
            60-119      | 600  | 12-23
            60-119      | 6000 | 120-239
            60-119      | 10   | 0
            0-2999/2    | 181  | 0-180/2
            5-2999/10   | 600  | 5-595/10
            5-2999/10   | 3    | 0
            1500        | 6000 | 3000
            0-299,2999  | 100  | 0-9,99
            7-2001/3,2500,2501 | 3000 | 7-1999/3,2500,2501
            """)
    void anEventKeepsItsShareOfAnotherFleet(String written, int count, String scaled) {
        Scenario scenario =
                Scenario.parse("{sites: {count: 3000}, events: [{at_s: 1, do: cut_off, sites: '" + written + "'}]}");

        assertThat(scenario.withSites(count).events())
                .extracting(Event::action)
                .containsExactly(new Action.CutOff(SiteSet.parse(scaled)));
    }

    @Test
    void aFaultStaysInItsStormInAnotherFleet() {
        Scenario scenario = Scenario.parse("""
                sites: {count: 100}
                events:
                  - {at_s: 1, do: cut_off, sites: 50-69}
                  - {at_s: 2, do: pause, node: agent-of-site-50}
                  - {at_s: 3, do: pause, node: controller-2}
                """);

        assertThat(scenario.withSites(10).events())
                .extracting(Event::action)
                .containsExactly(
                        new Action.CutOff(SiteSet.parse("5-6")),
                        new Action.Pause(NodeName.parse("agent-of-site-5"), false),
                        new Action.Pause(NodeName.parse("controller-2"), false));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            durration_s: 5                                          | unknown key 'durration_s'
            sites: {count: 0}                                       | 'count' must be a whole number from 1
            sites: {uplink_mbps: [9, 3]}                            | [lowest, highest]
            devices: {toaster: 1}                                   | unknown key 'toaster'
            priorities: {basic: 0}                                  | at least one share
            links: {tv: fibre-optic}                                | no trace files at fibre-optic
            events: [{at_s: 1, do: explode}]                        | 'do' must be one of budget
            events: [{do: cut_off}]                                 | 'at_s' is missing
            events: [{at_s: 1, do: budget}]                         | either 'to_mbps' or 'to_share_of_need'
            events: [{at_s: 1, do: cut_off, node: controller-0}]    | unknown key 'node'
            events: [{at_s: 1, do: cut_off, sites: 9-3}]            | must rise
            events: [{at_s: 1, do: cut_off, times: 3}]              | go together
            events: [{at_s: 1, do: kill, node: controller-3}]       | numbered from 0 to 2
            events: [{at_s: 1, do: kill, node: leader}]             | 'leader' is not a node
            events: [{at_s: 1, do: isolate, node: agent-of-site-0}] | only a controller
            events: [{at_s: 1, do: tune, channel: 401}]             | there is no channel 401
            network: absent.yaml                                    | there is no file absent.yaml
            """)
    void mistakesAreNamedWithTheirLine(String secondLine, String message) {
        assertThatThrownBy(() -> Scenario.parse("name: x\n" + secondLine))
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith("scenario:2: ")
                .hasMessageContaining(message);
    }

    @Test
    void aNetworkFileGivesChannelsAndDevices(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("net.yaml"), """
                sites: [{site: 0, name: depot, uplink_mbps: 100}]
                devices: [{name: kiosk, distance_heights: 2, screen_lines: 720}]
                channels: [{number: 7, name: news, tiers: [{kbps: 900, height: 720, fps: 25, codec: h264}]}]
                """);
        Path file = Files.writeString(folder.resolve("s.yaml"), "network: net.yaml\ndevices: {kiosk: 1}");

        assertThat(new Population(Scenario.load(file)).needKbps(0)).isEqualTo(900);
        Files.writeString(file, "network: net.yaml");
        assertThatThrownBy(() -> Scenario.load(file)).hasMessageContaining("s.yaml:1: give 'devices' too");
    }

    @Test
    void everyShippedScenarioLoads() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("..", "..", "scenarios"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".yaml")).map(Scenario::load))
                    .isNotEmpty();
        }
    }
}
