package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

class UplinkDampingTest {
    private static final Lineup LINEUP = Lineup.builtIn();
    private static final long AMPLE_KBPS = 5_000_000;

    private record Move(long atMs, int fromKbps, int toKbps, Reason reason) {}

    private final Map<Long, List<Move>> moves = new HashMap<>();
    private final Map<Long, Integer> held = new HashMap<>();
    private double atGoalBefore;

    /** At a gap of about 3 s, the second rise's early wave falls due together with the first one's late wave. */
    @ParameterizedTest
    @ValueSource(ints = {2_000, 2_800, 2_900, 3_000, 3_100, 3_300, 4_000})
    void aSecondRiseDoesNotPutOffTheLateWaveOfAnAmpleFirstOne(int gapMs) {
        TestSite site = new Crowd(LINEUP, 4).site(4, 260);
        long needKbps = site.needKbps();
        double before = new Judge(LINEUP, site.audience()).atGoalShare(site.ledger::kbps);
        site.budget(needKbps / 4);
        site.run(10_000);
        site.budget(2 * needKbps);
        site.run(gapMs);
        site.budget(3 * needKbps);
        // The first rise's hold of 2 s, this site's 1.9 s, the 3 s between waves, and a second to spare.
        site.run(7_900 - Math.min(gapMs, 3_000));

        assertThat(new Judge(LINEUP, site.audience()).atGoalShare(site.ledger::kbps))
                .isGreaterThanOrEqualTo(before);
    }

    /** Neither can rise alone, and viewers are moved up together only once the last wave has come. */
    @Test
    void viewersWhoShareAChannelsOnlyGroupRiseWhenTheHoldHasEnded() {
        TestSite site = new TestSite(SmallLineups.lineup(1, new int[] {400, 4_000}), AMPLE_KBPS);
        site.tune(1, 1, "tv", Priority.CRITICAL);
        site.tune(2, 1, "tv", Priority.PREMIUM);
        site.budget(500);
        site.run(10_000);
        site.budget(AMPLE_KBPS);
        site.run(15_000);

        assertThat(List.of(site.kbps(1), site.kbps(2))).containsOnly(4_000);
    }

    @Test
    void aViewerThatMissesItsWaveInATakeoverIsRaisedAsSoonAsItIsMeasured() {
        TestSite small = new TestSite(SmallLineups.lineup(4, new int[] {400, 5_000}), 100_000);
        small.join(1, 1, Priority.STANDARD, 9_000);
        small.budget(1_000);
        small.run(2_000);
        small.budget(100_000);
        small.report(1, LinkState.NONE);
        small.takeOver(true);
        small.run(11_000);

        small.report(1, TestSite.FAST);
        small.run(500);

        assertThat(small.kbps(1)).isEqualTo(5_000);
    }

    @Test
    void anOwnersCutStartsTheHold() {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        site.tune(1, 1, "tv", Priority.CRITICAL);
        int uncutKbps = site.kbps(1);
        site.cut(uncutKbps / 2);
        site.takeOver(false);
        site.budget(AMPLE_KBPS);

        site.run(1_500);
        assertThat(site.kbps(1)).isLessThan(uncutKbps);
        site.run(6_000);
        assertThat(site.kbps(1)).isEqualTo(uncutKbps);
    }

