package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.ControllerSettings;
import tv.tiercast.controller.query.Queries;
import tv.tiercast.history.ControllerHistory;
import tv.tiercast.history.HistoryRecorder;
import tv.tiercast.history.HistorySettings;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Permit;
import tv.tiercast.runtime.real.RealPlatform;

/** A real cluster in this JVM, with the example network and no agents, and a plain JSON client of it. */
final class ThreeControllers implements AutoCloseable {
    final ClusterKeys keys;
    final List<Member> members = new ArrayList<>();

    private final List<RealPlatform> platforms = new ArrayList<>();
    private final List<ControllerHistory> histories = new ArrayList<>();
    private final List<ApiServer> servers = new ArrayList<>();
    private final HttpClient http;

    record Response(int status, String body, HttpHeaders headers) {
        JsonNode json() {
            try {
                return new ObjectMapper().readTree(body);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    ThreeControllers(Path folder) throws Exception {
        this(folder, Address.LOOPBACK);
    }

    ThreeControllers(Path folder, String host) throws Exception {
        this(folder, host, NetworkFile.read(Path.of("../../examples/network/network.yaml")));
    }

    ThreeControllers(Path folder, String host, NetworkConfig network) throws Exception {
        List<ServerSocket> held = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            held.add(new ServerSocket(0, 1, InetAddress.getByName(host)));
        }
        IntFunction<Address> port = i -> new Address(host, held.get(i).getLocalPort());
        IntStream.range(0, 3)
                .forEach(id -> members.add(new Member(id, port.apply(id), port.apply(id + 3), port.apply(id + 6))));
        keys = ClusterKeys.create(folder.resolve("keys"), members, true);
        for (ServerSocket socket : held) {
            socket.close();
        }
        http = HttpClient.newBuilder()
                .sslContext(Credentials.trusting(keys.controllerKeys(0).resolve(Credentials.AUTHORITY)))
                .build();
        start(folder, (id, data) -> ClusterInit.init(keys.controllerKeys(id), data, 3, network));
    }

    /** Stops any that run, and starts all three on their data folders under {@code folder}, once those are prepared. */
    void start(Path folder, BiConsumer<Integer, Path> prepare) throws InterruptedException {
        start(folder, members, prepare, (id, platform) -> platform);
        try (OperatorClient client = new OperatorClient(profile())) {
            await(client::ready);
        }
    }

    /** The same for some of them, whose platforms may be altered. It does not wait until they are ready. */
    void start(
            Path folder,
            List<Member> some,
            BiConsumer<Integer, Path> prepare,
            BiFunction<Integer, Platform, Platform> alter)
            throws InterruptedException {
        close();
        servers.clear();
        platforms.clear();
        for (Member member : some) {
            Path data = folder.resolve("data-" + member.id());
            prepare.accept(member.id(), data);
            Credentials credentials = Credentials.load(keys.controllerKeys(member.id()));
            RealPlatform platform = RealPlatform.start(credentials);
            platforms.add(platform);
            ControllerHistory history = new ControllerHistory(
                    HistorySettings.usual(data.resolve("history")), platform::wallMs, HistoryRecorder::new);
            histories.add(history);
            ControllerNode node = new ControllerNode(
                    alter.apply(member.id(), platform),
                    new ControllerSettings(
                            new ClusterSettings(
                                    member.id(),
                                    data,
                                    null,
                                    members.stream().map(Member::peerAddress).toList(),
                                    Map.of()),
                            null,
                            new Queries()),
                    history.chronicler());
            history.join(node);
            servers.add(
                    ApiServer.start(node, history, credentials, keys.controllerKeys(member.id()), member.apiAddress()));
        }
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
            Thread.sleep(50);
        }
    }

    ClientProfile profile() {
        return ClientProfile.load(keys.profile());
    }

    /** As the operator. Single quotes in the body stand for double ones. */
    Response call(String method, String path, String body) {
        return call(profile().contents().getToken(), method, path, body);
    }

    /** As an operator who also has the authority's key. */
    Response callWithKey(String method, String path, String body) {
        return callWithKey(keys.profile().getParent(), Instant.now(), method, path, body);
    }

    Response callWithKey(Path folder, Instant signed, String method, String path, String body) {
        return call(
                profile().contents().getToken(),
                method,
                path,
                body,
                Permit.HEADER,
                Permit.signedIn(folder, signed).orElseThrow());
    }

    Response get(String path) {
        return call("GET", path, "");
    }

    Response call(String token, String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("https://" + members.get(0).apiAddress() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        if (headers.length > 0) {
            request.headers(headers);
        }
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Response(response.statusCode(), response.body(), response.headers());
    }

    LinkGuard guardOf(int id) {
        return platforms.get(id).network().guard();
    }

    /** The others shut it out, and it does not learn why. */
    void isolate(int id) {
        List<String> revocation = List.of(keys.revoke("controller-" + id, false).toText());
        members.stream()
                .filter(other -> other.id() != id)
                .forEach(other -> guardOf(other.id()).revoke(revocation));
    }

    void stop(int id) {
        servers.get(id).close();
        platforms.get(id).close();
    }

    @Override
    public void close() {
        histories.forEach(ControllerHistory::close);
        servers.forEach(ApiServer::close);
        platforms.forEach(RealPlatform::close);
    }
}
