package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.server.ThreeControllers.Response;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.RestoreChoices;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonFiles;

/**
 * Makes every writing call with odd values. None may fail inside, and whatever is accepted must read back the same after a
 * restart, and after a backup and a restore. {@code -Dseed=N} tries other values.
 */
class AcceptedChangesTest {
    private static final int ROUNDS = 8;

    /** As they stand in JSON. */
    private static final List<String> ODD_TEXTS = List.of(
            "\\ud83c",
            "\\ud83e",
            "\\udfc0",
            "\\ud83c\\udfc0",
            "\\u0000",
            "\\u001b",
            "\\uffff",
            "\\\"",
            " ",
            "?",
            "é",
            "%",
            "x".repeat(99));

    private static final List<String> ODD_NUMBERS = List.of(
            "0", "1", "2", "-1", "0.5", "1e-320", "1e308", "65536", "2147483647", "4294967296", "9223372036854775807");

    /** Those that are taken are dialled, so they all mean loopback. */
    private static final List<String> HOSTS = List.of(
            "127.0.0.1", "[127.0.0.1]", " 127.0.0.1 ", "[[]]", "[ ]", "[]", "[[127.0.0.1]]", "\\ud83c", "\\u0000");

    private static final Pattern VALUE = Pattern.compile("(?<=\":)(\"[^\"\\\\]*\"|[\\d.]+)");

    private final Random random = new Random(Long.getLong("seed", 1));
    private final Set<String> made = new TreeSet<>();
    private final Set<String> accepted = new TreeSet<>();
    private ThreeControllers cluster;

    @Test
    void whateverIsAcceptedSurvivesARestartABackupAndARestore(@TempDir Path folder) throws Exception {
        try (ThreeControllers started = new ThreeControllers(folder);
                ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            cluster = started;
            for (int round = 0; round < ROUNDS; round++) {
                changeSettings(round);
                changeMembers(silent.getLocalPort());
            }
            assertThat(made).containsExactlyInAnyOrderElementsOf(writingCalls());
            assertThat(accepted).hasSizeGreaterThan(9);
            outlastTheTest();
            Map<String, JsonNode> before = state();

            cluster.start(folder, (id, data) -> {});
            assertThat(state()).isEqualTo(before);

            Path file = Files.writeString(
                    folder.resolve("backup.json"), read("/v1/backup").toString());
            Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
            cluster.start(
                    folder.resolve("restored"),
                    (id, data) ->
                            ClusterInit.restore(cluster.keys.controllerKeys(id), data, backup, RestoreChoices.NONE));
            ThreeControllers.await(() -> state().equals(before));
        }
    }

    private void changeSettings(int round) {
        send(
                Endpoints.CONFIG_APPLY,
                "{\"comment\": \"" + text("c") + "\", \"config\": "
                        + spoilt(read("/v1/config").toString()) + "}");
        ObjectNode config = (ObjectNode) read("/v1/config");
        config.withArray("channels").forEach(channel -> ((ObjectNode) channel).put("name", "NAME"));
        send(Endpoints.CONFIG_APPLY, "{\"config\": " + withEach(config.toString(), "NAME", () -> text("Sport ")) + "}");
        send(Endpoints.TOKEN_ADD, "{'name': '" + text("t" + round) + "', 'role': 'poller'}");
        send(Endpoints.TOKEN_REVOKE, "", "t" + random.nextInt(round + 1));
        send(Endpoints.TICKET_KEY_ADD, "");
        send(Endpoints.TICKET_KEY_RETIRE, "", number());
        send(Endpoints.RETIRED_KEYS_TRUST, "");
        send(Endpoints.PRIORITY_SET, "{'revoked': true}", "1", number());
        send(Endpoints.PRIORITY_CLEAR, "", "1", number());
        changeTiers();
        send(Endpoints.REVOCATION_ADD, "{'revocation': '" + text("tiercast-revocation-1 agent 1 ") + "'}");
        send(
                Endpoints.BUDGETS,
                "{'source': '" + text("s") + "', 'sequence': " + number() + ", 'budgets': [{'site': 1, '"
                        + any(List.of("kbps", "share", "total_kbps")) + "': " + number() + "}]}");
        send(
                Endpoints.READINGS,
                "{'source': '" + text("r") + "', 'readings': [{'site': 2, 'uplink_kbps': " + number() + "}]}");
    }

    private void changeTiers() {
        JsonNode channel = read("/v1/config").at("/channels/0");
        List<String> rates = channel.findValuesAsText("kbps");
        send(Endpoints.TIER_ENABLE, "", channel.get("number").asText(), random.nextBoolean() ? any(rates) : number());
        send(
                Endpoints.TIER_DISABLE,
                "{'expires_in_s': " + number() + "}",
                channel.get("number").asText(),
                any(rates));
    }

