package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetRequest;

/** A person changes what a program has declared, and sees beforehand what that does. No site has an agent. */
class SteppingInTest {
    private static final long NORMAL_KBPS = 800_000;

    private static ThreeControllers cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new ThreeControllers(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    static Stream<Long> firstSequences() {
        return Stream.of(1L, System.currentTimeMillis() - 60_000, System.currentTimeMillis() * 1_000_000 + 1);
    }

    @ParameterizedTest
    @MethodSource("firstSequences")
    void aWithdrawalEndsACutAndLeavesTheSourceItsNextNumber(long first) {
        String source = "s" + first;
        cut(source, first);
        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            BudgetRequest.Builder request = BudgetRequest.newBuilder().setSource(source);
            request.addBudgetsBuilder().setSites("0-1").setWithdraw(true);
            assertThat(client.declare(request.build()).join().getSitesList())
                    .extracting(BudgetOutcome::getNothingToWithdraw)
                    .containsExactly(true, false);
        }
        assertThat(budgetKbps()).isEqualTo(NORMAL_KBPS);
        assertThat(cut(source, first)).isEqualTo("superseded");

        assertThat(cut(source, first + 1)).isEqualTo("pending");
        assertThat(budgetKbps()).isEqualTo(5000);
        assertThat(withdraw(source, "").get("nothing_to_withdraw").asBoolean()).isFalse();
        assertThat(withdraw(source, "").get("nothing_to_withdraw").asBoolean()).isTrue();
        assertThat(cut(source, first + 2)).isEqualTo("pending");
        withdraw(source, "");
        assertThat(budgetKbps()).isEqualTo(NORMAL_KBPS);
        assertThat(cluster.get("/v1/audit").json().findValuesAsText("detail"))
                .contains(source + ": withdrawn at sites 1", source + " #" + (first + 2) + ": 5 Mbit/s at sites 1");
    }

    @ParameterizedTest
    @MethodSource("firstSequences")
    void aCutWithoutASequenceLeavesTheSourceItsNextNumber(long first) {
        String source = "c" + first;
        cut(source, first);
        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            BudgetRequest.Builder request = BudgetRequest.newBuilder().setSource(source);
            request.addBudgetsBuilder().setSite(1).setShare(0.5);
            client.declare(request.build()).join();
        }
        assertThat(budgetKbps()).isEqualTo(NORMAL_KBPS / 2);
        post("{'source': '%s', 'budgets': [{'site': 1, 'kbps': 7000}]}".formatted(source));
        assertThat(budgetKbps()).isEqualTo(7000);
        assertThat(cut(source, first + 1)).isEqualTo("pending");
        withdraw(source, "");
    }

    @Test
    void aLateCopyOfAWithdrawalNeverEndsALaterCut() {
        cut("late", 7);
        String turn = post("{'source': 'late', 'dry_run': true, 'budgets': [{'site': 1, 'withdraw': true}]}")
                .get("turn")
                .asText();
        for (int copy = 0; copy < 2; copy++) {
            assertThat(withdraw("late", turn).get("state").asText()).isEqualTo("pending");
        }
        cut("late", 8);

        assertThat(withdraw("late", turn).get("state").asText()).isEqualTo("superseded");
        assertThat(budgetKbps()).isEqualTo(5000);
        withdraw("late", "");
    }

    @Test
    void aTurnThatWasMadeUpIsRefused() {
        for (String entry : List.of(
                "'site': 1, 'turn': '8'",
                "'sites': 'all', 'turn': '8.1'",
                "'site': 1, 'turn': '8000000000000000000.1'")) {
            assertThat(cluster.call("POST", "/v1/budgets", "{'budgets': [{" + entry + ", 'kbps': 1}]}")
                            .status())
                    .isEqualTo(400);
        }
    }

    @Test
    void aBudgetIsPendingAtASiteThatNoAgentHasClaimed() {
        cut("early", 1);
        assertThat(cluster.get("/v1/sites/0").json().get("budget_pending").asBoolean())
                .isTrue();
        cluster.call(
                "POST",
                "/v1/budgets",
                "{'source': 'early', 'sequence': 2, 'budgets': [{'site': 0, 'withdraw': true}]}");
    }

    @Test
    void aPreviewNamesTheSitesThatWouldGoAboveNormal() {
        JsonNode impact = cluster.call(
                        "POST", "/v1/whatif", "{'source': 'noc', 'budgets': [{'sites': '0-1', 'kbps': 900000}]}")
                .json();

        assertThat(impact.get("above_normal").asText()).isEqualTo("1");
        assertThat(impact.at("/total/budget_now_kbps").asLong()).isEqualTo(1_600_000 + NORMAL_KBPS);
    }

    @Test
    void aSourcesReadingsAndWithdrawalsHaveOneOrder() {
        assertThat(withdraw("both", 2)).isEqualTo("pending");
        assertThat(read("both", 1)).isEqualTo("superseded");
        assertThat(budgetKbps()).isEqualTo(NORMAL_KBPS);

        assertThat(read("both", 4)).isEqualTo("pending");
        assertThat(withdraw("both", 3)).isEqualTo("superseded");
        assertThat(budgetKbps()).isLessThanOrEqualTo(4000);

        assertThat(cut("both", 6)).isEqualTo("pending");
        assertThat(withdraw("both", 5)).isEqualTo("superseded");
        assertThat(budgetKbps()).isEqualTo(5000);
        withdraw("both", "");
    }

    private static String read(String source, long sequence) {
        String body = "{'source': '%s', 'sequence': %d, 'readings': [{'site': 1, 'uplink_kbps': 4000}]}";
        return cluster.call("POST", "/v1/link-readings", body.formatted(source, sequence))
                .json()
                .at("/sites/0/state")
                .asText();
    }

    private static String withdraw(String source, long sequence) {
        return post("{'source': '%s', 'sequence': %d, 'budgets': [{'site': 1, 'withdraw': true}]}"
                        .formatted(source, sequence))
                .get("state")
                .asText();
    }

    private static String cut(String source, long sequence) {
        return post("{'source': '%s', 'sequence': %d, 'budgets': [{'site': 1, 'kbps': 5000}]}"
                        .formatted(source, sequence))
                .get("state")
                .asText();
    }

    private static JsonNode withdraw(String source, String turn) {
        return post(
                "{'source': '%s', 'budgets': [{'site': 1, 'withdraw': true, 'turn': '%s'}]}".formatted(source, turn));
    }

    private static JsonNode post(String body) {
        return cluster.call("POST", "/v1/budgets", body).json().at("/sites/0");
    }

    private static long budgetKbps() {
        return cluster.get("/v1/sites/1").json().at("/summary/budget_kbps").asLong();
    }
}
