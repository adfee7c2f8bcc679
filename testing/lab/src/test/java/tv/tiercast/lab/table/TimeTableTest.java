package tv.tiercast.lab.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.MachineLog;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.summary.Waits;
import tv.tiercast.lab.table.wire.PartTimes;

/** Ten site machines of four cores. The host starves s7 during the burst, and s3 has most of a storm's viewers. */
class TimeTableTest {
    private static final Scenario SCENARIO = Scenario.parse("""
            name: made
            duration_s: 10
            sites: {count: 10, viewers: 5}
            events:
              - {at_s: 2, do: budget, sites: all, to_share_of_need: 0.5, by: link, for_s: 4}
              - {at_s: 4, do: tune, sites: all, share: 0.5, over_s: 2}
            """);

    private final TimeTable table = made();
    private final JsonNode json = table.toJson();

    @Test
    void requestsStandBesideTheLimitOfTheirOwnSeconds() {
        assertThat(json.path("requests").findValuesAsText("when"))
                .containsExactly("all", "calm", "shortage", "shortage, burst", "on unstarved machines");
        assertMs("/requests/1/limit_ms/p50", 12);
        assertMs("/requests/1/whole_ms/p99", 20);
        assertMs("/requests/3/limit_ms/p50", 18);
        assertMs("/requests/3/whole_ms/p50", 40);
        assertMs("/seconds/4/whole_ms/p99", 900);
    }

    @Test
    void theSlowestAreGivenWithAndWithoutAStarvedMachine() {
        assertMs("/requests/0/whole_ms/p99", 900);
        assertMs("/requests/4/whole_ms/p99", 40);
    }

    @Test
    void aLinksCutStandsBesideASyncAtItsSite() {
        assertMs("/cuts/0/limit_ms/p50", 0.5);
        assertMs("/cuts/0/whole_ms/p99", 90);
    }

    @Test
    void eachPhaseSaysWhyItsLastMachineWasLast() {
        assertThat(json.path("phases").findValuesAsText("name"))
                .containsExactly("first audience", "links' cut at 2 s", "burst at 4 s");
        assertMs("/phases/0/half_ms", 5_000);
        assertMs("/phases/0/most_ms", 9_000);
        assertMs("/phases/0/last_ms", 10_000);
        assertThat(json.at("/phases/0/last_because/s9").asText()).isEqualTo("was 50% idle");
        assertThat(table.toText())
                .containsPattern("cut at 2 s +10.0 +10.0 +90.0  s3 had 4.0 times the usual work")
                .containsPattern("burst at 4 s +2,040 +2,040 +2,900  s7 lost 33% to its host");
    }

    @Test
    void machinesShowWhatTheirCoresDidAndWhatWasStolen() {
        assertThat(table.toText())
                .containsPattern("site: shortage, burst +1.50 +0.50 +0.00 +1.80 +0.20 \\(2.00\\)  agent/lane 1.25");
    }

    private void assertMs(String pointer, double expected) {
        assertThat(json.requiredAt(pointer).asDouble()).isCloseTo(expected, withinPercentage(1));
    }

    private static TimeTable made() {
        List<MachineLog> logs = new ArrayList<>();
        List<PartTimes> parts = new ArrayList<>();
        for (int machine = 0; machine < 10; machine++) {
            MachineLog.Builder log =
                    MachineLog.newBuilder().setName("s" + machine).addProcesses("viewers-" + machine);
            PartTimes.Builder part = PartTimes.newBuilder()
                    .setPart(History.fileOfPart("viewers-" + machine + "-0"))
                    .setFirstWelcomeUs(-11_000_000)
                    .setAllJoinedUs(-10_000_000 + machine * 1_000_000L);
            for (int second = -11; second < 10; second++) {
                addSecond(log, part, second, machine == 7);
            }
            long fittedUs = machine == 3 ? 90_000 : 10_000;
            part.addStormsBuilder()
                    .setDueUs(2_000_000)
                    .setByLink(true)
                    .setFittedAfterUs(fittedUs)
                    .setTimeToFit(waits(fittedUs, machine == 3 ? 400 : 100));
            logs.add(log.build());
            parts.add(part.build());
        }
        return new TimeTable(SCENARIO.events(), SCENARIO.durationS(), logs, parts);
    }

    private static void addSecond(MachineLog.Builder log, PartTimes.Builder part, int second, boolean unlucky) {
        boolean burst = second == 4 || second == 5;
        boolean starved = burst && unlucky;
        log.addSecondsBuilder()
                .setSecond(second)
                .setComputing(1.5f)
                .setKernel(0.5f)
                .setIdle(starved ? 0 : 2)
                .setStolen(starved ? 2 : 0)
                .putThreads(
                        "agent/lane",
                        MachineLog.Threads.newBuilder().setRunning(1.25f).build());
        if (second >= 0) {
            long waitUs = starved ? 900_000 : burst ? 40_000 : 20_000;
            log.addStoresBuilder().setSecond(second).setTookUs(burst ? 18_000 : 12_000);
            log.addSyncsBuilder().setSecond(second).setTookUs(500);
            part.addRequestsBuilder()
                    .setSecond(second)
                    .setWhole(waits(waitUs, 10))
                    .setLastAnswerUs((second + 1) * 1_000_000L + waitUs);
        }
    }

    private static ByteString waits(long us, int count) {
        Waits waits = new Waits();
        waits.record(us, count);
        return waits.encode();
    }
}
