package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.link.LinkFilter.ABSENT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.testing.KnownBug;

/** Shared loss is an amount, and only a viewer that loses clearly more is blamed. All start on the middle tier. */
class UpstreamLossTest {
    private static final int[] LADDER = {800, 3200, 6000};
    private static final int TIER_KBPS = 3200;

    private final LinkSurvey survey = new LinkSurvey();
    private final List<Viewer> viewers = new ArrayList<>();
    private long nowMs;

    private static final class Viewer {
        final LinkFilter filter = new LinkFilter();
        LongToIntFunction lossPpm = atMs -> 0;
        boolean paced = true;
        int tierKbps = TIER_KBPS;
        int lineKbps = 50_000;
        double streamShare = 1;
        int burstPackets;
        long everyMs = 1000;
        long phaseMs;
        int state;
        long blamedMs = -1;
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 30_000, 200_000})
    void aPacedViewerIsOfferedItsGoalUnderSharedLoss(int lossPpm) {
        add(4, atMs -> lossPpm);

        runUntil(10_000);

        assertThat(viewers).allMatch(viewer -> LinkState.ceilingKbps(viewer.state) == 6000);
    }

    @ParameterizedTest
    @CsvSource({"0.7, 30000, false", "0.3, 240000, false", "1, 260000, true"})
    void sharedLossLowersAPacedStreamOnlyIfOverAQuarterIsLost(double streamShare, int lossPpm, boolean lowered) {
        add(8, atMs -> atMs < 10_000 ? 0 : lossPpm);
        viewers.forEach(viewer -> viewer.streamShare = streamShare);

        runUntil(30_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs >= 0 == lowered);
    }

    @ParameterizedTest
    @CsvSource({"true, 200, 200000", "true, 200, 25000", "true, 30000, 200000", "false, 200, 10000"})
    void sharedLossHidesNoGreaterLossOfOneLine(boolean paced, int sharedPpm, int ownPpm) {
        add(8, atMs -> sharedPpm);
        viewers.forEach(viewer -> viewer.paced = paced);
        viewers.get(0).lossPpm = atMs -> atMs < 10_000 ? sharedPpm : ownPpm;

        runUntil(30_000);

        assertThat(viewers.get(0).blamedMs).isBetween(10_000L, 14_000L);
        assertThat(viewers.subList(1, 8)).allMatch(viewer -> viewer.blamedMs < 0);
    }

    /** The loss starts, and ends, at every point of a round. */
    @ParameterizedTest
    @CsvSource({"12, 6000, 250, 0", "4, 6000, 1500, 0", "12, 6000, 25, 200", "4, 10000, 2500, 200", "8, 20000, 100, 0"})
    void sharedLossLowersNobodyWhoSeldomReports(int count, long everyMs, long apartMs, int beforePpm) {
        for (long offsetMs = 0; offsetMs < everyMs; offsetMs += 125) {
            UpstreamLossTest site = new UpstreamLossTest();
            long fromMs = 5 * everyMs + offsetMs;
            site.add(count, atMs -> atMs >= fromMs && atMs < fromMs + 2 * everyMs ? 30_000 : beforePpm);
            site.reportSeldom(everyMs, apartMs);

            site.runUntil(10 * everyMs);

            assertThat(site.viewers).as("from %d ms", fromMs).allMatch(viewer -> viewer.blamedMs < 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 6000, 250", "4, 6000, 1500", "4, 10000, 2500", "8, 20000, 100"})
    void theOwnLossOfOneWhoSeldomReportsCountsByItsSecondReport(int count, long everyMs, long apartMs) {
        for (int lossy = 0; lossy < count; lossy++) {
            UpstreamLossTest site = new UpstreamLossTest();
            site.add(count, atMs -> 0);
            site.reportSeldom(everyMs, apartMs);
            Viewer viewer = site.viewers.get(lossy);
            viewer.lossPpm = atMs -> atMs >= 5 * everyMs ? 30_000 : 0;

            site.runUntil(8 * everyMs);

            assertThat(viewer.blamedMs - viewer.phaseMs).isBetween(5 * everyMs, 6 * everyMs + 500);
        }
    }

    @Test
    void aPromptViewerWaitsForNeighboursWhoSeldomReport() {
        add(8, atMs -> atMs < 51_000 ? 0 : 30_000);
        reportSeldom(10_000, 100);
        viewers.get(0).everyMs = 1000;

        runUntil(90_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void neighboursOldReportsRaiseNobody() {
        add(8, atMs -> 30_000);
        reportSeldom(20_000, 100);
        viewers.get(1).everyMs = 1000;

        runUntil(102_000);
        assertThat(LinkState.ceilingKbps(viewers.get(1).state)).isEqualTo(6000);
        runUntil(106_000);
        assertThat(viewers.get(1).state).isEqualTo(LinkState.of(TIER_KBPS, 0, LinkState.THIN));
    }

    @ParameterizedTest
    @CsvSource({
        "0, 25000, 10000, 3200",
        "30000, 120000, 10000, 3200",
        "30000, 30000, 10000, 6000",
        "0, 25000, 20000, 6000"
    })
    void sharedLossEndsTrialsOnlyIfItCameWithARaise(int beforePpm, int afterPpm, long fromMs, int ceilingKbps) {
        add(4, atMs -> atMs < fromMs ? beforePpm : afterPpm);
        runUntil(9_975);
        viewers.forEach(viewer -> viewer.filter.moved(800, TIER_KBPS, Reason.TRIAL, nowMs));

        runUntil(60_000);

        assertThat(viewers).allMatch(viewer -> LinkState.ceilingKbps(viewer.state) == ceilingKbps);
    }

    @Test
    @KnownBug("an overflow of lines that are all alike looks like a feed's loss, so paced viewers stay in it")
    void pacedViewersLeaveATierThatOverflowsAllTheirLines() {
        add(4, atMs -> atMs < 10_000 ? 0 : 100_000);
        runUntil(9_975);
        viewers.forEach(viewer -> viewer.filter.moved(800, TIER_KBPS, Reason.TRIAL, nowMs));

        runUntil(60_000);

        assertThat(viewers).allMatch(viewer -> LinkState.ceilingKbps(viewer.state) < TIER_KBPS);
    }

    @Test
    void aLosslessSecondDoesNotRestartTrials() {
        add(4, atMs -> atMs < 10_000 || atMs / 1000 % 10 == 9 ? 0 : 25_000);
        runUntil(9_975);
        viewers.forEach(viewer -> viewer.filter.moved(800, TIER_KBPS, Reason.TRIAL, nowMs));

        runUntil(15_000);

        while (nowMs < 60_000) {
            runUntil(nowMs + 500);
            assertThat(viewers).as("at %d ms", nowMs).noneMatch(UpstreamLossTest::isOfferedMore);
        }
    }

    @Test
    void unevenSharedLossThatARaiseLeftAsItWasEndsNoTrials() {
        add(4, atMs -> 10_000 << (atMs / 1000 % 3));
        runUntil(9_975);
        viewers.forEach(viewer -> viewer.filter.moved(800, TIER_KBPS, Reason.TRIAL, nowMs));

        runUntil(20_000);

        assertThat(viewers).allMatch(UpstreamLossTest::isOfferedMore);
    }

    private static boolean isOfferedMore(Viewer viewer) {
        return LinkState.ceilingKbps(viewer.state) == 6000;
    }

    @Test
    void aSlightLossInDoubtHoldsNobodyBack() {
        assertThat(stateAfterAllLostAlike(false, 200)).isEqualTo(LinkState.of(6000, 0));
    }

    @Test
    @KnownBug("loss counts as none while it is in doubt, so neighbours' old reports can raise a viewer")
    void oldReportsOfNeighboursRaiseNoViewerWhoseLossMatters() {
        assertThat(List.of(
                        stateAfterAllLostAlike(false, 30_000),
                        stateAfterAllLostAlike(false, 2_000),
                        stateAfterAllLostAlike(true, 10_000)))
                .containsOnly(LinkState.of(TIER_KBPS, 0, LinkState.THIN));
    }

    /** Of one of them, 15 s after its neighbours' last reports. */
    private static int stateAfterAllLostAlike(boolean paced, int lossPpm) {
        UpstreamLossTest site = new UpstreamLossTest();
        site.add(5, atMs -> lossPpm);
        site.reportSeldom(2_000, 100);
        Viewer viewer = site.viewers.get(0);
        viewer.everyMs = 1000;
        viewer.paced = paced;
        site.runUntil(20_000);
        site.viewers.subList(1, 5).forEach(neighbour -> neighbour.everyMs = Long.MAX_VALUE);
        site.runUntil(35_000);
        return viewer.state;
    }

    @Test
    @KnownBug("loss counts as none while it is in doubt, so old reports decide what a viewer is offered")
    void oldReportsOfNeighboursGainAViewerWithSlightLossNothing() {
        assertThat(stateAfterNeighboursLost(500))
                .isIn(stateAfterNeighboursLost(0), LinkState.of(TIER_KBPS, 0, LinkState.THIN));
    }

    /** Of a viewer that loses 0.05%, 15 s after its neighbours' last reports. */
    private static int stateAfterNeighboursLost(int lossPpm) {
        UpstreamLossTest site = new UpstreamLossTest();
        site.add(5, atMs -> lossPpm);
        site.reportSeldom(2_000, 100);
        Viewer viewer = site.viewers.get(0);
        viewer.everyMs = 1000;
        viewer.lossPpm = atMs -> 500;
        site.runUntil(20_000);
        site.viewers.subList(1, 5).forEach(neighbour -> neighbour.everyMs = Long.MAX_VALUE);
        site.runUntil(35_000);
        return viewer.state;
    }

    @Test
    void randomSharedLossLowersNobodyWhoReportsEverySecond() {
        assertThat(blamedUnderRandomLoss(1_000)).isZero();
    }

    @Test
    @KnownBug("a report of one second may miss a slight random loss, so those whose reports show it are blamed")
    void norAnyoneWhoSeldomReports() {
        assertThat(blamedUnderRandomLoss(3_000) + blamedUnderRandomLoss(5_000)).isZero();
    }

    /** Of ten viewers at each of 20 sites. All miss the same 0.3% of a feed's packets, and report on the last second. */
    private static long blamedUnderRandomLoss(long everyMs) {
        int packetsPerS = 400;
        long blamed = 0;
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            BitSet lost = new BitSet();
            IntStream.range(30 * packetsPerS, 70 * packetsPerS)
                    .forEach(packet -> lost.set(packet, random.nextInt(1000) < 3));
            UpstreamLossTest site = new UpstreamLossTest();
            site.add(10, atMs -> {
                int sent = (int) (atMs * packetsPerS / 1000);
                return lost.get(Math.max(0, sent - packetsPerS), sent).cardinality() * 1_000_000 / packetsPerS;
            });
            site.reportSeldom(everyMs, everyMs / 10);
            site.runUntil(70_000);
            blamed +=
                    site.viewers.stream().filter(viewer -> viewer.blamedMs >= 0).count();
        }
        return blamed;
    }

    @Test
    @KnownBug("one or two reports are compared with neighbours' reports of other seconds")
    void unevenSharedLossLowersNobodyWhoSeldomReports() {
        LongStream.of(2_000, 3_000, 5_000).forEach(UpstreamLossTest::assertNobodyIsBlamedForUnevenLoss);
    }

    /** Each second loses 0.5, 1, 2 or 4%. Every order of four seconds is tried, and repeats. */
    private static void assertNobodyIsBlamedForUnevenLoss(long everyMs) {
        for (int order = 0; order < 256; order++) {
            int seconds = order;
            UpstreamLossTest site = new UpstreamLossTest();
            site.add(10, atMs -> atMs < 30_000 ? 0 : 5_000 << ((seconds >> (2 * (atMs / 1000 % 4))) & 3));
            site.reportSeldom(everyMs, everyMs / 10);

            site.runUntil(70_000);

            assertThat(site.viewers).as("order %d", order).allMatch(viewer -> viewer.blamedMs < 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 200, 25000", "1, 30000, 200000", "4, 200, 25000"})
    void underSharedLossTheOwnLossOfThoseWhoSeldomReportCountsByTheThirdReport(int lossy, int sharedPpm, int ownPpm) {
        add(10, atMs -> sharedPpm);
        reportSeldom(5_000, 500);
        viewers.subList(0, lossy).forEach(viewer -> viewer.lossPpm = atMs -> atMs < 30_000 ? sharedPpm : ownPpm);

        runUntil(60_000);

        assertThat(viewers.subList(0, lossy))
                .allSatisfy(
                        viewer -> assertThat(viewer.blamedMs - viewer.phaseMs).isBetween(30_000L, 40_500L));
        assertThat(viewers.subList(lossy, 10)).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @ParameterizedTest
    @CsvSource({"2, 6, 250, 2000", "3, 0, 0, 10000"})
    void thoseWhoSeldomReportALossAreOfferedTheirGoal(int lossy, int others, int othersPpm, long everyMs) {
        add(lossy, atMs -> 1_000);
        add(others, atMs -> othersPpm);
        reportSeldom(everyMs, everyMs / viewers.size() / 25 * 25);
        viewers.forEach(viewer -> viewer.paced = false);

        runUntil(60_000 + everyMs / 4);

        assertThat(LinkState.ceilingKbps(viewers.get(0).state)).isGreaterThanOrEqualTo(6000);
    }

    @ParameterizedTest
    @ValueSource(longs = {6_000, 10_000})
    void underSharedLossTheFailedTrialsOfOneWhoSeldomReportsBackOff(long everyMs) {
        add(6, atMs -> 100);
        Viewer viewer = viewers.get(0);
        viewer.everyMs = everyMs;
        viewer.lineKbps = 5400;
        runUntil(60_000);
        List<Long> movedMs = new ArrayList<>();

        while (movedMs.size() < 5 && nowMs < 300_000) {
            runUntil(nowMs + 500);
            int kbps = LinkState.ceilingKbps(viewer.state) >= 6000 ? 6000 : TIER_KBPS;
            if (LinkState.isFresh(viewer.state) && kbps != viewer.tierKbps) {
                viewer.filter.moved(viewer.tierKbps, kbps, kbps == 6000 ? Reason.TRIAL : Reason.OWN_LINK, nowMs);
                viewer.tierKbps = kbps;
                movedMs.add(nowMs);
            }
        }

        assertThat(movedMs).hasSize(5);
        assertThat(movedMs.get(2) - movedMs.get(1)).isGreaterThanOrEqualTo(24_000);
        assertThat(movedMs.get(4) - movedMs.get(3)).isGreaterThanOrEqualTo(48_000);
    }

    @ParameterizedTest
    @CsvSource({"10000, 75000", "25000, 200000"})
    void anOverflowThatAQuarterOfTheViewersHaveIsTheirOwn(int sharedPpm, int ownPpm) {
        add(2, atMs -> atMs < 20_000 ? sharedPpm : ownPpm);
        add(6, atMs -> sharedPpm);
        reportSeldom(2_000, 250);
        viewers.forEach(viewer -> viewer.paced = true);

        runUntil(40_000);

        assertThat(viewers.subList(0, 2))
                .allSatisfy(viewer -> assertThat(viewer.blamedMs).isBetween(20_000L, 26_000L));
        assertThat(viewers.subList(2, 8)).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void burstsAreSharedAlikeByPacedViewersAndOthers() {
        add(8, atMs -> 30_000);
        viewers.forEach(viewer -> viewer.burstPackets = 20);
        viewers.subList(1, 8).forEach(viewer -> viewer.paced = false);

        runUntil(20_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void sharedLossIsNotTakenToAnotherChannel() {
        add(4, atMs -> 30_000);

        runUntil(10_000);

        assertThat(LinkState.ceilingKbps(survey.forRequest(viewers.get(0).filter, LADDER, TIER_KBPS, nowMs)))
                .isEqualTo(6000);
    }

    @Test
    @KnownBug("a request ends the doubt, so a viewer that was once lowered for loss is blamed for its uplink's")
    void askingForItsOwnChannelBlamesNobodyForLossInDoubt() {
        add(1, atMs -> atMs < 400_000 ? 0 : 10_000);
        Viewer viewer = viewers.get(0);
        viewer.paced = false;
        viewer.filter.moved(6000, TIER_KBPS, Reason.LOSS, 0);
        runUntil(399_500);
        while (nowMs < 410_000) {
            survey.doubtUplink(nowMs);
            runUntil(nowMs + 500);
        }

        assertThat(LinkState.lossLevel(survey.forRepeatedChannel(viewer.filter, LADDER, TIER_KBPS, nowMs)))
                .isEqualTo(LinkState.lossLevel(viewer.state));
    }

    @Test
    void aPacedViewerKeepsItsClaimThroughACutThatLosesPackets() {
        add(1, atMs -> atMs >= 10_000 && atMs < 15_000 ? 500_000 : 0);
        runUntil(9_500);

        while (nowMs < 25_000) {
            if (nowMs <= 15_000) {
                survey.doubtUplink(nowMs);
            }
            runUntil(nowMs + 500);
            int state = viewers.get(0).state;
            assertThat(LinkState.showsGoal(state) && LinkState.ceilingKbps(state) < 6000)
                    .as("content with less at %d ms", nowMs)
                    .isFalse();
        }
    }

    private void add(int count, LongToIntFunction lossPpm) {
        for (int i = 0; i < count; i++) {
            Viewer viewer = new Viewer();
            viewer.lossPpm = lossPpm;
            viewer.phaseMs = 75L * i;
            viewer.filter.moved(0, TIER_KBPS, Reason.REQUESTED, 0);
            viewers.add(viewer);
        }
    }

    /** Every other viewer is paced. */
    private void reportSeldom(long everyMs, long apartMs) {
        for (int i = 0; i < viewers.size(); i++) {
            viewers.get(i).everyMs = everyMs;
            viewers.get(i).phaseMs = i * apartMs;
            viewers.get(i).paced = i % 2 == 1;
        }
    }

    private void runUntil(long untilMs) {
        while (nowMs < untilMs) {
            nowMs += 25;
            viewers.stream()
                    .filter(viewer -> nowMs % viewer.everyMs == viewer.phaseMs)
                    .forEach(this::report);
            if (nowMs % 500 == 0) {
                survey.begin(nowMs);
                viewers.forEach(viewer -> survey.count(viewer.filter, 1, viewer.tierKbps));
                viewers.forEach(this::judge);
            }
        }
    }

    private void report(Viewer viewer) {
        double sentKbps = viewer.tierKbps * viewer.streamShare;
        int lossPpm = Math.max(viewer.lossPpm.applyAsInt(nowMs), (int) (1e6 * (1 - viewer.lineKbps / sentKbps)));
        int receivedKbps = (int) (sentKbps * (1 - lossPpm / 1e6));
        viewer.filter.report(
                nowMs, nowMs, viewer.paced ? ABSENT : viewer.lineKbps, receivedKbps, lossPpm, viewer.burstPackets);
    }

    private void judge(Viewer viewer) {
        viewer.state = survey.survey(viewer.filter, 1, LADDER, viewer.tierKbps);
        boolean blamed = LinkState.lossLevel(viewer.state) > 0 || LinkState.ceilingKbps(viewer.state) < viewer.tierKbps;
        if (blamed && viewer.blamedMs < 0) {
            viewer.blamedMs = nowMs;
        }
    }
}
