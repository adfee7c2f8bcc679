package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.plan.TreeSite.link;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.Seeds;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** Boxes behind an access node with two PONs, which copies one stream of each channel to them all. */
class SharedStreamTest {
    private static final int[] LADDER = {1_200, 3_000, 6_000};
    private static final List<String> PLACES = List.of("olt/pon1", "olt/pon2", "olt", "west", "other");
    private static final List<LinkConfig> LINKS = List.of(
            link("olt", "", 40_000),
            link("olt/pon1", "olt", 40_000),
            link("olt/pon2", "olt", 40_000),
            link("west", "", 40_000));

    private final TreeSite tree = new TreeSite(SmallLineups.lineup(4, LADDER, LADDER), 50_000, LINKS);
    private final TestSite site = tree.site;

    @Test
    void aRelaysStreamsCostALinkBesideTheGroupAndTheUplinkNothingMore() {
        box(1, "olt/pon1", 1, BASIC, TestSite.FAST);
        box(2, "olt/pon2", 1, BASIC, TestSite.FAST);
        tree.join(3, "olt/pon1", 1, BASIC);
        for (long phone : new long[] {4, 5}) {
            SiteRequest.Builder request =
                    TreeSite.behind("west", site.request(phone, 1, "tv", BASIC, TestSite.FAST)).toBuilder();
            request.getTicketBuilder().setRelayed(true);
            site.submit(List.of(request.build()));
        }
        assertThat(Stream.of("", "olt", "olt/pon1", "olt/pon2", "west").map(tree::loadKbps))
                .containsExactly(6_000L, 12_000L, 12_000L, 6_000L, 12_000L);
    }

    @Test
    void theSlowestLineHoldsTheStreamDownUntilItLeaves() {
        box(1, "olt/pon1", 1, PREMIUM, TestSite.FAST);
        tree.join(3, "olt/pon1", 1, BASIC);
        SiteRecord joined = box(2, "olt/pon2", 1, BASIC, LinkState.of(3_000, 0));
        assertThat(joined.getChangesList())
                .anyMatch(
                        move -> move.getViewer() == 1 && move.getReason() == Reason.SHARED_PORT && !move.getRationed());
        site.run(60_000);
        assertThat(rates(1, 2, 3)).containsExactly(3_000, 3_000, 6_000);

        site.report(2, LinkState.of(1_200, 0));
        site.run(1_000);
        assertThat(rates(1, 2)).containsExactly(1_200, 1_200);
        site.leave(2);
        site.run(30_000);
        assertThat(site.kbps(1)).isEqualTo(6_000);
    }

    @Test
    void aNewcomerWithoutAMeasurementRidesTheStreamAsItIs() {
        box(1, "olt/pon1", 1, PREMIUM, TestSite.FAST);
        box(2, "olt/pon2", 1, BASIC, LinkState.of(1_200, 0, LinkState.THIN));
        assertThat(rates(1, 2)).containsExactly(6_000, 6_000);
    }

    @Test
    void aCutOfOnePonLowersTheStreamThatHasNoPremiumBoxOnTheOther() {
        box(1, "olt/pon1", 1, BASIC, TestSite.FAST);
        box(2, "olt/pon1", 2, BASIC, TestSite.FAST);
        box(3, "olt/pon2", 1, PREMIUM, TestSite.FAST);
        box(4, "olt/pon2", 2, BASIC, TestSite.FAST);
        tree.read("olt/pon1", 9_000);
        assertThat(rates(1, 2, 3, 4)).containsExactly(6_000, 3_000, 6_000, 3_000);
    }

    @Test
    void aPonThatIsDownCostsTheOtherNothing() {
        box(1, "olt/pon1", 1, PREMIUM, TestSite.FAST);
        box(2, "olt/pon2", 1, BASIC, TestSite.FAST);
        tree.read("olt/pon1", 0);
        assertThat(rates(1, 2)).containsExactly(0, 6_000);
        tree.read("olt/pon1", 40_000);
        site.run(120_000);
        assertThat(rates(1, 2)).containsExactly(6_000, 6_000);
    }

    /** {@code -Dseeds=N} plays more. */
    @Test
    void everyRecordKeepsEachStreamOnOneTierWithinItsLinesAndLinks() {
        assertThat(Seeds.findings(0, Long.getLong("seeds", 300), SharedStreamTest::play).values().stream()
                        .limit(5))
                .isEmpty();
    }

