package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.exactly;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.SHARED_PORT;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.Holding;

/** A critical viewer (1) and a basic one (4) want 4,500 kbit/s each. In each test the first story is allowed. */
class LineMatesTest {
    @Test
    void onlyALineThatIsSharedAndNarrowExcusesALowering() {
        assertThat(lowered(4, "p1", 9_500)).isEmpty();
        assertThat(lowered(4, "", 9_500)).containsExactly("priority", "fresh");
        assertThat(lowered(4, "p1", 12_500)).containsExactly("priority", "fresh");
    }

    @Test
    void theLowerPriorityYieldsFirst() {
        assertThat(lowered(4, "p1", 7_000)).isEmpty();
        assertThat(lowered(1, "p1", 7_000)).containsExactly("priority");
    }

    @Test
    void aMateThatIsSilentCannotYield() {
        assertThat(lowers(pair("p1", 7_000).fallsSilent(4), 1, 7_000).broken()).isEmpty();
        assertThat(lowers(pair("p1", 12_500).fallsSilent(4), 1, 12_500).broken())
                .contains("priority");
    }

    @Test
    void onlyAScreenThatSharesALineIsMovedForOne() {
        assertThat(givesWay(pair("p1", 4_000).waitsUntil(20).reported(4, 4_000), 4))
                .isEmpty();
        assertThat(givesWay(pair("", 4_000).waitsUntil(20).reported(4, 4_000), 4))
                .containsExactly("fresh");
    }

    @Test
    void aSilentScreenGivesWayOnlyToAHigherPriorityThatLacksRoom() {
        assertThat(givesWay(pair("p1", 7_000).fallsSilent(4), 4)).isEmpty();
        assertThat(givesWay(pair("p1", 12_500).fallsSilent(4), 4)).contains("priority");
        assertThat(givesWay(pair("p1", 7_000).fallsSilent(1), 1)).contains("priority", "fresh");
        assertThat(givesWay(pair("p1", 7_000).fallsSilent(1).fallsSilent(4), 4)).contains("fresh");
    }

    @Test
    void besideAPacedMateLateReportsGiveAScreenNoMoreRightThanPromptOnes() {
        for (int missed : new int[] {0, 2, 3}) {
            assertThat(givesWay(besidePaced(1, 4, 7_000, missed), 4)).isEmpty();
            assertThat(givesWay(besidePaced(1, 4, 18_000, missed), 4)).contains("priority");
            assertThat(givesWay(besidePaced(4, 1, 11_000, missed), 1)).contains("priority");
        }
        assertThat(givesWay(besidePaced(1, 4, 7_000, 0).fallsSilent(4), 4)).contains("priority");
    }

    @Test
    void pacedScreensGiveWayOnlyIfAProbeHasFoundTheirLineNarrow() {
        for (int probedKbps : new int[] {7_000, 0, 27_000}) {
            Story story = pair("p1", 4_500)
                    .reportsWithin(1, exactly(4_500).setPaced(true).setProbedKbps(probedKbps))
                    .reportsWithin(4, exactly(4_500).setPaced(true));

            assertThat(givesWay(story, 4).contains("priority")).isEqualTo(probedKbps != 7_000);
        }
    }

    @Test
    void aRateOnAHomesOwnPortExcusesNoRaisePastItsReports() {
        assertThat(raised("pon1", 50_000, 9_000)).isEmpty();
        assertThat(raised("pon1", 50_000, 8_900)).containsExactly("fresh");
        assertThat(raised("pon1", 8_900, 50_000)).containsExactly("budget", "fresh");
    }

    @Test
    void aMateCountsFromTheMomentThatItJoins() {
        for (int lineKbps : new int[] {9_000, 8_900}) {
            Story story = new Story();
            story.port = "p1";
            story.at(1).joins(4, 2, 1_500).measures(4, 1_500).waitsUntil(20).measures(4, lineKbps);
            story.measures(1, lineKbps).joins(1, 1, 4_500).waitsUntil(21).reported(4, lineKbps);

            assertThat(story.delivers(holds(4, 2, 4_500, OWN_LINK)).broken())
                    .isEqualTo(lineKbps < 9_000 ? List.of("fresh") : List.of());
        }
    }

    @Test
    void aScreenIsRaisedOnceTheLineHasRoom() {
        assertThat(lowers(pair("p1", 9_500), 4, 9_500).waitsUntil(90).broken()).isEmpty();
        assertThat(lowers(pair("p1", 9_500), 4, 9_500)
                        .measures(4, 12_500)
                        .waitsUntil(90)
                        .broken())
                .containsOnly("priority");
    }