    @Test
    void theFirstCutAfterAnUpgradeOfAScarceUplinkHasTheShortHold() {
        TestSite site = new TestSite(LINEUP, 2_000);
        site.tune(1, 1, "tv", Priority.CRITICAL);
        site.run(1_000);
        int scarceKbps = site.kbps(1);
        site.budget(AMPLE_KBPS);
        site.run(10_000);
        int goalKbps = site.kbps(1);
        assertThat(goalKbps).isGreaterThan(scarceKbps);

        site.budget(2_000);
        site.run(1_000);
        assertThat(site.kbps(1)).isEqualTo(scarceKbps);
        site.budget(AMPLE_KBPS);
        site.run(3_000);

        assertThat(site.kbps(1)).isEqualTo(goalKbps);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aDipCostsOneMoveDownAndAtMostTwoUp(int seed) {
        TestSite site = watched(new Crowd(LINEUP, seed).site(seed, 667));

        site.budget(site.needKbps() * (seed % 2 == 0 ? 30 : 10 * seed) / 100);
        site.run(25_000);
        site.budget(AMPLE_KBPS);
        site.run(15_000);
        assertThat(atGoalShare(site)).isEqualTo(atGoalBefore);
        site.run(60_000);

        assertThat(moves).hasSizeGreaterThan(100);
        for (List<Move> story : moves.values()) {
            long down = story.stream()
                    .filter(move -> move.toKbps() < move.fromKbps())
                    .count();
            assertThat(down).as("%s", story).isLessThanOrEqualTo(1);
            assertThat(story.size() - down).as("%s", story).isLessThanOrEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tenMinutesOfFlappingCostAtMostEightMoves(int seed) {
        Crowd crowd = new Crowd(LINEUP, seed);
        TestSite site = watched(crowd.site(seed, 667));
        long lowKbps = site.needKbps() * 3 / 10;

        for (long endMs = site.nowMs + 600_000; site.nowMs < endMs; ) {
            site.budget(lowKbps);
            site.run(1000 + crowd.random.nextInt(19_001));
            site.budget(AMPLE_KBPS);
            site.run(seed == 1 ? 20_000 : 1000 + crowd.random.nextInt(19_001));
        }
        site.run(180_000);

        assertThat(atGoalShare(site)).isEqualTo(atGoalBefore);
        assertThat(moves.values())
                .isNotEmpty()
                .allSatisfy(story -> assertThat(story).hasSizeLessThanOrEqualTo(8));
    }

    /** What has lasted for a hold must be granted, so these dips may cost more moves. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void dipsOfChangingDepthAreFollowedUpOnlyAsFarAsAWholeHoldAllows(int seed) {
        Crowd crowd = new Crowd(LINEUP, seed);
        TestSite site = watched(crowd.site(seed, 667));
        long lowKbps = site.needKbps() * 3 / 10;
        TreeMap<Long, Long> budgetsSince = new TreeMap<>(Map.of(0L, AMPLE_KBPS));
        Iterator<Long> holdsMs = List.of(2_000L, 30_000L, 120_000L).iterator();
        long holdMs = holdsMs.next();
        long cutKbps = AMPLE_KBPS;

        for (long endMs = site.nowMs + 600_000; site.nowMs < endMs; ) {
            for (long kbps : List.of((long) (lowKbps * (1 + crowd.random.nextDouble() / 2)), AMPLE_KBPS)) {
                if (kbps < site.ledger.loadKbps()) {
                    holdMs = site.ledger.loadKbps() > cutKbps && holdsMs.hasNext() ? holdsMs.next() : holdMs;
                    cutKbps = kbps;
                }
                site.budget(kbps);
                budgetsSince.put(site.nowMs, kbps);
                long fittedKbps = site.ledger.loadKbps();
                for (long untilMs = site.nowMs + 1000 + crowd.random.nextInt(19_001); site.nowMs < untilMs; ) {
                    site.run(100);
                    long fromMs = budgetsSince.floorKey(Math.max(0, site.nowMs - holdMs));
                    long lastedKbps =
                            Collections.min(budgetsSince.tailMap(fromMs).values());
                    // A rise of under 1% is a reading's wobble, which no hold delays.
                    assertThat(site.ledger.loadKbps()).isLessThanOrEqualTo(Math.max(fittedKbps, lastedKbps * 100 / 99));
                }
            }
        }
        site.run(180_000);

        assertThat(holdMs).isEqualTo(120_000);
        assertThat(atGoalShare(site)).isEqualTo(atGoalBefore);
        assertThat(moves.values())
                .as("a fall and a rise for each of the seven holds that fit into ten minutes")
                .isNotEmpty()
                .allSatisfy(story -> assertThat(story).hasSizeLessThanOrEqualTo(14));
    }

    @Test
    void sitesRecoverAtDifferentMomentsAndHigherPrioritiesFirst() {
        List<Long> firstMovesMs = new ArrayList<>();
        for (int number = 0; number < 6; number++) {
            TestSite site = new Crowd(LINEUP, number).site(number, 200);
            site.budget(site.needKbps() / 4);
            site.run(10_000);
            site.budget(AMPLE_KBPS);
            int records = site.records.size();
            long returnedMs = site.nowMs;
            while (site.records.size() == records) {
                site.run(100);
            }
            firstMovesMs.add(site.nowMs - returnedMs);

            Judge judge = new Judge(LINEUP, site.audience());
            double[] penalty = judge.penalty(site.ledger::kbps);
            assertThat(penalty[Priorities.COUNT] + penalty[Priorities.COUNT + 1])
                    .isZero();
            assertThat(penalty[Priorities.COUNT + 2]).isPositive();
        }
        assertThat(firstMovesMs).doesNotHaveDuplicates().allMatch(ms -> ms >= 2000 && ms <= 6100);
    }

    @Test
    void aChannelChangeDuringTheHoldOpensNoGroupForOthers() {
        for (int seed = 0; seed < 40; seed++) {
            Crowd crowd = new Crowd(LINEUP, seed);
            TestSite site = crowd.site(seed, 300);
            site.budget(site.needKbps() * (15 + seed) / 100);
            site.run(10_000);
            site.budget(AMPLE_KBPS);
            for (int zap = 0; zap < 30; zap++) {
                int slot = crowd.random.nextInt(site.ledger.size());
                long viewer = site.ledger.viewer(slot);
                int channel = 1 + crowd.random.nextInt(6);
                Set<Integer> open = openRates(site, channel);
                SiteRecord record = site.submit(List.of(site.request(
                        viewer,
                        channel,
                        site.ledger.device(slot),
                        site.ledger.priority(slot),
                        site.links.get(viewer))));
                open.add(site.kbps(viewer));
                assertThat(record.getChangesList())
                        .as("seed %d", seed)
                        .filteredOn(change -> change.getChannel() == channel && change.getReason() == Reason.RECOVERY)
                        .filteredOn(change -> site.ledger.rank(site.ledger.slotOf(change.getViewer()))
                                > site.ledger.rank(site.ledger.slotOf(viewer)))
                        .allMatch(change -> open.contains(change.getKbps()) || carriesRank(site, change, viewer));
            }
        }
    }

    @Test
    void aViewerWhoseRecoveryWaitsForAFreeGroupRisesWithinTheHoldOnceThereIsOne() {
        TestSite site = new TestSite(LINEUP, 5_300);
        int[] slowKbps = {400, 800, 1500, 2500};
        site.tune(9, 1, "tv", Priority.STANDARD);
        for (int i = 0; i < slowKbps.length; i++) {
            int viewer = slowKbps.length - i;
            site.submit(
                    List.of(site.request(viewer, 1, "tv", Priority.CRITICAL, LinkState.of(slowKbps[viewer - 1], 0))));
        }
        site.budget(AMPLE_KBPS);
        site.run(30_000);
        assertThat(site.kbps(9)).as("four groups are all that it may have").isEqualTo(2500);

        site.leave(1);
        site.run(5_000);

        assertThat(site.kbps(9)).isGreaterThan(2500);
    }

    /** Five links share a channel's four groups, so somebody is below its goal at every review. */
    @Test
    void channelChangesDelayNoRaiseOnceTheBudgetNoLongerBinds() {
        TestSite site = new TestSite(LINEUP, 40_000);
        int[] ceilings = {400, 800, 1500, 2500, 4500};
        for (int i = 0; i < ceilings.length; i++) {
            site.join(i + 1, 1, Priority.CRITICAL, ceilings[i]);
        }
        LongStream.range(20, 32).forEach(viewer -> site.tune(viewer, (int) viewer, "tv", Priority.BASIC));
        zapFor(site, 20);
        LongStream.range(20, 32).forEach(site::leave);
        site.join(7, 2, Priority.BASIC, 400);
        zapFor(site, 20);

        site.report(7, LinkState.of(1500, 0));
        zapFor(site, 6);

        assertThat(site.kbps(7)).isEqualTo(1500);
    }

    /** The basic viewer cannot be lowered for the raise, since the real budget has room for both. */
    @Test
    void aRaiseStaysWithinTheHeldBudgetOfAFlappingUplink() {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        site.join(1, 1, Priority.CRITICAL, 400);
        site.tune(2, 2, "tv", Priority.BASIC);
        site.budget(800);
        site.budget(AMPLE_KBPS);
        site.run(15_000);
        site.budget(2_000);
        site.budget(AMPLE_KBPS);
        site.report(1, LinkState.of(1500, 0));

        site.run(20_000);
        assertThat(site.ledger.loadKbps()).isLessThanOrEqualTo(2_000);
        site.run(12_000);
        assertThat(site.kbps(1)).isEqualTo(1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {21_050, 40_000})
    void readingsThatWobbleAboveTheNeedProlongNoHold(int highKbps) {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        LongStream.rangeClosed(1, 8).forEach(viewer -> site.join(viewer, (int) viewer, Priority.CRITICAL, 2500));
        flap(site, 17_000);

        for (int reading = 0; reading < 36; reading++) {
            site.budget(reading % 2 == 0 ? highKbps : 21_000);
            site.run(1_000);
        }

        assertThat(site.ledger.loadKbps()).isEqualTo(8 * 2500);
    }

    @Test
    void readingsThatWobbleInAShortageDoNotKeepItsHoldLong() {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        site.join(1, 1, Priority.CRITICAL, 2500);
        flap(site, 1_000);
        for (int reading = 0; reading < 22; reading++) {
            site.budget(reading % 2 == 0 ? 1_000 : 998);
            site.run(10_000);
        }

        site.budget(AMPLE_KBPS);
        site.run(8_000);

        assertThat(site.kbps(1)).isEqualTo(2500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachRiseWaitsOutItsOwnHoldAndNoOther(boolean takenOver) {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        site.join(1, 1, Priority.CRITICAL, 2500);
        flap(site, 400);
        site.budget(500);
        site.run(5_000);
        site.budget(3_000);

        for (int second = 1; second <= 29; second++) {
            site.run(1_000);
            site.budget(second < 8 ? 3_000 : 3_000 + 100L * second);
        }
        if (takenOver) {
            site.takeOver(false);
        }
        assertThat(site.kbps(1)).isEqualTo(400);
        site.run(3_000);

        assertThat(site.kbps(1)).isEqualTo(2500);
    }

    @Test
    void aTickOfTheReadingThatRaisesNobodyIsNoRecovery() {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        LongStream.rangeClosed(1, 8).forEach(viewer -> site.join(viewer, (int) viewer, Priority.CRITICAL, 2500));
        for (long stepKbps : List.of(16_050L, 10_050L, 5_050L)) {
            site.budget(stepKbps);
            site.run(1_000);
            site.budget(stepKbps + 10);
            site.run(40_000);
        }

        site.budget(AMPLE_KBPS);
        site.run(3_000);

        assertThat(site.ledger.loadKbps()).isEqualTo(8 * 2500);
    }

    @Test
    void aLinkThatSwingsAboveTheNeedRaisesAfterOneHold() {
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        LongStream.rangeClosed(1, 8).forEach(viewer -> site.join(viewer, (int) viewer, Priority.CRITICAL, 4500));
        flap(site, 16_000);
        long lowKbps = site.ledger.loadKbps();

        for (int reading = 0; reading < 16; reading++) {
            site.budget(reading % 2 == 0 ? 23_500 : 20_000);
            site.run(2_000);
        }

        assertThat(site.ledger.loadKbps()).isGreaterThan(lowKbps);
    }

    /** A review falls into the hold. It could pay for raises by regrouping others, whom no fit would then move. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aFirstHoldKeepsTheLoadWithinTheBudgetOfTheCut(int seed) {
        Crowd crowd = new Crowd(LINEUP, seed);
        TestSite site = new TestSite(LINEUP, AMPLE_KBPS);
        site.submit(LongStream.rangeClosed(1, 667)
                .mapToObj(id -> crowd.join(site, id).toBuilder()
                        .setPriority(Priority.STANDARD)
                        .build())
                .toList());
        site.run(30_000);
        long cutKbps = site.needKbps() / 2;
        site.budget(cutKbps);
        site.run(20_000);
        for (long viewer = 1; viewer <= 100; viewer++) {
            site.leave(viewer);
            site.report(100 + viewer, TestSite.FAST);
        }
        site.budget(AMPLE_KBPS);
        site.takeOver(false);
        site.run(1_500);

        assertThat(site.ledger.loadKbps()).isLessThanOrEqualTo(cutKbps);
        site.run(8_000);
        assertThat(site.ledger.loadKbps()).isGreaterThan(cutKbps);
    }

    /** Cuts a site again after a recovery, which makes its hold 30 s. */
    private static void flap(TestSite site, long lowKbps) {
        site.budget(lowKbps);
        site.budget(AMPLE_KBPS);
        site.run(10_000);
        site.budget(lowKbps);
        site.run(1_000);
    }

    private static void zapFor(TestSite site, int seconds) {
        for (int second = 0; second < seconds; second++) {
            site.join(10 + second % 5, 1, Priority.CRITICAL, 400);
            site.run(1_000);
        }
    }

    private static Set<Integer> openRates(TestSite site, int channel) {
        Set<Integer> rates = new HashSet<>();
        Groups groups = site.ledger.groups();
        for (int group = groups.first(channel); group != Ledger.NONE; group = groups.next(group)) {
            rates.add(groups.kbps(group));
        }
        return rates;
    }

    /** Whether the change's group serves someone of at least the viewer's priority. */
    private static boolean carriesRank(TestSite site, Change change, long viewer) {
        Groups groups = site.ledger.groups();
        return groups.topRank(groups.find(change.getChannel(), change.getKbps()))
                <= site.ledger.rank(site.ledger.slotOf(viewer));
    }

    private TestSite watched(TestSite site) {
        atGoalBefore = atGoalShare(site);
        for (int slot = 0; slot < site.ledger.size(); slot++) {
            held.put(site.ledger.viewer(slot), site.ledger.kbps(slot));
        }
        site.afterRecord = record -> {
            for (Change change : record.getChangesList()) {
                int fromKbps = held.put(change.getViewer(), change.getKbps());
                moves.computeIfAbsent(change.getViewer(), viewer -> new ArrayList<>())
                        .add(new Move(site.nowMs, fromKbps, change.getKbps(), change.getReason()));
            }
        };
        return site;
    }

    private static double atGoalShare(TestSite site) {
        return new Judge(LINEUP, site.audience()).atGoalShare(site.ledger::kbps);
    }
}