    /** A tier that is disabled for a few seconds would end between two readings of the state. */
    private void outlastTheTest() {
        long soonMs = System.currentTimeMillis() + TimeUnit.HOURS.toMillis(1);
        for (JsonNode tier : read("/v1/config").path("disabled_tiers")) {
            long untilMs = tier.path("until_wall_ms").asLong();
            if (untilMs != 0 && untilMs < soonMs) {
                send(
                        Endpoints.TIER_DISABLE,
                        "{'expires_in_s': 3600}",
                        tier.get("channel").asText(),
                        tier.get("kbps").asText());
            }
        }
    }

    private void changeMembers(int port) {
        String address = any(HOSTS) + ":" + port;
        send(Endpoints.CONTROLLER_ADD, "{'id': 3, 'peers': '%1$s', 'sites': '%1$s', 'api': '%1$s'}".formatted(address));
        send(Endpoints.CONTROLLER_DRAIN, "{}", "3");
        if (random.nextInt(3) == 0 || !made.contains(name(Endpoints.RECOVER))) {
            send(Endpoints.CONTROLLER_GONE, "{}", "3");
            send(Endpoints.RECOVER, "");
        }
        send(Endpoints.CONTROLLER_REMOVE, "", "3");
    }

    private void send(Endpoint<?, ?> endpoint, String body, String... parameters) {
        String path = endpoint.path().replaceAll("\\{\\w+}", "%s").formatted((Object[]) parameters);
        Response response = untilAnswered(() -> cluster.call(endpoint.method(), path, body));
        assertThat(response.status())
                .as("%s %s: %s", path, body, response.body())
                .isIn(200, 400, 404, 409);
        made.add(name(endpoint));
        if (response.status() == 200) {
            accepted.add(name(endpoint));
            assertThat(body).as("half a character").doesNotContainPattern("\\\\ud83[ce]\"");
        }
    }

    private Map<String, JsonNode> state() {
        Map<String, JsonNode> state = new TreeMap<>();
        for (String path : List.of("/v1/tokens", "/v1/ticket-keys", "/v1/revocations")) {
            state.put(path, read(path));
        }
        state.put("overrides", read("/v1/sites/1/priorities").get("overrides"));
        state.put("config", ((ObjectNode) read("/v1/config")).without("version"));
        for (String site : List.of("/v1/sites/1/ledger", "/v1/sites/2/ledger")) {
            state.put(site, read(site).at("/budget/declarations"));
        }
        return state;
    }

    private JsonNode read(String path) {
        Response response = untilAnswered(() -> cluster.get(path));
        assertThat(response.status()).as("%s: %s", path, response.body()).isEqualTo(200);
        return response.json();
    }

    /** Waits out the limit on calls a second, and an election. */
    private static Response untilAnswered(Supplier<Response> call) {
        List<Response> last = new ArrayList<>();
        try {
            ThreeControllers.await(() -> {
                last.add(0, call.get());
                return last.get(0).status() != 429
                        && last.get(0).status() != 503
                        && !last.get(0).body().contains("\"state\":\"unknown\"");
            });
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        return last.get(0);
    }

    /** One of its values is made odd, but no site's number, since the other calls need their sites. */
    private String spoilt(String json) {
        MatchResult value = any(VALUE.matcher(json)
                .results()
                .filter(found -> !json.startsWith("\"id\":", found.start() - 5))
                .toList());
        String odd = value.group().startsWith("\"") ? '"' + text("n") + '"' : number();
        return json.substring(0, value.start()) + odd + json.substring(value.end());
    }

    private static String withEach(String json, String mark, Supplier<String> value) {
        return Pattern.compile(mark).matcher(json).replaceAll(found -> Matcher.quoteReplacement(value.get()));
    }

    private String text(String start) {
        return random.nextInt(3) == 0 ? start : start + any(ODD_TEXTS);
    }

    private String number() {
        return any(random.nextBoolean() ? List.of("1", "2", "3") : ODD_NUMBERS);
    }

    private <T> T any(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static String name(Endpoint<?, ?> endpoint) {
        return endpoint.method() + " " + endpoint.path();
    }

    private static List<String> writingCalls() throws IllegalAccessException {
        List<String> names = new ArrayList<>();
        for (Field constant : Endpoints.class.getFields()) {
            Endpoint<?, ?> endpoint = (Endpoint<?, ?>) constant.get(null);
            if (!endpoint.method().equals("GET")
                    && endpoint.kind() != Endpoint.Kind.STUDY
                    && endpoint.kind() != Endpoint.Kind.TICKET
                    && endpoint.kind() != Endpoint.Kind.TICKET_BATCH) {
                names.add(name(endpoint));
            }
        }
        return names;
    }
}
