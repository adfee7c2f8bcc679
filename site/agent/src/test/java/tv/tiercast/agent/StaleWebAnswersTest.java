package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.web.SimulatedBrowser;
import tv.tiercast.agent.web.SimulatedWebPort;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.testing.OpenBug;

/** A player has been admitted. No agent may then tell it over HTTP that it has no session. */
class StaleWebAnswersTest {
    private final AgentRig rig = new AgentRig();
    private final Machine standby = rig.startStandby("standby", Address.loopback(7501));
    private final Map<Entrance, SimulatedWebPort> ports = new HashMap<>();

    StaleWebAnswersTest() {
        rig.watching(1, 5);
        rig.run(3_000);
    }

    @Test
    void notAStandbyThatHadLostTheForwarder() {
        rig.world.network().partition(List.of(standby), List.of(rig.forwarder));
        join(rig.agent);
        rig.agent.kill();
        rig.run(6_000);

        assertNotToldOfNoSession(ask(standby));
    }

    @Test
    void norAnOwnerThatWakesAfterItWasReplaced() {
        Entrance door = doorOf(rig.agent);
        rig.agent.pause();
        awaitTakeover();
        join(standby);
        SimulatedBrowser browser = post(door, "/v1/assignment", "");

        rig.agent.resume();

        assertNotToldOfNoSession(browser);
    }

    @Test
    void norOneThatHasJustLostTheForwarderAndTheControllers() {
        rig.world.network().partition(List.of(rig.agent), List.of(rig.forwarder, rig.cluster));
        awaitTakeover();
        join(standby);

        assertNotToldOfNoSession(ask(rig.agent));
    }

    @Test
    void norOneThatStartsOnAnOldDiskWhileItsSiteIsCutOff() {
        var old = rig.forwarder.disk().copy();
        join(rig.agent);
        var cut = rig.world.network().partition(List.of(rig.agent), List.of(rig.cluster));
        List.of(standby, rig.agent, rig.forwarder).forEach(Machine::kill);
        rig.forwarder.disk().restore(old);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(5_000);

        assertNotToldOfNoSession(ask(rig.agent));
        JsonNode refusal = answerTo(post(doorOf(rig.agent), "/v1/tune", "{'channel': 6, 'device': 'tv'}"));
        assertThat(refusal.path("reason").asText()).isEqualTo("cut_off");
        assertThat(refusal.has("assignment")).isFalse();

        cut.heal();
        rig.run(10_000);
        assertThat(answerTo(ask(rig.agent)).at("/assignment/channel").asInt()).isEqualTo(5);
    }

    @Test
    void oneOnASoundDiskShowsItsAssignment() {
        join(rig.agent);
        rig.run(1_000);
        rig.world.network().partition(List.of(rig.agent), List.of(rig.cluster));
        List.of(standby, rig.agent, rig.forwarder).forEach(Machine::kill);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(5_000);
        JsonNode answer = answerTo(ask(rig.agent));

        OpenBug.breaks(
                "A cut-off agent cannot tell a sound disk from an old one, and withholds its table.",
                () -> assertThat(answer.at("/assignment/channel").asInt()).isEqualTo(5));
    }

    @Test
    void aStandbyShowsATableThatItMayCutFrom() {
        standby.pause();
        var apart = rig.world.network().partition(List.of(standby), List.of(rig.forwarder));
        join(rig.agent);
        rig.run(1_000);
        rig.world.network().partition(List.of(rig.agent, standby), List.of(rig.cluster));
        rig.run(3_000);
        rig.forwarder.restart();
        rig.run(3_000);
        apart.heal();
        standby.resume();
        rig.run(5_000);
        rig.agent.pause();
        rig.run(8_000);

        JsonNode answer = answerTo(ask(standby));
        assertThat(answer.at("/assignment/channel").asInt()).as("%s", answer).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"5, 2", "1, 1"})
    void norANewOwnerThatGetsALeaveFromBeforeTheTune(int connectedAgoS, int members) {
        join(rig.agent);
        rig.agent.kill();
        awaitTakeover();
        rig.run(2_000);

        new SimulatedWebPort(doorOf(standby))
                .browserThatConnected(Duration.ofSeconds(connectedAgoS))
                .post(
                        "/v1/leave",
                        "{}",
                        "Authorization",
                        "Bearer " + rig.ticket(2).toText());
        rig.run(2_000);

        assertThat(rig.controllers.ledger.size()).isEqualTo(members);
    }

    private void awaitTakeover() {
        rig.await("the takeover", 3_000, () -> doorOf(standby).serves(ScriptedControllers.SITE));
    }

    private void join(Machine agent) {
        SimulatedBrowser browser = post(doorOf(agent), "/v1/tune", "{'channel': 5, 'device': 'tv'}");
        assertThat(answerTo(browser).path("outcome").asText()).isEqualTo("admitted");
    }

    private SimulatedBrowser ask(Machine agent) {
        return post(doorOf(agent), "/v1/assignment", "");
    }

    private SimulatedBrowser post(Entrance door, String path, String body) {
        SimulatedBrowser browser =
                ports.computeIfAbsent(door, SimulatedWebPort::new).browser();
        browser.post(path, body, "Authorization", "Bearer " + rig.ticket(2).toText());
        return browser;
    }

    private void assertNotToldOfNoSession(SimulatedBrowser browser) {
        JsonNode answer = answerTo(browser);
        assertThat(answer.path("assignment").isNull()).as("%s", answer).isFalse();
    }

    private JsonNode answerTo(SimulatedBrowser browser) {
        List<JsonNode> heard = new ArrayList<>();
        rig.await("an answer", 1_500, () -> heard.addAll(browser.takeHeard()) || !heard.isEmpty());
        return heard.get(0);
    }

    private static Entrance doorOf(Machine agent) {
        return agent.program(AgentNode.class).entrances().get(0);
    }
}
