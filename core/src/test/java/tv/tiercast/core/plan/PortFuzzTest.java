package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;

/** The screens of a port with a rate change channels in crowds, beside neighbours whose groups count towards max_groups. */
class PortFuzzTest {
    private static final int[] LADDER = {400, 1_000, 2_000, 3_000, 5_000};
    private static final int SCREENS = 6;
    private static final int NEIGHBOURS = 4;
    private static final LineLimit PORT = LineLimit.newBuilder()
            .setPort("pon")
            .setKbps(9_000)
            .addAllViewer(LongStream.rangeClosed(1, SCREENS).boxed().toList())
            .build();

    private record Group(int channel, int kbps) {}

    private final Map<Long, Group> held = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"5, 200000", "3, 200000", "2, 200000", "2, 22000"})
    void aRecordTakesAPortPastItsRateOnlyByLowestTiersAndCuts(int maxGroups, long budgetKbps) {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            TestSite site = new TestSite(SmallLineups.lineup(maxGroups, LADDER, LADDER, LADDER, LADDER), budgetKbps);
            String name = "seed " + seed;
            held.clear();
            site.lines.add(PORT);
            site.afterRecord = record -> judge(record, name);
            for (int round = 0; round < 20; round++) {
                site.submit(crowd(site, random));
            }
        }
    }

    private static List<SiteRequest> crowd(TestSite site, Random random) {
        List<SiteRequest> requests = new ArrayList<>();
        for (long viewer = 1; viewer <= SCREENS + NEIGHBOURS; viewer++) {
            if (random.nextBoolean() || requests.isEmpty()) {
                int link = LinkState.of(LADDER[random.nextInt(LADDER.length)], 0);
                int rank = (int) viewer % Priorities.COUNT;
                SiteRequest request = site.request(viewer, 1 + random.nextInt(4), "tv", Priorities.ofRank(rank), link);
                requests.add(
                        viewer > SCREENS
                                ? request
                                : request.toBuilder().addLines(PORT).build());
            }
        }
        return requests;
    }

    private void judge(SiteRecord record, String name) {
        Map<Long, Group> before = Map.copyOf(held);
        Set<Group> avoidable = new HashSet<>();
        Set<Group> forced = new HashSet<>();
        for (Change change : record.getChangesList()) {
            if (change.getViewer() <= SCREENS) {
                Group group = new Group(change.getChannel(), change.getKbps());
                boolean cut = change.getReason() == Reason.BUDGET || change.getReason() == Reason.PRIORITY;
                (cut || group.kbps <= LADDER[0] ? forced : avoidable).add(group);
                held.put(change.getViewer(), group);
            }
        }
        avoidable.removeAll(forced);
        avoidable.removeIf(group -> before.keySet().stream()
                .anyMatch(viewer -> group.equals(before.get(viewer)) && group.equals(held.get(viewer))));
        if (loadKbps(held) > Math.max(PORT.getKbps(), loadKbps(before))) {
            assertThat(avoidable).as("%s, from %s to %s", name, before, held).isEmpty();
        }
    }

    private static int loadKbps(Map<Long, Group> places) {
        return places.values().stream().distinct().mapToInt(Group::kbps).sum();
    }
}
