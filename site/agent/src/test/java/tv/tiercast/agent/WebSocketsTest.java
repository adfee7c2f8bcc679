package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.real.WebSettings;

/** What a player on a WebSocket is told. */
class WebSocketsTest extends WebPlayerRig {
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
        String location = call("/v1/assignment", null).location();
        assertThat(location).startsWith("http://" + next + "/v1/assignment?");
        assertThat(send("/v1/assignment", null, "Tiercast-Keeps-Ticket", "yes")
                        .join()
                        .location())
                .isEqualTo("http://" + next + "/v1/assignment");
        HttpRequest withoutAuthorization =
                HttpRequest.newBuilder(URI.create(location)).build();
        assertThat(client.sendAsync(withoutAuthorization, HttpResponse.BodyHandlers.ofString())
                        .join()
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aPlayerWhoseSessionIsForgottenHearsThatItHasEnded() throws Exception {
        settled("/v1/tune", TUNE);
        ticket = site.ticket(2);
        assertThat(call("/v1/assignment?after=1", null)
                        .body()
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

    private WebSocket reportWithoutNumber(long viewer, int reports, BlockingQueue<String> inbox) {
        WebSocket socket = connect(inbox);
        say(socket, "{'type': 'hello', 'ticket': '" + site.ticket(viewer) + "'}");
        for (int i = 0; i < reports; i++) {
            say(socket, "{'type': 'report', 'bandwidth_kbps': 9000}");
        }
        return socket;
    }
}
