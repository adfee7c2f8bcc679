package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.agent.web.SimulatedWebPort;

class AbandonedWebCallsTest {
    private final AgentRig rig = new AgentRig();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaveWhoseCallerHasHungUpCountsUnlessItMayHaveWaitedOutAPause(boolean paused) {
        rig.watching(1, 5);
        rig.run(5_000);
        SimulatedWebPort web = new SimulatedWebPort(
                rig.agent.program(AgentNode.class).entrances().get(0));
        if (paused) {
            rig.agent.pause();
            rig.run(1_000);
        }

        web.browser()
                .postAndHangUp(
                        "/v1/leave",
                        "",
                        "Authorization",
                        "Bearer " + rig.ticket(1).toText());
        if (paused) {
            rig.agent.resume();
        }
        rig.run(3_000);

        assertThat(rig.controllers.ledger.contains(1)).isEqualTo(paused);
    }
}
