package tv.tiercast.client;

import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;

/** The player's side of a {@link Viewer}. Calls come one at a time, on the viewer's thread, and must not block. */
public interface ViewerListener {
    /** Join this group and leave the last. Channel 0: the session has ended. Rate 0: show the slate. */
    void onAssignment(Assignment assignment);

    /** A request is about to be sent under this key, which {@link Viewer#leave(long)} takes. */
    default void onRequest(long requestKey) {}

    /** A request was refused, and had no effect. A player that has no group may show the slate. */
    default void onRefusal(Answer answer) {}

    /** An agent has answered a Hello, and so has found the ticket genuine. It may have expired, though. */
    default void onWelcome(boolean ticketLapsed) {}

    /** The ticket has ended, and another governs the viewer's session. Nothing more will be heard of that. */
    default void onShutOut() {}

    /** Asked once a second. */
    default Measurement measure() {
        return Measurement.NOTHING;
    }

    /** The agent did not accept a datagram. Anyone could forge this, so use it only to explain a silence. */
    default void onHint(Identify.Cause cause) {}
}
