package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.Planning;

/** The controllers go on speaking, but their echoes show that they have stopped reading. A mend is open. */
class BusyControllersTest {
    private final AgentRig rig = new AgentRig(Planning.AT_CONTROLLERS);
    private final ScriptedControllers controllers = rig.controllers;

    @BeforeEach
    void leaveAMendUnanswered() {
        rig.watching(1, 5);
        controllers.allowFallbacks();
        rig.run(1_000);
        controllers.answersMends = false;
        controllers.echoedMs = controllers.siteNowMs();
        rig.run(1_000);
        controllers.move(1, 800, 6_000);
        rig.run(10_000);
    }

    @Test
    void eachGetsOneCopyHoweverOftenTheLeaderChanges() {
        for (int i = 0; i < 10; i++) {
            controllers.term++;
            rig.run(200);
        }

        assertThat(controllers.mendCopies).isEqualTo(3);
    }

    @Test
    void copiesGoAgainOnceTheyHaveBeenReadThoughLate() {
        int before = controllers.mendCopies;
        controllers.echoedMs = controllers.siteNowMs() - 3_000;
        rig.run(5_000);

        assertThat(controllers.mendCopies).isEqualTo(before + 3);
    }

    @Test
    void aMendThatWasReadAndLostIsAnswered() {
        controllers.mends.clear();
        controllers.answersMends = true;
        controllers.echoedMs = 0;
        rig.run(1_200);

        assertThat(controllers.log.get(controllers.log.size() - 1).getMendId()).isEqualTo(1);
    }
}
