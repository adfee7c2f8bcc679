package tv.tiercast.api.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.PriorityOutcome;
import tv.tiercast.api.model.PriorityOverride;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.keys.Pki;

/** What narrow tokens, and callers who hoard or stall, can and cannot do. */
class AccessLimitsTest {
    private static final String BUDGET = "{'budgets': [{'site': 1, 'kbps': 9000}]}";
    private static final String READING = "{'source': 'snmp', 'readings': [{'site': 2, 'uplink_kbps': 90000}]}";
    private static final String TICKET = "{'viewer': 7, 'site': '0', 'priority': 'premium'}";

    private static ThreeControllers cluster;

    private final List<Socket> held = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new ThreeControllers(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void letGo() throws IOException {
        for (Socket socket : held) {
            socket.close();
        }
    }

    @Test
    void aPollerAndASubscriberSystemCanDoTheirJobsAndNoOther() {
        String poller = grant("poller");
        String subscribers = grant("subscriber_system");
        assertThat(cluster.call(poller, "POST", "/v1/link-readings", READING).status())
                .isEqualTo(200);
        assertThat(cluster.call(poller, "POST", "/v1/tickets", TICKET).status()).isEqualTo(403);
        assertThat(cluster.call(poller, "PUT", "/v1/sites/1/priorities/7", "{'revoked': true}")
                        .status())
                .isEqualTo(403);
        assertThat(cluster.call(subscribers, "POST", "/v1/link-readings", READING)
                        .body())
                .contains("needs the role operator or poller");
        try (OperatorClient client = new OperatorClient(cluster.profile().withToken(subscribers))) {
            assertThat(client.ticket(7, 1, Priority.BASIC).getTicket()).startsWith("tc1.");
            PriorityOverride premium = PriorityOverride.newBuilder()
                    .setSite("1")
                    .setViewer(7)
                    .setPriority(Priority.PREMIUM)
                    .build();
            assertThat(client.call(Endpoints.PRIORITY_SET, premium).getState())
                    .isEqualTo(PriorityOutcome.State.NOT_WATCHING);
        }
        for (String token : List.of(poller, subscribers)) {
            for (String call : List.of(
                    "GET /v1/backup",
                    "GET /v1/status",
                    "GET /metrics",
                    "POST /v1/tokens",
                    "POST /v1/budgets",
                    "POST /v1/ticket-keys",
                    "PUT /v1/config")) {
                String[] words = call.split(" ", 2);
                assertThat(cluster.call(token, words[0], words[1], "").status())
                        .as(call)
                        .isEqualTo(403);
            }
        }
    }

    @Test
    void aTokenThatIsMadeAgainUnderItsNameStartsItsOwnSequence() {
        String reading = "{'source': 'remade', 'sequence': %d, 'readings': [{'site': 3, 'uplink_kbps': 90000}]}";
        for (int sequence : List.of(5000, 1)) {
            String token = cluster.call("POST", "/v1/tokens", "{'name': 'remade', 'role': 'poller'}")
                    .json()
                    .get("token")
                    .asText();
            assertThat(cluster.call(token, "POST", "/v1/link-readings", reading.formatted(sequence))
                            .json()
                            .findValuesAsText("state"))
                    .containsExactly("pending");
            assertThat(cluster.call("DELETE", "/v1/tokens/remade", "").status()).isEqualTo(200);
        }
    }

    @Test
    void aLateOverrideWhoseTurnHasPassedUndoesNothing() {
        String path = "/v1/sites/2/priorities/9";
        String turn = cluster.call("DELETE", path + "?turn=unknown", "")
                .json()
                .get("turn")
                .asText();
        cluster.call("PUT", path, "{'priority': 'critical', 'turn': '" + turn + "'}");

        assertThat(cluster.call("PUT", path, "{'stopped': true, 'turn': '" + turn + "'}")
                        .body())
                .contains("superseded");
        assertThat(cluster.get("/v1/sites/2/priorities").body()).contains("critical");
        assertThat(cluster.call("DELETE", path, "").status()).isEqualTo(200);
    }

    @Test
    void aLateNumberedOverrideUndoesNothing() {
        String path = "/v1/sites/3/priorities/8";
        assertThat(cluster.call("PUT", path, "{'priority': 'critical', 'sequence': 2}")
                        .body())
                .contains("not_watching");
        int audited = cluster.get("/v1/audit").json().get("entries").size();
        assertThat(cluster.call("PUT", path, "{'priority': 'critical', 'sequence': 2}")
                        .body())
                .as("a repeat")
                .contains("not_watching");
        assertThat(cluster.call("PUT", path, "{'revoked': true, 'sequence': 1}").body())
                .contains("superseded");
        assertThat(cluster.call("DELETE", path + "?sequence=2", "").body()).contains("superseded");
        assertThat(cluster.get("/v1/sites/3/priorities").body()).contains("critical");
        assertThat(cluster.get("/v1/audit").json().get("entries")).hasSize(audited);

        assertThat(cluster.call("DELETE", path, "").status()).isEqualTo(200);
        assertThat(cluster.call("DELETE", path + "?sequence=4", "").status())
                .as("it has overtaken call 3")
                .isEqualTo(200);
        assertThat(cluster.call("PUT", path, "{'revoked': true, 'sequence': 3}").body())
                .contains("superseded");
        assertThat(cluster.get("/v1/sites/3/priorities").json().get("overrides"))
                .isEmpty();
    }

    @Test
    void anOverrideStandsAboveNewTicketsUntilItIsCleared() {
        String path = "/v1/sites/0/priorities/7";
        assertThat(cluster.call("PUT", path, "{}").status()).isEqualTo(400);
        assertThat(cluster.call("PUT", path, "{'priority': 'basic'}").status()).isEqualTo(200);
        assertThat(cluster.call("POST", "/v1/tickets", TICKET).body()).contains("\"priority\":\"basic\"");
        cluster.call("PUT", path, "{'revoked': true}");
        assertThat(cluster.call("POST", "/v1/tickets", TICKET).status()).isEqualTo(409);
        assertThat(cluster.get("/v1/sites/0/priorities").json().findValuesAsText("revoked"))
                .containsExactly("true");
        assertThat(cluster.call("DELETE", path, "").status()).isEqualTo(200);
        assertThat(cluster.call("DELETE", path, "").status()).isEqualTo(404);
        assertThat(cluster.call("POST", "/v1/tickets", TICKET).body()).contains("\"priority\":\"premium\"");
    }

    @Test
    void onlyTheClustersOwnAuthorityCanRevoke(@TempDir Path other) {
        String foreign = Pki.create(other).revoke("controller-1", Instant.now()).toText();
        assertThat(cluster.call("POST", "/v1/revocations", "{'revocation': '" + foreign + "'}")
                        .body())
                .contains("not signed by this cluster's authority");
        assertThat(cluster.get("/v1/revocations").body()).isEqualTo("{\"revoked\":[]}");
    }

    @Test
    void idleStrangersLoseTheirOwnConnectionsAndLockNobodyOut() throws IOException {
        for (int i = 0; i < HttpsListener.MAX_CONNECTIONS + 100; i++) {
            send("");
        }
        assertServed();
        assertThat(held.get(0).getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void stalledBodiesTakeNoPlaces() throws IOException {
        String expecting = "POST /v1/budgets HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 99\r\n"
                + "Authorization: Bearer " + cluster.profile().contents().getToken() + "\r\n\r\n";
        for (int i = 0; i < 4 * Endpoint.Kind.BUDGET.callsAtOnce; i++) {
            assertThat(send(expecting).getInputStream().readNBytes(12))
                    .asString(US_ASCII)
                    .isEqualTo("HTTP/1.1 100");
        }
        assertServed();
    }

    private void assertServed() throws IOException {
        assertThat(send("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
                        .getInputStream()
                        .readNBytes(12))
                .asString(US_ASCII)
                .isEqualTo("HTTP/1.1 200");
        assertThat(cluster.call("POST", "/v1/budgets", BUDGET).status()).isEqualTo(200);
    }

    private Socket send(String text) throws IOException {
        Address api = cluster.members.get(0).apiAddress();
        Socket socket = new Socket(api.host(), api.port());
        held.add(socket);
        socket.setSoTimeout(20_000); // less than the server's idle timeout, which would make room too
        socket.getOutputStream().write(text.getBytes(US_ASCII));
        return socket;
    }

    private static String grant(String role) {
        return cluster.call("POST", "/v1/tokens", "{'name': '" + role + "', 'role': '" + role + "'}")
                .json()
                .get("token")
                .asText();
    }
}
