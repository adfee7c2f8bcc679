package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** Sites too large for the fuzzer to play by the million. Each record is judged, and each site must recover in full. */
class LivePromisesTest {
    private final PriorityOracle oracle = new PriorityOracle();
    private final List<SiteRequest> asked = new ArrayList<>();
    private TestSite site;
    private SiteState before;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 60));
    }

    /** A basic viewer that is lowered with the premium one must not hide the other's rise. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatACutLeavesOverRaisesNoLowerPriorityPastAHigherOne(boolean anotherBasicIsLowered) {
        TestSite site = new TestSite(Lineup.of(BuiltIn.network(4)), 100_000);
        int weak = LinkState.of(800, 0);
        site.submit(List.of(
                site.request(1, 1, "tv", Priority.PREMIUM, LinkState.of(18_000, 0)),
                site.request(2, 1, "phone", Priority.BASIC, weak),
                site.request(3, 2, "phone", Priority.STANDARD, weak)));
        if (anotherBasicIsLowered) {
            site.submit(List.of(site.request(4, 1, "tv", Priority.BASIC, LinkState.of(18_000, 0))));
        }
        site.budget(5_400);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(4_500, 400, 400);

        site.budget(4_500);

        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(2_500, 400, 400);
    }

    @Test
    void theUplinkOfARiseThatIsTakenBackSparesSomeoneALowering() {
        TestSite site = new TestSite(Lineup.of(BuiltIn.network(4)), 100_000);
        site.submit(List.of(
                site.request(1, 1, "tv", Priority.CRITICAL, LinkState.of(18_000, 0)),
                site.request(2, 1, "phone", Priority.PREMIUM, LinkState.of(400, 0)),
                site.request(3, 2, "tv", Priority.STANDARD, LinkState.of(1_500, 0))));
        site.budget(6_400);
        site.report(2, LinkState.of(800, 0));
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(4_500, 400, 1_500);

        site.budget(4_400);

        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(2_500, 400, 1_500);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRecordKeepsThePromises(long seed) {
        Lineup lineup = seed % 2 == 0 ? Lineup.of(BuiltIn.network(40)) : Crowd.oddLineup(seed, 25);
        Crowd crowd = new Crowd(lineup, seed);
        Random random = crowd.random;
        site = crowd.site(0, 20 + random.nextInt(100));
        long needKbps = site.needKbps();
        long nextViewer = 1000;
        before = site.state();
        site.afterRecord = this::check;
        for (int step = 0; step < 300; step++) {
            int slot = random.nextInt(site.ledger.size());
            switch (random.nextInt(17)) {
                case 0 -> site.budget((long) (needKbps * 1.3 * Math.pow(random.nextDouble(), 2)));
                case 1, 2, 3 -> submit(List.of(crowd.join(site, nextViewer++)));
                case 4, 5, 6, 7 -> submit(List.of(crowd.zap(site)));
                case 8 ->
                    submit(List.of(crowd.zap(site), crowd.join(site, nextViewer++), crowd.join(site, nextViewer++)));
                case 9 -> submit(site.ledger.size() > 5 ? List.of(site.leaving(site.ledger.viewer(slot))) : List.of());
                case 10, 11, 12 -> {
                    site.report(site.ledger.viewer(slot), crowd.link("phone"));
                    site.run(500);
                }
                case 13 -> site.run(random.nextInt(8000));
                case 15 -> cutWith(crowd.zap(site), crowd.zap(site), (long) (needKbps * random.nextDouble() / 5));
                case 14 -> site.plan(Work.of(Budgets.of((long) (needKbps * random.nextDouble()))));
                default -> site.planner = random.nextInt(4) == 0 ? new SitePlanner() : site.planner;
            }
        }

        site.budget(100 * needKbps);
        site.run(150_000);
        Judge judge = new Judge(lineup, site.audience());
        Offline.Plan best = Offline.of(lineup, judge.audience()).optimum(100 * needKbps);
        assertThat(Judge.compare(judge.penalty(site.ledger::kbps), judge.penalty(best::kbps)))
                .as("everyone is back")
                .isZero();
        assertThat(site.ledger.loadKbps()).isLessThanOrEqualTo(best.loadKbps() * 105 / 100);
        assertThat(site.planner.dueAtMs(site.ledger, lineup, site.measurements))
                .as("a quiet site costs nothing")
                .isEqualTo(Long.MAX_VALUE);
    }

    private void submit(List<SiteRequest> requests) {
        asked.addAll(requests);
        site.submit(requests);
    }

    private void cutWith(SiteRequest first, SiteRequest second, long budgetKbps) {
        asked.addAll(List.of(first, second));
        site.settle(new Work(List.of(first, second), Budgets.of(budgetKbps)));
    }

    private void check(SiteRecord record) {
        SiteState after = site.state();
        List<SiteRequest> requests = List.copyOf(asked);
        oracle.tick(site.nowMs);
        oracle.judge(before.withLinksOf(after), after, record, requests);

        record.getChangesList().forEach(change -> checkReason(change, after));
        asked.removeIf(request -> request.getSeq() <= record.getThroughSeq());
        before = after;
    }

    /** A lowering may be blamed on max_groups only where the channel has no group to spare. */
    private void checkReason(Change change, SiteState after) {
        assertThat(change.getReason()).isNotEqualTo(Reason.REASON_UNSPECIFIED);
        if (change.getReason() == Reason.CONSOLIDATION) {
            SiteState.Watcher viewer = after.find(change.getViewer());
            if (after.shortfall(viewer, viewer.kbps())
                    > after.shortfall(viewer, before.find(viewer.id()).kbps())) {
                assertThat(Integer.bitCount(after.openTiers(after.ladder(viewer), other -> true)))
                        .as("%s", change)
                        .isEqualTo(site.lineup.maxGroups());
            }
        }
    }
}
