package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.agent.web.SimulatedBrowser;
import tv.tiercast.agent.web.SimulatedWebPort;

/** A proxy hides a call's age, so one without an id may be older than any request that its viewer has made. */
class ProxiedWebCallsTest {
    private final AgentRig rig = new AgentRig();
    private SimulatedWebPort port;

    ProxiedWebCallsTest() {
        rig.watching(1, 5);
        openPort();
        assertThat(outcomeOf("tune", tune(5))).isEqualTo("admitted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaveTakesEffectOnlyIfItsPlayerRepeatsIt(boolean atALaterAgent) {
        restartIf(atALaterAgent);
        JsonNode first = post("leave", "{}");
        rig.run(3_000);
        assertThat(first.path("outcome").asText()).isEqualTo("pending");
        assertThat(rig.controllers.ledger.size()).isEqualTo(2);

        assertThat(outcomeOf("leave", withIdOf(first))).isEqualTo("admitted");
        assertThat(rig.controllers.ledger.size()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateTuneBringsNoSessionBack(boolean atALaterAgent) {
        assertThat(outcomeOf("leave", withIdOf(post("leave", "{}")))).isEqualTo("admitted");
        restartIf(atALaterAgent);

        assertThat(outcomeOf("tune", tune(6))).isEqualTo("pending");
        rig.run(3_000);
        assertThat(rig.controllers.ledger.size()).isOne();
    }

    @Test
    void aLateRepeatUndoesNothing() {
        JsonNode leave = post("leave", "{}");
        JsonNode change = post("tune", tune(6));
        assertThat(outcomeOf("tune", withIdOf(change).replace("}", ", " + tune(6).substring(1))))
                .isEqualTo("admitted");

        assertThat(post("leave", withIdOf(leave)).path("reason").asText()).isEqualTo("superseded");
    }

    private void restartIf(boolean restarts) {
        if (restarts) {
            rig.agent.restart();
            rig.run(3_000);
            openPort();
        }
    }

    private void openPort() {
        port = new SimulatedWebPort(
                rig.agent.program(AgentNode.class).entrances().get(0));
    }

    private static String tune(int channel) {
        return "{'channel': " + channel + ", 'device': 'tv'}";
    }

    private static String withIdOf(JsonNode answer) {
        return "{'id': '" + answer.path("id").asText() + "'}";
    }

    private String outcomeOf(String call, String body) {
        return post(call, body).path("outcome").asText();
    }

    private JsonNode post(String call, String body) {
        SimulatedBrowser browser = port.browser();
        browser.post("/v1/" + call + "?ticket=" + rig.ticket(2).toText(), body, "Via", "1.1 proxy");
        List<JsonNode> heard = new ArrayList<>();
        rig.await("an answer", 1_500, () -> heard.addAll(browser.takeHeard()) || !heard.isEmpty());
        return heard.get(0);
    }
}