    private static void play(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        TreeSite tree = new TreeSite(SmallLineups.lineup(2 + random.nextInt(3), LADDER, LADDER, LADDER), 50_000, LINKS);
        TestSite site = tree.site;
        site.afterRecord = record -> judge(site, record, seed);
        for (int step = 0; step < 80; step++) {
            long viewer = 1L + random.nextInt(16);
            int link = random.nextInt(4) == 0 ? LinkState.of(LADDER[random.nextInt(3)], 0) : TestSite.FAST;
            int kind = random.nextInt(100);
            if (kind < 55) {
                SiteRequest request = TreeSite.behind(
                        PLACES.get((int) viewer % PLACES.size()),
                        site.request(
                                viewer,
                                1 + random.nextInt(3),
                                "tv",
                                Priorities.ofRank(random.nextInt(Priorities.COUNT)),
                                link));
                site.submit(List.of(viewer > 3 ? asBox(request) : request));
            } else if (kind < 62) {
                site.leave(viewer);
            } else if (kind < 82) {
                tree.read(
                        site.ledger
                                .tree()
                                .name(random.nextInt(site.ledger.tree().size())),
                        (long) (500 * Math.pow(60, random.nextDouble())));
            } else if (kind < 96 && site.ledger.contains(viewer)) {
                site.report(viewer, kind < 86 ? LinkState.NONE : link);
                site.run(500);
            } else {
                site.takeOver(false);
            }
            site.run(random.nextInt(4) == 0 ? random.nextInt(6_000) : 0);
        }
        site.run(150_000);
        int records = site.records.size();
        site.run(20_000);
        assertThat(site.changesSince(records)).as("seed %d comes to rest", seed).isEmpty();

        List.copyOf(site.links.keySet()).forEach(viewer -> site.report(viewer, TestSite.FAST));
        IntStream.range(0, site.ledger.tree().size())
                .forEach(link -> tree.read(site.ledger.tree().name(link), 50_000));
        site.run(400_000);
        assertThat(IntStream.range(0, site.ledger.size()).map(site.ledger::kbps))
                .as("seed %d recovers", seed)
                .allMatch(kbps -> kbps == 6_000);
    }

    /** It goes by the ports' names alone. */
    private static void judge(TestSite site, SiteRecord record, long seed) {
        Ledger ledger = site.ledger;
        Map<String, Integer> tierOfStream = new HashMap<>();
        SetMultimap<String, List<Object>> carried = HashMultimap.create();
        for (int slot = 0; slot < ledger.size(); slot++) {
            int kbps = ledger.kbps(slot);
            String port = ledger.port(slot);
            String stream =
                    ledger.channel(slot) + (ledger.viewer(slot) > 3 ? " at " + port.replaceFirst("/.*", "") : "");
            if (kbps > 0 && ledger.viewer(slot) > 3) {
                assertThat(tierOfStream.computeIfAbsent(stream, first -> kbps))
                        .as("seed %d, version %d, %s", seed, ledger.version(), stream)
                        .isEqualTo(kbps);
            }
            assertThat(record.getEarly() || kbps <= LinkState.ceilingKbps(site.links.get(ledger.viewer(slot))))
                    .as("seed %d, version %d: within the line", seed, ledger.version())
                    .isTrue();
            LINKS.stream()
                    .filter(link -> port.startsWith(link.getName() + "/"))
                    .forEach(link -> carried.put(link.getName(), List.of(stream, kbps)));
        }
        for (LinkConfig link : LINKS) {
            int number = ledger.tree().named(link.getName());
            assertThat(carried.get(link.getName()).stream()
                            .mapToLong(each -> (int) each.get(1))
                            .sum())
                    .as("seed %d, version %d, %s", seed, ledger.version(), link.getName())
                    .isEqualTo(ledger.loadKbps(number))
                    .isLessThanOrEqualTo(ledger.budgetKbps(number));
        }
    }

    private SiteRecord box(long viewer, String link, int channel, Priority priority, int state) {
        return site.submit(List.of(asBox(TreeSite.behind(link, site.request(viewer, channel, "tv", priority, state)))));
    }

    private static SiteRequest asBox(SiteRequest request) {
        return request.toBuilder()
                .setTicket(request.getTicket().toBuilder().setRelayed(true).setSharesStream(true))
                .build();
    }

    private List<Integer> rates(long... viewers) {
        return Arrays.stream(viewers).mapToObj(site::kbps).toList();
    }
}
