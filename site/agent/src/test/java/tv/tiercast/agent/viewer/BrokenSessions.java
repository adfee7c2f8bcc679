package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNull;

import tv.tiercast.protocol.ledger.Reason;

/** Plants a bug in an agent's memory. */
public final class BrokenSessions {
    private BrokenSessions() {}

    /** The viewer's next message of any kind draws an assignment that cannot be encoded. Call it on the lane's loop. */
    public static void breakSession(Entrance lane, int site, long viewer) {
        Session session = requireNonNull(requireNonNull(lane.reception(site)).find(viewer));
        session.reason = Reason.UNRECOGNIZED;
        session.setNumber(session.number() + 1);
    }
}
