package tv.tiercast.api.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Profile;
import tv.tiercast.api.model.SignedRevocation;
import tv.tiercast.api.model.TokenName;
import tv.tiercast.api.server.ThreeControllers.Response;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.runtime.Address;

/** The tests share a cluster, and each leaves less of it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SettingsGateTest {
    private static ThreeControllers cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new ThreeControllers(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void aRevokedTokenCannotFinishTheCallThatItHeldOpen() throws IOException {
        String token = cluster.call("POST", "/v1/tokens", "{'name': 'leaver', 'role': 'operator'}")
                .json()
                .get("token")
                .asText();
        String body = "{\"budgets\": [{\"site\": 0, \"kbps\": 5}]}";
        Address api = cluster.members.get(0).apiAddress();
        try (Socket held = new Socket(api.host(), api.port())) {
            held.getOutputStream()
                    .write(
                            ("POST /v1/budgets HTTP/1.1\r\nHost: x\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: "
                                            + body.length() + "\r\nAuthorization: Bearer " + token + "\r\n\r\n")
                                    .getBytes(US_ASCII));
            assertThat(held.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 100");
            assertThat(cluster.call("DELETE", "/v1/tokens/leaver", "").status()).isEqualTo(200);
            held.getOutputStream().write(body.getBytes(US_ASCII));

            assertThat(held.getInputStream().readAllBytes()).asString(US_ASCII).contains("HTTP/1.1 401");
        }
        assertThat(cluster.get("/v1/sites/0").json().at("/budget/declarations")).isEmpty();
    }

    @Test
    @Order(2)
    void aControllerWhoseCertificateIsRevokedAnswersNothing() throws Exception {
        try (OperatorClient first =
                        new OperatorClient(cluster.profile().withControllers(cluster.members.subList(0, 1)));
                OperatorClient last =
                        new OperatorClient(cluster.profile().withControllers(cluster.members.subList(2, 3)))) {
            String revocation = cluster.keys.revoke("controller-2", false).toText();
            first.call(
                    Endpoints.REVOCATION_ADD,
                    SignedRevocation.newBuilder().setRevocation(revocation).build());
            cluster.guardOf(2).revoke(List.of(revocation));

            ThreeControllers.await(() -> String.valueOf(catchThrowable(() -> last.call(Endpoints.STATUS)))
                    .contains("the certificate of controller 2 is revoked"));
        }
    }

    @Test
    @Order(3)
    void aLoneControllerVouchesForNothingThatRestsOnItsSettings() {
        cluster.stop(2);
        cluster.stop(1);

        for (String call : List.of(
                "GET /v1/config ",
                "GET /v1/tokens ",
                "GET /v1/backup ",
                "GET /v1/sites/77 ",
                "DELETE /v1/tokens/nobody ",
                "PUT /v1/config {'roll_back_to': 1}",
                "POST /v1/tickets {'viewer': 7, 'site': '0'}",
                "POST /v1/budgets {'budgets': [{'site': 77, 'kbps': 5}]}",
                "POST /v1/budgets {'budgets': [{'site': 0, 'kbps': 250000000}]}")) {
            String[] words = call.split(" ", 3);
            Response response = cluster.call(words[0], words[1], words[2]);
            assertThat(response.status()).as(call).isEqualTo(503);
            assertThat(response.json().path("no_effect").asBoolean()).as(call).isTrue();
        }
        assertThat(cluster.get("/v1/whoami").status())
                .as("the console signs in with it")
                .isEqualTo(200);
        assertThat(cluster.call("tct_new", "GET", "/v1/status", "").status()).isEqualTo(503);
        assertThat(cluster.get("/v1/status").json().path("settings_stale").asBoolean())
                .isTrue();
        String backup = "/v1/backup?without_quorum=true";
        Instant now = Instant.now();
        assertThat(List.of(
                        cluster.get(backup),
                        cluster.callWithKey(cluster.keys.controllerKeys(2), now, "GET", backup, ""),
                        cluster.callWithKey(cluster.keys.controllerKeys(0), now.minusSeconds(700), "GET", backup, ""),
                        cluster.callWithKey(cluster.keys.controllerKeys(0), now, "GET", backup, "")))
                .as("with no key, another controller's, its own too long ago, and its own")
                .extracting(Response::status)
                .containsExactly(503, 503, 503, 200);
        assertThat(cluster.callWithKey("GET", backup, "")
                        .json()
                        .path("may_lack")
                        .asText())
                .contains("tokens", "budgets of the sites in shards 0-2");
    }

    @Test
    @Order(4)
    void aRevokedTokenDoesNotWorkAtAControllerThatNeverHearsOfIt(@TempDir Path folder) throws Exception {
        try (ThreeControllers three = new ThreeControllers(folder)) {
            String leaver = grant(three, "leaver");
            String stayer = grant(three, "stayer");
            assertThat(three.call(leaver, "GET", "/v1/sites", "").status()).isEqualTo(200);
            three.isolate(0);
            try (OperatorClient others =
                    new OperatorClient(three.profile().withControllers(three.members.subList(1, 3)))) {
                ThreeControllers.await(() -> catchThrowable(() -> others.call(Endpoints.TOKENS)) == null);
                TokenName name = TokenName.newBuilder().setName("leaver").build();
                assertThat(others.call(Endpoints.TOKEN_REVOKE, name).getUnheardList())
                        .containsExactly(0);
            }

            for (String path : List.of("/v1/sites", "/metrics", "/v1/backup?without_quorum=true")) {
                assertThat(three.call(leaver, "GET", path, "").status())
                        .as(path)
                        .isEqualTo(503);
            }
            Profile profile =
                    three.profile().contents().toBuilder().setToken(stayer).build();
            JsonFiles.write(three.keys.controllerKeys(0).resolve("stayer.json"), profile);
            ThreeControllers.await(
                    () -> three.call(stayer, "GET", "/v1/sites", "").status() == 200);
        }
    }

    @Test
    @Order(5)
    void oneThatItsKeyFolderHasGetsNoBackupThere(@TempDir Path folder) throws Exception {
        try (ThreeControllers three = new ThreeControllers(folder)) {
            String leaver = grant(three, "leaver");
            Profile profile =
                    three.profile().contents().toBuilder().setToken(leaver).build();
            JsonFiles.write(three.keys.controllerKeys(0).resolve("leaver.json"), profile);
            three.isolate(0);
            try (OperatorClient others =
                    new OperatorClient(three.profile().withControllers(three.members.subList(1, 3)))) {
                ThreeControllers.await(() -> catchThrowable(() -> others.call(Endpoints.TOKENS)) == null);
                others.call(
                        Endpoints.TOKEN_REVOKE,
                        TokenName.newBuilder().setName("leaver").build());
            }

            Response refusal = three.call(leaver, "GET", "/v1/backup?without_quorum=true", "");
            assertThat(refusal.status()).isEqualTo(503);
        }
    }

    private static String grant(ThreeControllers three, String name) {
        return three.call("POST", "/v1/tokens", "{'name': '" + name + "', 'role': 'operator'}")
                .json()
                .get("token")
                .asText();
    }
}
