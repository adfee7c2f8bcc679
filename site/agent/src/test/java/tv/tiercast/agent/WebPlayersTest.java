package tv.tiercast.agent;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tv.tiercast.agent.viewer.BrokenSessions;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.real.WebSettings;

/** Requests, tickets, redirects and TLS. */
class WebPlayersTest extends WebPlayerRig {
    @Test
    void aPlayerJoinsHearsOfAMoveIsRefusedAndLeaves() {
        JsonNode joined = settled("/v1/tune", TUNE).body().get("assignment");
        assertThat(joined.get("kbps").asInt()).isEqualTo(JOIN_KBPS);
        assertThat(joined.get("group").asText()).startsWith("239.");

        CompletableFuture<Reply> poll = send("/v1/assignment?after=" + joined.get("number"), null);
        assertThat(call("/v1/report", "{'bandwidth_kbps': 900}").status()).isEqualTo(200);
        site.script(cluster -> cluster.declare(800));
        assertThat(poll.join().body().at("/assignment/kbps").asInt()).isEqualTo(800);

        site.script(cluster -> cluster.declare(0));
        Reply refused = settled("/v1/tune", "{'channel': 6, 'device': 'tv'}");
        assertThat(refused.status()).isEqualTo(409);
        assertThat(refused.body().get("reason").asText()).isEqualTo("budget");
        assertThat(refused.body().at("/assignment/channel").asInt()).isEqualTo(5);
        assertThat(settled("/v1/leave", "{}").body().at("/assignment/state").asText())
                .isEqualTo("ended");
    }

    @Test
    void aPendingCallRepeatedWithItsIdTakesEffectOnce() {
        site.script(cluster -> cluster.withholding = true);
        Reply pending = call("/v1/tune", TUNE);
        assertThat(pending.status()).isEqualTo(202);
        site.script(cluster -> cluster.withholding = false);
        String again = "{'channel': 5, 'device': 'tv', 'id': " + pending.body().get("id") + "}";
        assertThat(settled("/v1/tune", again).status()).isEqualTo(200);
        assertThat(settled("/v1/tune", again).status()).isEqualTo(200);
        site.script(cluster -> assertThat(cluster.ledger.throughSeq()).isEqualTo(1));
    }

    @Test
    void aTuneWhoseOutcomeNobodyKnowsIsNotLeftToBeRepeatedForEver() {
        String[] id = settled("/v1/tune", TUNE).body().get("id").asText().split("-", -1);
        site.stopNewestAgent();
        origin = "http://" + site.startAgent(WebSettings.PLAIN);

        String earlier = id[0] + "-" + (Long.parseLong(id[1]) - 1);
        Reply unknown = settled("/v1/tune", "{'channel': 6, 'device': 'tv', 'id': '" + earlier + "'}");

        assertThat(unknown.status()).isEqualTo(409);
        assertThat(unknown.body().get("outcome").asText()).isEqualTo("pending");
        assertThat(unknown.body().get("reason").asText()).isEqualTo("agent_changed");
    }

