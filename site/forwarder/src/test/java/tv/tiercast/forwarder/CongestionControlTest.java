package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.forwarder.plane.Arrivals;
import tv.tiercast.testing.OpenBug;

/** A link that drops datagrams at random, under a site that follows the reading down at once, and up after 6 s. */
class CongestionControlTest {
    private static final long TICK_US = 100_000;
    private static final double KBPS_PER_DATAGRAM_A_TICK = 1_316 * 8 / 100.0;

    private static final class Site {
        final CongestionControl control = new CongestionControl();
        final SplittableRandom random;
        final int channels;
        final long needKbps;
        final List<Long> limits = new ArrayList<>();
        final List<Long> loads = new ArrayList<>();
        IntToDoubleFunction feedLoss = channel -> 0;
        double linkShare = 10;
        long monitoredKbps = Long.MAX_VALUE;
        long otherKbps;
        LongToDoubleFunction queueLoss = kbps -> 0;
        int drainTicks;
        int fitTicks;
        boolean cutOff;
        boolean lowersInTurn;
        boolean countsBytes = true;
        long loadKbps;
        long totalBytes;
        long nowUs;
        int cuts;
        int lossyTicks;
        int lowTicks;

        Site(int channels, long seed) {
            this.channels = channels;
            random = new SplittableRandom(seed);
            needKbps = 2_000L * channels;
            loadKbps = needKbps;
            run(10);
        }

        Site run(double seconds) {
            for (int tick = 0; tick < seconds * 10; tick++) {
                nowUs += TICK_US;
                loads.add(loadKbps);
                control.onTick(carry(), loadKbps, limitKbps(), nowUs);
                limits.add(Math.min(needKbps, limitKbps()));
                long nextKbps = cutOff
                        ? loadKbps
                        : last(limits.subList(0, limits.size() - fitTicks), 60).stream()
                                .min(Long::compare)
                                .orElseThrow();
                cuts += nextKbps < loadKbps ? 1 : 0;
                loadKbps = nextKbps;
                lowTicks += loadKbps < needKbps ? 1 : 0;
            }
            return this;
        }

        long limitKbps() {
            return Math.min(monitoredKbps, control.kbps().orElse(Long.MAX_VALUE));
        }

        double loadOfLink() {
            return loadKbps / (linkShare * needKbps);
        }

        private Arrivals carry() {
            long offeredKbps =
                    last(loads, 1 + drainTicks).stream().max(Long::compare).orElseThrow();
            double carried = Math.min(1, linkShare * needKbps / (offeredKbps + otherKbps))
                    * (1 - queueLoss.applyAsDouble(offeredKbps));
            List<Arrivals.Count> counts = new ArrayList<>();
            for (int channel = 1; channel <= channels; channel++) {
                int sent = (int) (kbpsOf(channel, offeredKbps) / KBPS_PER_DATAGRAM_A_TICK + random.nextDouble());
                double passes = carried * (1 - feedLoss.applyAsDouble(channel));
                long lost = random.doubles(sent).filter(die -> die >= passes).count();
                totalBytes += 1_316 * (sent - lost);
                counts.add(new Arrivals.Count(channel, 7L * sent, 7 * lost));
            }
            lossyTicks += counts.stream().anyMatch(count -> count.lost() > 0) ? 1 : 0;
            return new Arrivals(countsBytes ? totalBytes : 0, nowUs, drainTicks * TICK_US, counts);
        }

        /** In turn, each channel falls to a quarter before the next gives anything, as with different priorities. */
        private double kbpsOf(int channel, long offeredKbps) {
            if (!lowersInTurn || 4 * offeredKbps < needKbps) {
                return (double) offeredKbps / channels;
            }
            return Math.max(500, Math.min(2_000, 2_000 - (needKbps - offeredKbps) + 1_500L * (channel - 1)));
        }

