package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.ScriptedSite.Move;
import tv.tiercast.core.link.ScriptedSite.Reading;
import tv.tiercast.core.link.ScriptedSite.Tv;
import tv.tiercast.core.plan.SmallLineups;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;

/** Known ways for rate adaptation to go wrong. On channel 1, a TV is at goal on 4,500 kbit/s. */
class DampingTest {
    private static final int GOAL_KBPS = 4500;
    private static final int WIDE_KBPS = 20_000;

    private final ScriptedSite site = new ScriptedSite(Lineup.of(BuiltIn.network(20)));

    /** Around the tier's rate, around the rate with headroom, and wherever else a threshold could lie. */
    @ParameterizedTest
    @ValueSource(ints = {4300, 4500, 4750, 5000, 5175, 5450, 5750, 6000})
    void anEstimateThatSwingsAroundAThresholdMovesTheViewerAtMostTwice(int middleKbps) {
        Tv tv = site.join(
                1,
                (second, tier) -> Reading.of(second >= 600 ? 5200 : middleKbps * (second % 2 == 0 ? 1.05 : 0.95), 0));

        site.runUntil(600);
        assertThat(tv.moves).hasSizeLessThanOrEqualTo(2);
        site.runUntil(615);
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);
    }

    @Test
    void aLadderWhoseRatesRiseALittleLowersOnlyThoseWithoutRoom() {
        ScriptedSite small = new ScriptedSite(upTo2500(1, 1));
        Tv ample = small.join(1, (second, tier) -> Reading.of(50_000, 0));
        Tv narrow = small.join(1, (second, tier) -> Reading.of(2000, 0));
        Tv tight = small.join(1, (second, tier) -> Reading.of(1750, 0));
        small.runUntil(10);

        small.apply(upTo2500(2, 1.045));
        small.runUntil(30);

        assertThat(ample.moves).containsExactly(new Move(10, 2612, Reason.CATALOG));
        assertThat(narrow.moves).containsExactly(new Move(10, 1567, Reason.CATALOG));
        assertThat(tight.moves).containsExactly(new Move(10, 836, Reason.CATALOG));
    }

    @Test
    void aRegroupingTakesANewcomerUpOnTheReportThatPlacedIt() {
        ScriptedSite full = new ScriptedSite(SmallLineups.lineup(2, new int[] {400, 800, 1_500, 2_500}));
        full.join(1, Priority.BASIC, (second, tier) -> Reading.of(500, 0));
        full.join(1, Priority.PREMIUM, (second, tier) -> Reading.of(1_000, 0));
        full.runUntil(5);
        Tv newcomer = full.join(1, Priority.STANDARD, (second, tier) -> Reading.of(1_800, 0));
        full.runUntil(6);
        assertThat(newcomer.kbps).isEqualTo(800);

        full.join(1, Priority.CRITICAL, (second, tier) -> Reading.of(1_800, 0));

        assertThat(newcomer.moves).extracting(Move::kbps).containsExactly(1_500);
    }

    private static Lineup upTo2500(int version, double times) {
        NetworkConfig.Builder network = BuiltIn.network(1).toBuilder().setVersion(version);
        List<TierConfig> tiers = network.getChannels(0).getTiersList().stream()
                .filter(tier -> tier.getKbps() <= 2500)
                .map(tier ->
                        tier.toBuilder().setKbps((int) (tier.getKbps() * times)).build())
                .toList();
        network.getChannelsBuilder(0).clearTiers().addAllTiers(tiers);
        return Lineup.of(network.build());
    }

    @Test
    void triesAtATierThatAlwaysLosesGrowRarer() {
        Tv tv = site.join(1, (second, tier) -> Reading.of(WIDE_KBPS, tier == GOAL_KBPS ? 10 : 0));

        site.runUntil(1000);

        assertGapsGrow(tv);
        assertThat(tv.kbps).isEqualTo(2500);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 31, 32, 33, 34, 35, 36, 37})
    void fiveSecondsOfLossAreForgotten(int fromS) {
        Tv tv = site.join(1, (second, tier) -> Reading.of(WIDE_KBPS, second >= fromS && second < fromS + 5 ? 5 : 0));

        site.runUntil(fromS + 20);

        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);
        assertThat(tv.moves).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void lastingLossLowersTheViewerUntilItEnds() {
        Tv tv = site.join(1, (second, tier) -> Reading.of(WIDE_KBPS, second >= 30 && second < 130 ? 1 : 0));

        site.runUntil(45);
        assertThat(tv.moves).extracting(Move::reason).containsExactly(Reason.LOSS);
        site.runUntil(140);
        assertThat(tv.moves).hasSize(2);
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);
    }

    @Test
    void aStepDownIsFollowedAtItsSecondReportButAFadeIsNot() {
        Tv stepped = site.join(1, (second, tier) -> Reading.of(second < 30 ? WIDE_KBPS : 3000 + second, 0));
        Tv faded = site.join(1, (second, tier) -> Reading.of(second == 30 ? 3000 : second == 31 ? 2000 : WIDE_KBPS, 0));

        site.runUntil(60);

        assertThat(stepped.moves).containsExactly(new Move(31, 2500, Reason.OWN_LINK));
        assertThat(faded.moves).isEmpty();
    }

    @Test
    void aShortOutageMovesNobody() {
        Tv tv = site.join(1, (second, tier) -> Reading.of(second % 21 >= 18 ? 0 : WIDE_KBPS, 0));

        site.runUntil(600);

        assertThat(tv.moves).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 1000, 3000})
    void aLinkThatStaysNarrowIsFollowedInOneMove(int kbps) {
        Tv tv = site.join(1, (second, tier) -> Reading.of(second < 30 ? WIDE_KBPS : kbps, 0));

        site.runUntil(kbps < 400 ? 42 : 34);

        assertThat(tv.moves).extracting(Move::reason).containsExactly(Reason.OWN_LINK);
        assertThat(tv.kbps).isEqualTo(kbps < 400 ? 400 : kbps < 1500 ? 800 : 2500);
    }

    @Test
    void aPacedViewerStaysAtGoalThoughItReceivesLessThanTheTiersPeak() {
        Tv tv = site.join(1, (second, tier) -> new Reading(LinkFilter.ABSENT, tier * 7 / 10, 0));

        site.runUntil(600);

        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);
        assertThat(tv.moves).isEmpty();
    }

    /** A quiet scene, and a stream that stops, whether or not the player counts that as loss. */
    @ParameterizedTest
    @CsvSource({"200, 0", "0, 0", "0, 1000000"})
    void aPacedViewerKeepsItsTierWhileLittleIsSent(int receivedKbps, int lossPpm) {
        Tv tv = site.join(
                1,
                (second, tier) -> second >= 30 && second < 150
                        ? new Reading(LinkFilter.ABSENT, receivedKbps, lossPpm)
                        : Reading.paced(WIDE_KBPS, tier));

        site.runUntil(200);

        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);
        assertThat(tv.moves).isEmpty();
    }

    @Test
    void aPacedViewerClimbsBackByTrials() {
        Tv tv = site.join(1, (second, tier) -> Reading.paced(second >= 30 && second < 40 ? 1000 : WIDE_KBPS, tier));

        site.runUntil(90);

        assertThat(tv.moves).extracting(Move::kbps).containsExactly(800, 1500, 2500, GOAL_KBPS);
        assertThat(tv.moves.subList(1, 4)).extracting(Move::reason).containsOnly(Reason.TRIAL);
    }

    @Test
    void aPacedViewersFailedTrialsGrowRarer() {
        Tv tv = site.join(1, (second, tier) -> Reading.paced(2600, tier));

        site.runUntil(1000);

        assertGapsGrow(tv);
        assertThat(tv.kbps).isEqualTo(2500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossThatASiteSharesMovesNobody(boolean paced) {
        site.upstreamLoss = second -> Figures.of(0, 0, second >= 30 && second < 90 ? 50_000 : 0);
        List<Tv> tvs = IntStream.range(0, 20)
                .mapToObj(i -> site.join(1 + i, (second, tier) -> {
                    int lossPercent = second >= 30 && second < 90 ? 5 : 0;
                    return paced
                            ? Reading.paced(tier * (100 - lossPercent) / 100, tier)
                            : Reading.of(WIDE_KBPS, lossPercent);
                }))
                .toList();

        site.runUntil(150);

        assertThat(tvs).allSatisfy(tv -> assertThat(tv.moves).isEmpty());
    }

    @Test
    void lossThatAChannelSharesMovesNobodyButAViewersOwnLossStillCounts() {
        site.upstreamLoss = second -> Figures.of(1, 0, second >= 30 && second < 90 ? 50_000 : 0);
        ScriptedSite.Line lossy = (second, tier) -> Reading.of(WIDE_KBPS, second >= 30 && second < 90 ? 5 : 0);
        List<Tv> sharing =
                IntStream.range(0, 10).mapToObj(i -> site.join(1, lossy)).toList();
        IntStream.range(0, 30).forEach(i -> site.join(4, (second, tier) -> Reading.of(WIDE_KBPS, 0)));
        Tv alone = site.join(4, lossy);

        site.runUntil(150);

        assertThat(sharing).allSatisfy(tv -> assertThat(tv.moves).isEmpty());
        assertThat(alone.moves).extracting(Move::reason).containsExactly(Reason.LOSS, Reason.LOSS);
    }

    /** The constant decides at what loss a lower tier wins. Wherever that is, noisy loss near it must not flap. */
    @ParameterizedTest
    @ValueSource(doubles = {0.17, 0.33, 0.67, 1.3, 2.7})
    void decisionsAreStableWhateverTheLossConstant(double constant) {
        NetworkConfig.Builder network = BuiltIn.network(1).toBuilder();
        network.getPolicyBuilder().setLossEventsConstant(constant);
        SplittableRandom random = new SplittableRandom(1);
        for (double lossPercent = 0.003; lossPercent < 10; lossPercent *= 1.5) {
            double middle = lossPercent;
            ScriptedSite lossy = new ScriptedSite(Lineup.of(network.build()));
            Tv tv = lossy.join(1, (second, tier) -> Reading.of(WIDE_KBPS, middle * random.nextDouble(0.5, 1.5)));

            lossy.runUntil(3600);

            assertThat(tv.moves.size())
                    .as("an hour at about %.3f%% loss", middle)
                    .isLessThanOrEqualTo(12);
        }
    }

    private static void assertGapsGrow(Tv tv) {
        int[] triesS = tv.moves.stream()
                .filter(move -> move.kbps() == GOAL_KBPS)
                .mapToInt(Move::second)
                .toArray();
        assertThat(triesS).hasSizeBetween(4, 7);
        for (int i = 2; i < triesS.length; i++) {
            assertThat(triesS[i] - triesS[i - 1]).isGreaterThan((triesS[i - 1] - triesS[i - 2]) * 3 / 2);
        }
    }
}
