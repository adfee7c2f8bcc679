package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.Token;
import tv.tiercast.api.service.AuditLog;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.RestoreChoices;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Permit;

class RestoredClusterTest {
    private static final String OVERRIDE = "/v1/sites/0/priorities/7";

    @Test
    void whatOnlyAnUnreportedSiteMayHoldCanBeOverruled(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            assertThat(cluster.call("DELETE", OVERRIDE, "").body()).contains("there is no override");
            Path file = Files.writeString(
                    folder.resolve("backup.json"), cluster.get("/v1/backup").body());
            Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
            cluster.start(
                    folder.resolve("restored"),
                    (id, data) ->
                            ClusterInit.restore(cluster.keys.controllerKeys(id), data, backup, RestoreChoices.NONE));
            ThreeControllers.await(
                    () -> cluster.get("/v1/config").json().path("version").asLong() > 1_000_000);

            assertThat(cluster.call("DELETE", OVERRIDE, "").body()).contains("pending");
            long restored = cluster.get("/v1/config").json().path("version").asLong();
            String same = "{'roll_back_to': " + restored + "}";
            ThreeControllers.Response refused = cluster.call("PUT", "/v1/config", same);
            assertThat(refused.status()).isEqualTo(409);
            assertThat(refused.body()).contains("have not reported", "give_up_unreported");

            String givingUp = same.replace("}", ", 'give_up_unreported': true}");
            for (String change : List.of(givingUp, same)) {
                assertThat(cluster.call("PUT", "/v1/config", change)
                                .json()
                                .path("version")
                                .asLong())
                        .isEqualTo(restored + 1);
            }
        }
    }

    @Test
    void nothingPassesForKnownThatAnUnreportedSiteMayContradict(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            restore(cluster, cluster.get("/v1/backup").body(), folder);
            String lateCopy = "{'source': 'noc', 'budgets': [{'site': 0, 'kbps': 12345, 'turn': '1.1'}]}";
            ChannelConfig channel = NetworkFile.read(Path.of("../../examples/network/network.yaml"))
                    .getChannels(0);
            String tier = "/v1/disabled-tiers/" + channel.getNumber() + "/"
                    + channel.getTiers(0).getKbps();
            String rules = "/v1/channel-rules/" + channel.getNumber();

            assertSoftly(softly -> {
                softly.assertThat(cluster.call("PUT", OVERRIDE, "{'revoked': true, 'sequence': 1}")
                                .body())
                        .contains("has yet to report");
                softly.assertThat(cluster.call("POST", "/v1/budgets", "{'budgets': [{'site': 0, 'share': 0.5}]}")
                                .body())
                        .contains("give a rate");
                softly.assertThat(cluster.get("/v1/budgets")
                                .json()
                                .path("unknown_sites")
                                .asText())
                        .startsWith("0");
                softly.assertThat(cluster.call("POST", "/v1/budgets", lateCopy).body())
                        .contains("before a restore");
                softly.assertThat(cluster.call("DELETE", tier, "").body()).contains("have not reported");
                softly.assertThat(cluster.call("DELETE", rules, "").body()).contains("have not reported");
                softly.assertThat(cluster.get("/v1/viewers/7").body()).contains("may be watching", "yet to report");
                softly.assertThat(cluster.get("/v1/viewers/7?site=0").body()).contains("may be watching");
                softly.assertThat(cluster.call("POST", "/v1/whatif", "{'budgets': [{'site': 0, 'kbps': 3000}]}")
                                .body())
                        .contains("yet to report");
                softly.assertThat(cluster.call("POST", rules + "/preview", "{'priority': 'critical'}")
                                .json()
                                .path("unreported")
                                .asText())
                        .startsWith("0");
                softly.assertThat(cluster.get("/v1/sites/0/priorities")
                                .json()
                                .path("unreported")
                                .asBoolean())
                        .isTrue();
            });
        }
    }

    /** No ledger has it, since its site has no agent. */
    @Test
    void aPendingDeclarationIsBackedUp(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            String cut = "{'source': 'works', 'budgets': [{'site': 0, 'kbps': 12345}]}";
            assertThat(cluster.call("POST", "/v1/budgets", cut).body()).contains("pending");

            restore(cluster, cluster.get("/v1/backup").body(), folder);

            ThreeControllers.await(() -> cluster.get("/v1/sites/0")
                            .json()
                            .at("/budget/declarations/0/kbps")
                            .asLong()
                    == 12_345);
        }
    }

    @Test
    void aTokenThatWasRevokedAfterTheBackupStaysRevoked(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            String token = grant(cluster);
            String backup = cluster.get("/v1/backup").body();
            assertThat(cluster.call("DELETE", "/v1/tokens/night-shift", "").status())
                    .isEqualTo(200);
            restore(cluster, backup, folder);

            assertThat(cluster.call(token, "GET", "/v1/status", "").status()).isEqualTo(401);
            assertThat(List.of(
                            cluster.get("/v1/backup"),
                            cluster.call("POST", "/v1/tokens", "{'name': 'mine', 'role': 'operator'}"),
                            cluster.call("POST", "/v1/retired-keys/trust", ""),
                            cluster.call("DELETE", "/v1/tokens/read-only", "")))
                    .as("the key folder's token may have been revoked too")
                    .allMatch(
                            refusal -> refusal.status() == 401 && refusal.body().contains("needs a key too"));
        }
    }

    @Test
    void aTokenThatWasMadeAfterTheBackupIsRefusedAndItsNameCanBeGrantedAgain(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            String backup = cluster.get("/v1/backup").body();
            String lost = grant(cluster);
            restore(cluster, backup, folder);
            String granted = grant(cluster);

            assertThat(cluster.call(lost, "GET", "/v1/status", "").status()).isEqualTo(401);
            assertThat(cluster.call(granted, "GET", "/v1/status", "").status()).isEqualTo(200);
        }
    }

    @Test
    void aKeyGrantsATokenOnceARestoreHasLostThoseThatTheOperatorHas(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            Path authority = cluster.keys.profile().getParent();
            Path agent = cluster.keys.enrol(Identity.Role.AGENT, "north", SiteSet.ALL, List.of());
            assertThat(withALostToken(cluster, authority, "POST", "/v1/tokens").status())
                    .as("a cluster that has lost nothing")
                    .isEqualTo(401);
            restore(cluster, cluster.get("/v1/backup").body(), folder);

            assertThat(List.of(
                            withALostToken(cluster, agent, "POST", "/v1/tokens"),
                            withALostToken(cluster, authority, "GET", "/v1/backup")))
                    .allMatch(refusal -> refusal.status() == 401);
            ThreeControllers.Response granted = withALostToken(cluster, authority, "POST", "/v1/tokens");

            assertThat(granted.status()).isEqualTo(200);
            assertThat(cluster.call(granted.json().get("token").asText(), "GET", "/v1/audit", "")
                            .body())
                    .contains(AuditLog.KEY_HOLDER);
        }
    }

    @Test
    void eachControllersKeyDoesSoAndSoDoesAKeyBesideAWeakToken(@TempDir Path folder) throws Exception {
        try (ThreeControllers cluster = new ThreeControllers(folder)) {
            restore(cluster, cluster.get("/v1/backup").body(), folder);
            Path authority = cluster.keys.profile().getParent();
            ClientProfile lost = cluster.profile().withToken(BearerTokens.generate());

            for (int id = 0; id < 3; id++) {
                assertThat(grantWith(lost, cluster.keys.controllerKeys(id), "mine-" + id))
                        .isNotEmpty();
            }
            assertThat(grantWith(ClientProfile.load(authority.resolve("read-only.json")), authority, "strong"))
                    .isNotEmpty();
        }
    }

    private static String grantWith(ClientProfile profile, Path keys, String name) {
        try (OperatorClient client = new OperatorClient(profile, keys)) {
            return client.call(
                            Endpoints.TOKEN_ADD,
                            Token.newBuilder()
                                    .setName(name)
                                    .setRole(Role.OPERATOR)
                                    .build())
                    .getToken();
        }
    }

    private static ThreeControllers.Response withALostToken(
            ThreeControllers cluster, Path keys, String method, String path) {
        String body = method.equals("POST") ? "{'name': 'mine', 'role': 'operator'}" : "";
        String permit = Permit.signedIn(keys, Instant.now()).orElseThrow();
        return cluster.call(BearerTokens.generate(), method, path, body, Permit.HEADER, permit);
    }

    private static String grant(ThreeControllers cluster) {
        return cluster.callWithKey("POST", "/v1/tokens", "{'name': 'night-shift', 'role': 'operator'}")
                .json()
                .get("token")
                .asText();
    }

    private static void restore(ThreeControllers cluster, String json, Path folder) throws Exception {
        Path file = Files.writeString(folder.resolve("backup.json"), json);
        Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
        cluster.start(
                folder.resolve("restored"),
                (id, data) -> ClusterInit.restore(cluster.keys.controllerKeys(id), data, backup, RestoreChoices.NONE));
        ThreeControllers.await(
                () -> cluster.get("/v1/config").json().path("version").asLong() > 1_000_000);
    }
}