        private static List<Long> last(List<Long> all, int count) {
            return all.subList(Math.max(0, all.size() - count), all.size());
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 0.5, 0", "3, 0.2, 0", "10, 0.9, 0", "100, 0.99, 0", "100, 0.3, 0", "10, 0.5, 25"})
    void anOverfullUplinkIsFittedByOneCut(int channels, double linkShare, int drainTicks) {
        Site site = new Site(channels, 1);
        site.linkShare = linkShare;
        site.drainTicks = drainTicks;

        assertThat(site.run(2).loadOfLink()).isBetween(0.8, 1.0);
        assertThat(site.run(15).cuts).isEqualTo(1);
        assertThat(site.loadOfLink()).isBetween(0.8, 1.0);
    }

    /** Each cut's room is shared with the other traffic, so the first only lessens the loss. */
    @ParameterizedTest
    @CsvSource({"40, 2.5, 2.0, 3", "40, 1.25, 0.75, 3", "40, 2.5, 2.25, 8", "6, 2.5, 2.0, 8"})
    void aQueueThatOtherTrafficFillsIsFitted(int channels, double linkShare, double otherShare, int withinS) {
        Site site = new Site(channels, 1);
        site.linkShare = linkShare;
        site.otherKbps = (long) (otherShare * site.needKbps);
        double roomKbps = (linkShare - otherShare) * site.needKbps;

        assertThat(site.run(withinS).loadKbps / roomKbps).isBetween(0.5, 1.0);
        assertThat(site.run(12).loadKbps / roomKbps).isBetween(0.5, 1.0);
    }

    @Test
    void soIsASmallSitesWhateverItsLuck() {
        long[] overfull = LongStream.rangeClosed(1, 30)
                .filter(seed -> {
                    Site site = new Site(6, seed);
                    site.linkShare = 2.5;
                    site.otherKbps = 2 * site.needKbps;
                    return site.run(14).loadKbps > site.needKbps / 2;
                })
                .toArray();

        assertThat(overfull).isEmpty();
    }

    @Test
    void andOneThatTakesAMomentToFitKeepsItsDeeperReading() {
        Site site = new Site(12, 1);
        site.fitTicks = 4;
        site.linkShare = 2.5;
        site.otherKbps = 2 * site.needKbps;

        assertThat(site.run(8).limitKbps()).isLessThanOrEqualTo(site.needKbps / 2);
    }

    /** A probe that fails loses little, which makes its cure still harder to see. */
    @ParameterizedTest
    @CsvSource({"2, 2.5, 2.0", "3, 2.5, 1.7", "3, 5, 4.5", "12, 2.5, 2.25"})
    void andItStaysFittedThroughItsProbes(int channels, double linkShare, double otherShare) {
        assertThat(lossyTicksBySeed(channels, linkShare, otherShare)).allMatch(ticks -> ticks < 400);
    }

    @Test
    void evenIfOnlyAFewPacketsASecondFit() {
        List<Integer> lossyTicks = lossyTicksBySeed(2, 2.5, 2.25);

        OpenBug.breaks(
                "At about 1 Mbit/s, a loss that a deeper cut would end looks like one that has returned.",
                () -> assertThat(lossyTicks).allMatch(ticks -> ticks < 400));
    }

    private static List<Integer> lossyTicksBySeed(int channels, double linkShare, double otherShare) {
        return LongStream.rangeClosed(1, 20)
                .mapToObj(seed -> {
                    Site site = new Site(channels, seed);
                    site.linkShare = linkShare;
                    site.otherKbps = (long) (otherShare * site.needKbps);
                    return site.run(180).lossyTicks;
                })
                .toList();
    }

    @Test
    void aLastingShortageIsProbedEverMoreRarelyAndItsEndIsFound() {
        Site site = new Site(20, 1);
        site.linkShare = 0.5;

        site.run(1_800);

        assertThat(site.cuts).isBetween(5, 9);
        assertThat(site.lossyTicks)
                .as("tenths of a second with loss, in half an hour")
                .isLessThan(150);
        site.linkShare = 10;
        assertThat(site.run(340).loadKbps).isEqualTo(site.needKbps);
        assertThat(site.control.kbps()).isEmpty();
    }

    @Test
    void aShortDipIsOverWithinAMinute() {
        Site site = new Site(20, 1);
        site.linkShare = 0.3;
        site.run(5).linkShare = 10;

        assertThat(site.run(45).loadKbps).isEqualTo(site.needKbps);
    }

    @Test
    void aLinkThatFallsStepByStepIsFollowed() {
        Site site = new Site(20, 1);
        for (double share : new double[] {0.6, 0.36, 0.2}) {
            site.linkShare = share;
            assertThat(site.run(2).loadOfLink()).isBetween(0.8, 1.0);
            site.run(4);
        }
        site.linkShare = 0.12;

        assertThat(site.run(7).loadOfLink()).isBetween(0.8, 1.0);
    }

    @ParameterizedTest
    @CsvSource({"3, 0.01", "3, 0.03", "3, 0.3", "10, 0.003", "10, 0.03", "50, 0.002", "50, 0.1", "50, 0.7"})
    void lossAtTheHeadEndLeavesNobodyLow(int channels, double share) {
        for (long seed = 1; seed <= 5; seed++) {
            Site site = new Site(channels, seed);
            site.feedLoss = channel -> share;

            site.run(500);

            assertThat(site.lowTicks).as("seed %d", seed).isLessThan(600);
            assertThat(site.cuts).as("seed %d", seed).isLessThanOrEqualTo(4);
            assertThat(site.loadKbps).as("seed %d", seed).isEqualTo(site.needKbps);
        }
    }

    /** The cut lowers just those channels, so the site's loss falls though theirs does not. */
    @ParameterizedTest
    @CsvSource({"8, 2, 0.1", "8, 2, 0.3", "20, 2, 0.2", "20, 4, 0.1", "40, 5, 0.3"})
    void norDoBadFeedsOfTheChannelsThatGiveWayFirst(int channels, int bad, double share) {
        for (long seed = 1; seed <= 5; seed++) {
            Site site = new Site(channels, seed);
            site.lowersInTurn = true;
            site.feedLoss = channel -> channel <= bad ? share : 0;

            site.run(500);

            assertThat(site.lowTicks).as("seed %d", seed).isLessThan(600);
            assertThat(site.loadKbps).as("seed %d", seed).isEqualTo(site.needKbps);
        }
    }

    @Test
    void burstsAtTheHeadEndDoNotWalkTheSiteDown() {
        Site site = new Site(20, 1);
        for (int burst = 0; burst < 40; burst++) {
            site.feedLoss = channel -> 0.2;
            site.run(2).feedLoss = channel -> 0;
            site.run(10);
        }

        assertThat(site.cuts).isLessThanOrEqualTo(3);
        assertThat(site.lowTicks).isLessThan(600);
    }

    /** A TCP download overflows the queue every few seconds, whatever room TV leaves it. */
    @Test
    void norDoesADownloadInTheSameQueue() {
        for (long seed = 1; seed <= 10; seed++) {
            Site site = new Site(6, seed);
            while (site.nowUs < 300_000_000) {
                site.feedLoss = channel -> 0.05;
                site.run(0.3).feedLoss = channel -> 0;
                site.run(site.random.nextDouble(1, 6));
            }

            assertThat(site.loads).allMatch(kbps -> kbps > site.needKbps / 2);
            assertThat(site.lowTicks).as("seed %d", seed).isLessThan(600);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 5", "2, 40", "8, 40", "32, 40"})
    void norDoDownloadsThatTakeWhatTvYields(int downloads, int roundTripMs) {
        for (long seed = 1; seed <= 10; seed++) {
            Site site = new Site(6, seed);
            site.queueLoss = new DownloadQueue(2 * site.needKbps, downloads, roundTripMs, seed)::carry;

            assertThat(site.run(300).lowTicks).as("seed %d", seed).isLessThan(600);
        }
    }

    @Test
    void strayLossesNeitherUndoACureNorStandInForALossThatHasEnded() {
        Site site = new Site(40, 1);
        site.feedLoss = channel -> 0.2;
        site.run(30).feedLoss = channel -> 0.0003;
        site.run(30).linkShare = 0.85;

        assertThat(site.run(2).loadOfLink()).isBetween(0.8, 1.0);
        assertThat(site.run(20).loadOfLink()).isBetween(0.8, 1.0);
    }

    @Test
    void congestionIsFittedBesideALossThatNothingCures() {
        Site site = new Site(20, 1);
        site.feedLoss = channel -> 0.03;
        site.run(30).linkShare = 0.5;

        assertThat(site.run(2).loadOfLink()).isBetween(0.8, 1.0);
        assertThat(site.run(14).loadOfLink()).isBetween(0.8, 1.0);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "40, 1", "40, 3"})
    void aFewBadChannelsCutNothing(int channels, int bad) {
        Site site = new Site(channels, 1);
        site.feedLoss = channel -> channel <= bad ? 0.5 : 0;

        assertThat(site.run(60).cuts).isZero();
    }

    @Test
    void norDoesAShortGapOrABadChannelBesideStrayLosses() {
        Site site = new Site(10, 1);
        site.feedLoss = channel -> 0.9;
        site.run(0.5).feedLoss = channel -> 0;
        site.run(10).feedLoss = channel -> channel == 1 ? 0.5 : 0.0002;

        assertThat(site.run(300).cuts).isZero();
    }

    @Test
    void lossWhileAMonitorsCutDrainsIsExplained() {
        Site site = new Site(10, 1);
        site.drainTicks = 30;
        site.linkShare = 0.5;
        site.monitoredKbps = site.needKbps * 47 / 100;

        assertThat(site.run(10).control.kbps()).isEmpty();
    }

    @Test
    void aReadingThatIsNotFittedFollowsTheLinkAndEndsWithTheLoss() {
        Site site = new Site(10, 1);
        site.cutOff = true;
        site.linkShare = 0.3;
        site.run(60).linkShare = 0.7;

        assertThat(site.run(3).limitKbps()).isBetween(site.needKbps * 55 / 100, site.needKbps * 70 / 100);
        site.linkShare = 10;
        assertThat(site.run(1).control.kbps()).isEmpty();
    }

    @Test
    void aReadingThatIsNotFittedDoesNotOutlastAPauseOfTheForwarder() {
        Site site = new Site(10, 1);
        site.cutOff = true;
        site.linkShare = 0.3;
        assertThat(site.run(5).control.kbps()).isPresent();

        site.nowUs += 7_000_000;
        site.linkShare = 10;
        assertThat(site.run(0.1).control.kbps()).isEmpty();

        site.linkShare = 0.3;
        assertThat(site.run(3).control.kbps()).isPresent();
    }

    @Test
    void countersThatStandStillAreNoEmptyLink() {
        Site site = new Site(10, 1);
        site.countsBytes = false;
        site.linkShare = 0.5;

        assertThat(site.run(2).loadOfLink()).isBetween(0.8, 1.0);
    }

    @Test
    void whatWasCountedBeforeAPauseIsNotUsed() {
        Site site = new Site(10, 1);
        site.linkShare = 0.3;
        site.run(1.2).nowUs += 6_000_000;

        assertThat(site.run(1).control.kbps()).isEmpty();
    }
}
