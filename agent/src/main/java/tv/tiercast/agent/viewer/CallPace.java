package tv.tiercast.agent.viewer;

/**
 * How fast a lane sends viewers that wait for nothing to another agent. Each call draws a Hello, and a request that comes
 * behind it waits for that. So only a few calls are open at once, and a machine that answers slowly is sent fewer.
 */
public final class CallPace {
    private static final int MOST_OPEN = 128;

    /** Calls that draw no Hello here lapse at this rate, which is thus the least pace. */
    private static final long LAPSING_PER_S = 1_000;

    private static final long MOST_PER_S = 5_000;
    private static final long BURST_MS = 20;

    private final Allowance open = new Allowance(LAPSING_PER_S, MOST_OPEN * 1_000 / LAPSING_PER_S);
    private final Allowance most = new Allowance(MOST_PER_S, BURST_MS);
    private boolean hurried;

    /** The agent is about to stop, and some viewers can be reached by no other. */
    public void hurry() {
        hurried = true;
    }

    /** Whether one more may be called now. If so, it is counted. */
    boolean mayCall(long nowMs) {
        return most.hasRoom(nowMs) && (hurried || open.draw(1, nowMs)) && most.draw(1, nowMs);
    }

    /** A viewer has come over. */
    void onArrival() {
        open.giveBack(1);
    }
}
