package tv.tiercast.client;

import java.util.List;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.Train;
import tv.tiercast.runtime.Address;

/** What a {@link ViewerSession} needs from its owner, and what it tells it. */
public interface SessionHost {
    /** Room for one datagram. Sessions on one thread may share it. */
    byte[] buffer();

    /** Sends the start of {@link #buffer} to the site's agent. */
    void send(int length);

    /** Must differ from every nonce that this ticket has used, in earlier processes too. */
    long nonce();

    /** Asks for a call of {@link ViewerSession#onTimer} at this time. Earlier asks need not be cancelled. */
    void wakeAt(long atUs);

    /** Whether a relay sends the viewer its pictures. */
    default boolean isRelayed() {
        return false;
    }

    /** An agent has welcomed the viewer, and so has found the ticket genuine. */
    default void onWelcome(boolean ticketLapsed) {}

    /** The ticket has ended, and another governs the viewer's session. Nothing more will be heard of that. */
    default void onShutOut() {}

    /** The viewer has a new place. */
    void onAssignment(Assignment assignment);

    /** A datagram has come in answer to {@link ViewerSession#probe}. */
    default void onTrain(Train train) {}

    /** The open request was admitted or refused, or stays pending for good as {@code TOO_OLD}. The session is ready for another. */
    void onSettled(Answer answer);

    /** Datagrams go to this agent from now on. See {@link KnownAgents} for what becomes of the others. */
    void onRedirect(Address agent);

    /** Whether it has an address for the agent of the last redirect, which may have been given by name. */
    default boolean hasFoundAgent() {
        return true;
    }

    /** Whether the host knows a standby agent's address. One that never does stays with its agent if that fails. */
    default boolean hasStandby() {
        return false;
    }

    /** The site's standby agents are at these addresses from now on. */
    default void onStandbys(List<Address> standbys) {}

    /** Sends the start of {@link #buffer} to {@link KnownAgents#standbys}, from the same port. */
    default void sendToStandbys(int count, int length) {}

    /** The agent has long been silent, and is about to be tried again. Its name may have a new address by now. */
    default void onAgentLost() {}

    /** A request is about to be sent for the first time. */
    default void onRequest(Request request) {}

    /** Any genuine answer, with the pending, repeated and outdated ones. */
    default void onAnswerHeard(Answer answer) {}

    /** Any genuine assignment, with the repeated and outdated ones, before it is acted on. */
    default void onAssignmentHeard(Assignment assignment) {}

    /** The agent did not accept a datagram. Anyone could forge this, so use it only to explain a silence. */
    default void onHint(Identify.Cause cause) {}
}
