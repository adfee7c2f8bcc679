package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.CATALOG;
import static tv.tiercast.protocol.ledger.Reason.HOLD_DOWN;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.RecentReports;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.config.NetworkConfig;

/** Stories at the edges of {@code fresh}. In each test the first is allowed, and the last is not. */
class FreshTest {
    private static final int AMPLE = 90_000;

    @Test
    void aMoveNeedsGroundsInAReportThatWasSentAndIsFresh() {
        assertThat(movedDown(4.9, 0, 1_000)).isEmpty();
        assertThat(movedDown(5.2, 0, 1_000)).containsExactly("fresh");
        assertThat(movedDown(1, 3_000, 1_000)).containsExactly("fresh");
        assertThat(movedDown(1, 0, AMPLE)).containsExactly("priority", "fresh");
    }

    @Test
    void aTierHeldAMomentAgoIsNoGroundForGoingBack() {
        assertThat(moved(lowered().at(11), 4_500, 4_500)).isEmpty();
        assertThat(moved(lowered().at(11), 4_500, AMPLE, 2_000, 2_000, 2_000, 2_000, 2_000))
                .containsExactly("fresh");
    }

    @Test
    void oneMoveForItsLinkDoesNotExcuseTheNext() {
        assertThat(moved(lowered().at(12), 400, 1_000)).isEmpty();
        assertThat(moved(lowered().at(12), 400, AMPLE)).containsExactly("priority", "fresh");
    }

    @Test
    void anInstallOfSeveralRecordsNeedsGroundsToo() {
        assertThat(moved(lowered().at(30).skips(2), 4_500, AMPLE)).isEmpty();
        assertThat(moved(lowered().at(30).skips(2), 4_500, 2_000)).containsExactly("fresh");
        assertThat(moved(twoViewers().at(30).skips(2), 400, AMPLE)).containsExactly("fresh");
    }

    @Test
    void aDeadLinkIsNotTakenForOneThatCannotBeMeasured() {
        assertThat(moved(lowered().at(30), 4_500, 0, 0)).isEmpty();
        assertThat(moved(lowered().at(30), 4_500, 0, 2_000)).containsExactly("fresh");
    }

    @Test
    void aNewCatalogExcusesOnlyAMoveToItsLowestTier() {
        for (int kbps : new int[] {1_500, 4_500}) {
            Story story = twoViewers().at(10).reported(1, 500).delivers(holds(1, 1, 400, OWN_LINK));
            NetworkConfig.Builder network = story.header.getNetwork().toBuilder();
            network.getChannelsBuilder(0).removeTiers(0);
            story.at(20).run(RunEvent.newBuilder().setNetwork(network)).at(21);
            assertThat(story.reported(1, 500)
                            .delivers(holds(1, 1, kbps, CATALOG))
                            .broken())
                    .isEqualTo(kbps == 1_500 ? List.of() : List.of("fresh"));
        }
    }

    @Test
    void aMendDoesNotGuessForAViewerThatAnEmptyDiskHasForgotten() {
        assertThat(mendedAfterDiskLoss(400)).isEmpty();
        assertThat(mendedAfterDiskLoss(4_500)).containsOnly("fresh");
    }

    @Test
    void aMendDeliversAnExpiredLoweringOnlyIfItsSiteMayHaveInstalledIt() {
        assertThat(loweringHeldUp(Fault.Target.AGENT)
                        .mends(holds(1, 1, 400, OWN_LINK))
                        .broken())
                .isEmpty();
        assertThat(loweringHeldUp(Fault.Target.CONTROLLER)
                        .mends(holds(1, 1, 400, OWN_LINK))
                        .broken())
                .containsExactly("fresh");
    }

    @Test
    void aMendTakesAnExpiredLoweringBackToTheInstalledTierAndNoFurther() {
        assertThat(loweringHeldUp(Fault.Target.AGENT)
                        .mends(holds(1, 1, 4_500, HOLD_DOWN))
                        .broken())
                .isEmpty();
        assertThat(loweringHeldUp(Fault.Target.AGENT)
                        .mends(holds(1, 1, 9_000, HOLD_DOWN))
                        .broken())
                .contains("fresh");
    }

