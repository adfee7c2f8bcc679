package tv.tiercast.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.agent.viewer.BrokenSessions;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.web.WebSettings;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;

@OnBothPaths
class WebPlayersTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String TUNE = "{'channel': 5, 'device': 'tv'}";

    @TempDir
    Path folder;

    private WebSite site;
    private HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private String origin;
    private String ticket;

    private record Reply(int status, JsonNode body, String location) {}

    @BeforeEach
    void start() {
        site = new WebSite(folder);
        origin = "http://" + site.startAgent(WebSettings.PLAIN);
        ticket = site.ticket(1);
    }

    @AfterEach
    void stop() {
        site.close();
    }

    @Test
    void aPlayerJoinsHearsOfAMoveIsRefusedAndLeaves() {
        JsonNode joined = settled("/v1/tune", TUNE).body.get("assignment");
        assertThat(joined.get("kbps").asInt()).isEqualTo(JOIN_KBPS);
        assertThat(joined.get("group").asText()).startsWith("239.");

        CompletableFuture<Reply> poll = send("/v1/assignment?after=" + joined.get("number"), null);
        assertThat(call("/v1/report", "{'bandwidth_kbps': 900}").status).isEqualTo(200);
        site.script(cluster -> cluster.declare(800));
        assertThat(poll.join().body.at("/assignment/kbps").asInt()).isEqualTo(800);

        site.script(cluster -> cluster.declare(0));
        Reply refused = settled("/v1/tune", "{'channel': 6, 'device': 'tv'}");
        assertThat(refused.status).isEqualTo(409);
        assertThat(refused.body.get("reason").asText()).isEqualTo("budget");
        assertThat(refused.body.at("/assignment/channel").asInt()).isEqualTo(5);
        assertThat(settled("/v1/leave", "{}").body.at("/assignment/state").asText())
                .isEqualTo("ended");
    }

    @Test
    void aPendingCallRepeatedWithItsIdTakesEffectOnce() {
        site.script(cluster -> cluster.withholding = true);
        Reply pending = call("/v1/tune", TUNE);
        assertThat(pending.status).isEqualTo(202);
        site.script(cluster -> cluster.withholding = false);
        String again = "{'channel': 5, 'device': 'tv', 'id': " + pending.body.get("id") + "}";
        assertThat(settled("/v1/tune", again).status).isEqualTo(200);
        assertThat(settled("/v1/tune", again).status).isEqualTo(200);
        site.script(cluster -> assertThat(cluster.ledger.throughSeq()).isEqualTo(1));
    }

    @Test
    void aCallThatThrowsCostsOnlyAFreshStartOfItsSite() {
        assertThat(settled("/v1/tune", TUNE).status).isEqualTo(200);
        Entrance lane = site.newestAgent();
        lane.loop().execute(() -> BrokenSessions.breakSession(lane, ScriptedControllers.SITE, 1));
        assertThat(send("/v1/report", "{'bandwidth_kbps': 900}")).failsWithin(30, SECONDS);

        site.await(cluster -> cluster.ledger.owner().getEpoch() == 2);
        site.await(cluster ->
                call("/v1/assignment", null).body.at("/assignment/kbps").asInt() == JOIN_KBPS);
    }

    @Test
    void badCallsAreToldWhy() {
        expect(400, "not valid JSON", call("/v1/tune", "{"));
        expect(400, "'chanel'", call("/v1/tune", "{'chanel': 5}"));
        expect(400, "'device'", call("/v1/tune", "{'channel': 5}"));
        expect(400, "whole number", call("/v1/tune", "{'channel': 5.5, 'device': 'tv'}"));
        expect(400, "'bandwidth_kbps'", call("/v1/report", "{'bandwidth_kbps': -1}"));
        expect(400, "key=value", call("/v1/cmcd?CMCD=%3Dfast", null));
        expect(409, "another clock", call("/v1/report", "{'clock': '1', 'measured_ms': 5}"));
        expect(404, "/v1/tune", call("/", null));
        expect(405, "POST", call("/v1/leave", null));
        ticket = ticket.substring(0, ticket.lastIndexOf('.') + 1) + "A".repeat(22);
        expect(401, "not genuine", call("/v1/tune", TUNE));
        site.script(cluster -> assertThat(cluster.ledger.throughSeq()).isZero());
    }

    @Test
    void cmcdThroughputReachesTheControllersByQueryHeaderOrEvent() {
        settled("/v1/tune", TUNE);
        assertThat(call("/v1/cmcd/seg1.m4s?CMCD=mtp%3D50000%2Cot%3Dv", null).status)
                .isEqualTo(200);
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(1)));
        ticket = site.ticket(2);
        settled("/v1/tune", TUNE);
        send("/v1/cmcd", null, "CMCD-Request", "bl=21300,mtp=50000", "CMCD-Object", "ot=av")
                .join();
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(2)));
        ticket = site.ticket(3);
        settled("/v1/tune", TUNE);
        assertThat(call("/v1/cmcd?sent=1799147359500", "e=t,mtp=(50000;v),sta=p,ts=1799147359414,v=2\n").status)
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
                    assertThat(reply.status).isEqualTo(200);
                    assertThat(reply.body.path("unmeasured").asText()).contains(why);
                });
    }

    @Test
    void aBatchOfEventsIsTakenAndALargerBodyIsRefusedInWords() {
        String event = "e=rr,mtp=(50000),sta=p,url=\"" + "x".repeat(600) + "\"\n";
        assertThat(call("/v1/cmcd", event.repeat(100)).status).isEqualTo(200);
        expect(413, "65536", call("/v1/cmcd", event.repeat(1000)));
        expect(413, "4096", call("/v1/report", " ".repeat(5000)));
    }

    @Test
    void anApplicationsOwnHeaderYieldsToTheTicketInTheUrl() {
        String genuine = ticket;
        ticket = "the-applications-own";
        assertThat(call("/v1/assignment?ticket=" + genuine, null).status).isEqualTo(200);
        assertThat(call("/v1/assignment", null).status).isEqualTo(401);
    }

    @Test
    void onlyTheOwnerIsReadyAndAProxysPlayerIsNeverRedirected() {
        String ready = "/v1/ready/" + ScriptedControllers.SITE;
        assertThat(call(ready, null).status).isEqualTo(200);
        assertThat(call("/v1/ready/99999", null).status).isEqualTo(503);

        Address next = site.startAgent(WebSettings.PLAIN);
        expect(
                503,
                "moving",
                send("/v1/assignment?after=999", null, "Tiercast-Proxy", "yes").join());
        assertThat(call(ready, null).status).isEqualTo(503);
        origin = "http://" + next;
        assertThat(call(ready, null).status).isEqualTo(200);
    }

    @Test
    void aSocketIsToldOfAnswersMovesAndANewAgent() throws Exception {
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        WebSocket socket = connect(inbox);
        socket.sendText(json("{'type': 'hello', 'ticket': '" + ticket + "'}"), true)
                .join();
        socket.sendText(json("{'type': 'tune', 'channel': 5, 'device': 'tv'}"), true)
                .join();
        awaitText(inbox, "\"admitted\"");
        socket.sendText("[]", true).join();
        awaitText(inbox, "expected a JSON object");
        site.script(cluster -> cluster.declare(0));
        awaitText(inbox, "\"parked\"");

        Address next = site.startAgent(WebSettings.PLAIN);
        awaitText(inbox, next.toString());
        String location = call("/v1/assignment", null).location;
        assertThat(location).startsWith("http://" + next + "/v1/assignment?");
        assertThat(send("/v1/assignment", null, "Tiercast-Keeps-Ticket", "yes").join().location)
                .isEqualTo("http://" + next + "/v1/assignment");
        HttpRequest withoutAuthorization =
                HttpRequest.newBuilder(URI.create(location)).build();
        assertThat(client.sendAsync(withoutAuthorization, HttpResponse.BodyHandlers.ofString())
                        .join()
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aRedirectHoldsNoSecretAndItsPassIsGoodOnlyForThatPathAndTime() {
        settled("/v1/tune", TUNE);
        Address next = site.startAgent(WebSettings.PLAIN);
        String secret = ticket.substring(ticket.lastIndexOf('.') + 1);
        String location = awaitReply("/v1/assignment", reply -> reply.status == 307).location;
        assertThat(location).doesNotContain(secret);
        String pass = location.substring(location.indexOf('=') + 1);
        origin = "http://" + next;
        ticket = "none";

        assertThat(call("/v1/assignment?pass=" + pass, null)
                        .body
                        .at("/assignment/channel")
                        .asInt())
                .isEqualTo(5);
        expect(401, "not genuine", call("/v1/leave?pass=" + pass, "{}"));
        expect(401, "not genuine", call("/v1/assignment?pass=1" + pass, null));
        expect(401, "not genuine", call("/v1/assignment?ticket=" + pass.substring(pass.indexOf('.') + 1), null));
        expect(401, "expired", call("/v1/assignment?pass=" + pass.substring(1), null));
    }

    @Test
    void aReportPassHoldsNoSecretAndCanOnlyReportAtAnyAgent() {
        settled("/v1/tune", TUNE);
        String pass = call("/v1/pass", null).body.get("pass").asText();
        assertThat(pass).doesNotContain(ticket.substring(ticket.lastIndexOf('.') + 1));
        String signed = pass.substring(pass.indexOf('.') + 1);
        ticket = "none";

        assertThat(call("/v1/report?pass=" + pass, "{'bandwidth_kbps': 9000}").status)
                .isEqualTo(200);
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(1)));
        expect(403, "only report", call("/v1/tune?pass=" + pass, TUNE));
        expect(403, "only report", call("/v1/leave?pass=" + pass, "{}"));
        expect(403, "only report", call("/v1/pass?pass=" + pass, null));
        expect(401, "not genuine", call("/v1/leave?ticket=" + signed, "{}"));
        expect(401, "not genuine", call("/v1/leave?pass=" + Long.MAX_VALUE + "." + signed, "{}"));

        Address next = site.startAgent(WebSettings.PLAIN);
        String report = "/v1/cmcd/seg1.m4s?CMCD=mtp%3D50000&pass=" + pass;
        assertThat(awaitReply(report, reply -> reply.status == 307).location).startsWith("http://" + next + report);
        origin = "http://" + next;
        assertThat(call(report, null).status).isEqualTo(200);
    }

    @Test
    void aRedirectPassesOnHowLongAnUndatedReportMayHaveWaited() throws Exception {
        settled("/v1/tune", TUNE);
        Address next = site.startAgent(WebSettings.PLAIN);
        awaitReply("/v1/assignment", reply -> reply.status == 307);
        String location;
        try (Socket player = postSlowly("/v1/report", "{'bandwidth_kbps': 9000}", 4_100)) {
            location = new String(readThroughJson(player), UTF_8).replaceFirst("(?is).*location: (\\S+).*", "$1");
        }
        origin = "http://" + next;

        assertThat(call("/v1/report?" + URI.create(location).getRawQuery(), "{'bandwidth_kbps': 9000}")
                        .body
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
        awaitReply("/v1/assignment", reply -> reply.status == 307);
        call(path, report);
        Thread.sleep(4_100);
        URI onwards = URI.create(call(path, report).location);
        origin = "http://" + next;
        Reply reply = call(path + "?" + onwards.getRawQuery(), report);

        assertThat(reply.status).isEqualTo(200);
        assertThat(reply.body.get("unmeasured")).isNull();
    }

    @Test
    void aStandbyNamesTheOwnerToAPlayerThatIsBehind() throws Exception {
        long epoch = settled("/v1/tune", TUNE).body.get("epoch").asLong();
        Address next = site.startAgent(WebSettings.PLAIN);
        awaitReply("/v1/assignment", reply -> reply.status == 307);
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        WebSocket socket = connect(inbox);

        say(socket, "{'type': 'check_in', 'ticket': '" + ticket + "', 'epoch': " + (epoch + 1) + "}");
        assertThat(awaitText(inbox, "type")).contains("checked_in");
        say(socket, "{'type': 'check_in', 'ticket': '" + ticket + "', 'epoch': " + epoch + "}");
        assertThat(awaitText(inbox, "type")).contains("redirect", next.toString());
        assertThat(call("/v1/check_in?epoch=" + epoch, null).body.get("agent").asText())
                .isEqualTo(next.toString());
    }

    @Test
    void aRenewedCertificateIsShownOnceItsKeyHasComeToo() throws Exception {
        Path keys = folder.resolve("web");
        Path renewed = folder.resolve("renewed");
        Pki other = Pki.create(folder.resolve("other-ca"));
        Identity web = new Identity(Identity.Role.AGENT, "web", SiteSet.NONE);
        site.pki.issue(web, List.of(Address.LOOPBACK), 1, keys);
        other.issue(web, List.of(Address.LOOPBACK), 1, renewed);
        origin =
                "https://" + site.startAgent(new WebSettings(keys.resolve("cert.pem"), keys.resolve("key.pem"), false));

        Files.copy(renewed.resolve("cert.pem"), keys.resolve("cert.pem"), REPLACE_EXISTING);
        Thread.sleep(2_500);
        assertThat(isServedUnder(site.pki)).isTrue();
        Files.copy(renewed.resolve("key.pem"), keys.resolve("key.pem"), REPLACE_EXISTING);
        for (int tries = 0; !isServedUnder(other); tries++) {
            assertThat(tries).as("tries under the new authority").isLessThan(60);
            Thread.sleep(500);
        }
    }

    @Test
    void itServesOverTls() {
        Path keys = folder.resolve("web");
        site.pki.issue(new Identity(Identity.Role.AGENT, "web", SiteSet.NONE), List.of(Address.LOOPBACK), 1, keys);
        origin =
                "https://" + site.startAgent(new WebSettings(keys.resolve("cert.pem"), keys.resolve("key.pem"), false));
        client = HttpClient.newBuilder()
                .sslContext(Credentials.trusting(site.pki.authorityFile()))
                .build();
        assertThat(settled("/v1/tune", TUNE).body.get("outcome").asText()).isEqualTo("admitted");
    }

    @Test
    void aPlayerWhoseSessionIsForgottenHearsThatItHasEnded() throws Exception {
        settled("/v1/tune", TUNE);
        ticket = site.ticket(2);
        assertThat(call("/v1/assignment?after=1", null)
                        .body
                        .at("/assignment/state")
                        .asText())
                .isEqualTo("ended");

        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        say(connect(inbox), "{'type': 'hello', 'after': 1, 'ticket': '" + site.ticket(3) + "'}");
        awaitText(inbox, "\"ended\"");
    }

    @Test
    void aSocketThatNeverWatchedHearsOfNoEnd() throws Exception {
        settled("/v1/tune", TUNE);
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        WebSocket socket = reportWithoutNumber(2, 12, inbox);
        say(socket, "{'type': 'tune', 'channel': 5, 'device': 'tv'}");

        assertThat(awaitText(inbox, "\"assignment\"")).contains("watching");
    }

    @Test
    void aNewAgentTellsASocketOfAnEndThatItMissedIfTheSocketSaysWhatItHolds() throws Exception {
        settled("/v1/tune", TUNE);
        origin = "http://" + site.startAgent(WebSettings.PLAIN);
        settled("/v1/tune", TUNE);
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        say(connect(inbox), "{'type': 'hello', 'after': 1, 'ticket': '" + site.ticket(3) + "'}");

        awaitText(inbox, "\"ended\"");
    }

    @Test
    void aSocketThatNeverWatchedHearsOfNoEndFromANewAgent() throws Exception {
        settled("/v1/tune", TUNE);
        origin = "http://" + site.startAgent(WebSettings.PLAIN);
        settled("/v1/tune", TUNE);
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        say(reportWithoutNumber(2, 12, inbox), "{'type': 'tune', 'channel': 5, 'device': 'tv'}");

        assertThat(awaitText(inbox, "\"assignment\"")).contains("watching");
    }

    @Test
    void anUndatedReportThatMayHaveWaitedAtAProxyLowersButDoesNotRaise() {
        settled("/v1/tune", TUNE);
        for (String header : List.of("Forwarded", "X-Forwarded-For", "Via")) {
            assertThat(send("/v1/report", "{'bandwidth_kbps': 50000}", header, "edge")
                            .join()
                            .body
                            .path("unmeasured")
                            .asText())
                    .contains("not raise");
        }

        assertThat(ceilingAfter(() -> "{'bandwidth_kbps': 50000}")).isEqualTo(JOIN_KBPS);
        ticket = site.ticket(2);
        settled("/v1/tune", TUNE);
        assertThat(ceilingAfter(() -> "{'bandwidth_kbps': 900}")).isLessThan(JOIN_KBPS);
    }

    @Test
    void anUndatedReportThatIsKnownToHaveWaitedLowersNobody() throws InterruptedException {
        settled("/v1/tune", TUNE);
        for (int reports = 0; reports < 5; reports++) {
            assertThat(call("/v1/report?waited_ms=8000", "{'bandwidth_kbps': 900}").status)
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
            JsonNode answer = call("/v1/assignment", null).body;
            return "{'bandwidth_kbps': 50000, 'clock': " + answer.get("clock") + ", 'measured_ms': "
                    + answer.get("now_ms") + "}";
        };

        assertThat(ceilingAfter(report)).isGreaterThan(JOIN_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "8000, false"})
    void soDoesACmcdCallThatIsDatedInSiteTimeUnlessItHasWaited(long waitedMs, boolean raises) {
        JsonNode answer = settled("/v1/tune", TUNE).body;
        for (int calls = 0; calls < 5; calls++) {
            String date = "?clock=" + answer.get("clock").asText() + "&sent_ms="
                    + (answer.get("now_ms").asLong() - waitedMs);
            send("/v1/cmcd" + date, "mtp=50000", "Via", "1.1 edge").join();
            LockSupport.parkNanos(750_000_000);
            answer = call("/v1/assignment", null).body;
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
            JsonNode answer = call("/v1/assignment", null).body;
            String date = ", 'clock': " + answer.get("clock") + ", 'measured_ms': " + answer.get("now_ms");
            ticket = first;
            send("/v1/report", "{'bandwidth_kbps': 50000" + (dated ? date : "") + "}", "Via", "edge")
                    .join();
            ticket = second;
            return "{'bandwidth_kbps': 6500" + date + "}";
        });

        assertThat(Integer.compare(ceilingKbps, JOIN_KBPS)).isEqualTo(dated ? 1 : 0);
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

        assertThat(call("/v1/report", "{'bandwidth_kbps': 9000}").body.has("unmeasured"))
                .isFalse();
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(1)));
    }

    @Test
    void aTuneThatWasHeldUpIsPlacedWithinItsBandwidth() throws Exception {
        try (Socket player = postSlowly("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 2800}", 5_500)) {
            readThroughJson(player);
            site.await(cluster -> !cluster.settled.isEmpty());
        }
        site.script(cluster -> assertThat(
                        LinkState.ceilingKbps(cluster.settled.get(0).getLink()))
                .isLessThanOrEqualTo(2800));
    }

    @Test
    void anUndatedTuneForTheSameChannelIsNoWayUpBehindAProxy() {
        settled("/v1/tune", TUNE);
        send("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 50000}", "Via", "1.1 edge")
                .join();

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
    void aTuneOfAWatcherThatHasStoppedReportingIsMeasured() throws Exception {
        watchAndReport();
        Thread.sleep(4_500);

        expectAMeasuredTune();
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
        assertThat(reply.body.has("outcome")).isTrue();
        assertThat(reply.body.path("unmeasured").asText()).isEmpty();
        site.script(cluster -> assertThat(LinkState.isFresh(
                        cluster.settled.get(cluster.settled.size() - 1).getLink()))
                .isTrue());
    }

    @Test
    void aCmcdCallOnAnIdleConnectionMayBeOldAndItsPlayerIsToldSo() throws Exception {
        settled("/v1/tune", TUNE);
        Thread.sleep(4_500);

        assertThat(call("/v1/cmcd?CMCD=mtp%3D50000", null)
                        .body
                        .path("unmeasured")
                        .asText())
                .containsPattern("may be [0-9]{4,} ms old");
        assertThat(call("/v1/cmcd?CMCD=mtp%3D50000", null).body.has("unmeasured"))
                .isFalse();
    }

    @Test
    void aStandbyThatTakesOverDoesNotCallAPlayerUntoldThatTheOwnerTold() {
        String next = site.startAgent(WebSettings.PLAIN).toString();
        awaitReply("/v1/assignment", reply -> reply.status == 307);
        origin = "http://" + next;
        ticket = site.ticket(2);
        settled("/v1/tune", TUNE);
        site.stopNewestAgent();

        site.await(cluster -> !cluster.ledger.owner().getViewerAddress().equals(next) && cluster.hasSurveyOfOwner());
        site.script(cluster -> assertThat(cluster.summary.getUntoldList()).isEmpty());
    }

    @Test
    void aResponseTellsItsViewer() {
        settled("/v1/tune", TUNE);
        for (int i = 0; i < 6; i++) {
            call("/v1/report", "{'bandwidth_kbps': 9000}");
        }
        ticket = site.ticket(2);
        settled("/v1/tune", "{'channel': 6, 'device': 'tv'}");
        site.script(cluster -> cluster.leaveRoomForGroups(1));

        site.await(cluster -> {
            assertThat(cluster.summary.getUntoldList()).doesNotContain(1L);
            return cluster.summary.getUntoldList().contains(2L);
        });
    }

    @Test
    void anAgentThatHearsNobodyAnswersNoPlayerAndCallsNobodyBack() {
        assertThat(settled("/v1/tune", TUNE).body.get("epoch").asLong()).isPositive();
        assertThat(call("/v1/check_in", null).body.get("epoch").asLong()).isPositive();
        site.stopForwarder();
        site.stopControllers();
        awaitReply("/v1/ready/" + ScriptedControllers.SITE, reply -> reply.status == 503);

        expect(503, "ask another", call("/v1/assignment", null));
        expect(503, "ask another", call("/v1/check_in", null));
    }

    @Test
    void anAgentWithoutItsTableSaysNeitherThatAMemberHasNothingNorThatItsTicketIsOfNoUse() {
        settled("/v1/tune", TUNE);
        site.stopForwarder();
        origin = "http://" + site.launchAgent(WebSettings.PLAIN).address();
        Predicate<Reply> hasKeys = reply -> !reply.body.path("error").asText().matches(".*(key|not served).*");

        expect(503, "table", awaitReply("/v1/assignment", hasKeys));
        ticket = site.expiredTicket(1);
        expect(503, "table", call("/v1/assignment", null));
    }

    @Test
    void aKeyThatTheSiteHasNotHeardOfIsNoForgeryAndCostsASocketNothing() throws Exception {
        settled("/v1/tune", TUNE);
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        WebSocket socket = connect(inbox);
        say(socket, "{'type': 'hello', 'ticket': '" + ticket + "'}");
        awaitText(inbox, "welcome");
        ticket = site.ticketUnderNextKey(1);

        expect(503, "key", call("/v1/assignment", null));
        say(socket, "{'type': 'hello', 'ticket': '" + ticket + "'}");
        awaitText(inbox, "\"status\":503");
        site.script(cluster -> cluster.declare(0));
        awaitText(inbox, "\"parked\"");
    }

    @Test
    void aLapsedTicketHearsTheOutcomeOfItsLeaveAgain() {
        settled("/v1/tune", TUNE);
        ticket = site.expiredTicket(1);
        String again = "{'id': " + settled("/v1/leave", "{}").body.get("id") + "}";

        assertThat(call("/v1/leave", again).status).isEqualTo(200);
        expect(401, "expired", call("/v1/tune", TUNE));
    }

    @Test
    void anotherRequestUnderAKnownIdIsRefused() {
        JsonNode id = settled("/v1/tune", TUNE).body.get("id");
        List<Reply> reused = List.of(
                call("/v1/tune", "{'channel': 6, 'device': 'tv', 'id': " + id + "}"),
                call("/v1/leave", "{'id': " + id + "}"));
        assertThat(reused)
                .extracting(reply -> reply.body.path("reason").asText())
                .containsOnly("id_in_use");

        origin = "http://" + site.startAgent(WebSettings.PLAIN);
        assertThat(settled("/v1/tune", "{'channel': 6, 'device': 'tv', 'id': " + id + "}").status)
                .isEqualTo(409);
        assertThat(settled("/v1/tune", "{'channel': 5, 'device': 'tv', 'id': " + id + "}").status)
                .isEqualTo(200);
    }

    private boolean isServedUnder(Pki authority) {
        client = HttpClient.newBuilder()
                .sslContext(Credentials.trusting(authority.authorityFile()))
                .build();
        return send("/v1/assignment", null)
                .handle((reply, failure) -> failure == null)
                .join();
    }

    private Reply awaitReply(String path, Predicate<Reply> wanted) {
        for (int tries = 0; ; tries++) {
            Reply reply = call(path, null);
            if (wanted.test(reply)) {
                return reply;
            }
            assertThat(tries).as("tries, the last of which got %s", reply).isLessThan(600);
            LockSupport.parkNanos(50_000_000);
        }
    }

    private WebSocket connect(BlockingQueue<String> inbox) {
        return client.newWebSocketBuilder()
                .buildAsync(URI.create(origin.replace("http", "ws") + "/v1/socket"), new WebSocket.Listener() {
                    @Override
                    public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
                        inbox.add(text.toString());
                        return WebSocket.Listener.super.onText(from, text, last);
                    }
                })
                .join();
    }

    private WebSocket reportWithoutNumber(long viewer, int reports, BlockingQueue<String> inbox) {
        WebSocket socket = connect(inbox);
        say(socket, "{'type': 'hello', 'ticket': '" + site.ticket(viewer) + "'}");
        for (int i = 0; i < reports; i++) {
            say(socket, "{'type': 'report', 'bandwidth_kbps': 9000}");
        }
        return socket;
    }

    private static void say(WebSocket socket, String singleQuoted) {
        socket.sendText(json(singleQuoted), true).join();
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

    private static String awaitText(BlockingQueue<String> inbox, String wanted) throws InterruptedException {
        String text = "";
        while (!text.contains(wanted)) {
            text = inbox.poll(30, SECONDS);
            assertThat(text).as("a message with " + wanted).isNotNull();
        }
        return text;
    }

    private static void expect(int status, String cause, Reply reply) {
        assertThat(reply.body.get("error").asText()).contains(cause);
        assertThat(reply.status).isEqualTo(status);
    }

    /** Repeats a request, as a player must, for as long as it is pending. */
    private Reply settled(String path, String body) {
        Reply reply = call(path, body);
        for (int tries = 0; reply.status == 202 && tries < 20; tries++) {
            reply = call(path, parse(json(body)).set("id", reply.body.get("id")).toString());
        }
        return reply;
    }

    private Reply call(String path, String body) {
        return send(path, body).join();
    }

    private CompletableFuture<Reply> send(String path, String body, String... headers) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(origin + path)).header("Authorization", "Bearer " + ticket);
        if (headers.length > 0) {
            request.headers(headers);
        }
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(json(body)));
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new Reply(
                        response.statusCode(),
                        parse(response.body()),
                        response.headers().firstValue("Location").orElse("")));
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }

    private static ObjectNode parse(String text) {
        try {
            return (ObjectNode) JSON.readTree(text);
        } catch (IOException e) {
            throw new AssertionError(text, e);
        }
    }
}
