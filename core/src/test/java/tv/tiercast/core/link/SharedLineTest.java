package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.ScriptedSite.Line;
import tv.tiercast.core.link.ScriptedSite.Reading;
import tv.tiercast.core.link.ScriptedSite.Tv;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.LineLimit;

/** TVs behind one port. On each of the three channels a TV is at goal on 4,500 kbit/s. */
class SharedLineTest {
    private final ScriptedSite site = new ScriptedSite(threeLikeChannels());

    SharedLineTest() {
        site.oneLine = true;
    }

    @Test
    void aNarrowLineIsDividedByPriorityAndNeverOverflows() {
        Line line = site.sharedLine(second -> 10_000, false);
        List<Tv> tvs = List.of(site.join(1, BASIC, line), site.join(2, STANDARD, line), site.join(3, CRITICAL, line));

        for (int second = 0; second <= 120; second++) {
            site.runUntil(second);
            assertThat(site.loadKbps()).isLessThanOrEqualTo(10_000);
        }

        assertThat(tvs).extracting(tv -> tv.kbps).containsExactly(1500, 2500, 4500);
        assertThat(tvs).allSatisfy(tv -> assertThat(tv.moves).hasSizeLessThanOrEqualTo(2));
    }

    @Test
    void equalsGetAboutTheSamePicture() {
        Line line = site.sharedLine(second -> 9_000, false);
        List<Tv> tvs = List.of(site.join(1, line), site.join(2, line), site.join(3, line));

        site.runUntil(120);

        assertThat(tvs).extracting(tv -> tv.kbps).containsOnly(2500);
    }

