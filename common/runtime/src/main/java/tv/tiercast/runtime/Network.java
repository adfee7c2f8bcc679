package tv.tiercast.runtime;

import java.net.InetSocketAddress;
import java.util.function.Supplier;

/** Sockets. Links are mutually authenticated; datagrams are not, outside a {@link SealedChannel}. */
public interface Network {
    /** The largest frame that a link carries. */
    int MAX_FRAME_BYTES = 64 << 20;

    /** The largest datagram that a port receives whole. */
    int MAX_DATAGRAM_BYTES = 512;

    /** CS5, the signalling class of RFC 4594. Every link has it, so that an overfull uplink can drop video first. */
    int CONTROL_DSCP = 40;

    /** Accepts links, each on the next loop from {@code loops}. Throws if the address is taken. */
    Listener listen(Address address, Supplier<Loop> loops, LinkHandler handler);

    /** Tries once to open a link; {@link Redialer} keeps trying. */
    void dial(Address address, Loop loop, LinkHandler handler);

    /** For both ends of a link that may be thin: makes the handler's links obey each frame's {@link Link.Precedence}. */
    default LinkHandler paced(LinkHandler handler) {
        return new PacedLinks(handler);
    }

    /** Opens a UDP port (port 0: any free one). Throws if the address is taken. */
    DatagramPort bind(Address address, Loop loop, DatagramHandler handler);

    /** The same for the datagrams of {@link SealedChannel}s, which are larger, and have the class of {@link #CONTROL_DSCP}. */
    DatagramPort bindForChannels(Address address, Loop loop, DatagramHandler handler);

    default Sealer sealer(byte[] key) {
        return new AesGcm(key);
    }

    /** For this network's ports. Ask for it well before the first burst, since it may have threads to start. */
    default BurstSender bursts() {
        return BurstSender.IN_TURN;
    }

    /** Knows the certificates on all of this node's links, and takes revocations. */
    LinkGuard guard();

    /** A listening socket. */
    interface Listener {
        Address address();

        void close();
    }

    /** Called on the port's loop. {@code data} is reused after the call. */
    interface DatagramHandler {
        void onDatagram(InetSocketAddress from, byte[] data, int length);
    }
}