    @Test
    void aCallThatThrowsCostsOnlyAFreshStartOfItsSite() {
        assertThat(settled("/v1/tune", TUNE).status()).isEqualTo(200);
        Entrance lane = site.newestAgent();
        lane.loop().execute(() -> BrokenSessions.breakSession(lane, ScriptedControllers.SITE, 1));
        assertThat(send("/v1/report", "{'bandwidth_kbps': 900}")).failsWithin(30, SECONDS);

        site.await(cluster -> cluster.ledger.owner().getEpoch() == 2);
        site.await(cluster ->
                call("/v1/assignment", null).body().at("/assignment/kbps").asInt() == JOIN_KBPS);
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
    void anApplicationsOwnHeaderYieldsToTheTicketInTheUrl() {
        String genuine = ticket;
        ticket = "the-applications-own";
        assertThat(call("/v1/assignment?ticket=" + genuine, null).status()).isEqualTo(200);
        assertThat(call("/v1/assignment", null).status()).isEqualTo(401);
    }

    @Test
    void onlyTheOwnerIsReadyAndAProxysPlayerIsNeverRedirected() {
        String ready = "/v1/ready/" + ScriptedControllers.SITE;
        assertThat(call(ready, null).status()).isEqualTo(200);
        assertThat(call("/v1/ready/99999", null).status()).isEqualTo(503);

        Address next = site.startAgent(WebSettings.PLAIN);
        expect(
                503,
                "moving",
                send("/v1/assignment?after=999", null, "Tiercast-Proxy", "yes").join());
        assertThat(call(ready, null).status()).isEqualTo(503);
        origin = "http://" + next;
        assertThat(call(ready, null).status()).isEqualTo(200);
    }

    @Test
    void aRedirectHoldsNoSecretAndItsPassIsGoodOnlyForThatPathAndTime() {
        settled("/v1/tune", TUNE);
        Address next = site.startAgent(WebSettings.PLAIN);
        String secret = ticket.substring(ticket.lastIndexOf('.') + 1);
        String location =
                awaitReply("/v1/assignment", reply -> reply.status() == 307).location();
        assertThat(location).doesNotContain(secret);
        String pass = location.substring(location.indexOf('=') + 1);
        origin = "http://" + next;
        ticket = "none";

        assertThat(call("/v1/assignment?pass=" + pass, null)
                        .body()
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
        String pass = call("/v1/pass", null).body().get("pass").asText();
        assertThat(pass).doesNotContain(ticket.substring(ticket.lastIndexOf('.') + 1));
        String signed = pass.substring(pass.indexOf('.') + 1);
        ticket = "none";

        assertThat(call("/v1/report?pass=" + pass, "{'bandwidth_kbps': 9000}").status())
                .isEqualTo(200);
        site.await(cluster -> LinkState.isFresh(cluster.measurements.link(1)));
        expect(403, "only report", call("/v1/tune?pass=" + pass, TUNE));
        expect(403, "only report", call("/v1/leave?pass=" + pass, "{}"));
        expect(403, "only report", call("/v1/pass?pass=" + pass, null));
        expect(401, "not genuine", call("/v1/leave?ticket=" + signed, "{}"));
        expect(401, "not genuine", call("/v1/leave?pass=" + Long.MAX_VALUE + "." + signed, "{}"));

        Address next = site.startAgent(WebSettings.PLAIN);
        String report = "/v1/cmcd/seg1.m4s?CMCD=mtp%3D50000&pass=" + pass;
        assertThat(awaitReply(report, reply -> reply.status() == 307).location())
                .startsWith("http://" + next + report);
        origin = "http://" + next;
        assertThat(call(report, null).status()).isEqualTo(200);
    }

    @Test
    void aPassInAHeaderLeavesNothingOfUseInAnyUrl() {
        settled("/v1/tune", TUNE);
        String[] header = {
            "Tiercast-Pass", call("/v1/pass", null).body().get("pass").asText()
        };
        String report = "/v1/cmcd?CMCD=mtp%3D50000";
        String own = ticket;
        ticket = "none";

        assertThat(send(report, null, header).join().status()).isEqualTo(200);
        assertThat(call(report, null).status()).isEqualTo(401);
        expect(403, "only report", send("/v1/leave", "{}", header).join());

        ticket = own;
        Address next = site.startAgent(WebSettings.PLAIN);
        awaitReply(report, reply -> reply.status() == 307);
        ticket = "none";
        assertThat(send(report, null, header).join().location())
                .startsWith("http://" + next + report)
                .doesNotContain("tc1.");
    }

    @Test
    void aStandbyNamesTheOwnerToAPlayerThatIsBehind() throws Exception {
        long epoch = settled("/v1/tune", TUNE).body().get("epoch").asLong();
        Address next = site.startAgent(WebSettings.PLAIN);
        awaitReply("/v1/assignment", reply -> reply.status() == 307);
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        WebSocket socket = connect(inbox);

        say(socket, "{'type': 'check_in', 'ticket': '" + ticket + "', 'epoch': " + (epoch + 1) + "}");
        assertThat(awaitText(inbox, "type")).contains("checked_in");
        say(socket, "{'type': 'check_in', 'ticket': '" + ticket + "', 'epoch': " + epoch + "}");
        assertThat(awaitText(inbox, "type")).contains("redirect", next.toString());
        assertThat(call("/v1/check_in?epoch=" + epoch, null).body().get("agent").asText())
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
        assertThat(settled("/v1/tune", TUNE).body().get("outcome").asText()).isEqualTo("admitted");
    }

    @Test
    void aStandbyThatTakesOverDoesNotCallAPlayerUntoldThatTheOwnerTold() {
        String next = site.startAgent(WebSettings.PLAIN).toString();
        awaitReply("/v1/assignment", reply -> reply.status() == 307);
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
        site.script(ScriptedControllers::withdrawLowTiers);
        // Until that is delivered, a cut lowers both viewers to the withdrawn tiers.
        site.await(cluster -> cluster.ledger.configVersion() == cluster.network.getVersion()
                && cluster.keeper.tail().isEmpty());
        site.script(cluster -> cluster.declare(ScriptedControllers.JOIN_KBPS));

        site.await(cluster -> {
            assertThat(cluster.summary.getUntoldList()).doesNotContain(1L);
            return cluster.summary.getUntoldList().contains(2L);
        });
    }

    @Test
    void anAgentThatHearsNobodyAnswersNoPlayerAndCallsNobodyBack() {
        assertThat(settled("/v1/tune", TUNE).body().get("epoch").asLong()).isPositive();
        assertThat(call("/v1/check_in", null).body().get("epoch").asLong()).isPositive();
        site.stopForwarder();
        site.stopControllers();
        awaitReply("/v1/ready/" + ScriptedControllers.SITE, reply -> reply.status() == 503);

        expect(503, "ask another", call("/v1/assignment", null));
        expect(503, "ask another", call("/v1/check_in", null));
    }

    @Test
    void anAgentWithoutItsTableSaysNeitherThatAMemberHasNothingNorThatItsTicketIsOfNoUse() {
        settled("/v1/tune", TUNE);
        site.stopForwarder();
        origin = "http://" + site.launchAgent(WebSettings.PLAIN).address();
        Predicate<Reply> hasKeys = reply -> !reply.body().path("error").asText().matches(".*(key|not served).*");

        expect(503, "table", awaitReply("/v1/assignment", hasKeys));
        ticket = site.expiredTicket(1);
        expect(503, "table", call("/v1/assignment", null));
    }

    @Test
    void aLapsedTicketHearsTheOutcomeOfItsLeaveAgain() {
        settled("/v1/tune", TUNE);
        site.retireKey();
        ticket = site.ticketUnderNextKey(2);
        call("/v1/assignment", null); // which has the agent ask for the keys
        ticket = site.ticket(1);
        site.await(cluster -> cluster.keysVersionHeard == 2);
        String again = "{'id': " + settled("/v1/leave", "{}").body().get("id") + "}";

        assertThat(call("/v1/leave", again).status()).isEqualTo(200);
        expect(401, "expired", call("/v1/tune", TUNE));
    }

    @Test
    void anotherRequestUnderAKnownIdIsRefused() {
        JsonNode id = settled("/v1/tune", TUNE).body().get("id");
        List<Reply> reused = List.of(
                call("/v1/tune", "{'channel': 6, 'device': 'tv', 'id': " + id + "}"),
                call("/v1/leave", "{'id': " + id + "}"));
        assertThat(reused)
                .extracting(reply -> reply.body().path("reason").asText())
                .containsOnly("id_in_use");

        origin = "http://" + site.startAgent(WebSettings.PLAIN);
        assertThat(settled("/v1/tune", "{'channel': 6, 'device': 'tv', 'id': " + id + "}")
                        .status())
                .isEqualTo(409);
        assertThat(settled("/v1/tune", "{'channel': 5, 'device': 'tv', 'id': " + id + "}")
                        .status())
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
}
