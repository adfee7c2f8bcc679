package tv.tiercast.agent.link;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.SealedChannel;

/** The UDP port from which one loop posts to the controllers. It hands each datagram to the link whose keys it names. */
public final class ControllerPort {
    final Network network;
    final Loop loop;
    final DatagramPort socket;
    private final Long2ObjectMap<ControllerLink> byKeys = new Long2ObjectOpenHashMap<>();

    public ControllerPort(Network network, Loop loop) {
        this.network = network;
        this.loop = loop;
        this.socket = network.bindForChannels(
                new Address("0.0.0.0", 0), loop, (from, data, length) -> onDatagram(data, length));
    }

    void onKeys(long id, ControllerLink link) {
        byKeys.put(id, link);
    }

    void forget(long id, ControllerLink link) {
        byKeys.remove(id, link);
    }

    private void onDatagram(byte[] data, int length) {
        ControllerLink link = SealedChannel.isOne(data, length) ? byKeys.get(SealedChannel.idOf(data)) : null;
        if (link != null) {
            link.onDatagram(data, length);
        }
    }
}