    @Test
    void noRaiseMayOverfillALine() {
        assertThat(raised("p1", 0, 9_000)).isEmpty();
        assertThat(raised("p1", 0, 8_900)).containsExactly("fresh");
    }

    @Test
    void norAPortAroundItThatHasARate() {
        assertThat(raised("pon1/home", 9_000, 50_000)).isEmpty();
        assertThat(raised("pon1/home", 8_900, 50_000)).containsExactly("budget", "fresh");
        assertThat(raised("eth1/home", 8_900, 50_000)).isEmpty();
    }

    @Test
    void aPortExcusesALoweringOnlyOnceItIsOverItsWholeRate() {
        for (int ponKbps : new int[] {8_900, 9_000}) {
            Story story = pair("pon1/home", 50_000);
            story.header.getNetworkBuilder().getPolicyBuilder().putPortKbps("pon*", ponKbps);
            assertThat(lowers(story, 4, 50_000).broken())
                    .isEqualTo(ponKbps < 9_000 ? List.of("budget") : List.of("priority", "fresh"));
        }
    }

    @Test
    void aJoinMayOverfillARatedPortOnlyWithItsLowestTier() {
        assertThat(onAPort(9_000).joins(4, 2, 4_500).broken()).isEmpty();
        assertThat(onAPort(4_500).joins(4, 1, 4_500).broken()).isEmpty();
        assertThat(onAPort(4_500).joins(4, 2, 400).broken()).isEmpty();
        assertThat(onAPort(8_900).joins(4, 2, 4_500).broken()).containsExactly("budget");
    }

    @Test
    void norMayAChannelChangeOutOfAGroupThatStaysOpen() {
        assertThat(onAPort(4_500).joins(1, 2, 4_500).broken()).isEmpty();
        assertThat(onAPort(4_500).joins(4, 1, 4_500).joins(1, 2, 4_500).broken())
                .containsExactly("budget");
    }

    @Test
    void aHandoffCountsOnAPort() {
        for (int ponKbps : new int[] {6_000, 5_900}) {
            Holding.Builder lowered = holds(1, 1, 1_500, OWN_LINK).addHandoffKbps(4_500);
            assertThat(onAPort(ponKbps)
                            .reported(1, 2_000)
                            .delivers(lowered)
                            .broken()
                            .contains("budget"))
                    .isEqualTo(ponKbps < 6_000);
        }
    }

    private static List<String> givesWay(Story story, long viewer) {
        return story.waitsUntil(20)
                .delivers(holds(viewer, viewer == 1 ? 1 : 2, 1_500, SHARED_PORT))
                .broken();
    }

    private static Story besidePaced(long paced, long other, int lineKbps, int missed) {
        return pair("p1", lineKbps)
                .reportsWithin(paced, exactly(4_500).setPaced(true))
                .reportsWithin(other, exactly(lineKbps).setMissed(missed));
    }

    private static Story onAPort(int ponKbps) {
        Story story = new Story();
        story.port = "pon1/home";
        story.header.getNetworkBuilder().getPolicyBuilder().putPortKbps("pon*", ponKbps);
        return story.at(1).joins(1, 1, 4_500);
    }

    private static List<String> raised(String port, int ponKbps, int lineKbps) {
        Story story = new Story();
        story.port = port;
        story.header.getNetworkBuilder().getPolicyBuilder().putPortKbps("pon*", ponKbps);
        return story.at(1)
                .joins(1, 1, 4_500)
                .joins(4, 2, 1_500)
                .measures(1, lineKbps)
                .measures(4, 1_500)
                .waitsUntil(20)
                .measures(4, lineKbps)
                .waitsUntil(21)
                .reported(4, lineKbps)
                .delivers(holds(4, 2, 4_500, OWN_LINK))
                .broken();
    }

    private static List<String> lowered(long viewer, String port, int lineKbps) {
        return lowers(pair(port, lineKbps), viewer, lineKbps).broken();
    }

    private static Story pair(String port, int lineKbps) {
        Story story = new Story();
        story.port = port;
        return story.at(1)
                .joins(1, 1, 4_500)
                .joins(4, 2, 4_500)
                .measures(1, lineKbps)
                .measures(4, lineKbps);
    }

    private static Story lowers(Story story, long viewer, int lineKbps) {
        return story.waitsUntil(20)
                .reported(viewer, lineKbps)
                .delivers(holds(viewer, viewer == 1 ? 1 : 2, 1_500, OWN_LINK));
    }
}
