package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.ScriptedSite.Line;
import tv.tiercast.core.link.ScriptedSite.Move;
import tv.tiercast.core.link.ScriptedSite.Reading;
import tv.tiercast.core.link.ScriptedSite.Tv;
import tv.tiercast.core.plan.SmallLineups;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Reason;

/** The ways in which one TV of a home could harm a better one. A TV's goal is its channel's top tier. */
class LinePriorityTest {
    private static final Line SILENT = (second, tier) -> Reading.NONE;

    private ScriptedSite site = home(lineup(1_000, 3_000, 6_000, 10_000));

    @Test
    void aJoinWithoutAReportGetsWhatItsMatesReportsLeave() {
        Tv critical = site.join(1, CRITICAL, steady(14_000));
        site.runUntil(5);
        Tv basic = site.join(2, BASIC, SILENT);
        site.runUntil(30);

        assertThat(List.of(critical.kbps, basic.kbps)).containsExactly(10_000, 1_000);
    }

    @Test
    void aLowerPrioritysLossSplitsNoGroupOnAFullLine() {
        site = homeWithTwoTiers();
        Tv critical = site.join(1, CRITICAL, steady(12_000));
        site.join(1, BASIC, (second, tier) -> Reading.of(12_000, second < 5 ? 0 : 0.3));
        site.runUntil(30);

        assertThat(critical.moves).isEmpty();
        assertThat(site.loadKbps()).isEqualTo(10_000);
    }

    @Test
    void aHigherPrioritysLossTakesTheGroupAlong() {
        site = homeWithTwoTiers();
        site.join(1, CRITICAL, (second, tier) -> Reading.of(12_000, second < 5 ? 0 : 0.3));
        site.join(1, BASIC, steady(12_000));
        site.runUntil(30);

        assertThat(site.loadKbps()).isEqualTo(3_000);
        assertThat(site.peakKbps).isEqualTo(10_000);
    }

    @Test
    void aMatesWeakWifiCostsAPacedScreenNothingInAChannelChange() {
        Tv critical = site.join(1, CRITICAL, site.sharedLine(second -> 100_000, true));
        site.join(2, BASIC, wifi(4_000));
        site.runUntil(8);
        site.tune(critical, 3);

        assertThat(critical.kbps).isEqualTo(10_000);
    }

    @Test
    void norDoesItKeepThatFromATrial() {
        site.join(2, BASIC, wifi(4_000));
        Tv critical = site.join(1, CRITICAL, site.sharedLine(second -> 100_000, true));
        site.runUntil(30);

        assertThat(critical.kbps).isEqualTo(10_000);
    }

    @Test
    void trialsPastTrueReportsBackOff() {
        site.join(2, BASIC, steady(8_000));
        Tv critical = site.join(1, CRITICAL, site.sharedLine(second -> 8_000, true));
        site.runUntil(1_500);

        assertThat(critical.moves).filteredOn(move -> move.second() > 500).hasSizeLessThanOrEqualTo(2);
        assertThat(critical.kbps).isEqualTo(6_000);
    }

    @Test
    void aLowerPriorityMakesNone() {
        site.join(1, CRITICAL, steady(14_000));
        site.join(2, BASIC, site.sharedLine(second -> 14_000, true));
        site.runUntil(60);

        assertThat(site.peakKbps).isEqualTo(11_000);
    }

    @Test
    void aLineThatShrinksLowersNoPacedScreenOutOfTurn() {
        Tv critical = site.join(1, CRITICAL, site.sharedLine(second -> second < 20 ? 30_000 : 14_000, true));
        Tv basic = site.join(2, BASIC, site.sharedLine(second -> second < 20 ? 30_000 : 14_000, false));
        site.runUntil(50);

        assertThat(critical.moves).isEmpty();
        assertThat(basic.moves).extracting(Move::reason).containsExactly(Reason.OWN_LINK);
    }

    @Test
    void aPacedScreenIsStillLoweredForItsOwnWifi() {
        Tv critical = site.join(1, CRITICAL, (second, tier) -> Reading.paced(second < 20 ? 50_000 : 7_000, tier));
        site.join(2, BASIC, wifi(4_000));
        site.runUntil(30);

        assertThat(critical.kbps).isEqualTo(6_000);
    }

