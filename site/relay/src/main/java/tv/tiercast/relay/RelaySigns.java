package tv.tiercast.relay;

import java.util.List;
import tv.tiercast.protocol.relay.RelaySign;

/** How the relays of one bridge hear each other without the forwarder. Only the relay's loop uses it. */
public interface RelaySigns {
    void give(RelaySign sign);

    /** Those that have been given since the last call, perhaps with the caller's own. They wait for a relay that is paused. */
    List<RelaySign> take();
}
