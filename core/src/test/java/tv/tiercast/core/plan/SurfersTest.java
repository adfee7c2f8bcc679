package tv.tiercast.core.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.Seeds;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.SiteRequest;

/** Premium viewers step through the channels of a site with half of its need, and nobody else changes channel. */
class SurfersTest {
    private static final int CHANNELS = 400;
    private static final Lineup LINEUP = Lineup.of(BuiltIn.network(CHANNELS));

    @ParameterizedTest
    @CsvSource({"1, 300", "1, 20", "10, 300"})
    void nobodyElseMovesMoreThanTwiceInHalfAMinute(int count, int everyMs) {
        TestSite site = shortSite(3, 667);
        List<Long> surfers = premiumViewers(site, count);
        int before = site.records.size();

        for (int step = 0; step < 30_000 / everyMs * count; step++) {
            site.submit(List.of(stepOf(site, surfers.get(step % count))));
            site.run(everyMs / count);
        }

        Map<Long, Long> moves = site.changesSince(before).stream()
                .filter(change -> !surfers.contains(change.getViewer()))
                .collect(groupingBy(Change::getViewer, counting()));
        assertThat(moves.values()).isNotEmpty().allMatch(times -> times <= 2);
    }

    @Test
    void eachVisitStillGetsItsGoalAtOnce() {
        TestSite site = shortSite(3, 667);
        long surfer = premiumViewers(site, 1).get(0);

        for (int step = 0; step < 100; step++) {
            site.submit(List.of(stepOf(site, surfer)));
            assertThat(site.ledger.isRationed(site.ledger.slotOf(surfer))).isFalse();
            site.run(300);
        }
    }

    /** The oracle judges every record, and how long anyone is passed over. Surfers pause, so that holds end and begin again. */
    @Test
    void everyRecordAndEveryWaitKeepsPriority() {
        assertThat(Seeds.findings(Long.getLong("seed", 1), Long.getLong("seeds", 20), SurfersTest::playJudged))
                .isEmpty();
    }

    private static void playJudged(long seed) {
        Crowd crowd = new Crowd(LINEUP, seed);
        TestSite site = crowd.site((int) seed, 80 + crowd.random.nextInt(200));
        JudgedSite judged = new JudgedSite(site, new PriorityOracle(), null);
        judged.cut(site.needKbps() * (2 + crowd.random.nextInt(7)) / 10);
        long[] surfers = crowd.random
                .longs(1 + crowd.random.nextInt(8), 1, site.ledger.size() + 1)
                .toArray();
        for (int tick = 0; tick < 80; tick++) {
            judged.pass(crowd.random.nextInt(20) == 0 ? crowd.random.nextInt(8_000) : 500);
            for (long surfer : surfers) {
                judged.settle(Work.of(List.of(stepOf(site, surfer))));
            }
            if (crowd.random.nextInt(4) == 0) {
                judged.settle(Work.of(List.of(crowd.zap(site))));
            }
        }
        judged.comeToRest();
    }

    private static TestSite shortSite(int seed, int viewers) {
        TestSite site = new Crowd(LINEUP, seed).site(seed, viewers);
        site.budget(site.needKbps() / 2);
        site.run(20_000);
        return site;
    }

    private static List<Long> premiumViewers(TestSite site, int count) {
        return IntStream.range(0, site.ledger.size())
                .filter(slot -> site.ledger.priority(slot) == Priority.PREMIUM)
                .limit(count)
                .mapToObj(site.ledger::viewer)
                .toList();
    }

    private static SiteRequest stepOf(TestSite site, long viewer) {
        Ledger ledger = site.ledger;
        int slot = ledger.slotOf(viewer);
        int next = ledger.channel(slot) % CHANNELS + 1;
        return site.request(viewer, next, ledger.device(slot), ledger.priority(slot), site.links.get(viewer));
    }
}
