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
        assertThat(moved(lowered().at(30).commits().commits(), 4_500, AMPLE)).isEmpty();
        assertThat(moved(lowered().at(30).commits().commits(), 4_500, 2_000)).containsExactly("fresh");
        assertThat(moved(twoViewers().at(30).commits().commits(), 400, AMPLE)).containsExactly("priority", "fresh");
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
    void anOpeningDoesNotGuessForAViewerThatAnEmptyDiskHasForgotten() {
        assertThat(openedAfterDiskLoss(400)).isEmpty();
        assertThat(openedAfterDiskLoss(4_500)).containsOnly("fresh");
    }

    @Test
    void anOpeningDeliversAnExpiredLoweringOnlyIfTheForwarderMayHaveLostIt() {
        assertThat(loweringHeldUp()
                        .restartsForwarder("old")
                        .grants()
                        .reopens(holds(1, 1, 400, OWN_LINK))
                        .broken())
                .isEmpty();
        assertThat(loweringHeldUp().grants().reopens(holds(1, 1, 400, OWN_LINK)).broken())
                .contains("fresh");
    }

    @Test
    void anExpiredRecordIsVoidedAndNotInstalledWithALaterOne() {
        assertThat(loweringHeldUp().voids().delivers().broken()).isEmpty();
        assertThat(loweringHeldUp().delivers().findings()).anyMatch(line -> line.contains("it was committed to"));
    }

    @Test
    void anUnseenPlaceIsAGuessOnlyIfTheViewerAskedForThatChannel() {
        for (int channel : new int[] {2, 0}) {
            Story story = new Story()
                    .at(1)
                    .joins(4, 2, 1_500)
                    .fallsSilent(4)
                    .waitsUntil(10)
                    .asks(4, channel);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).skips(2);
            story.shows(
                    story.delivery().setWhole(true), holds(4, 2, 4_500, BUDGET).setNumber(3));
            assertThat(story.broken()).isEqualTo(channel == 2 ? List.of() : List.of("fresh"));
        }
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
    void aLostTableIsRefilledNoHigherThanWhatWasStored() {
        for (int kbps : new int[] {400, 1_500, 4_500}) {
            Story story = new Story().at(1).measures(1, AMPLE).joins(1, 1, 400).at(5);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 25)
                    .site(SiteEvent.newBuilder().setForwarderUp(false));
            story.commits(holds(1, 1, 1_500, RECOVERY)).at(6).fallsSilent(1).at(30);
            assertThat(story.reopensEmptyDisk(holds(1, 1, kbps, RECOVERY))
                            .broken()
                            .contains("fresh"))
                    .isEqualTo(kbps > 1_500);
        }
    }

    @Test
    void aCutThatWasNeverInstalledIsVoidedAndNotTakenBackUnmeasured() {
        assertThat(cutWhileSilent().voids().budget(10_000).delivers().broken()).isEmpty();
        assertThat(cutWhileSilent()
                        .budget(10_000)
                        .delivers(holds(4, 2, 4_500, RECOVERY))
                        .broken())
                .containsExactly("fresh");
    }

    @Test
    void anOpeningMayLeaveAViewerOnItsInstalledTierThoughItsRepeatedRequestWasGivenLess() {
        for (int kbps : new int[] {1_500, 4_500}) {
            Story story =
                    new Story().at(1).joins(4, 2, 1_500).fallsSilent(4).at(10).asks(4, 2);
            story.commits(holds(4, 2, 400, REQUESTED)).grants().reopens(holds(4, 2, kbps, RECOVERY));
            assertThat(story.broken().contains("fresh")).isEqualTo(kbps > 1_500);
        }
    }

    private static Story cutWhileSilent() {
        return twoViewers().fallsSilent(4).at(10).budget(5_000).commits(holds(4, 2, 400, BUDGET));
    }

    private static List<String> openedAfterDiskLoss(int kbps) {
        Story story = new Story().at(1).measures(1, 600).joins(1, 1, 400).at(10);
        story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=empty", 1);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(11);
        return story.reopensEmptyDisk(holds(1, 1, kbps, HOLD_DOWN)).broken();
    }

    /** A move down for its link is committed at 10 s, and still waits at 20 s, when the viewer is silent. */
    private static Story loweringHeldUp() {
        Story story = twoViewers().measures(1, 600).at(10).fault(Fault.Kind.PAUSE, Fault.Target.AGENT, "", 10);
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
