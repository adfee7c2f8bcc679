package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.server.ThreeControllers.Response;
import tv.tiercast.api.wire.ChannelRuleEndpoints;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.EnrolmentEndpoints;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.api.wire.PortsEndpoints;
import tv.tiercast.controller.query.QueryWarmUp;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;

class ApiServerTest {
    @TempDir
    static Path folder;

    private static ThreeControllers cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = new ThreeControllers(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void everyEndpointIsServedDocumentedAndGuarded() throws Exception {
        JsonNode paths = cluster.call("", "GET", "/openapi.json", "").json().get("paths");
        String manual = Files.readString(Path.of("../../docs/api.md"));
        String readOnly =
                ClientProfile.load(cluster.keys.readOnlyProfile()).contents().getToken();
        Field[] constants = Stream.of(
                        Endpoints.class,
                        HistoryEndpoints.class,
                        ChannelRuleEndpoints.class,
                        PortsEndpoints.class,
                        EnrolmentEndpoints.class)
                .flatMap(list -> Stream.of(list.getFields()))
                .toArray(Field[]::new);
        for (Field constant : constants) {
            Endpoint<?, ?> endpoint = (Endpoint<?, ?>) constant.get(null);
            String name = endpoint.method() + " " + endpoint.path();
            String path = endpoint.path().replaceAll("\\{\\w+}", "1");
            assertThat(paths.path(endpoint.path()).has(endpoint.method().toLowerCase(Locale.ROOT)))
                    .as(name)
                    .isTrue();
            assertThat(manual).contains("`" + name + "`");
            boolean open = name.matches(".*/(readyz|healthz|enrolment/certificates)");
            boolean reads = (endpoint.method().equals("GET") && !name.matches(".*/(backup|history/viewers/.*)"))
                    || name.matches(".*/(whatif|preview)");
            assertThat(cluster.call("", endpoint.method(), path, "").status() == 401)
                    .as(name)
                    .isEqualTo(!open);
            assertThat(cluster.call("tct_guess", endpoint.method(), path, "").status() == 401)
                    .as(name)
                    .isEqualTo(!open);
            assertThat(cluster.call(readOnly, endpoint.method(), path, "").status() == 403)
                    .as(name)
                    .isEqualTo(!reads && !open);
        }
        assertThat(paths.findValues("responses")).hasSize(constants.length + 1);
        assertThat(cluster.call("", "GET", "/metrics", "").status()).isEqualTo(401);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            400 | POST | /v1/budgets | {'budgets': [                                     | body:1: not JSON
            400 | POST | /v1/budgets | []                                                | must be a JSON object
            400 | POST | /v1/budgets | {}                                                | needs at least one entry
            400 | POST | /v1/budgets | {'budgets': [{'site': 0, 'mbps': 5}]}             | unknown field 'budgets[0].mbps'
            400 | POST | /v1/budgets | {'budgets': [{'site': 0, 'kbps': -5}]}            | 'budgets[0].kbps' must be a whole number
            400 | POST | /v1/budgets | {'budgets': [{'site': 0, 'kbps': null}]}          | budgets[0]: give one of kbps
            400 | POST | /v1/budgets | {'budgets': [{'site': 0, 'withdraw': false}]}     | budgets[0]: give one of kbps
            400 | POST | /v1/budgets | {'budgets': [{'kbps': 5}]}                        | give one of site, sites and region
            400 | POST | /v1/budgets | {'budgets': [{'site': 0, 'kbps': 5, 'share': 1}]} | cannot be given together with 'kbps'
            400 | POST | /v1/budgets | {'budgets': [{'site': 0, 'share': 30}]}           | a share is from 0 to 1
            400 | POST | /v1/budgets | {'source': 'a b', 'dry_run': true}                | 'source' must be
            400 | POST | /v1/budgets?dry_run=true | {}                                   | in the body, not in the URL
            404 | POST | /v1/budgets | {'budgets': [{'sites': '0-4', 'kbps': 5}]}        | there is no site 4
            400 | PUT  | /v1/config  | {'config': {'channels': [{'tiers': [{'address': '224.0.0.1:5004'}]}]}} | is in 224.0.0.0/24
            404 | POST | /v1/budgets | {'budgets': [{'region': 'west', 'kbps': 5}]}      | regions include north, south
            400 | POST | /v1/link-readings | {'readings': [{'uplink_kbps': 5}]}          | needs site and uplink_kbps
            400 | POST | /v1/tickets | {'viewer': 0, 'site': 0}                          | a viewer from 1 to
            400 | POST | /v1/tickets | {'viewer': 1, 'site': 0, 'priority': 'royal'}     | one of critical, premium, standard, basic
            400 | PUT  | /v1/config  | {'config': {}}                                    | needs at least one device
            409 | PUT  | /v1/config  | {'roll_back_to': 1, 'base_version': 77}           | not 77; nothing was changed
            404 | GET  | /v1/config?version=77 | ``                                      | is not kept
            400 | GET  | /v1/sites?limit=many  | ``                                      | 'limit' must be a whole number
            404 | GET  | /v1/sites/atlantis    | ``                                      | no site is named 'atlantis'
            404 | GET  | /v1/viewers/5         | ``                                      | viewer 5 is not admitted or remembered
            409 | DELETE | /v1/tokens/operator | ``                                      | the last operator token
            404 | GET  | /v2/status            | ``                                      | there is no call GET /v2/status
            405 | PUT  | /v1/status            | ``                                      | there is no call PUT /v1/status
            404 | GET  | /console/..%2Fsecret.js | ``                                    | no such file
            """)
    void aMalformedRequestNamesItsCause(int status, String method, String path, String body, String cause) {
        Response response = cluster.call(method, path, body);
        assertThat(response.json().get("error").asText()).contains(cause);
        assertThat(response.status()).isEqualTo(status);
        assertThat(budgetKbps(0)).isEqualTo(1_600_000);
    }

    @Test
    void aWrongMethodIsToldTheRightOnes() {
        assertThat(cluster.call("PUT", "/v1/status", "").headers().allValues("Allow"))
                .containsExactly("GET");
    }

    @Test
    void theWarmUpsRunToTheirEndAndLeaveNoTrace() {
        QueryWarmUp.run();
        assertThat(cluster.get("/v1/sites/0").json().at("/budget/declarations")).isEmpty();
        assertThat(cluster.get("/v1/audit").body()).doesNotContain("warm-up");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "..", "0/ledger", "0?x", "é %2"})
    void anOddNameNeverReachesAnotherCall(String name) {
        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            SiteRequest request = SiteRequest.newBuilder().setSite(name).build();
            assertThatThrownBy(() -> client.call(Endpoints.SITE, request))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageMatching("(no site is named|'site' cannot be empty).*");
        }
    }

    @Test
    void anOversizedBodyIsRefused() {
        Response response = cluster.call("POST", "/v1/tickets", " ".repeat(Endpoint.Kind.TICKET.maxBodyBytes + 1));
        assertThat(response.status()).isEqualTo(413);
        assertThat(response.body()).contains("at most 4096 bytes");
    }

    @Test
    void aLateDeclarationNeverOverwritesANewerOneAndAnExpiryWithdrawsIt() throws Exception {
        String declare =
                "{'source': 'storm', 'sequence': %d, 'expires_in_s': %d, 'budgets': [{'sites': 'old-town', 'kbps': %d}]}";
        assertThat(states("/v1/budgets", declare.formatted(5, 0, 7000))).containsExactly("pending");
        assertThat(states("/v1/budgets", declare.formatted(4, 0, 1000))).containsExactly("superseded");
        assertThat(states("/v1/budgets", declare.formatted(5, 0, 7000))).containsExactly("pending");
        assertThat(budgetKbps(1)).isEqualTo(7000);
        assertThat(states("/v1/budgets", declare.formatted(6, 1, 6000))).containsExactly("pending");
        ThreeControllers.await(() -> budgetKbps(1) == 800_000);
        assertThat(cluster.get("/v1/audit").json().findValuesAsText("detail"))
                .containsOnlyOnce("storm #5: 7 Mbit/s at sites 1")
                .noneMatch(detail -> detail.startsWith("storm #4"));
    }

    @Test
    void aRegionsTotalIsSplitByNormalBudgetsAndADryRunHasNoEffect() {
        JsonNode answer = cluster.call(
                        "POST",
                        "/v1/budgets",
                        "{'dry_run': true, 'budgets': [{'region': 'north', 'total_kbps': 3000}]}")
                .json();
        assertThat(answer.findValuesAsText("budget_kbps")).containsExactly("2000", "1000");
        assertThat(budgetKbps(0)).isEqualTo(1_600_000);
    }

    @Test
    void aReadingOnlyLowersAZeroIsIgnoredAndSilenceEndsItIfAsked() throws Exception {
        String push = "{'valid_s': %d, 'lapse': true, 'readings': [{'site': 2, 'uplink_kbps': %d}]}";
        states("/v1/link-readings", push.formatted(600, 99_000_000));
        assertThat(budgetKbps(2)).isEqualTo(5_000_000);
        states("/v1/link-readings", push.formatted(600, 4000));
        assertThat(budgetKbps(2)).isEqualTo(2000);
        assertThat(states("/v1/link-readings", push.formatted(600, 0))).containsExactly("ignored");
        assertThat(budgetKbps(2)).isEqualTo(2000);
        states("/v1/link-readings", push.formatted(1, 4000));
        ThreeControllers.await(() -> budgetKbps(2) == 5_000_000);
    }

    @Test
    void theLastSequenceIsRefused() {
        String batch = "{'sequence': %d, 'readings': [{'site': 2, 'uplink_kbps': 8000}]}".formatted(Long.MAX_VALUE);
        assertThat(cluster.call("POST", "/v1/link-readings", batch).body()).contains("at most the Unix time");
    }

    @Test
    void aNegativeReadingIsRefusedAloneAndAFractionCounts() throws Exception {
        String batch =
                "{'source': 'odd', 'readings': [{'site': 1, 'uplink_kbps': -1}, {'site': 2, 'uplink_kbps': 8000.25}]}";
        assertThat(states("/v1/link-readings", batch)).containsExactly("refused", "pending");
        assertThat(budgetKbps(2)).isEqualTo(4000);
        states("/v1/budgets", "{'source': 'odd', 'budgets': [{'site': 2, 'withdraw': true}]}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'site': 1, 'uplink_kbps': 'No Such Instance'}",
                "{'site': 1, 'uplink_kbps': NaN}",
                "{'site': 2, 'uplink_kbps': [{'value': 5}]}",
                "{'speed': {'in': 5}, 'site': 1}",
                "{'site': 1, 'uplink_kbps': 5, 'uplink_kbps': 6}",
                "{'site': 'quay', 'uplink_kbps': 5}",
                "{'uplink_kbps': 5}",
                "null",
                "[1, 5]"
            })
    void onlyTheWrongReadingIsRefusedWhateverIsWrongWithIt(String wrong) throws Exception {
        String batch = "{'source': 'odd', 'readings': [" + wrong + ", {'site': 2, 'uplink_kbps': 8000}]}";
        assertThat(states("/v1/link-readings", batch)).containsExactly("refused", "pending");
        assertThat(List.of(budgetKbps(0), budgetKbps(2))).containsExactly(1_600_000L, 4000L);
        states("/v1/budgets", "{'source': 'odd', 'budgets': [{'site': 2, 'withdraw': true}]}");
    }

    @Test
    void aDeadPollersReadingStandsWithAnAlarmUntilItIsWithdrawn() throws Exception {
        String batch =
                "{'source': 'snmp', 'valid_s': 1, 'readings': [{'site': 77, 'uplink_kbps': 5}, {'site': 1}, {'site': 2, 'down': true}]}";
        assertThat(states("/v1/link-readings", batch)).containsExactly("refused", "refused", "pending");
        ThreeControllers.await(() -> cluster.get("/v1/status").body().contains("reading_overdue"));
        assertThat(budgetKbps(2)).isZero();

        String preview = "{'source': '%s', 'budgets': [{'site': 2, 'kbps': 9000}]}";
        assertThat(cluster.call("POST", "/v1/whatif", preview.formatted("operator"))
                        .json()
                        .at("/by_site/0/budget_kbps")
                        .asLong(-1))
                .isZero();
        assertThat(cluster.call("POST", "/v1/whatif", preview.formatted(""))
                        .json()
                        .at("/by_site/0/budget_kbps")
                        .asLong())
                .isEqualTo(9000);

        String withdrawal = "{'source': 'snmp', 'sequence': 1, 'budgets': [{'sites': '1-2', 'withdraw': true}]}";
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(cluster.call("POST", "/v1/budgets", withdrawal).json().findValuesAsText("nothing_to_withdraw"))
                    .containsExactly("true", "false");
        }
        assertThat(budgetKbps(2)).isEqualTo(5_000_000);
        assertThat(cluster.get("/v1/audit").json().findValuesAsText("detail"))
                .containsOnlyOnce("snmp #1: withdrawn at sites 2");
    }

    @Test
    void aBudgetAboveTheUplinkIsRefusedAndNotAudited() {
        JsonNode answer = cluster.call(
                        "POST", "/v1/budgets", "{'source': 'typo', 'budgets': [{'site': 0, 'kbps': 250000000}]}")
                .json();
        assertThat(answer.at("/sites/0/state").asText()).isEqualTo("refused");
        assertThat(answer.at("/sites/0/error").asText()).contains("more than the site's uplink");
        String preview = "{'source': '%s', 'budgets': [{'site': 0, 'kbps': 250000000}]}";
        assertThat(cluster.call("POST", "/v1/whatif", preview.formatted("typo")).body())
                .contains("site 0: " + answer.at("/sites/0/error").asText());
        assertThat(cluster.call("POST", "/v1/whatif", preview.formatted("")).status())
                .isEqualTo(200);
        assertThat(budgetKbps(0)).isEqualTo(1_600_000);
        assertThat(cluster.get("/v1/audit").body()).doesNotContain("typo");
    }

    @Test
    void megabytesOfRangesAreRefused() {
        Response response = cluster.call(
                "POST", "/v1/whatif", "{'budgets': [{'kbps': 5, 'sites': '" + "0-99999,".repeat(500_000) + "0'}]}");
        assertThat(response.body()).contains("at most 1000000 sites, repeats included");
    }

    @Test
    void aTokenWorksUntilItIsRevokedAndOnlyItsHashIsKept() {
        String token = cluster.call("POST", "/v1/tokens", "{'name': 'night-shift', 'role': 'operator'}")
                .json()
                .get("token")
                .asText();
        assertThat(cluster.call(token, "POST", "/v1/ticket-keys", "").body()).isEqualTo("{\"ids\":[1,2]}");
        assertThat(cluster.call(token, "DELETE", "/v1/ticket-keys/2", "").status())
                .isEqualTo(409);
        assertThat(cluster.call(token, "DELETE", "/v1/ticket-keys/1", "").body())
                .isEqualTo("{\"ids\":[2]}");
        byte[] settings = Base64.getDecoder()
                .decode(cluster.get("/v1/backup").json().get("settings").asText());
        assertThat(new String(settings, StandardCharsets.ISO_8859_1))
                .contains("night-shift")
                .doesNotContain(token);
        assertThat(cluster.call("DELETE", "/v1/tokens/night-shift", "").status())
                .isEqualTo(200);
        assertThat(cluster.call(token, "GET", "/v1/status", "").status()).isEqualTo(401);
        assertThat(cluster.get("/v1/audit").body())
                .contains("\"who\":\"night-shift\",\"action\":\"ticket-key retire\"");
    }

    @Test
    void theConfigurationReadsBackAsNoChange() {
        JsonNode config = cluster.get("/v1/config").json();
        JsonNode applied =
                cluster.call("PUT", "/v1/config", "{'config': " + config + "}").json();
        assertThat(applied.get("version")).isEqualTo(config.get("version"));
    }

    @Test
    void aConfigurationThatMixesCodecsKeepsSilentDevicesToOne() {
        String mixed = cluster.get("/v1/config").body().replaceFirst("\"codec\":\"h264\"", "\"codec\":\"hevc\"");
        assertThat(cluster.call("POST", "/v1/config/preview", "{'config': " + mixed + "}")
                        .json()
                        .get("changes")
                        .toString())
                .contains("device tv: switches_codec")
                .doesNotContain("device tablet");
    }

    @Test
    void theRunbookHasTheSectionsThatAlertsLinkTo() throws Exception {
        assertThat(cluster.get("/runbook").body())
                .contains("id=\"site_cut_off\"", "id=\"no_quorum\"", "<table>")
                .doesNotContainPattern("href=\"[a-z-]+\\.md");
    }

    @Test
    void everyMetricAndRunbookThatTheAlertsNameExists() throws Exception {
        String rules = Files.readString(Path.of("../../cli/src/dist/monitoring/alerts.yaml"));
        List<String> names = Pattern.compile("tiercast_\\w+")
                .matcher(rules)
                .results()
                .map(found -> "\n" + found.group())
                .toList();
        assertThat(names).hasSizeGreaterThan(8);
        // Sites are reported by their leader, which controller 0 is for one shard once things have settled.
        ThreeControllers.await(() -> cluster.get("/metrics").body().contains("tiercast_site_"));
        assertThat(cluster.get("/metrics").body()).contains(names);
        assertThat(Files.readString(Path.of("../../docs/on-call.md")))
                .contains(Pattern.compile("on-call.md#(\\w+)")
                        .matcher(rules)
                        .results()
                        .map(found -> "### " + found.group(1) + "\n")
                        .toList());
    }

    @Test
    void metricsHaveBaseUnitsAndNoReservedSuffix() {
        String metrics = cluster.get("/metrics").body();
        assertThat(metrics).contains("tiercast_cuts_rehearsed_total ", "process_cpu_seconds_total ", "system_cpus ");
        assertThat(metrics.lines().filter(line -> line.startsWith("# TYPE")))
                .noneMatch(line -> line.matches(".*_(ns|us|ms|\\w+[io]seconds|nanoseconds)[_ ].*"))
                .noneMatch(line -> line.matches(".*_(count|sum|bucket) (gauge|counter)"));
    }

    @Test
    void theDocumentCallsNoWideNumberInt32() {
        JsonNode schemas = cluster.get("/openapi.json").json().at("/components/schemas");
        List<FieldDescriptor> wide = Stream.of(SiteRecord.getDescriptor(), Status.getDescriptor())
                .flatMap(message -> message.getFile().getMessageTypes().stream())
                .filter(message -> schemas.has(message.getName()))
                .flatMap(message -> message.getFields().stream())
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.LONG)
                .toList();
        assertThat(wide)
                .isNotEmpty()
                .allSatisfy(field -> assertThat(
                                schemas.get(field.getContainingType().getName())
                                        .at("/properties/" + field.getName())
                                        .toString())
                        .doesNotContain("int32"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            400 | /v1/history/report?from_ms=1800000000     | at most 400 days
            400 | /v1/history/report?from_ms=9&to_ms=8      | must end after it starts
            400 | /v1/history/timeline?steps=2000           | at most 1500
            404 | /v1/history/timeline?region=x'--          | no site is in region
            400 | /v1/history/viewers/1?at_ms=9223372036854775807 | has not come yet
            404 | /v1/channels/70000                        | there is no channel
            400 | /v1/events?after=yesterday                | the 'cursor' of an earlier answer
            400 | /v1/events?limit=50001                    | at most 50000
            """)
    void aWrongQuestionToTheHistoryIsRefusedWithItsCause(int status, String path, String cause) {
        var answer = cluster.get(path);
        assertThat(answer.status()).isEqualTo(status);
        assertThat(answer.body()).contains(cause);
    }

    @Test
    void theConsoleWorksUnderAProxysPath() {
        assertThat(cluster.get("/").body()).contains("src=\"console/").doesNotContain("=\"/");
        assertThat(cluster.get("/console/api.js").body()).contains("fetch(`.${path}`");
    }

    @Test
    void aRenewedCertificateIsServedWithoutARestart() throws Exception {
        X509Certificate renewed = Credentials.load(cluster.keys.renew("controller-1", 400))
                .material()
                .certificate();
        Address api = cluster.members.get(1).apiAddress();
        ThreeControllers.await(() -> {
            Path authority = cluster.keys.controllerKeys(1).resolve(Credentials.AUTHORITY);
            try (SSLSocket socket = (SSLSocket)
                    Credentials.trusting(authority).getSocketFactory().createSocket(api.host(), api.port())) {
                return socket.getSession().getPeerCertificates()[0].equals(renewed);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Test
    void aDeclarationGetsPastControllersThatAreSilentOrDown() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            Address nobody;
            try (ServerSocket closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                nobody = Address.loopback(closed.getLocalPort());
            }
            Address paused = Address.loopback(silent.getLocalPort());
            List<Member> order = List.of(
                    new Member(7, paused, paused, paused),
                    new Member(8, nobody, nobody, nobody),
                    cluster.members.get(2));
            try (OperatorClient client = new OperatorClient(cluster.profile().withControllers(order))) {
                assertThat(client.declare("hedged", 1, Map.of(3, 5000L)).join()).isEqualTo(Map.of(3, false));
                assertThat(budgetKbps(3)).isEqualTo(5000);
            }
            try (OperatorClient client = new OperatorClient(cluster.profile().withControllers(order.subList(1, 2)))) {
                assertThatThrownBy(() -> client.call(Endpoints.STATUS))
                        .isInstanceOf(OperationFailedException.class)
                        .hasMessageContaining("controller 8 (https://" + nobody + "): Connection refused");
            }
        }
    }

    private static List<String> states(String path, String body) {
        return cluster.call("POST", path, body).json().findValuesAsText("state");
    }

    private static long budgetKbps(int site) {
        return cluster.get("/v1/sites/" + site)
                .json()
                .at("/summary/budget_kbps")
                .asLong();
    }
}