    @Test
    void aRiseThatWasNotWatchedNeedsGroundsToo() {
        for (int linkKbps : new int[] {AMPLE, 2_000}) {
            Story story = lowered()
                    .measures(1, linkKbps)
                    .waitsUntil(20)
                    .site(SiteEvent.newBuilder().setForwarderUp(false));
            story.at(21)
                    .skips(1)
                    .shows(
                            story.delivery().setWhole(true),
                            holds(1, 1, 4_500, RECOVERY).setNumber(4),
                            holds(4, 2, 4_500, REQUESTED).setNumber(2));
            assertThat(story.broken()).isEqualTo(linkKbps == AMPLE ? List.of() : List.of("fresh"));
        }
    }

    @Test
    void aRequestForTheSameChannelIsAGuessThoughALoweringIsInstalledWithIt() {
        Story story = new Story().at(1).joins(1, 1, 400).at(10).asks(1, 1).commits(holds(1, 1, 4_500, REQUESTED));
        assertThat(story.budget(2_000)
                        .reported(1)
                        .delivers(holds(1, 1, 1_500, BUDGET))
                        .hears(1, ADMITTED, REQUESTED)
                        .broken())
                .isEmpty();
        Story unasked = new Story().at(1).joins(1, 1, 400).at(10);
        assertThat(unasked.budget(2_000)
                        .reported(1)
                        .delivers(holds(1, 1, 1_500, BUDGET))
                        .broken())
                .containsExactly("fresh");
    }