    @Test
    void aMateOnALowTierEndsNobodysPatienceWithAnOutage() {
        int[] outage = {300, 2_500, 200, 1_800, 400};
        Line line = site.sharedLine(second -> second >= 25 && second < 30 ? outage[second - 25] : 14_000, false);
        Tv critical = site.join(1, CRITICAL, line);
        site.join(2, BASIC, line);
        site.runUntil(50);

        assertThat(critical.moves).isEmpty();
    }

    @Test
    void aScreensWifiIsNotTakenForTheLineBetweenItsMatesReports() {
        site.join(2, BASIC, (second, tier) -> second < 10 || second % 6 == 0 ? Reading.of(100_000, 0) : Reading.NONE);
        Tv critical = site.join(1, CRITICAL, wifi(13_000));
        site.runUntil(90);

        assertThat(critical.kbps).isEqualTo(10_000);
        assertThat(critical.moves).isEmpty();
    }

    @Test
    void givingWayStartsNoHoldDown() {
        Tv premium = site.join(1, PREMIUM, steady(14_000));
        Tv critical = site.join(2, CRITICAL, steady(14_000));
        site.runUntil(5);
        assertThat(List.of(critical.kbps, premium.kbps)).containsExactly(10_000, 1_000);
        site.tune(critical, 1);
        site.runUntil(7);

        assertThat(premium.kbps).isEqualTo(10_000);
        assertThat(premium.moves).extracting(Move::reason).containsOnly(Reason.SHARED_PORT);
    }

    @Test
    void norDoesItOnALineWhoseReportsVary() {
        Line unsteady = (second, tier) -> Reading.of(second % 2 == 0 ? 14_000 : 14_500, 0);
        Tv premium = site.join(1, PREMIUM, unsteady);
        Tv critical = site.join(2, CRITICAL, unsteady);
        site.runUntil(5);
        assertThat(List.of(critical.kbps, premium.kbps)).containsExactly(10_000, 1_000);
        site.tune(critical, 1);
        site.runUntil(7);

        assertThat(premium.kbps).isEqualTo(10_000);
    }

