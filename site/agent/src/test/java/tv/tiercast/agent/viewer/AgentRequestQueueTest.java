package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Departures;
import tv.tiercast.core.ledger.RecentRefusals;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.runtime.Allowance;

/** The site is being opened, so no request can go. */
class AgentRequestQueueTest implements Standing {
    private final AgentRequestQueue queue = new AgentRequestQueue(
            new AssignmentAnnouncer(() -> {}, new Allowance(1, 0)), this, null, null, null, () -> 0);
    private Reason obstacle;

    @Test
    void aNewRequestCostsNoLookAtThoseThatWait() {
        PendingRequest old = ask(1, 0);
        queue.advance(AgentRequestQueue.MAX_WAIT_MS);

        ask(2, AgentRequestQueue.MAX_WAIT_MS + 1);
        assertThat(old.settled).as("seen to have run out of time").isFalse();

        queue.advance(AgentRequestQueue.MAX_WAIT_MS + AgentRequestQueue.PENDING_AFTER_MS / 2);
        assertThat(old.settled).isTrue();
    }

    @Test
    void anObstacleRefusesBothOldAndNewOnesAtOnce() {
        PendingRequest old = ask(1, 0);
        obstacle = Reason.CUT_OFF;
        queue.advance(1);

        assertThat(old.settled).isTrue();
        assertThat(ask(2, 2).settled).isTrue();
        assertThat(queue.hasUnsent()).isFalse();
    }

    @Test
    void oneThatIsReadLateIsPendingAtOnce() {
        PendingRequest prompt = ask(1, 600);
        PendingRequest late = ask(2, 800);

        assertThat(prompt.toldPending).isFalse();
        assertThat(late.toldPending).isTrue();
    }

    private PendingRequest ask(long viewer, long nowMs) {
        Request request = Request.newBuilder().setId(1).setChannel(5).build();
        PendingRequest ask = new PendingRequest(
                new Session(viewer, 0, new Keyring(0, () -> 0), unused -> {}), request, Priority.BASIC, nowMs);
        queue.add(ask);
        queue.advance(nowMs);
        return ask;
    }

    @Override
    public Reason obstacle(long nowMs) {
        return obstacle;
    }

    @Override
    public boolean caughtUp() {
        return true;
    }

    @Override
    public boolean flowing() {
        return false;
    }

    @Override
    public void wake() {}

    @Override
    public long clockId() {
        return 1;
    }

    @Override
    public AgentAddresses whereabouts() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Departures departures() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RecentRefusals refusals() {
        throw new UnsupportedOperationException();
    }
}
