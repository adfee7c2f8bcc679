package tv.tiercast.agent.viewer;

import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.ToViewer;

/**
 * The way to a viewer that the owner sees at another address than the one from which it checked in here. If it has moved,
 * only the owner's is right, and behind some NATs only ours is, so both are used until it next writes to us.
 */
record TwoAddresses(ViewerEndpoint checkedIn, ViewerEndpoint briefed) implements ViewerEndpoint {
    /** @param known by a check-in, with or without an earlier brief */
    static ViewerEndpoint of(ViewerEndpoint known, ViewerEndpoint briefed, Credential ticket) {
        ViewerEndpoint checkedIn = (known instanceof TwoAddresses two ? two.checkedIn : known).under(ticket);
        return Objects.equals(checkedIn.datagramAddress(), briefed.datagramAddress())
                ? checkedIn
                : new TwoAddresses(checkedIn, briefed);
    }

    @Override
    public void send(ToViewer message) {
        checkedIn.send(message);
        briefed.send(message);
    }

    @Override
    public boolean isCongested() {
        return checkedIn.isCongested() || briefed.isCongested();
    }

    @Override
    public long fingerprint() {
        return 31 * checkedIn.fingerprint() + briefed.fingerprint();
    }

    @Override
    public @Nullable InetSocketAddress datagramAddress() {
        return briefed.datagramAddress();
    }
}
