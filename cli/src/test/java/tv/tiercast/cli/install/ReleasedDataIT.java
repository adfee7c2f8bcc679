package tv.tiercast.cli.install;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumingThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.cli.Distribution;
import tv.tiercast.history.HistorySettings;

/** Starts this build on the keys, data folders, backups and tickets of earlier releases. */
class ReleasedDataIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String PEERS = "127.0.0.1:19110,127.0.0.1:19120,127.0.0.1:19130";
    private static final String AGENT = "127.0.0.1:19140";
    private static final String FORWARDER = "127.0.0.1:19150";
    private static final int CLAIM_PORT = 19100;
    private static final Pattern CLOCKS = Pattern.compile(".*holds\\.(now|wall|site)_ms");

    private static final Pattern WORDING_AND_GAPS = Pattern.compile(".*\\.(explanation|gaps)");

    /** An opening is a new step under a new owner. */
    private static final Pattern RENEWED_BY_A_RESTORE = Pattern.compile(
            "config/versions|config.version|.*ledger.(stamp|config_version|owner|through_seq|holds|budget.revision)");

    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path home;

    private Distribution tiercast;
    private ServerSocket claim;

    /** The data names its controllers' ports, so builds on one machine take turns. */
    @BeforeEach
    void claimThePorts() throws Exception {
        tiercast = new Distribution(home);
        claim = eventually(() -> new ServerSocket(CLAIM_PORT, 1, InetAddress.getLoopbackAddress()));
    }

    @AfterEach
    void stop() throws IOException {
        tiercast.close();
        claim.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void dataFoldersOpenWhole(String version) throws Exception {
        ReleasedData.unpack(version, home);
        startControllers("data");

        assertAnswersAsBefore(false);
        startSite();
        assertTicketsAndTokensCount();
    }

    /** A backup holds no assignments, so these can only come from the forwarder's folder. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void aBackupIsRestoredAndTheForwardersTablesAreAdopted(String version) throws Exception {
        ReleasedData.unpack(version, home);
        for (int n = 0; n < 3; n++) {
            tiercast.run("restore", "backup.json", "--keys=keys/controller-" + n, "--data=restored/controller-" + n);
        }
        startControllers("restored");
        startSite();

        assertAnswersAsBefore(true);
        assertTicketsAndTokensCount();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.6.0", "0.7.0"})
    void theHistoryTellsWhatItDid(String version) throws Exception {
        ReleasedData.unpack(version, home);
        List<JsonNode> told = new ArrayList<>();
        for (Path file : ReleasedData.filesIn(home.resolve("history"))) {
            told.add(JSON.readTree(file.toFile()));
        }
        long ageMs = System.currentTimeMillis() - told.get(0).path("at_ms").asLong();
        startControllers("data");

        // No controller keeps an older history.
        assumingThat(ageMs < DAYS.toMillis(HistorySettings.MAX_DAYS - 1), () -> {
            for (JsonNode before : told) {
                String call = "history/viewers/" + before.path("viewer") + "?at_ms=" + before.path("at_ms");
                assertThat(before.has("place")).isTrue();
                eventually(
                        () -> { // its files are converted first
                            assertHolds(get(call), before, WORDING_AND_GAPS, call);
                            return before;
                        });
            }
        });
    }

    private void startControllers(String folder) throws Exception {
        List<Distribution.Command> controllers = new ArrayList<>();
        for (int n = 0; n < 3; n++) {
            String name = "/controller-" + n;
            controllers.add(tiercast.start(
                    "controller",
                    "--keys=keys" + name,
                    "--data=" + folder + name,
                    "--peer=" + PEERS,
                    "--history-days=" + HistorySettings.MAX_DAYS));
        }
        for (Distribution.Command controller : controllers) {
            controller.says("controller ready");
        }
    }

    private void startSite() throws Exception {
        tiercast.start("forwarder", "--keys=keys/forwarder", "--data=data/forwarder", "--listen=" + FORWARDER);
        tiercast.start(
                "agent",
                "--keys=keys/agent",
                "--controller=127.0.0.1:19111",
                "--forwarder=" + FORWARDER,
                "--listen=" + AGENT);
        eventually(() -> assertThat(get("status").path("site_nodes").findValuesAsText("sites"))
                .containsExactly("0-3", "0-3"));
    }

    private void assertAnswersAsBefore(boolean restored) throws Exception {
        Path answers = home.resolve("answers");
        for (Path file : ReleasedData.filesIn(answers)) {
            String call = answers.relativize(file).toString().replace(".json", "");
            JsonNode before = JSON.readTree(file.toFile());
            eventually(() -> {
                JsonNode now = get(call);
                JsonNode kept = restored && call.endsWith("/ledger") ? withoutRisenNumbers(before, now) : before;
                assertHolds(now, kept, restored ? RENEWED_BY_A_RESTORE : CLOCKS, call);
                return before;
            });
        }
    }

    /** Viewers follow only rising numbers, so an opening must give each one above all that the old ledger had used. */
    private static JsonNode withoutRisenNumbers(JsonNode before, JsonNode now) {
        long oldVersion = before.path("version").asLong();
        long version = now.path("version").asLong();
        assertThat(version).isGreaterThan(oldVersion);
        assertThat(now.path("number"))
                .hasSameSizeAs(before.path("number"))
                .allSatisfy(number -> assertThat(number.asLong()).isBetween(oldVersion + 1, version));
        return before.<ObjectNode>deepCopy().remove(List.of("version", "number"));
    }

    /** A later release may add fields, and a list may have grown at its end. */
    private static void assertHolds(JsonNode now, JsonNode before, Pattern renewed, String path) {
        if (renewed.matcher(path).matches()) {
            return;
        }
        if (before.isObject()) {
            before.properties()
                    .forEach(field -> assertHolds(
                            now.path(field.getKey()), field.getValue(), renewed, path + "." + field.getKey()));
        } else if (before.isArray()) {
            for (int i = 0; i < before.size(); i++) {
                assertHolds(now.path(i), before.get(i), renewed, path + "[" + i + "]");
            }
        } else {
            assertThat(now).as(path).isEqualTo(before);
        }
    }

    /** Ticket 1 is under the first ticket key, and ticket 3 under the next. */
    private void assertTicketsAndTokensCount() throws Exception {
        for (String viewer : List.of("1", "3")) {
            String ticket = Files.readString(home.resolve("tickets").resolve(viewer));
            assertThat(tiercast.run("watch", "--ticket=" + ticket.strip(), "--agent=" + AGENT, "--for=1")
                            .all())
                    .containsPattern("channel 1 .*kbit/s");
        }
        tiercast.run("budget", 3, "--withdraw", "--source=works", "--cluster=keys/night-shift.json");
        assertThat(tiercast.start("status", "--cluster=keys/leaver.json")
                        .ends(1)
                        .all())
                .contains("token");
    }

    private JsonNode get(String call) throws IOException, InterruptedException {
        String token = JSON.readTree(home.resolve("keys/cluster.json").toFile())
                .path("token")
                .asText();
        HttpResponse<String> answer = http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:19112/v1/" + call))
                        .header("Authorization", "Bearer " + token)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        return JSON.readTree(answer.body());
    }

    private static <T> T eventually(Callable<T> attempt) throws Exception {
        long deadline = System.nanoTime() + MINUTES.toNanos(3);
        // A silent viewer's claim lapses meanwhile, so the last failure may hide the one that mattered.
        Set<String> failures = new LinkedHashSet<>();
        while (true) {
            try {
                return attempt.call();
            } catch (AssertionError | BindException notYet) {
                failures.add(notYet.getMessage());
                if (System.nanoTime() > deadline) {
                    throw new AssertionError(String.join("\nand then ", failures), notYet);
                }
                Thread.sleep(200);
            }
        }
    }
}
