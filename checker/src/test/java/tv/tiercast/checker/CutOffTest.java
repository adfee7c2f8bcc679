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
import tv.tiercast.checker.history.Fault;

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
    void onlyAFaultThatCanDelayTheControllersLastWordGivesASiteLonger() {
        assertThat(admittedAfterAllWentDown(DEGRADE, AGENT)).isEmpty();
        assertThat(admittedAfterAllWentDown(DEGRADE, FORWARDER)).containsExactly("cut_off");
        assertThat(admittedAfterAllWentDown(KILL, AGENT)).containsExactly("cut_off");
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
