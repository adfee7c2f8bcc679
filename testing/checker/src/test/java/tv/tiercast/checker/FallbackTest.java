package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.viewer.Answer;

/** What a site may lower by itself. In each test the last story is not allowed. */
class FallbackTest {
    @Test
    void anOpeningTakesItIntoTheLedger() {
        assertThat(fallen().reopens().waitsUntil(20).broken()).isEmpty();
        assertThat(fallen().fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 30)
                        .waitsUntil(20)
                        .broken())
                .isEmpty();
        assertThat(fallen().waitsUntil(20).broken()).containsExactly("durable");
    }

    @Test
    void itNeedsALinkReadingOrADeclaration() {
        assertThat(lowersBasic(twoViewers().declares(1, 5_000, DeclarationAnswered.Outcome.FAILED))
                        .broken())
                .isEmpty();
        assertThat(lowersBasic(twoViewers().linkReads(6_000)).broken()).containsExactly("durable");
        assertThat(lowersBasic(twoViewers()
                                .linkReads(5_000)
                                .at(3)
                                .linkReads(10_000)
                                .at(6))
                        .broken())
                .containsExactly("durable");
        assertThat(twoViewers().linkReads(9_000).fallsBack(9_000).broken())
                .as("the groups fit")
                .containsExactly("durable");
    }

    @Test
    void aReadingCountsFromWhenItWasDueThoughTheLabWritesItDownLate() {
        assertThat(twoViewers()
                        .linkHasRead(5_000, 200_000)
                        .fallsBackAfterSaving(190_000, 5_000, holds(4, 2, 400, BUDGET))
                        .broken())
                .isEmpty();
        assertThat(twoViewers()
                        .linkHasRead(5_000, 100_000)
                        .fallsBackAfterSaving(190_000, 5_000, holds(4, 2, 400, BUDGET))
                        .broken())
                .containsExactly("durable");
    }

    @Test
    void itOnlyLowersOrParks() {
        assertThat(twoViewers()
                        .linkReads(400)
                        .fallsBack(400, holds(1, 1, 400, BUDGET), holds(4, 2, 0, BUDGET))
                        .broken())
                .isEmpty();
        Story story =
                new Story().at(1).joins(1, 1, 1_500).joins(4, 2, 4_500).at(2).linkReads(5_000);
        assertThat(story.fallsBack(5_000, holds(1, 1, 4_500, RECOVERY), holds(4, 2, 400, BUDGET))
                        .broken())
                .containsExactly("durable");
    }

    @Test
    void itKeepsPriorityWithEachCeilingAtThePresentTier() {
        Story story = new Story()
                .at(1)
                .measures(4, 50_000)
                .joins(1, 1, 4_500)
                .joins(4, 1, 1_500)
                .at(20)
                .linkReads(5_000);
        assertThat(story.fallsBack(5_000, holds(4, 1, 400, BUDGET)).broken())
                .as("no ride upward is owed")
                .isEmpty();
        assertThat(twoViewers()
                        .linkReads(5_000)
                        .fallsBack(5_000, holds(1, 1, 400, BUDGET))
                        .broken())
                .containsExactly("priority");
    }

    @Test
    void aSiteThatHasLongBeenCutOffKeepsItsAssignments() {
        for (double atS : new double[] {2.5, 2.6, 6}) {
            Story story = twoViewers()
                    .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 30)
                    .at(atS)
                    .linkReads(5_000);
            assertThat(lowersBasic(story).broken()).isEqualTo(atS == 2.5 ? List.of() : List.of("cut_off"));
        }
    }

    @Test
    void itIsSavedBeforeAnyoneIsTold() {
        assertThat(lowersBasic(twoViewers()
                                .linkReads(5_000)
                                .told(holds(4, 2, 400, BUDGET).setNumber(3))
                                .at(2.2))
                        .broken())
                .containsExactly("durable");
        Story story = fallen().fault(Fault.Kind.DEGRADE, Fault.Target.FORWARDER, "disk=full", 2)
                .fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=kept", 0.5);
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(2.5);
        story.shows(
                story.delivery().setWhole(true).setFallbackNumber(0).setBudgetKbps(10_000),
                holds(1, 1, 4_500, REQUESTED).setNumber(1),
                holds(4, 2, 4_500, REQUESTED).setNumber(2));
        assertThat(story.verdict().toText()).contains("went back from version 3 to 2");
    }

    @Test
    void noRecordEndsIt() {
        assertThat(fallen().reopens().broken()).isEmpty();
        assertThat(fallen().commits().delivers(holds(4, 2, 400, BUDGET)).findings())
                .anyMatch(line -> line.contains("planned on version 2, but delivered after 3"));
    }

    @Test
    void theOpeningIsJudgedAgainstWhatWasDelivered() {
        assertThat(bothFell().reopens().broken()).isEmpty();
        assertThat(bothFell().reopens(holds(1, 1, 0, BUDGET)).broken()).containsExactly("priority");
        assertThat(bothFell().reopens(holds(1, 1, 1_500, RECOVERY)).broken()).containsExactly("fresh");
    }

    @Test
    void oneThatIsLostWithEveryCopyIsReplacedUnderAHigherNumber() {
        assertThat(lost(true)
                        .at(4)
                        .grants()
                        .reopens(holds(4, 2, 4_500, RECOVERY))
                        .waitsUntil(30)
                        .broken())
                .isEmpty();
        assertThat(lost(true).at(4).delivers().waitsUntil(30).verdict().toText())
                .contains("it still follows #3");
        assertThat(lost(false).at(9).verdict().toText()).as("the agent knew it").contains("not put back");
    }

    @Test
    void losingItTakesNoViewerBackToAChannelThatItHasLeft() {
        for (boolean asked : new boolean[] {true, false}) {
            Story story = twoViewers().linkReads(5_000);
            if (asked) {
                story.asks(4, 3).hears(4, Answer.Outcome.ADMITTED, REQUESTED);
            }
            // The change of channel is first seen under the fallback.
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).skips(1);
            story.fallsBack(5_000, holds(4, 3, 400, BUDGET));
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=old", 1)
                    .fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1)
                    .site(SiteEvent.newBuilder().setForwarderUp(false));
            story.at(3).skips(2).fallbackNumber = 0;
            story.shows(
                            story.delivery().setWhole(true),
                            holds(1, 1, 4_500, REQUESTED).setNumber(1),
                            holds(4, 3, 400, BUDGET).setNumber(5))
                    .told(holds(4, 3, 400, BUDGET).setNumber(5));
            assertThat(story.broken()).isEqualTo(asked ? List.of() : List.of("durable"));
        }
    }

    @Test
    void aFullDiskMayLoseItOnlyIfThatDiskWasEmptiedMeanwhile() {
        for (String disk : List.of("disk=empty", "disk=kept")) {
            Story story = fallen().at(3).fault(Fault.Kind.DEGRADE, Fault.Target.FORWARDER, "disk=full", 5);
            story.at(4)
                    .fault(Fault.Kind.KILL, Fault.Target.FORWARDER, disk, 0.1)
                    .waitsUntil(6);
            story.fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=kept", 0.1)
                    .site(SiteEvent.newBuilder().setForwarderUp(false))
                    .at(6.2)
                    .shows(story.delivery().setWhole(true).setVersion(0).setFallbackNumber(0));
            assertThat(story.verdict().toText().contains("went back")).isEqualTo(disk.equals("disk=kept"));
        }
    }

    @Test
    void itsOpeningMayLeaveOutOnlyAnAdmissionThatWasNeverDelivered() {
        for (boolean delivered : new boolean[] {false, true}) {
            Story story = twoViewers().asks(4, 3);
            if (delivered) {
                story.delivers(holds(4, 3, 4_500, REQUESTED)).hears(4, Answer.Outcome.ADMITTED, REQUESTED);
            }
            story.at(3).linkReads(5_000).fallsBack(5_000, holds(4, delivered ? 3 : 2, 400, BUDGET));
            story.reopens(holds(4, 2, 400, BUDGET));
            assertThat(story.broken().contains("durable")).isEqualTo(delivered);
            assertThat(story.broken().isEmpty()).isNotEqualTo(delivered);
        }
    }

    @Test
    void aControllerThatJoinedLaterMayKeepTheLeaseAlive() {
        for (String earlier : List.of("MEMBERSHIP_CHANGE", "RESETS")) {
            Story story = twoViewers()
                    .fault(Fault.Kind.DEGRADE, Fault.Target.CONTROLLER, earlier, 1)
                    .at(10);
            story.fault(Fault.Kind.KILL, Fault.Target.CONTROLLER, "", 30).at(11).linkReads(5_000);
            assertThat(lowersBasic(story).broken())
                    .isEqualTo(earlier.equals("RESETS") ? List.of("cut_off") : List.of());
        }
    }

    @Test
    void aSecondDipEarnsTheLongerHoldThoughTheSiteFellBackForIt() {
        Story story = fallen().measures(4, 50_000)
                .reopens()
                .at(3)
                .linkReads(10_000)
                .budget(10_000)
                .delivers();
        lowersBasic(story.at(8).delivers(holds(4, 2, 4_500, RECOVERY)).at(9).linkReads(5_000))
                .reopens();
        story.at(10).linkReads(10_000).budget(10_000).delivers();
        assertThat(story.waitsUntil(40).broken()).isEmpty();
        assertThat(story.waitsUntil(55).broken()).containsExactly("priority");
    }

    @Test
    void soDoesOneThatItsOpeningDoesNotCommit() {
        Story story = fallen().measures(4, 50_000).reopens();
        story.at(3).linkReads(10_000).budget(10_000).delivers();
        story.at(8).delivers(holds(4, 2, 4_500, RECOVERY)).at(9).declares(1, 5_000, DeclarationAnswered.Outcome.FAILED);
        lowersBasic(story).budget(10_000).reopens();
        assertThat(story.waitsUntil(40).broken()).isEmpty();
        assertThat(story.waitsUntil(55).broken()).containsExactly("priority");
    }

    /** The forwarder comes back with the table as it was before the fallback. */
    private static Story lost(boolean agentToo) {
        Story story = fallen().linkReads(10_000).fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=old", 1);
        if (agentToo) {
            story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
        }
        story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(3).budget(10_000).fallbackNumber = 0;
        return story.shows(
                story.delivery().setWhole(true),
                holds(1, 1, 4_500, REQUESTED).setNumber(1),
                holds(4, 2, 4_500, REQUESTED).setNumber(2));
    }

    /** Both viewers fell to 400, and the link has since come back to 2,000. */
    private static Story bothFell() {
        Story story = twoViewers().measures(1, 50_000).at(20).linkReads(800);
        return story.fallsBack(800, holds(1, 1, 400, BUDGET), holds(4, 2, 400, BUDGET))
                .linkReads(2_000)
                .budget(2_000);
    }

    private static Story fallen() {
        return lowersBasic(twoViewers().linkReads(5_000));
    }

    private static Story lowersBasic(Story story) {
        return story.fallsBack(5_000, holds(4, 2, 400, BUDGET));
    }
}
