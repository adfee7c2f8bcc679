package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.twoViewers;
import static tv.tiercast.checker.history.Fault.Kind.CUT_OFF;
import static tv.tiercast.checker.history.Fault.Kind.DEGRADE;
import static tv.tiercast.checker.history.Fault.Kind.KILL;
import static tv.tiercast.checker.history.Fault.Kind.PAUSE;
import static tv.tiercast.checker.history.Fault.Target.AGENT;
import static tv.tiercast.checker.history.Fault.Target.CONTROLLER;
import static tv.tiercast.checker.history.Fault.Target.FORWARDER;
import static tv.tiercast.checker.history.Fault.Target.SITE_LINK;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** Stories at the edges of {@code cut_off}. In each test the first is allowed, and the others are not. */
class CutOffTest {
    @Test
    void aCutOffSiteAdmitsNobodyOnceItHasHadTimeToNotice() {
        assertThat(cutOff().at(3).joins(2, 1, 4_500).broken()).isEmpty();
        assertThat(cutOff().at(5).joins(2, 1, 4_500).broken()).containsOnly("cut_off");
        assertThat(cutOff().at(5).asks(2, 1).at(9).broken()).containsExactly("cut_off");
    }

    @Test
    void onlyAnAgentThatRestartedAndNeverSawTheTableMayLeaveARequestUnanswered() {
        assertThat(unanswered(KILL, 3)).isEmpty();
        assertThat(unanswered(KILL, 20)).containsExactly("cut_off");
        assertThat(unanswered(PAUSE, 3)).containsExactly("cut_off");
    }

    @Test
    void afterAnAgentsFaultOnlyARequestThatWasMadeUnderItMayWait() {
        for (Reason reason : List.of(Reason.AGENT_CHANGED, Reason.CUT_OFF)) {
            Story story =
                    cutOff().at(3).fault(KILL, AGENT, "", 1).waitsUntil(10).asks(2, 1);
            assertThat(story.waitsUntil(13)
                            .hears(2, Answer.Outcome.REFUSED, reason)
                            .broken())
                    .isEqualTo(reason == Reason.AGENT_CHANGED ? List.of() : List.of("cut_off"));
        }
    }

    @Test
    void theTableMayChangeOnlyJustAfterAFaultOfTheSite() {
        assertThat(cutOff().fault(PAUSE, FORWARDER, "", 4).at(7).delivers().broken())
                .isEmpty();
        assertThat(cutOff().fault(PAUSE, FORWARDER, "", 4).at(12).delivers().broken())
                .containsExactly("cut_off");
    }

    @Test
    void onlyAFaultThatCanDelayTheControllersLastWordGivesASiteLonger() {
        assertThat(admittedAfterAllWentDown(DEGRADE, AGENT)).isEmpty();
        assertThat(admittedAfterAllWentDown(DEGRADE, FORWARDER)).containsExactly("cut_off");
        assertThat(admittedAfterAllWentDown(KILL, AGENT)).containsExactly("cut_off");
    }

    @Test
    void aCutThatEndedBeforeTheSiteHeardOfItMovesNobody() {
        assertThat(returnsFromAnEndedCut().voids().budget(10_000).delivers().broken())
                .isEmpty();
        assertThat(returnsFromAnEndedCut().budget(10_000).delivers().broken()).containsExactly("priority");
        assertThat(returnsFromAnEndedCut().delivers().broken()).containsExactly("priority");
    }

    @Test
    void theNextRecordMayLowerAViewerForANewcomerWhoseRoomComesFreeInTheSameInstall() {
        for (int newcomerKbps : new int[] {4_500, 400}) {
            Story story = returnsFromAnEndedCut()
                    .voids()
                    .budget(10_000)
                    .asks(11, 3)
                    .commits(Story.holds(11, 3, newcomerKbps, Reason.REQUESTED), Story.holds(4, 2, 400, Reason.BUDGET))
                    .asks(1, 0)
                    .delivers(Story.holds(1, 0, 0, Reason.REQUESTED));
            assertThat(story.broken().stream().distinct().toList())
                    .isEqualTo(newcomerKbps == 400 ? List.of("priority") : List.of());
        }
    }