    @Test
    void aLostTableIsMendedNoHigherThanWhatWasInstalled() {
        for (boolean measured : new boolean[] {true, false}) {
            Story story = new Story().at(1).measures(1, AMPLE).joins(1, 1, 400).at(5);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 25)
                    .site(SiteEvent.newBuilder().setForwarderUp(false));
            story.commits(holds(1, 1, 4_500, RECOVERY)).at(6);
            (measured ? story : story.fallsSilent(1))
                    .at(30)
                    .shows(story.delivery().setWhole(true).setVersion(0));
            assertThat(story.mends().broken()).isEqualTo(measured ? List.of() : List.of("fresh"));
        }
    }

    @Test
    void aCutThatWasNeverInstalledIsTakenBackWithNoMeasurement() {
        assertThat(cutWhileSilent()
                        .budget(10_000)
                        .delivers(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .isEmpty();
        assertThat(cutWhileSilent()
                        .delivers()
                        .budget(10_000)
                        .delivers(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .containsExactly("fresh");
    }

    @Test
    void aMendThatWasOvertakenMayNameATierThatWasHeldWhenItWasPlanned() {
        assertThat(cutWhileSilent()
                        .delivers()
                        .budget(10_000)
                        .commitsMend(holds(4, 2, 4_500, RECOVERY))
                        .budget(5_000)
                        .mends(holds(4, 2, 400, BUDGET))
                        .broken())
                .isEmpty();
        assertThat(cutWhileSilent()
                        .delivers()
                        .at(12)
                        .budget(10_000)
                        .commitsMend(holds(4, 2, 4_500, RECOVERY))
                        .budget(5_000)
                        .mends(holds(4, 2, 400, BUDGET))
                        .broken())
                .containsExactly("fresh");
    }

    @Test
    void aPlaceInASnapshotIsAGuessOnlyIfTheViewerAskedForThatChannel() {
        assertThat(snapshotWhileAsking(2, 4_500)
                        .delivers(holds(4, 2, 4_500, BUDGET))
                        .broken())
                .isEmpty();
        assertThat(snapshotWhileAsking(0, 400)
                        .mends(holds(4, 2, 1_500, RECOVERY))
                        .broken())
                .as("a cut that was never installed is taken back")
                .isEmpty();
        assertThat(snapshotWhileAsking(0, 4_500)
                        .delivers(holds(4, 2, 4_500, BUDGET))
                        .broken())
                .as("a request to leave is no ground for a rise")
                .containsExactly("fresh");
    }

    @Test
    void aMendMayGiveBackARequestsGuessThatASnapshotHides() {
        Story changing =
                new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, 3);
        assertThat(changing.commitsSnapshot(holds(4, 3, 400, BUDGET).setNumber(2))
                        .mends(holds(4, 3, 4_500, RECOVERY))
                        .broken())
                .isEmpty();
        assertThat(snapshotWhileAsking(2, 400)
                        .mends(holds(4, 2, 1_500, RECOVERY))
                        .broken())
                .isEmpty();
        assertThat(snapshotWhileAsking(2, 400)
                        .mends(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .as("it holds the channel, so there is no guess left")
                .contains("fresh");
    }

    @Test
    void recordsAfterThatSnapshotLeaveTheGuessUntilOneIsDelivered() {
        for (boolean delivered : new boolean[] {false, true}) {
            Story story =
                    new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, 3);
            story.commitsSnapshot(holds(4, 3, 400, BUDGET).setNumber(2)).commits(holds(4, 3, 400, RECOVERY));
            if (delivered) {
                story.delivers();
            }
            assertThat(story.mends(holds(4, 3, 4_500, RECOVERY)).broken().contains("fresh"))
                    .isEqualTo(delivered);
        }
    }

    @Test
    void aMendMayAlsoGoBelowASnapshotsPlaceForARequestThatWasNeverDelivered() {
        Story changing =
                new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, 3);
        assertThat(changing.commitsSnapshot(holds(4, 3, 4_500, RECOVERY).setNumber(2))
                        .mends(holds(4, 3, 400, HOLD_DOWN))
                        .broken())
                .isEmpty();
        assertThat(snapshotWhileAsking(2, 4_500)
                        .mends(holds(4, 2, 400, HOLD_DOWN))
                        .broken())
                .as("it holds more of that channel")
                .containsExactly("priority");
    }

    @Test
    void butItMayNotParkThatViewerBesideFreeRoom() {
        Story changing =
                new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, 3);
        assertThat(changing.commitsSnapshot(holds(4, 3, 4_500, RECOVERY).setNumber(2))
                        .mends(holds(4, 3, 0, BUDGET))
                        .broken())
                .contains("priority");
    }

    @Test
    void aMendMayLeaveAViewerOnItsInstalledTierThoughItsRepeatedRequestWasGivenLess() {
        for (int kbps : new int[] {1_500, 4_500}) {
            Story story =
                    new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, 2);
            story.commits(holds(4, 2, 400, REQUESTED)).mends(holds(4, 2, kbps, RECOVERY));
            assertThat(story.broken().contains("fresh")).isEqualTo(kbps > 1_500);
        }
    }

    /** A silent viewer on 1,500 of channel 2 asks for a channel, and a snapshot then has it on another tier. */
    private static Story snapshotWhileAsking(int channel, int kbps) {
        Story story = new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, channel);
        return story.commitsSnapshot(holds(4, 2, kbps, BUDGET).setNumber(2));
    }

    private static Story cutWhileSilent() {
        return twoViewers().fallsSilent(4).at(10).budget(5_000).commits(holds(4, 2, 400, BUDGET));
    }

    private static List<String> mendedAfterDiskLoss(int kbps) {
        Story story = new Story().at(1).measures(1, 600).joins(1, 1, 400).at(10);
        story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(11);
        return story.shows(story.delivery().setWhole(true).setVersion(0))
                .mends(holds(1, 1, kbps, HOLD_DOWN))
                .broken();
    }

    /** A move down for its link is committed at 10 s, and still waits at 20 s, when the viewer is silent. */
    private static Story loweringHeldUp(Fault.Target paused) {
        Story story = twoViewers().measures(1, 600).at(10).fault(Fault.Kind.PAUSE, paused, "", 10);
        return story.commits(holds(1, 1, 400, OWN_LINK))
                .at(12)
                .fallsSilent(1)
                .at(20)
                .reported(1);
    }

    /** Viewer 1 is moved down to 1,500 for its link, at 10 s. */
    private static Story lowered() {
        return twoViewers().at(10).reported(1, 2_000).delivers(holds(1, 1, 1_500, OWN_LINK));
    }

    private static List<String> moved(Story story, int toKbps, int... reportedKbps) {
        return story.reported(1, reportedKbps)
                .delivers(holds(1, 1, toKbps, OWN_LINK))
                .broken();
    }

    private static List<String> movedDown(double reportAgeS, int delayMs, int bandwidthKbps) {
        RecentReports.Builder reports = RecentReports.newBuilder().setNumber(3);
        Story.addReport(reports, reportAgeS, delayMs, bandwidthKbps);
        return twoViewers()
                .at(10)
                .site(SiteEvent.newBuilder().setViewer(1).setReports(reports))
                .delivers(holds(1, 1, 400, OWN_LINK))
                .broken();
    }
}
