package tv.tiercast.agent.viewer;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.BurstSender.Datagram;

/** Where one viewer's message came from, and so the way back to it, over whichever transport. */
public interface ViewerEndpoint {
    /** May lose the message. Called on the lane's loop. */
    void send(ToViewer message);

    /** Whether messages that can wait should, to leave room for answers. */
    default boolean isCongested() {
        return false;
    }

    /** Whether the viewer speaks in datagrams, at one address. */
    default boolean seals() {
        return false;
    }

    /** The message as a datagram, if it {@link #seals}. Any thread may call it. */
    default Datagram seal(ToViewer message) {
        throw new UnsupportedOperationException();
    }

    /** The same way, for a viewer that now holds this ticket. */
    default ViewerEndpoint under(Credential ticket) {
        return this;
    }

    /** Differs when the viewer has changed address. Comparing it touches no other object. */
    long fingerprint();

    /** Whether messages come and go on a connection, so that none is lost, overtaken or replayed. */
    default boolean isLossless() {
        return false;
    }

    /** Whether the sender has only a pass for reports, which chooses neither the viewer's ticket nor where it is told. */
    default boolean onlyReports() {
        return false;
    }

    /** Null unless the viewer speaks in datagrams. */
    default @Nullable InetSocketAddress datagramAddress() {
        return null;
    }
}
