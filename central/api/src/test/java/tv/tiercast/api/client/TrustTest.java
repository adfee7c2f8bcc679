package tv.tiercast.api.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.Leaders;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Certificates;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;

/** A server at a controller's address notes the tokens that it is sent. */
class TrustTest {
    private final List<String> tokens = new CopyOnWriteArrayList<>();
    private HttpsServer server;
    private ClusterKeys keys;

    @BeforeEach
    void create(@TempDir Path folder) throws IOException {
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String addresses = Address.LOOPBACK + ":1,2," + server.getAddress().getPort();
        Member member = MemberAddresses.parse(0, addresses);
        keys = ClusterKeys.create(folder, List.of(member));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aRevokedControllerGetsNoTokenAndARenewedOneDoes() throws IOException {
        long issuedMs = serveWith(keys.controllerKeys(0)).issued().toEpochMilli();
        ClientProfile profile = ClientProfile.load(keys.profile());
        profile.distrusting(revoked("controller-0", issuedMs + 1000))
                .distrusting(revoked("controller-0", issuedMs))
                .save(keys.profile());

        assertThatThrownBy(() -> call(ClientProfile.load(keys.profile()))).hasMessageContaining("is revoked");
        assertThat(tokens).isEmpty();

        call(profile.distrusting(revoked("controller-0", issuedMs))
                .distrusting(revoked("controller-1", Long.MAX_VALUE)));
        assertThat(tokens).containsExactly("Bearer " + profile.contents().getToken());
    }

    @Test
    void anEarlierProfileTrustsARevokedControllerUntilItIsToldOfThat() {
        ClientProfile earlier = ClientProfile.load(keys.profile());
        serveWith(keys.controllerKeys(0));
        long beforeMs = keys.revoke("controller-0", false).issuedBefore().toEpochMilli();
        call(earlier);

        assertThatThrownBy(() -> call(earlier.distrusting(revoked("controller-0", beforeMs))))
                .hasMessageContaining("is revoked");
        assertThat(tokens).hasSize(1);
    }

    @Test
    void anAgentOnAControllersHostGetsNoToken() {
        serveWith(keys.enrol(Identity.Role.AGENT, "north", SiteSet.ALL, List.of(Address.LOOPBACK)));

        assertThatThrownBy(() -> call(ClientProfile.load(keys.profile()))).hasMessageContaining("is not a controller");
        assertThat(tokens).isEmpty();
    }

    @Test
    void aPinAdmitsOnlyItsOwnAuthority(@TempDir Path other) throws IOException {
        serveWith(keys.controllerKeys(0));
        ClientProfile profile = ClientProfile.load(keys.profile());
        String foreign = Files.readString(Pki.create(other).authorityFile());

        assertThatThrownBy(() -> callPinning(profile, foreign))
                .hasMessageContaining("not the one that the token names");
        assertThat(tokens).isEmpty();

        callPinning(profile, profile.contents().getCa());
        assertThat(tokens).hasSize(1);
    }

    private static void callPinning(ClientProfile profile, String authority) {
        try (OperatorClient client = OperatorClient.pinning(
                profile, Certificates.fingerprint(Certificates.parse(authority).get(0)))) {
            client.call(Endpoints.TOKENS);
        }
    }

    @Test
    void aControllerOfAnotherHostGetsNoToken() {
        serveWith(keys.enrolController(MemberAddresses.parse(1, "elsewhere:7400")));

        assertThatThrownBy(() -> call(ClientProfile.load(keys.profile())))
                .hasMessageContaining("no controller could answer");
        assertThat(tokens).isEmpty();
    }

    @Test
    void earlierReleasesCanReadAProfileUntilAControllerIsRevoked() throws IOException {
        ClientProfile.load(keys.profile()).distrusting(revoked("north", 1000)).save(keys.profile());

        assertThat(Files.readString(keys.profile())).doesNotContain("distrusted");
    }

    @Test
    void aChangeWhoseAnswerIsLostIsNotSentAgain() {
        serveWith(keys.controllerKeys(0));
        AtomicInteger copies = new AtomicInteger();
        server.createContext("/v1/config", exchange -> {
            exchange.getRequestBody().readAllBytes();
            if (copies.incrementAndGet() > 1) {
                exchange.sendResponseHeaders(409, -1);
            }
            exchange.close();
        });

        try (OperatorClient client = new OperatorClient(ClientProfile.load(keys.profile()))) {
            ConfigChange change = ConfigChange.newBuilder().setRollBackTo(1).build();
            assertThatThrownBy(() -> client.call(Endpoints.CONFIG_APPLY, change))
                    .hasMessageContaining("may have taken effect");
        }
        assertThat(copies).hasValue(1);
    }

    private Identity serveWith(Path folder) {
        Credentials credentials = Credentials.load(folder);
        server.setHttpsConfigurator(new HttpsConfigurator(credentials.sslContext()));
        server.createContext("/", exchange -> {
            tokens.addAll(exchange.getRequestHeaders().getOrDefault("Authorization", List.of()));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.createContext("/v1/leaders", exchange -> {
            byte[] answer = Leaders.newBuilder().addLeaders(0).build().toByteArray();
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
            exchange.close();
        });
        server.start();
        return credentials.identity();
    }

    private static void call(ClientProfile profile) {
        try (OperatorClient client = new OperatorClient(profile)) {
            client.call(Endpoints.TOKENS);
        }
    }

    private static RevocationList revoked(String name, long beforeMs) {
        RevocationList.Builder list = RevocationList.newBuilder();
        list.addRevokedBuilder().setName(name).setIssuedBeforeWallMs(beforeMs);
        return list.build();
    }
}
