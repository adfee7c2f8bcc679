package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.link.LinkFilter.ABSENT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Reason;

/** A viewer is blamed only for what it loses beyond the forwarder's figure. All start on channel 1's middle tier. */
class UpstreamLossTest {
    private static final int[] LADDER = {800, 3200, 6000};
    private static final int TIER_KBPS = 3200;
    private static final int PACKETS_PER_S = 400;
    /** A figure is this old when it arrives. */
    private static final long LAG_MS = 75;

    private final UpstreamLoss upstream = new UpstreamLoss();
    private final LinkSurvey survey = new LinkSurvey(upstream);
    private final List<Viewer> viewers = new ArrayList<>();
    private LongToIntFunction measuredPpm = atMs -> 0;
    private int measuredChannel = 1;
    private int measuredKbps;
    private LongPredicate forwarderSpeaks = atMs -> true;
    private long nowMs;

    private static final class Viewer {
        final LinkFilter filter = new LinkFilter();
        /** All that it loses, in the second before. */
        LongToIntFunction lossPpm = atMs -> 0;

        boolean paced = true;
        int channel = 1;
        int tierKbps = TIER_KBPS;
        int lineKbps = 50_000;
        double streamShare = 1;
        int burstPackets;
        long everyMs = 1000;
        long phaseMs;
        long misdatedMs;
        int state;
        long blamedMs = -1;
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 19_000})
    void aPacedViewerIsOfferedItsGoalUnderUpstreamLoss(int lossPpm) {
        addUnder(4, atMs -> lossPpm);

        runUntil(10_000);

        assertThat(viewers).allMatch(UpstreamLossTest::isOfferedMore);
    }

    @ParameterizedTest
    @ValueSource(ints = {30_000, 50_000})
    void whileItsStreamOverflowsUpstreamItKeepsItsTier(int lossPpm) {
        addUnder(4, atMs -> atMs < 60_000 ? lossPpm : 0);

        runUntil(59_500);
        assertThat(viewers).allMatch(viewer -> LinkState.ceilingKbps(viewer.state) == TIER_KBPS);
        runUntil(64_000);
        assertThat(viewers).allMatch(viewer -> isOfferedMore(viewer) && viewer.blamedMs < 0);
    }

    @ParameterizedTest
    @CsvSource({"0.7, 30000, false", "0.3, 49000, false", "1, 51000, true", "1, 260000, true"})
    void upstreamLossLowersAPacedStreamOnlyIfOverATwentiethIsLost(double streamShare, int lossPpm, boolean lowered) {
        addUnder(8, atMs -> atMs < 10_000 ? 0 : lossPpm);
        viewers.forEach(viewer -> viewer.streamShare = streamShare);

        runUntil(30_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs >= 0 == lowered);
    }

    @Test
    void oneDeepBurstUpstreamLowersNobody() {
        addUnder(10, atMs -> atMs >= 30_000 && atMs < 31_100 ? 600_000 : 0);
        reportSeldom(5_000, 125);

        runUntil(40_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @ParameterizedTest
    @CsvSource({"10000, true", "26000, false"})
    void anUpstreamOverflowThatCameWithARaiseTakesItBack(long fromMs, boolean lowered) {
        addUnder(4, atMs -> atMs < fromMs ? 0 : 25_000);
        raiseAllAt(9_975);

        runUntil(60_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs >= 0 == lowered && !isOfferedMore(viewer));
    }

    @ParameterizedTest
    @CsvSource({
        "true, 200, 200000",
        "true, 200, 25000",
        "true, 30000, 200000",
        "true, 30000, 59100",
        "false, 200, 10000",
        "false, 30000, 39700"
    })
    void upstreamLossHidesNoGreaterLossOfOneLine(boolean paced, int upstreamPpm, int allPpm) {
        addUnder(8, atMs -> upstreamPpm);
        viewers.forEach(viewer -> viewer.paced = paced);
        viewers.get(0).lossPpm = atMs -> atMs < 10_000 ? upstreamPpm : allPpm;

        runUntil(30_000);

        assertThat(viewers.get(0).blamedMs).isBetween(10_000L, 14_000L);
        assertThat(viewers.subList(1, 8)).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void aStateHasOnlyWhatIsLeft() {
        addUnder(1, atMs -> 30_000);
        viewers.get(0).paced = false;
        viewers.get(0).lossPpm = atMs -> 37_760;

        runUntil(10_000);

        assertThat(LinkState.lossPpm(viewers.get(0).state)).isEqualTo(8_000);
    }

    @ParameterizedTest
    @CsvSource({"1, 3200, false", "1, 0, false", "0, 0, false", "1, 6000, true", "2, 3200, true", "2, 0, true"})
    void onlyTheLossOfItsOwnGroupIsTakenOff(int channel, int kbps, boolean blamed) {
        addUnder(1, atMs -> 30_000);
        measuredChannel = channel;
        measuredKbps = kbps;

        runUntil(10_000);

        assertThat(viewers.get(0).blamedMs >= 0).isEqualTo(blamed);
    }

    @Test
    void aReportFromBeforeAChangeOfChannelIsOfTheFormerGroup() {
        addUnder(1, atMs -> 30_000);
        reportSeldom(3_000, 0);
        Viewer viewer = viewers.get(0);
        runUntil(30_000);

        viewer.channel = 2;
        viewer.lossPpm = atMs -> 0;
        viewer.filter.moved(TIER_KBPS, TIER_KBPS, Reason.REQUESTED, nowMs);
        runUntil(40_000);

        assertThat(viewer.blamedMs).isNegative();
    }

    /** The loss starts, and ends, at every point of a round. */
    @ParameterizedTest
    @CsvSource({
        "12, 6000, 250, 0",
        "4, 6000, 1500, 0",
        "12, 6000, 25, 200",
        "4, 10000, 2500, 200",
        "8, 20000, 100, 0",
        "1, 6000, 0, 0"
    })
    void upstreamLossLowersNobodyWhoSeldomReports(int count, long everyMs, long apartMs, int beforePpm) {
        for (long offsetMs = 0; offsetMs < everyMs; offsetMs += 125) {
            UpstreamLossTest site = new UpstreamLossTest();
            long fromMs = 5 * everyMs + offsetMs;
            site.addUnder(count, atMs -> atMs >= fromMs && atMs < fromMs + 2 * everyMs ? 30_000 : beforePpm);
            site.reportSeldom(everyMs, apartMs);

            site.runUntil(10 * everyMs);

            assertThat(site.viewers).as("from %d ms", fromMs).allMatch(viewer -> viewer.blamedMs < 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 6000, 250", "4, 6000, 1500", "4, 10000, 2500", "8, 20000, 100"})
    void theOwnLossOfOneWhoSeldomReportsCountsAtItsFirstReport(int count, long everyMs, long apartMs) {
        for (int lossy = 0; lossy < count; lossy++) {
            UpstreamLossTest site = new UpstreamLossTest();
            site.addUnder(count, atMs -> 0);
            site.reportSeldom(everyMs, apartMs);
            Viewer viewer = site.viewers.get(lossy);
            viewer.lossPpm = atMs -> atMs >= 5 * everyMs ? 30_000 : 0;

            site.runUntil(8 * everyMs);

            assertThat(viewer.blamedMs - viewer.phaseMs).isBetween(5 * everyMs, 5 * everyMs + 600);
        }
    }

    @Test
    void pacedViewersLeaveATierThatOverflowsAllTheirLines() {
        add(4, atMs -> atMs < 10_000 ? 0 : 100_000);

        runUntil(14_000);

        assertThat(viewers).allMatch(viewer -> LinkState.ceilingKbps(viewer.state) < TIER_KBPS);
    }

    @Test
    void aLosslessSecondDoesNotRestartTrials() {
        add(4, atMs -> atMs < 10_000 || atMs / 1000 % 10 == 9 ? 0 : 25_000);
        raiseAllAt(9_975);

        runUntil(15_000);

        while (nowMs < 60_000) {
            runUntil(nowMs + 500);
            assertThat(viewers).as("at %d ms", nowMs).noneMatch(UpstreamLossTest::isOfferedMore);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 30000, 1000", "false, 2000, 1000", "true, 10000, 1000", "true, 500, 1000", "false, 2000, 5000"})
    void noStateOffersALossyViewerMoreAsIfItLostNothing(boolean paced, int lossPpm, long everyMs) {
        add(5, atMs -> lossPpm);
        reportSeldom(2_000, 100);
        Viewer viewer = viewers.get(0);
        viewer.everyMs = everyMs;
        viewer.paced = paced;
        runUntil(20_000);
        viewers.subList(1, 5).forEach(neighbour -> neighbour.everyMs = Long.MAX_VALUE);

        while (nowMs < 60_000) {
            runUntil(nowMs + 500);
            if (LinkState.isFresh(viewer.state) && LinkState.ceilingKbps(viewer.state) > TIER_KBPS) {
                assertThat(LinkState.lossLevel(viewer.state))
                        .as("at %d ms", nowMs)
                        .isEqualTo(LinkState.levelOf(lossPpm));
            }
        }
        assertThat(viewer.blamedMs).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 0.003, 10, 0",
        "3000, 0.003, 10, 0",
        "5000, 0.003, 10, 0",
        "5000, 0.003, 10, 1400",
        "1000, 0.03, 2, 0",
        "5000, 0.03, 10, 900"
    })
    void randomUpstreamLossLowersNobody(long everyMs, double share, int count, long misdatedMs) {
        for (int seed = 0; seed < 20; seed++) {
            UpstreamLossTest site = underRandomLoss(seed, count, share, 0);
            site.reportSeldom(everyMs, everyMs / 10);
            site.viewers.forEach(viewer -> viewer.misdatedMs = misdatedMs);

            site.runUntil(70_000);

            assertThat(site.viewers).as("seed %d", seed).allMatch(viewer -> viewer.blamedMs < 0);
        }
    }

    @Test
    void aLineThatLosesAsMuchAgainAtRandomIsFound() {
        for (int seed = 0; seed < 20; seed++) {
            UpstreamLossTest site = underRandomLoss(seed, 4, 0.03, 0.03);
            site.reportSeldom(1_000, 100);

            site.runUntil(70_000);

            assertThat(site.viewers).as("seed %d", seed).allMatch(viewer -> viewer.blamedMs > 30_000);
        }
    }

    /** From the thirtieth second, single packets are lost upstream, and on each line. */
    private static UpstreamLossTest underRandomLoss(int seed, int count, double upstreamShare, double ownShare) {
        SplittableRandom random = new SplittableRandom(seed);
        UpstreamLossTest site = new UpstreamLossTest();
        BitSet lostUpstream = lose(random, upstreamShare);
        site.measuredPpm = atMs -> sharePpm(lostUpstream, atMs, 1_100);
        for (int i = 0; i < count; i++) {
            BitSet lost = lose(random, ownShare);
            lost.or(lostUpstream);
            site.add(1, atMs -> sharePpm(lost, atMs, 1_000));
        }
        return site;
    }

    private static BitSet lose(SplittableRandom random, double share) {
        BitSet lost = new BitSet();
        IntStream.range(30 * PACKETS_PER_S, 70 * PACKETS_PER_S)
                .forEach(packet -> lost.set(packet, random.nextDouble() < share));
        return lost;
    }

    private static int sharePpm(BitSet lost, long untilMs, int forMs) {
        int sent = (int) Math.max(0, untilMs * PACKETS_PER_S / 1000);
        int packets = forMs * PACKETS_PER_S / 1000;
        return lost.get(Math.max(0, sent - packets), sent).cardinality() * 1_000_000 / packets;
    }

    /** Each second loses 0.5, 1, 2 or 4%. Every order of four seconds is tried, and repeats. */
    @ParameterizedTest
    @ValueSource(longs = {2_000, 3_000, 5_000})
    void unevenUpstreamLossLowersNobodyWhoSeldomReports(long everyMs) {
        for (int order = 0; order < 256; order++) {
            int seconds = order;
            UpstreamLossTest site = new UpstreamLossTest();
            site.addUnder(10, atMs -> atMs < 30_000 ? 0 : 5_000 << ((seconds >> (2 * (atMs / 1000 % 4))) & 3));
            site.reportSeldom(everyMs, everyMs / 10);

            site.runUntil(70_000);

            assertThat(site.viewers).as("order %d", order).allMatch(viewer -> viewer.blamedMs < 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 200, 25000", "1, 30000, 200000", "4, 200, 25000"})
    void underUpstreamLossTheOwnLossOfThoseWhoSeldomReportCountsAtOnce(int lossy, int upstreamPpm, int allPpm) {
        addUnder(10, atMs -> upstreamPpm);
        reportSeldom(5_000, 500);
        viewers.subList(0, lossy).forEach(viewer -> viewer.lossPpm = atMs -> atMs < 30_000 ? upstreamPpm : allPpm);

        runUntil(60_000);

        assertThat(viewers.subList(0, lossy))
                .allSatisfy(
                        viewer -> assertThat(viewer.blamedMs - viewer.phaseMs).isBetween(30_000L, 30_500L));
        assertThat(viewers.subList(lossy, 10)).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @ParameterizedTest
    @CsvSource({"2, 6, 250, 2000", "3, 0, 1000, 10000"})
    void thoseWhoSeldomReportALossAreOfferedTheirGoal(int lossy, int others, int upstreamPpm, long everyMs) {
        add(lossy, atMs -> 1_000);
        addUnder(others, atMs -> upstreamPpm);
        reportSeldom(everyMs, everyMs / viewers.size() / 25 * 25);
        viewers.forEach(viewer -> viewer.paced = false);

        runUntil(60_000 + everyMs / 4);

        assertThat(LinkState.ceilingKbps(viewers.get(0).state)).isGreaterThanOrEqualTo(6000);
    }

    @ParameterizedTest
    @ValueSource(longs = {6_000, 10_000})
    void underUpstreamLossTheFailedTrialsOfOneWhoSeldomReportsBackOff(long everyMs) {
        addUnder(6, atMs -> 100);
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
    void anOverflowThatAQuarterOfTheViewersHaveIsTheirOwn(int upstreamPpm, int allPpm) {
        add(2, atMs -> atMs < 20_000 ? upstreamPpm : allPpm);
        addUnder(6, atMs -> upstreamPpm);
        reportSeldom(2_000, 250);
        viewers.forEach(viewer -> viewer.paced = true);

        runUntil(40_000);

        assertThat(viewers.subList(0, 2))
                .allSatisfy(viewer -> assertThat(viewer.blamedMs).isBetween(20_000L, 26_000L));
        assertThat(viewers.subList(2, 8)).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void burstsAreTakenOffAlikeForPacedViewersAndOthers() {
        addUnder(8, atMs -> 30_000);
        viewers.forEach(viewer -> viewer.burstPackets = 20);
        viewers.subList(1, 8).forEach(viewer -> viewer.paced = false);

        runUntil(20_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void upstreamLossIsNotTakenToAnotherChannel() {
        addUnder(4, atMs -> 30_000);

        runUntil(10_000);

        assertThat(LinkState.ceilingKbps(survey.forRequest(viewers.get(0).filter, 1, LADDER, TIER_KBPS, nowMs)))
                .isEqualTo(6000);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 0", "false, 10000, 0", "false, 0, 8000"})
    void askingForItsOwnChannelBlamesAViewerOnlyForItsOwnLoss(boolean overfull, int upstreamPpm, int blamedPpm) {
        add(1, atMs -> atMs < 400_000 ? 0 : 10_000);
        measuredPpm = atMs -> atMs < 400_000 ? 0 : upstreamPpm;
        Viewer viewer = viewers.get(0);
        viewer.paced = false;
        viewer.filter.moved(6000, TIER_KBPS, Reason.LOSS, 0);
        runUntil(399_500);
        while (nowMs < 410_000) {
            if (overfull) {
                upstream.onOverfull(nowMs);
            }
            runUntil(nowMs + 500);
        }

        assertThat(LinkState.lossPpm(survey.forRepeatedChannel(viewer.filter, 1, LADDER, TIER_KBPS, nowMs)))
                .isEqualTo(blamedPpm);
    }

    @Test
    void aPacedViewerKeepsItsClaimThroughACutThatLosesPackets() {
        addUnder(1, atMs -> atMs >= 10_000 && atMs < 15_000 ? 500_000 : 0);
        runUntil(9_500);

        while (nowMs < 25_000) {
            if (nowMs <= 15_000) {
                upstream.onOverfull(nowMs);
            }
            runUntil(nowMs + 500);
            int state = viewers.get(0).state;
            assertThat(LinkState.showsGoal(state) && LinkState.ceilingKbps(state) < 6000)
                    .as("content with less at %d ms", nowMs)
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 700, 3_000, 30_000})
    void aSilentForwarderMakesUpstreamLossNobodysOwn(long silentMs) {
        addUnder(10, atMs -> atMs < 30_000 ? 0 : 30_000);
        reportSeldom(5_000, 500);
        viewers.get(0).everyMs = 1_000;
        forwarderSpeaks = atMs -> atMs < 30_000 || atMs >= 30_000 + silentMs;

        runUntil(80_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs < 0);
    }

    @Test
    void whereTheForwarderStopsMeasuringAllLossIsTheViewersOwn() {
        addUnder(4, atMs -> 30_000);
        forwarderSpeaks = atMs -> atMs < 10_000;
        runUntil(11_000);

        upstream.onUnmeasured();
        runUntil(16_000);

        assertThat(viewers).allMatch(viewer -> viewer.blamedMs > 11_000);
    }

    private static boolean isOfferedMore(Viewer viewer) {
        return LinkState.ceilingKbps(viewer.state) == 6000;
    }

    private void raiseAllAt(long atMs) {
        runUntil(atMs);
        viewers.forEach(viewer -> viewer.filter.moved(800, TIER_KBPS, Reason.TRIAL, nowMs));
    }

    /** Viewers on perfect lines, under this loss upstream. */
    private void addUnder(int count, LongToIntFunction lossPpm) {
        measuredPpm = lossPpm;
        add(count, lossPpm);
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
            if (nowMs % 100 == 0 && forwarderSpeaks.test(nowMs)) {
                int ppm = measuredPpm.applyAsInt(nowMs - LAG_MS);
                upstream.onMeasured(Figures.of(measuredChannel, measuredKbps, ppm), nowMs);
            }
            viewers.stream()
                    .filter(viewer -> nowMs % viewer.everyMs == viewer.phaseMs)
                    .forEach(this::report);
            if (nowMs % 500 == 0) {
                survey.begin(nowMs);
                viewers.forEach(this::judge);
            }
        }
    }

    private void report(Viewer viewer) {
        double sentKbps = viewer.tierKbps * viewer.streamShare;
        int lossPpm = Math.max(viewer.lossPpm.applyAsInt(nowMs), (int) (1e6 * (1 - viewer.lineKbps / sentKbps)));
        int receivedKbps = (int) (sentKbps * (1 - lossPpm / 1e6));
        int bandwidthKbps = viewer.paced ? ABSENT : viewer.lineKbps;
        viewer.filter.report(
                nowMs - viewer.misdatedMs, nowMs, bandwidthKbps, receivedKbps, lossPpm, viewer.burstPackets);
    }

    private void judge(Viewer viewer) {
        viewer.state = survey.survey(viewer.filter, viewer.channel, LADDER, viewer.tierKbps);
        boolean blamed = LinkState.lossLevel(viewer.state) > 0 || LinkState.ceilingKbps(viewer.state) < viewer.tierKbps;
        if (blamed && viewer.blamedMs < 0) {
            viewer.blamedMs = nowMs;
        }
    }
}
