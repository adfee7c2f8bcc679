package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.PeriodRequest;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.cli.Browser;
import tv.tiercast.cli.Distribution;

/** Looking back with the commands and the console, against real processes. */
class HistoryIT {
    @Test
    void anOperatorAnswersForACutAfterControllersHaveGoneAndRestarted(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            long parkedMs = parkSiteZeroForAWhile(cluster);
            Distribution tiercast = cluster.tiercast;
            Path readOnly = home.resolve("reader.json");
            Path desk = home.resolve("desk.json");
            tiercast.run("access", "grant", "reader", "--profile", readOnly);
            tiercast.run("access", "grant", "desk", "--viewing-history", "--profile", desk);
            cluster.kill(0);

            tiercast.run("why", 1, "--at", parkedMs, "--cluster", desk)
                    .says("parked on .* without a picture(?s).*budget cut from .* to 0 Mbit/s: declared by operator");
            tiercast.start("why", 1, "--at", parkedMs, "--cluster", readOnly)
                    .ends(1)
                    .says("needs the role operator or viewing_history");
            tiercast.start("why", 1, "--at", "2199-01-01").ends(2).says("has not come yet");
            tiercast.run("report", "--since", "7d", "--cluster", readOnly).says("parked +declared_cut");
            tiercast.run("timeline", 0, "--since", "10m").says("incomplete: .* nothing is recorded");
            assertThat(tiercast.run("channels", "--json").json().findValues("viewers").stream()
                            .mapToInt(JsonNode::asInt)
                            .sum())
                    .isEqualTo(48);
            tiercast.run("channel", 1).says("16 watching");
            tiercast.run("channel", 1, "--disable-tier", 1800, "--for", "1h").says("out of service");
            tiercast.run("channel", 1).says("DISABLED.*\\s+1 +1800");
            tiercast.run("why", 1).says("1,800 .* out of service");
            tiercast.start("channel", 1, "--enable-tier", 1800, "--cluster", readOnly)
                    .ends(1);
            tiercast.start("channel", 1, "--for", "1h").ends(2).says("goes with --disable-tier");
            tiercast.run("channel", 1, "--enable-tier", 1800).says("every tier in service");

            tiercast.start("events", "--with-viewers", "--cluster", readOnly)
                    .ends(1)
                    .says("need the role");
            Distribution.Command following =
                    tiercast.start("events", 0, "--follow", "--cursor", "place", "--cluster", readOnly);
            following.says("its normal budget(?s).*declared by operator.*its normal budget");
            assertThat(following.all()).contains("\"kind\":\"moved\"").doesNotContain("\"viewer\"");
            tiercast.run("events", 0, "--with-viewers", "--csv").says(",moved,1,1,0,1,");
            following.process().destroyForcibly().onExit().join();
            assertThat(tiercast.run("events", 0, "--cursor", "place").all()).doesNotContain("declared by");

            cluster.stop(1, 2);
            Distribution.Command patient = tiercast.start("events", 0, "--follow");
            patient.says("waiting, since no controller could answer");
            cluster.startControllers(0, 1, 2);
            patient.says("declared by operator");
            patient.process().destroyForcibly().onExit().join();
            tiercast.run("why", 1, "--at", parkedMs).says("parked on .* without a picture");
        }
    }

    @Test
    void aRecorderThatHangsOrDiesHoldsUpNoBudgetAndEndsWithItsController(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            Distribution tiercast = cluster.tiercast;
            List<ProcessHandle> first = Stream.of(0, 1, 2)
                    .map(id -> cluster.recorderOf(id).orElseThrow())
                    .toList();
            for (ProcessHandle recorder : first) {
                assertThat(nicenessOf(recorder))
                        .isGreaterThan(nicenessOf(recorder.parent().orElseThrow()));
                tiercast.startProgram(List.of("sh", "-c", "kill -STOP " + recorder.pid()))
                        .ends(0);
            }
            tiercast.run("budget", 0, 5);
            LocalCluster.eventually(() -> assertThat(cluster.call(
                                    Endpoints.SITE,
                                    SiteRequest.newBuilder().setSite("0").build())
                            .getSummary()
                            .getBudgetKbps())
                    .isEqualTo(5000));

            first.forEach(ProcessHandle::destroyForcibly);
            LocalCluster.eventually(
                    () -> assertThat(cluster.call(HistoryEndpoints.REPORT, PeriodRequest.getDefaultInstance())
                                    .getTotal()
                                    .getSeconds())
                            .isGreaterThan(12));
            tiercast.run("budget", 0, "--withdraw");
            LocalCluster.eventually(() -> assertThat(cluster.call(
                            HistoryEndpoints.TIMELINE,
                            PeriodRequest.newBuilder().setSites("0").build()))
                    .asString()
                    .contains("from_kbps: 5000"));

            Path state = Path.of("/proc/" + cluster.recorderOf(0).orElseThrow().pid(), "stat");
            cluster.kill(0);
            LocalCluster.eventually(() -> assertThat(fieldsOf(state))
                    .matches(fields -> fields.isEmpty() || fields.get(0).equals("Z")));
        }
    }

    private static int nicenessOf(ProcessHandle process) {
        return Integer.parseInt(
                fieldsOf(Path.of("/proc/" + process.pid(), "stat")).get(16));
    }

    /** Those that follow the name; none if the process is gone. */
    private static List<String> fieldsOf(Path stat) {
        try {
            return List.of(Files.readString(stat).replaceFirst(".*\\) ", "").split(" "));
        } catch (IOException gone) {
            return List.of();
        }
    }

    @Test
    @Tag("browser")
    void theConsoleLeadsFromTheReportToASiteAChannelAndAViewer(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home);
                Browser browser = new Browser()) {
            long parkedMs = parkSiteZeroForAWhile(cluster);
            browser.open(cluster.profile().consoleUrl(0));
            browser.shows("#cluster-state", "Serving");
            browser.click("nav a[href='#/report']");
            browser.shows("main", "parked\\s+declared cut");
            browser.shows("#gaps", "nothing is recorded");
            browser.script(
                    "URL.createObjectURL = blob => (blob.text().then(text => document.querySelector('h1').textContent = text), 'data:,')");
            browser.click("#csv");
            browser.shows("h1", "^name,region,");

            browser.click("main a[href*='timeline']");
            browser.shows("main", "Timeline of site 0(?s).*declared by operator");
            browser.find(".chart .line.parking");
            assertThat(browser.find(".chart").getSize().getHeight())
                    .as("at its first draw")
                    .isBetween(190, 210);
            browser.click("summary");
            browser.shows("details[open]", "Lowest budget(?s).*\\d\\d:\\d\\d\\s+0 kbit/s");
            cluster.tiercast.run("channel", 1, "--disable-tier", 1800);
            browser.find("#period [name=region]").sendKeys("nowhere\n");
            browser.shows("#trouble", "sites or a region, not both");

            browser.setWidth(390);
            browser.click("nav a[href='#/channels']");
            browser.click("main a[href^='#/channel/1?']");
            browser.shows(".tiles", "(?i)Viewers\\s+16");
            browser.shows("main", "Disabled(?s).*tier disable");
            assertThat(browser.script("return document.documentElement.scrollWidth <= innerWidth"))
                    .isEqualTo(true);

            browser.find("#find-viewer input").sendKeys("1\n");
            browser.find("#earlier");
            browser.script("location.hash = arguments[0]", "#/viewer/1/at/" + parkedMs);
            browser.shows("#why", "parked on .* without a picture");
            browser.shows("tr.current", "parked");
            browser.shows("#why", "budget was then 0 Mbit/s: declared by operator");
            browser.click("tr.current a");
            browser.click("#earlier button");
            browser.shows("#why", "parked on .* without a picture");
            assertThat(browser.find("#earlier input").getDomAttribute("step")).isEqualTo("1");
        }
    }

    /** Returns a time at which its viewers were parked. */
    private static long parkSiteZeroForAWhile(LocalCluster cluster) throws Exception {
        cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
        try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
            crowd.gather();
            cluster.tiercast.run("budget", 0, 0);
            LocalCluster.eventually(
                    () -> assertThat(cluster.call(HistoryEndpoints.REPORT, PeriodRequest.getDefaultInstance())
                                    .getTotal()
                                    .getParkedS())
                            .isGreaterThan(24));
            long parkedMs = System.currentTimeMillis();
            cluster.tiercast.run("budget", 0, "--withdraw");
            return parkedMs;
        }
    }
}
