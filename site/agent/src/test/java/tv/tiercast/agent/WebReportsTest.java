package tv.tiercast.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.real.WebSettings;
import tv.tiercast.testing.OpenBug;

/** Which of a web player's reports count, and how old they are taken to be. */
class WebReportsTest extends WebPlayerRig {
    @Test
    void cmcdThroughputReachesTheControllersByQueryHeaderOrEvent() {
        settled("/v1/tune", TUNE);
        assertThat(call("/v1/cmcd/seg1.m4s?CMCD=mtp%3D50000%2Cot%3Dv", null).status())
                .isEqualTo(200);
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(1)));
        ticket = site.ticket(2);
        settled("/v1/tune", TUNE);
        send("/v1/cmcd", null, "CMCD-Request", "bl=21300,mtp=50000", "CMCD-Object", "ot=av")
                .join();
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(2)));
        ticket = site.ticket(3);
        settled("/v1/tune", TUNE);
        assertThat(call("/v1/cmcd?sent=1799147359500", "e=t,mtp=(50000;v),sta=p,ts=1799147359414,v=2\n")
                        .status())
                .isEqualTo(200);
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(3)));
    }

    @Test
    void aPlayerIsToldWhenItsCmcdMeasuresNothing() {
        settled("/v1/tune", TUNE);
        Map.of(
                        "e=t,sta=p,v=2",
                        "no 'mtp'",
                        "e=t,mtp=(900),sta=p,ts=" + (System.currentTimeMillis() - 60_000),
                        "ms ago",
                        "e=t,mtp=(500),sta=s",
                        "starting")
                .forEach((event, why) -> {
                    Reply reply = call("/v1/cmcd", event);
                    assertThat(reply.status()).isEqualTo(200);
                    assertThat(reply.body().path("unmeasured").asText()).contains(why);
                });
    }

    @Test
    void cmcdEventsAreDatedByTheControllersClocks() {
        settled("/v1/tune", TUNE);
        site.script(cluster -> cluster.clockAheadMs = 60_000);
        site.await(cluster -> site.newestAgent().wallMs() > System.currentTimeMillis() + 50_000);

        Reply reply = call("/v1/cmcd", "e=t,mtp=(50000),sta=p,ts=" + System.currentTimeMillis());
        assertThat(reply.body().path("unmeasured").asText()).contains("ms ago");
    }

    @Test
    void aBatchOfEventsIsTakenAndALargerBodyIsRefusedInWords() {
        String event = "e=rr,mtp=(50000),sta=p,url=\"" + "x".repeat(600) + "\"\n";
        assertThat(call("/v1/cmcd", event.repeat(100)).status()).isEqualTo(200);
        expect(413, "65536", call("/v1/cmcd", event.repeat(1000)));
        expect(413, "4096", call("/v1/report", " ".repeat(5000)));
    }

    @Test
    void aRedirectPassesOnHowLongAnUndatedReportMayHaveWaited() throws Exception {
        settled("/v1/tune", TUNE);
        Address next = site.startAgent(WebSettings.PLAIN);
        awaitReply("/v1/assignment", reply -> reply.status() == 307);
        String location;
        try (Socket player = postSlowly("/v1/report", "{'bandwidth_kbps': 9000}", 4_100)) {
            location = new String(readThroughJson(player), UTF_8).replaceFirst("(?is).*location: (\\S+).*", "$1");
        }
        origin = "http://" + next;

        assertThat(call("/v1/report?" + URI.create(location).getRawQuery(), "{'bandwidth_kbps': 9000}")
                        .body()
                        .path("unmeasured")
                        .asText())
                .containsPattern("may be [0-9]{4,} ms old");
        expect(400, "waited_ms", call("/v1/report?waited_ms=-1", "{}"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"/v1/report | {\"bandwidth_kbps\": 9000}", "/v1/cmcd | mtp=9000,br=3000,bl=20000"})
    void thePauseBetweenTwoRedirectedReportsIsNotTakenForAWait(String path, String report) throws Exception {
        settled("/v1/tune", TUNE);
        Address next = site.startAgent(WebSettings.PLAIN);
        awaitReply("/v1/assignment", reply -> reply.status() == 307);
        call(path, report);
        Thread.sleep(4_100);
        URI onwards = URI.create(call(path, report).location());
        origin = "http://" + next;
        Reply reply = call(path + "?" + onwards.getRawQuery(), report);

        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.body().get("unmeasured")).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 50_000})
    void anUndatedReportThatMayHaveWaitedAtAProxyDoesNotCount(int kbps) {
        settled("/v1/tune", TUNE);
        for (String header : List.of("Tiercast-Proxy", "Forwarded", "X-Forwarded-For", "Via")) {
            assertThat(send("/v1/report", "{'bandwidth_kbps': " + kbps + "}", header, "edge")
                            .join()
                            .body()
                            .path("unmeasured")
                            .asText())
                    .contains("of any age");
        }

        settled("/v1/tune", "{'channel': 6, 'device': 'tv'}");

        site.script(cluster -> assertThat(cluster.settled.get(1).getLink()).isEqualTo(LinkState.NONE));
    }

    /** Nothing in the call tells this one from a prompt player's. */
    @Test
    void norDoesOneFromAProxyThatAddsNoHeader() {
        settled("/v1/tune", TUNE);
        String remark = call("/v1/report", "{'bandwidth_kbps': 50000}")
                .body()
                .path("unmeasured")
                .asText();

        OpenBug.breaks(
                "An undated report that has waited where no agent can see it may move its viewer.",
                () -> assertThat(remark).contains("of any age"));
    }

    @Test
    void anUndatedReportThatIsKnownToHaveWaitedLowersNobody() throws InterruptedException {
        settled("/v1/tune", TUNE);
        for (int reports = 0; reports < 5; reports++) {
            assertThat(call("/v1/report?waited_ms=8000", "{'bandwidth_kbps': 900}")
                            .status())
                    .isEqualTo(200);
            Thread.sleep(750);
        }
        AtomicInteger link = new AtomicInteger();
        site.script(cluster -> link.set(cluster.measurements.link(1)));

        assertThat(LinkState.isFresh(link.get()) && LinkState.ceilingKbps(link.get()) <= 900)
                .isFalse();
    }

    @Test
    void aDatedReportRaisesThroughAProxy() {
        settled("/v1/tune", TUNE);
        Supplier<String> report = () -> {
            JsonNode answer = call("/v1/assignment", null).body();
            return "{'bandwidth_kbps': 50000, 'clock': " + answer.get("clock") + ", 'measured_ms': "
                    + answer.get("now_ms") + "}";
        };

        assertThat(ceilingAfter(report)).isGreaterThan(JOIN_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "8000, false"})
    void soDoesACmcdCallThatIsDatedInSiteTimeUnlessItHasWaited(long waitedMs, boolean raises) {
        JsonNode answer = settled("/v1/tune", TUNE).body();
        for (int calls = 0; calls < 5; calls++) {
            String date = "?clock=" + answer.get("clock").asText() + "&sent_ms="
                    + (answer.get("now_ms").asLong() - waitedMs);
            send("/v1/cmcd" + date, "mtp=50000", "Via", "1.1 edge").join();
            LockSupport.parkNanos(750_000_000);
            answer = call("/v1/assignment", null).body();
        }

        site.await(cluster -> raises
                == (LinkState.isFresh(cluster.measurements.link(1))
                        && LinkState.ceilingKbps(cluster.measurements.link(1)) > JOIN_KBPS));
        expect(400, "'clock'", call("/v1/cmcd?sent_ms=5", "mtp=50000"));
    }

    /** The second screen's own reports leave room for a higher tier only if it had the line alone. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReportThroughAProxyRaisesAnotherScreenOfItsLineOnlyIfItIsDated(boolean dated) {
        String first = site.ticketOnPort(1, "pon1");
        String second = site.ticketOnPort(2, "pon1");
        ticket = first;
        settled("/v1/tune", "{'channel': 6, 'device': 'tv'}");
        ticket = second;
        settled("/v1/tune", TUNE);

        int ceilingKbps = ceilingAfter(() -> {
            JsonNode answer = call("/v1/assignment", null).body();
            String date = ", 'clock': " + answer.get("clock") + ", 'measured_ms': " + answer.get("now_ms");
            ticket = first;
            send("/v1/report", "{'bandwidth_kbps': 50000" + (dated ? date : "") + "}", "Via", "edge")
                    .join();
            ticket = second;
            return "{'bandwidth_kbps': 6500" + date + "}";
        });

        assertThat(ceilingKbps).isGreaterThanOrEqualTo(JOIN_KBPS);
        assertThat(ceilingKbps >= RAISED_KBPS).isEqualTo(dated);
    }

    /** Reports through a proxy until the controllers have a state that rests on enough reports. */
    private int ceilingAfter(Supplier<String> report) {
        long viewer = Ticket.parse(ticket).viewer();
        AtomicInteger link = new AtomicInteger();
        for (int reports = 0; reports < 4 || !LinkState.showsGoal(link.get()); reports++) {
            assertThat(reports).isLessThan(100);
            send("/v1/report", report.get(), "Tiercast-Proxy", "yes").join();
            LockSupport.parkNanos(750_000_000);
            site.script(cluster -> link.set(cluster.measurements.link(viewer)));
        }
        return LinkState.ceilingKbps(link.get());
    }

    @Test
    void aPlayerThatReportsSeldomAndUndatedIsMeasuredOnAKeptConnection() throws Exception {
        settled("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 9000}");
        call("/v1/assignment", null);
        Thread.sleep(4_500);
        site.await(cluster -> !LinkState.isFresh(cluster.measurements.link(1)));

        assertThat(call("/v1/report", "{'bandwidth_kbps': 9000}").body().has("unmeasured"))
                .isFalse();
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(1)));
    }

    @Test
    void aTuneThatWasHeldUpStartsOnTheLowestTierWhateverItsBandwidth() throws Exception {
        try (Socket player = postSlowly("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 2800}", 5_500)) {
            readThroughJson(player);
            site.await(cluster -> !cluster.settled.isEmpty());
        }
        site.script(cluster -> assertThat(
                        LinkState.ceilingKbps(cluster.settled.get(0).getLink()))
                .isBetween(1, 500));
    }

    @Test
    void anUndatedTuneForTheSameChannelIsNoWayUpBehindAProxy() {
        settled("/v1/tune", TUNE);
        settled("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 50000}", "Via", "1.1 edge");

        site.await(cluster -> cluster.settled.size() == 2);
        site.script(cluster -> assertThat(
                        LinkState.ceilingKbps(cluster.settled.get(1).getLink()))
                .isEqualTo(JOIN_KBPS));
    }

    @Test
    void aTuneFromAMenuIsMeasured() throws Exception {
        watchAndReport();
        settled("/v1/leave", "{}");
        HttpClient leaver = client;
        client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ticket = site.ticket(2);
        call("/v1/assignment", null);
        Thread.sleep(4_500);

        expectAMeasuredTune();
        client = leaver;
        ticket = site.ticket(1);
        expectAMeasuredTune();
    }

    @Test
    void aTuneOfAWatcherThatHasStoppedReportingStartsWithinItsLink() throws Exception {
        watchAndReport();
        Thread.sleep(4_500);

        call("/v1/tune", "{'channel': 6, 'device': 'tv', 'bandwidth_kbps': 2800}");

        site.await(cluster -> cluster.settled.size() == 2);
        site.script(cluster -> assertThat(
                        LinkState.ceilingKbps(cluster.settled.get(1).getLink()))
                .isBetween(1, 2800));
    }

    /** It reports often enough to keep its connection. */
    private void watchAndReport() {
        settled("/v1/tune", TUNE);
        for (int i = 0; i < 3; i++) {
            call("/v1/report", "{'bandwidth_kbps': 2800}");
        }
    }

    private void expectAMeasuredTune() {
        Reply reply = call("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 2800}");
        assertThat(reply.body().has("outcome")).isTrue();
        assertThat(reply.body().path("unmeasured").asText()).isEmpty();
        site.script(cluster -> assertThat(LinkState.isFresh(
                        cluster.settled.get(cluster.settled.size() - 1).getLink()))
                .isTrue());
    }

    @Test
    void aCmcdCallOnAnIdleConnectionMayBeOldAndItsPlayerIsToldSo() throws Exception {
        settled("/v1/tune", TUNE);
        Thread.sleep(4_500);

        assertThat(call("/v1/cmcd?CMCD=mtp%3D50000", null)
                        .body()
                        .path("unmeasured")
                        .asText())
                .containsPattern("may be [0-9]{4,} ms old");
        assertThat(call("/v1/cmcd?CMCD=mtp%3D50000", null).body().has("unmeasured"))
                .isFalse();
    }

    /** The body's last byte is held up. */
    private Socket postSlowly(String path, String singleQuoted, long heldMs) throws IOException, InterruptedException {
        URI agent = URI.create(origin);
        String body = json(singleQuoted);
        String head = "POST " + path + " HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer " + ticket
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n";
        Socket player = new Socket(agent.getHost(), agent.getPort());
        player.getOutputStream().write((head + body.substring(0, body.length() - 1)).getBytes(UTF_8));
        Thread.sleep(heldMs);
        player.getOutputStream().write('}');
        return player;
    }

    /** Reads one HTTP message, whose body is a JSON object. */
    private static byte[] readThroughJson(Socket from) throws IOException {
        from.setSoTimeout(30_000);
        ByteArrayOutputStream message = new ByteArrayOutputStream();
        int depth = 0;
        for (int next = from.getInputStream().read();
                next >= 0;
                next = from.getInputStream().read()) {
            message.write(next);
            if (next == '{') {
                depth++;
            } else if (next == '}' && --depth == 0) {
                break;
            }
        }
        return message.toByteArray();
    }
}
