package tv.tiercast.agent;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.agent.viewer.Credential;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.viewer.ViewerEndpoint;
import tv.tiercast.agent.viewer.ViewerMessageHandler;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.ToViewer;

/** A viewer on a connection, as the web port presents it, over times too long for a real socket. */
class ConnectedViewerTest implements ViewerEndpoint {
    private final AgentRig rig = new AgentRig();
    private final List<ToViewer> heard = new ArrayList<>();

    @Test
    void anyCallIsASignOfLife() {
        rig.keepSomeoneHeard();
        rig.watching(1, 5).reporting = false;
        Entrance lane = rig.agent.program(AgentNode.class).entrances().get(0);
        ViewerMessageHandler reception = requireNonNull(lane.reception(SITE));
        Credential ticket =
                requireNonNull(reception.keyring().credential(1, rig.ticket(1).claimBytes()));
        lane.loop().every(20, SECONDS, () -> reception.onCall(1, ticket, 0, this, lane.siteTimeUs() / 1_000));
        rig.run(300_000);

        assertThat(rig.controllers.ledger.contains(1)).isTrue();
    }

    @Test
    void aPlayerThatDoesNotSayWhatItHoldsHearsOfAnExpiryLongPast() {
        rig.keepSomeoneHeard();
        rig.watching(1, 5).reporting = false;
        rig.run(600_000);
        Entrance lane = rig.agent.program(AgentNode.class).entrances().get(0);
        ViewerMessageHandler reception = requireNonNull(lane.reception(SITE));
        Credential ticket =
                requireNonNull(reception.keyring().credential(1, rig.ticket(1).claimBytes()));
        lane.loop().execute(() -> {
            reception.onCall(1, ticket, 0, this, lane.siteTimeUs() / 1_000);
            reception.lookForExpiry(1, this, lane.siteTimeUs() / 1_000);
        });
        rig.run(10);

        assertThat(heard)
                .extracting(message -> message.getAssignment().getReason())
                .contains(Reason.EXPIRED);
    }

    @Override
    public void send(ToViewer message) {
        heard.add(message);
    }

    @Override
    public long fingerprint() {
        return 1;
    }

    @Override
    public boolean isLossless() {
        return true;
    }
}