    @Test
    void aDearerLadderLowersNobodyWhoHasTheRoom() {
        List<Tv> tvs = List.of(site.join(1, CRITICAL, steady(18_000)), site.join(2, BASIC, steady(18_000)));
        site.runUntil(10);
        site.apply(Lineup.of(lineup(1_014, 3_042, 6_084, 10_140).config().toBuilder()
                .setVersion(9)
                .build()));

        assertThat(tvs).extracting(tv -> tv.kbps).containsExactly(10_140, 3_042);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, true", "true, false", "false, true"})
    void aRateOnAHomesOwnPortLeavesItsReportsInForce(boolean criticalIsPaced, boolean basicIsPaced) {
        site.ratedKbps = 20_000;
        Tv critical = site.join(1, CRITICAL, site.sharedLine(second -> 14_000, criticalIsPaced));
        site.runUntil(5);

        Tv basic = site.join(2, BASIC, site.sharedLine(second -> 14_000, basicIsPaced));
        site.runUntil(7);
        // Only an overflow measures a line on which all are paced. A report of capacity avoids it, with a join's
        // headroom.
        boolean overflows = criticalIsPaced && basicIsPaced;
        assertThat(site.peakKbps).isEqualTo(overflows ? 20_000 : 11_000);
        assertThat(site.loadKbps()).isEqualTo(overflows ? 13_000 : 11_000);
        site.runUntil(60);
        site.tune(basic, 3);
        site.runUntil(120);

        assertThat(critical.moves).isEmpty();
    }

    @Test
    void aHomeThatLosesMostOfItsPacketsAtOnceIsStillDividedByPriority() {
        site = home(lineup(400, 1_000, 2_500, 5_000));
        site.ratedKbps = 30_000;
        Line paced = site.sharedLine(second -> second < 20 ? 50_000 : 4_500, true);
        Tv critical = site.join(1, CRITICAL, paced);
        site.join(2, BASIC, paced);
        site.join(3, PREMIUM, site.sharedLine(second -> second < 20 ? 50_000 : 4_500, false));

        site.runUntil(25);

        assertThat(site.loadKbps()).isLessThanOrEqualTo(4_500);
        assertThat(critical.moves).extracting(Move::kbps).containsExactly(2_500);
    }

    @Test
    void aHomeThatIsNarrowerThanItsPortNeverOverflows() {
        site.ratedKbps = 30_000;
        Tv critical = site.join(1, CRITICAL, steady(14_000));
        site.runUntil(5);
        site.join(2, BASIC, steady(14_000));
        site.runUntil(3_600);

        assertThat(critical.moves).isEmpty();
        assertThat(site.peakKbps).isLessThanOrEqualTo(14_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineThatShrinksBelowItsPortsRateLowersTheLowerPriority(boolean paced) {
        site.ratedKbps = 30_000;
        Line line = site.sharedLine(second -> second < 20 ? 30_000 : 14_000, paced);
        Tv critical = site.join(1, CRITICAL, line);
        Tv basic = site.join(2, BASIC, line);

        site.runUntil(23);
        assertThat(basic.kbps).isEqualTo(3_000);

        site.runUntil(300);
        assertThat(critical.moves).isEmpty();
    }

    @Test
    void aSecondOfLossThatTwoHomesShareLowersNeither() {
        site.oneLine = false;
        site.ratedKbps = 2_300_000;
        Line ownLine = (second, tier) -> Reading.of(18_000, second == 10 ? 3 : 0);
        site.join(1, CRITICAL, ownLine);
        site.join(2, BASIC, ownLine);
        site.runUntil(60);

        assertThat(site.loadKbps()).isEqualTo(20_000);
    }

    @Test
    void aScreenThatSeldomReportsKeepsItsTierBesideAMatesWeakWifi() {
        site.join(1, CRITICAL, (second, tier) -> Reading.of(4_000, 0.05));
        Tv seldom = site.join(2, BASIC, (second, tier) -> second % 6 == 0 ? Reading.of(100_000, 0) : Reading.NONE);
        site.runUntil(600);

        assertThat(seldom.moves).isEmpty();
        assertThat(seldom.kbps).isEqualTo(10_000);
    }

    @Test
    void butGivesWayBetweenItsReportsIfTheLineReallyOverflows() {
        Line line = site.sharedLine(second -> second < 31 ? 100_000 : 14_000, false);
        Tv critical = site.join(1, CRITICAL, line);
        Tv seldom = site.join(2, BASIC, (second, tier) -> second % 10 == 0 ? line.read(second, tier) : Reading.NONE);

        site.runUntil(36);

        assertThat(List.of(critical.kbps, seldom.kbps)).containsExactly(10_000, 3_000);
    }

    @Test
    void andWaitsEverLongerBesideAMateThatLosesAsMuchAsAnOverflowWould() {
        site.join(1, CRITICAL, site.sharedLine(second -> 4_000, false));
        Tv seldom = site.join(2, BASIC, (second, tier) -> second % 6 == 0 ? Reading.of(100_000, 0) : Reading.NONE);

        site.runUntil(600);

        assertThat(seldom.moves).hasSizeLessThan(14);
    }

    @Test
    void homesInsideOnePortAreNotHeldToEachOthersReports() {
        site.oneLine = false;
        site.ratedKbps = 20_000;
        site.join(1, CRITICAL, (second, tier) -> Reading.of(14_000, second == 10 ? 5 : 0));
        Tv basic = site.join(2, BASIC, (second, tier) -> Reading.of(14_000, second == 10 ? 5 : 0));
        site.runUntil(60);

        assertThat(basic.moves).isEmpty();
        assertThat(site.loadKbps()).isEqualTo(20_000);
    }

    @Test
    void aSilentScreenMakesRoomForAHigherPriority() {
        site.ratedKbps = 14_000;
        Tv basic = site.join(1, BASIC, SILENT);
        Tv critical = site.join(2, CRITICAL, wifi(100_000));
        site.runUntil(5);

        assertThat(List.of(critical.kbps, basic.kbps)).containsExactly(10_000, 3_000);
        assertThat(basic.moves).extracting(Move::reason).containsExactly(Reason.SHARED_PORT);
        assertThat(site.peakKbps).isEqualTo(13_000);
    }

    @Test
    void soItDoesWhenTheirLineShrinks() {
        Tv critical = site.join(1, CRITICAL, site.sharedLine(second -> second < 20 ? 30_000 : 14_000, false));
        Tv basic = site.join(2, BASIC, SILENT);
        site.runUntil(30);

        assertThat(critical.moves).isEmpty();
        assertThat(basic.kbps).isEqualTo(3_000);
    }

    @Test
    void butNotForALowerPrioritysWifi() {
        Tv critical = site.join(1, CRITICAL, SILENT);
        site.join(2, BASIC, wifi(4_000));
        site.runUntil(60);

        assertThat(critical.kbps).isEqualTo(10_000);
    }

    @Test
    void aStreamThatPassesItsRateCostsTheLowerPriorityItsRoom() {
        site.ratedKbps = 21_000;
        Tv critical = site.join(1, CRITICAL, wifi(100_000));
        Tv basic = site.join(2, BASIC, wifi(100_000));
        site.runUntil(5);

        site.charge(1, 10_000, 16_000);
        site.runUntil(30);

        assertThat(critical.moves).isEmpty();
        assertThat(basic.moves).extracting(Move::kbps).containsExactly(3_000);
    }

    @Test
    void aSilentScreenGivesWayOnAFullPort() {
        site.ratedKbps = 10_500;
        site.join(1, BASIC, SILENT);
        site.join(2, CRITICAL, wifi(100_000));
        site.runUntil(60);

        assertThat(site.loadKbps()).isLessThanOrEqualTo(10_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10_600})
    void aPhoneJoinsItsMatesGroupWhereOneOfItsOwnHasNoRoom(int ratedKbps) {
        site = homeWithPhones(ratedKbps);
        Tv critical = site.join(1, CRITICAL, steady(11_600));
        site.runUntil(5);
        Tv phone = site.join(1, BASIC, "phone", steady(11_600));
        site.runUntil(30);

        assertThat(critical.moves).isEmpty();
        assertThat(List.of(phone.kbps, site.peakKbps)).containsOnly(10_000);
    }

    @Test
    void itRidesUpWithAMateThatHasNoRoomToLeaveItBehind() {
        site = homeWithPhones(10_600);
        site.join(1, BASIC, "phone", wifi(100_000));
        Tv critical = site.join(1, CRITICAL, wifi(100_000));
        site.runUntil(30);

        assertThat(List.of(critical.kbps, site.peakKbps)).containsOnly(10_000);
        assertThat(critical.moves).hasSize(1);
    }

    @Test
    void orIntoAGroupThatItsPortCarriesAnyway() {
        site = homeWithPhones(12_000);
        site.join(1, CRITICAL, wifi(100_000));
        Tv phone = site.join(1, BASIC, "phone", (second, tier) -> Reading.of(second < 5 ? 1_500 : 100_000, 0));
        site.runUntil(30);

        assertThat(phone.moves).extracting(Move::kbps).containsExactly(10_000);
    }

    /** A phone's goal is 3,000 kbit/s. */
    private static ScriptedSite homeWithPhones(int ratedKbps) {
        NetworkConfig.Builder network = lineup(1_000, 3_000, 6_000, 10_000).config().toBuilder();
        network.getChannelsBuilder(0)
                .getTiersBuilderList()
                .forEach(tier -> tier.putScores("phone", tier.getKbps() < 3_000 ? 3 : 4.5));
        ScriptedSite home = home(Lineup.of(network.build()));
        home.ratedKbps = ratedKbps;
        return home;
    }

    /** The critical screen has not taken its due, as when the uplink is short. */
    @Test
    void anUnusedDueIsLentByPriority() {
        Lineup lineup = lineup(1_000, 5_000);
        int[] heldKbps = {1_000, 1_000, 5_000};
        List<LineScreen> screens = IntStream.range(0, 3)
                .mapToObj(rank -> new LineScreen(
                        rank + 1L,
                        new LinkFilter(),
                        lineup,
                        lineup.ladder(rank + 1),
                        lineup.device("tv"),
                        rank,
                        heldKbps[rank],
                        LinkState.of(5_000, 0)))
                .toList();

        SharedLine.divide(screens, 10_000, 0, limit -> {});

        assertThat(LinkState.ceilingKbps(screens.get(1).state())).isEqualTo(5_000);
    }

    private Line steady(int kbps) {
        return site.sharedLine(second -> kbps, false);
    }

    private static Line wifi(int kbps) {
        return (second, tier) -> Reading.of(kbps, 0);
    }

    /** Under slight loss, the lower one looks better. */
    private static ScriptedSite homeWithTwoTiers() {
        NetworkConfig.Builder network = lineup(3_000, 10_000).config().toBuilder();
        network.getChannelsBuilder(0).getTiersBuilder(0).putScores("tv", 3.2);
        return home(Lineup.of(network.build()));
    }

    private static ScriptedSite home(Lineup lineup) {
        ScriptedSite home = new ScriptedSite(lineup);
        home.oneLine = true;
        return home;
    }

    private static Lineup lineup(int... ladder) {
        return SmallLineups.lineup(4, ladder, ladder, ladder);
    }
}