    /** Each TV is in a home of its own inside the port. */
    @ParameterizedTest
    @CsvSource({"13500, 4500, 4500", "8000, 800, 2500"})
    void aPortCarriesItsRateWhateverItsScreensReport(int ratedKbps, int basicKbps, int standardKbps) {
        site.oneLine = false;
        site.ratedKbps = ratedKbps;
        Line home = (second, tier) -> Reading.of(10_000, 0);
        List<Tv> tvs = List.of(site.join(1, BASIC, home), site.join(2, STANDARD, home), site.join(3, CRITICAL, home));
        for (int second = 0; second <= 60; second++) {
            site.runUntil(second);
            assertThat(site.loadKbps()).isLessThanOrEqualTo(ratedKbps);
        }

        assertThat(tvs).extracting(tv -> tv.kbps).containsExactly(basicKbps, standardKbps, 4500);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2500})
    void theLastTwentiethOfAPortMayBeKeptButIsNotRaisedInto(int heldKbps) {
        Lineup lineup = threeLikeChannels();
        List<LineScreen> screens = List.of(thin(lineup, 1, 0, 4500), thin(lineup, 2, 3, heldKbps));

        SharedLine.divide(screens, 7_200, 2000, limit -> {});

        assertThat(screens)
                .extracting(screen -> screen.kbpsUpTo(LinkState.ceilingKbps(screen.state())))
                .containsExactly(4500, heldKbps);
    }

    /** Before the next survey, a cut may lower both, and a recovery raise only one. */
    @Test
    void aLineThatFitsOnlyWhileAGroupIsSharedHasALimitThoughNobodyCanRise() {
        Lineup lineup = threeLikeChannels();
        List<LineLimit> limits = new ArrayList<>();

        SharedLine.divide(List.of(thin(lineup, 1, 0, 4500), thin(lineup, 1, 3, 4500)), 6_000, 2000, limits::add);

        assertThat(limits).extracting(LineLimit::getKbps).containsExactly(6_000);
    }

    @Test
    void tiersThatBecomePlayableAfterASurveyDoNotOverfillAPort() {
        NetworkConfig.Builder network = threeLikeChannels().config().toBuilder().setVersion(7);
        network.getDevicesBuilderList().forEach(device -> device.setMaxHeight(540));
        site.apply(Lineup.of(network.build()));
        site.ratedKbps = 9_000;
        List.of(1, 2, 3).forEach(channel -> site.join(channel, (second, tier) -> Reading.of(50_000, 0)));
        site.runUntil(20);
        int beforeKbps = site.loadKbps();

        site.apply(threeLikeChannels());
        assertThat(site.loadKbps()).isLessThanOrEqualTo(9_000);
        site.runUntil(30);
        assertThat(site.loadKbps()).isBetween(beforeKbps + 1, 9_000);
    }

    @Test
    void aJoinWithoutAReportGetsWhatAPortHasLeft() {
        site.ratedKbps = 6_500;

        assertThat(site.join(1, (second, tier) -> Reading.NONE).kbps).isEqualTo(4500);
        assertThat(site.join(2, (second, tier) -> Reading.NONE).kbps).isEqualTo(1500);
    }

    /** Its worst second has room for 4,500 twice, with the headroom of a screen on its own. */
    @Test
    void aLineThatSwingsIsFilledLessFar() {
        Line line = site.sharedLine(second -> second < 10 ? 4_000 : second % 2 == 0 ? 12_000 : 24_000, false);
        site.join(1, line);
        site.join(2, line);
        site.runUntil(90);

        assertThat(site.loadKbps()).isEqualTo(5_000);
    }

    @Test
    void aShareThatIsNotUsedIsOpenToAMateUnderTheLinesLimit() {
        Lineup lineup = threeLikeChannels();
        List<LineScreen> screens = List.of(thin(lineup, 1, 1, 400), thin(lineup, 2, 3, 400));
        List<LineLimit> limits = new ArrayList<>();

        SharedLine.divide(screens, 0, 2000, limits::add);

        assertThat(screens)
                .extracting(screen -> LinkState.ceilingKbps(screen.state()))
                .containsExactly(4500, 4500);
        assertThat(limits).singleElement().satisfies(limit -> {
            assertThat(limit.getKbps()).isEqualTo(7500);
            assertThat(limit.getDueKbpsList()).containsExactly(4500, 2500);
        });
    }

    @Test
    void aSharedGroupCountsOnce() {
        Line line = site.sharedLine(second -> 6_000, false);
        List<Tv> tvs = List.of(site.join(1, line), site.join(1, BASIC, line), site.join(1, line));

        site.runUntil(120);

        assertThat(tvs).allSatisfy(tv -> assertThat(tv.moves).isEmpty()).allMatch(tv -> tv.kbps == 4500);
    }

    /** The basic screen's own link ends at 1,500, where it shares the critical one's group for now. */
    @Test
    void aLowerPriorityKeepsNoRoomFromAGroupThatItsBetterLeaves() {
        Lineup lineup = threeLikeChannels();
        LineScreen critical = holding1500(lineup, 1, 0, 2500);
        LineScreen standard = holding1500(lineup, 2, 2, 2500);
        LineScreen basic = holding1500(lineup, 1, 3, 1500);

        new LineDivision(List.of(critical, standard, basic), true)
                .divide(new LineDivision.Room(6_000, 6_000, 6_000), 0);

        assertThat(List.of(critical.shareKbps, standard.shareKbps, basic.shareKbps))
                .containsExactly(2500, 2500, 800);
    }

    @Test
    void anUnmeasuredScreenTakesNoStepWithItsGroup() {
        Lineup lineup = threeLikeChannels();
        LineScreen silent = new LineScreen(1, new LinkFilter(), lineup, lineup.ladder(1), -1, 0, 1500, LinkState.NONE);
        LineScreen premium = holding1500(lineup, 1, 1, 2500);
        LineScreen basic = holding1500(lineup, 1, 3, 1500);

        new LineDivision(List.of(silent, premium, basic), true).divide(new LineDivision.Room(4_000, 4_000, 4_000), 0);

        assertThat(List.of(silent.shareKbps, premium.shareKbps, basic.shareKbps))
                .containsExactly(1500, 2500, 1500);
    }

    private static LineScreen holding1500(Lineup lineup, int channel, int rank, int ceilingKbps) {
        return new LineScreen(
                1,
                new LinkFilter(),
                lineup,
                lineup.ladder(channel),
                lineup.device("tv"),
                rank,
                1500,
                LinkState.of(ceilingKbps, 0));
    }

    /** Every screen loses packets, and a paced one cannot even say how fast the line is. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineThatShrinksLowersTheLowestPriorityAlone(boolean paced) {
        Line line = site.sharedLine(second -> second >= 30 && second < 90 ? 6_200 : 30_000, paced);
        Tv critical = site.join(1, CRITICAL, line);
        Tv basic = site.join(2, BASIC, line);

        site.runUntil(40);
        assertThat(site.loadKbps()).isLessThanOrEqualTo(6_200);
        site.runUntil(200);

        assertThat(critical.moves).isEmpty();
        assertThat(basic.kbps).isEqualTo(4500);
    }

    @Test
    void upstreamLossThatIsNoOverflowKeepsNoPacedScreenLow() {
        site.upstreamLoss = second -> Figures.of(0, 0, 15_000);
        Line lossy = (second, tier) -> Reading.paced(second >= 30 && second < 40 ? 1000 : tier * 985 / 1000, tier);
        List<Tv> tvs = List.of(site.join(1, lossy), site.join(1, lossy), site.join(1, lossy));

        site.runUntil(40);
        assertThat(tvs).allSatisfy(tv -> assertThat(tv.kbps).isLessThan(1000));
        site.runUntil(120);

        assertThat(tvs).extracting(tv -> tv.kbps).containsOnly(4500);
    }

    @Test
    void upstreamLossIsNotTakenForTheLinesOverflow() {
        site.upstreamLoss = second -> Figures.of(0, 0, second < 50 ? 30_000 : 0);
        Line lossy = (second, tier) ->
                Reading.paced(second >= 30 && second < 40 ? 1000 : second < 50 ? tier * 97 / 100 : tier, tier);
        List<Tv> tvs = List.of(site.join(1, lossy), site.join(1, lossy), site.join(1, lossy));

        site.runUntil(30);
        assertThat(tvs).allSatisfy(tv -> assertThat(tv.moves).isEmpty());
        site.runUntil(40);
        assertThat(tvs).allSatisfy(tv -> assertThat(tv.kbps).isLessThan(1000));
        site.runUntil(120);

        assertThat(tvs).extracting(tv -> tv.kbps).containsOnly(4500);
    }

    /** As after a takeover, when a raise needs twice its rate. */
    @Test
    void twoReportsLowerNobodyForAMatesRaise() {
        Lineup lineup = threeLikeChannels();
        List<LineScreen> screens = List.of(thin(lineup, 1, 0, 400), thin(lineup, 2, 3, 4500));

        SharedLine.divide(screens, 0, 2000, limit -> {});

        assertThat(LinkState.ceilingKbps(screens.get(1).state())).isGreaterThanOrEqualTo(4500);
    }

    /** The line carries both, but without the headroom that a newcomer needs. */
    @Test
    void aScreenThatAsksAgainKeepsWhatItHolds() {
        Line line = site.sharedLine(second -> second < 5 ? 20_000 : 9_500, false);
        site.join(1, line);
        Tv asker = site.join(2, line);
        site.runUntil(10);

        site.tune(asker, 2);
        assertThat(asker.kbps).isEqualTo(4500);
        site.tune(asker, 3);
        assertThat(asker.kbps).isEqualTo(2500);
    }

    private static LineScreen thin(Lineup lineup, int channel, int rank, int kbps) {
        LinkFilter filter = new LinkFilter();
        filter.report(1000, 1000, 15_000, LinkFilter.ABSENT, 0, 0);
        filter.report(2000, 2000, 15_000, LinkFilter.ABSENT, 0, 0);
        return new LineScreen(
                1, filter, lineup, lineup.ladder(channel), lineup.device("tv"), rank, kbps, LinkState.of(4500, 0));
    }

    /** As after a takeover. Two reports support raises to only half of what they show, but the next will support this one. */
    @ParameterizedTest
    @CsvSource({"12000, 4500", "5000, 1500"})
    void aScreenDoesNotGiveWayToARaiseForWantOfItsThirdReport(int reportedKbps, int keptKbps) {
        Lineup lineup = threeLikeChannels();
        LineScreen mate = reporting(lineup, 1, 0, 400, List.of(7_000, 7_000, 7_000));
        LineScreen screen = reporting(lineup, 2, 3, 4500, List.of(reportedKbps, reportedKbps));

        SharedLine.divide(List.of(mate, screen), 0, 3000, limit -> {});

        assertThat(screen.dueKbps).isEqualTo(keptKbps);
        assertThat(LinkState.ceilingKbps(mate.state()) >= 4500).isEqualTo(keptKbps < 4500);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "3000, true"})
    void aScreenThatANewAgentHasYetToHearIsNotLoweredForItsMatesWifi(int silentMs, boolean lowered) {
        Lineup lineup = threeLikeChannels();
        LineScreen mate = reporting(lineup, 1, 0, 2500, List.of(5_000, 5_000));
        mate.filter.report(3000, 3000, 5_000, LinkFilter.ABSENT, 300_000, 0);
        LineScreen screen = reporting(lineup, 2, 3, 4500, List.of());
        screen.state = LinkState.NONE;
        screen.filter.restoreSilence(silentMs);

        SharedLine.divide(List.of(mate, screen), 0, 3000, limit -> {});

        assertThat(LinkState.mostKbps(screen.state(), 4500) < 4500).isEqualTo(lowered);
    }

    @Test
    void norIsOneWhoseReportsWouldNotOutlastASlowLog() {
        Lineup lineup = threeLikeChannels();
        LineScreen mate = reporting(lineup, 1, 0, 2500, List.of(5_000, 5_000, 5_000, 5_000));
        mate.filter.report(5000, 5000, 5_000, LinkFilter.ABSENT, 300_000, 0);
        LineScreen screen = reporting(lineup, 2, 3, 4500, List.of(20_000, 20_000));
        LinkSurvey survey = new LinkSurvey();
        survey.begin(6400, 1400);
        screen.state = survey.survey(screen.filter, 2, new int[] {400, 4500}, 4500);

        SharedLine.divide(List.of(mate, screen), 0, 6400, limit -> {});

        assertThat(LinkState.mostKbps(screen.state(), 4500)).isEqualTo(4500);
    }

    private static LineScreen reporting(Lineup lineup, int channel, int rank, int kbps, List<Integer> reportedKbps) {
        LinkFilter filter = new LinkFilter();
        for (int i = 0; i < reportedKbps.size(); i++) {
            filter.report(1000L * (i + 1), 1000L * (i + 1), reportedKbps.get(i), LinkFilter.ABSENT, 0, 0);
        }
        return new LineScreen(
                channel,
                filter,
                lineup,
                lineup.ladder(channel),
                lineup.device("tv"),
                rank,
                kbps,
                LinkState.of(4500, 0));
    }

    @Test
    void aScreenOnWeakWifiDoesNotSpeakForTheLine() {
        Tv weak = site.join(1, CRITICAL, (second, tier) -> Reading.of(2_000, 0));
        Tv wired = site.join(2, BASIC, site.sharedLine(second -> 20_000, false));

        site.runUntil(60);

        assertThat(List.of(weak.kbps, wired.kbps)).containsExactly(1500, 4500);
    }

    @Test
    void noiseAndShortOutagesMoveHardlyAnyone() {
        Line line = site.sharedLine(
                second -> second % 21 >= 18 ? 0 : new SplittableRandom(second).nextInt(10_000, 12_500), false);
        List<Tv> tvs = List.of(site.join(1, line), site.join(2, line), site.join(3, line));

        site.runUntil(1200);

        assertThat(tvs).allSatisfy(tv -> assertThat(tv.moves).hasSizeLessThanOrEqualTo(3));
    }

    private static Lineup threeLikeChannels() {
        NetworkConfig.Builder network = BuiltIn.network(3).toBuilder();
        network.getChannelsBuilderList()
                .forEach(channel -> channel.setComplexity(network.getChannels(0).getComplexity()));
        return Lineup.of(network.build());
    }
}
