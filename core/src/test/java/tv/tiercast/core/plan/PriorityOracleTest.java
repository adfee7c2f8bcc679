package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** The fuzzer's oracle catches a planner that breaks the rules which it allows exceptions to. */
class PriorityOracleTest {
    private final TestSite site = new TestSite(Lineup.builtIn(), 400);
    private final PriorityOracle oracle = new PriorityOracle();

    @Test
    void aPlannerThatForgetsARefusalGivesKeptRoomAway() {
        judgeJoin(1, BASIC);
        judgeJoin(2, PREMIUM);
        assertThat(site.ledger.contains(2)).isFalse();
        site.leave(1);
        site.ledger = Ledger.fromSnapshot(
                site.ledger.snapshot().toBuilder().clearHolds().build());
        site.takeOver(false);

        assertThatThrownBy(() -> judgeJoin(3, BASIC)).hasMessageContaining("its kept room was taken");
    }

    @Test
    void dipsAndRisesAboveTheRoomThatAViewerNeedsPutOffNoRaise() {
        site.tune(1, 1, "tv", PREMIUM);
        oracle.watch(site.state().withBudget(5_000), 0, 2_000);
        oracle.watch(site.state().withBudget(3_000), 1_000, 2_000);
        oracle.watch(site.state().withBudget(9_000), 3_000, 2_000);

        assertThatThrownBy(() -> oracle.watch(site.state().withBudget(9_000), 4_500, 2_000))
                .hasMessageContaining("not raised in time");
    }

    private void judgeJoin(int viewer, Priority priority) {
        List<SiteRequest> requests = List.of(site.request(viewer, viewer, "tv", priority, TestSite.FAST));
        SiteState before = site.state();
        SiteRecord record = site.submit(requests);
        oracle.judge(before, site.state(), record, requests);
    }
}
