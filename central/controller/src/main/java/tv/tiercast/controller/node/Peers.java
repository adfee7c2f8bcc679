package tv.tiercast.controller.node;

import tv.tiercast.controller.wire.PeerMessage;

/** Carries messages to controllers, this one included, with no promise of delivery. Any thread may use it. */
@FunctionalInterface
public interface Peers {
    void send(int controller, int shard, PeerMessage message);
}