    @Test
    void norIsASiteThatForgotItsTableLoweredByOne() {
        for (int kbps : new int[] {4_500, 400}) {
            Story story = twoViewers().fault(KILL, FORWARDER, "disk=empty", 0.5);
            story.fault(KILL, AGENT, "", 0.5);
            story.site(SiteEvent.newBuilder().setForwarderUp(false)).at(2.5);
            story.shows(story.delivery().setWhole(true).setVersion(0)).at(3).fault(CUT_OFF, SITE_LINK, "", 3);
            story.at(4).declares(1, 5_000, DeclarationAnswered.Outcome.PENDING);
            story.at(5).declares(2, 10_000, DeclarationAnswered.Outcome.PENDING).at(6);
            story.grants().reopens(Story.holds(4, 2, kbps, Reason.BUDGET));
            assertThat(story.broken()).isEqualTo(kbps == 4_500 ? List.of() : List.of("priority"));
        }
    }

    @Test
    void aCutThatEndedUnheardStartsNoHold() {
        Story story =
                Story.twoViewers().measures(4, 50_000).budget(5_000).delivers(Story.holds(4, 2, 400, Reason.BUDGET));
        story.at(3).budget(10_000).delivers().fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 7);
        story.at(5)
                .declares(1, 800, DeclarationAnswered.Outcome.PENDING)
                .budget(800)
                .commits(Story.holds(1, 1, 400, Reason.BUDGET));
        story.at(6)
                .declares(2, 10_000, DeclarationAnswered.Outcome.PENDING)
                .at(10)
                .budget(10_000)
                .delivers(Story.holds(1, 1, 4_500, Reason.RECOVERY));
        assertThat(story.waitsUntil(20).broken()).isEmpty();
        assertThat(story.waitsUntil(26).broken()).containsExactly("priority");
    }

    @Test
    void aLoweringForANewcomerIsNotBlamedOnAnEndedCut() {
        Story story = returnsFromAnEndedCut().budget(10_000).delivers(Story.holds(4, 2, 4_500, Reason.RECOVERY));
        story.asks(11, 3).commits(Story.holds(11, 3, 4_500, Reason.REQUESTED), Story.holds(4, 2, 400, Reason.PRIORITY));
        assertThat(story.asks(1, 3)
                        .delivers(Story.holds(1, 3, 4_500, Reason.REQUESTED))
                        .broken())
                .isEmpty();
    }

    /** A cut is committed and taken back inside an outage, which has just ended. */
    private static Story returnsFromAnEndedCut() {
        Story story = Story.twoViewers()
                .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 8)
                .at(5);
        story.declares(1, 5_000, DeclarationAnswered.Outcome.PENDING)
                .budget(5_000)
                .commits(Story.holds(4, 2, 400, Reason.BUDGET));
        return story.at(6)
                .declares(2, 10_000, DeclarationAnswered.Outcome.PENDING)
                .at(10);
    }

    private static Story cutOff() {
        return twoViewers().fault(CUT_OFF, SITE_LINK, "", 60);
    }

    /** The agent is back at 4 s, and the forwarder stands still from the given time to the end. */
    private static List<String> unanswered(Fault.Kind agentFault, double forwarderPausedAtS) {
        Story story = cutOff().at(3).fault(agentFault, AGENT, "", 1);
        story.at(forwarderPausedAtS).fault(PAUSE, FORWARDER, "", 60);
        return story.at(30).asks(2, 1).at(34).broken();
    }

    private static List<String> admittedAfterAllWentDown(Fault.Kind kind, Fault.Target target) {
        Story story = twoViewers().fault(kind, target, "", 0.5).fault(PAUSE, CONTROLLER, "", 60);
        return story.at(4.5).joins(2, 1, 4_500).broken();
    }
}
