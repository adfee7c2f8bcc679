package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.BUDGET_KBPS;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.agent.web.SimulatedBrowser;
import tv.tiercast.agent.web.SimulatedWebPort;
import tv.tiercast.simulator.SimDisk;

/** A site's machine dies with a cut stored, and the cut ends. An HTTP player calls twice a second during the opening. */
class WebPlayersOpeningTest {
    private static final String REPORT = "{'bandwidth_kbps': 20000}";

    private final AgentRig rig = new AgentRig();
    private final ScriptedControllers controllers = rig.controllers;
    private final SimDisk.Copy diskBeforeTheCut;

    WebPlayersOpeningTest() {
        post("/v1/tune", "{'channel': 5, 'device': 'tv', 'bandwidth_kbps': 20000}");
        rig.run(1_000);
        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(JOIN_KBPS);
        diskBeforeTheCut = rig.forwarder.disk().copy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutThatAPlayerHasHeardOutlastsTheDiskWhetherOrNotItSaysSo(boolean polls) {
        String poll = deliverACutAndLoseTheDisk();

        assertThat(kbpsAfterOpening(polls ? poll : "/v1/report", polls ? "" : REPORT))
                .isEqualTo(800);
    }

    @Test
    void oneThatWasOnlyStoredStandsUntilThePlayerIsMeasured() {
        storeACutThatIsNotDelivered();

        assertThat(kbpsAfterOpening("/v1/report", REPORT)).isEqualTo(800);
        for (int calls = 0; calls < 60 && controllers.kbpsOf(1) == 800; calls++) {
            post("/v1/report", REPORT);
            rig.run(500);
        }
        assertThat(controllers.kbpsOf(1)).isGreaterThanOrEqualTo(JOIN_KBPS);
    }

    private void storeACutThatIsNotDelivered() {
        rig.forwarder.pause();
        controllers.declare(800);
        rig.await("the cut to be stored", 500, () -> controllers.kbpsOf(1) == 800);
        killTheSite();
    }

    /** Returns the poll of a player that has heard of the cut. */
    private String deliverACutAndLoseTheDisk() {
        controllers.declare(800);
        rig.await("the cut to be stored", 500, () -> controllers.kbpsOf(1) == 800);
        controllers.settlesRequests = false;
        rig.await("its delivery", 500, () -> rig.holdings.get(1L).getKbps() == 800);
        String poll = poll();
        killTheSite();
        rig.forwarder.disk().restore(diskBeforeTheCut);
        return poll;
    }

    private String poll() {
        return "/v1/assignment?after=" + rig.holdings.get(1L).getNumber();
    }

    private void killTheSite() {
        rig.agent.kill();
        rig.forwarder.kill();
        rig.run(100);
        controllers.settlesRequests = true;
        controllers.declare(BUDGET_KBPS);
    }

    private int kbpsAfterOpening(String path, String body) {
        rig.forwarder.restart();
        rig.agent.restart();
        for (int ms = 0; ms < 10_000 && controllers.ledger.owner().getEpoch() < 2; ms++) {
            if (ms % 500 == 0) {
                post(path, body);
            }
            rig.run(1);
        }
        assertThat(controllers.ledger.owner().getEpoch()).isEqualTo(2);
        return controllers.kbpsOf(1);
    }

    private void post(String path, String body) {
        SimulatedBrowser browser = new SimulatedWebPort(
                        rig.agent.program(AgentNode.class).entrances().get(0))
                .browser();
        browser.post(path, body, "Authorization", "Bearer " + rig.ticket(1).toText());
    }
}
