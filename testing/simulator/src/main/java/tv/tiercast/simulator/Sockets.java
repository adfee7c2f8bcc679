package tv.tiercast.simulator;

import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.runtime.Sealer;

/** One process's view of the network. */
final class Sockets implements Network {
    private static final long DIAL_TIMEOUT_NANOS = 1_000_000_000;

    private final SimProcess process;
    private final SimNetwork network;
    private final SimEventQueue timeline;

    /** A simulated world has no authority, so nothing is ever revoked in it. */
    private final LinkGuard guard = new LinkGuard(revocation -> false);

    Sockets(SimProcess process, SimNetwork network, SimEventQueue timeline) {
        this.process = process;
        this.network = network;
        this.timeline = timeline;
    }

    @Override
    public Listener listen(Address address, Supplier<Loop> loops, LinkHandler handler) {
        SimListener listener = new SimListener(process, network.addresses().choose(address), loops, handler);
        network.addresses().add(listener);
        return listener;
    }

    @Override
    public DatagramPort bind(Address address, Loop loop, DatagramHandler handler) {
        return bind(address, MAX_DATAGRAM_BYTES, loop, handler);
    }

    @Override
    public DatagramPort bindForChannels(Address address, Loop loop, DatagramHandler handler) {
        return bind(address, SealedChannel.MAX_BYTES, loop, handler);
    }

    @Override
    public Sealer sealer(byte[] key) {
        return new ClearSealer(key);
    }

    private DatagramPort bind(Address address, int maxBytes, Loop loop, DatagramHandler handler) {
        SimPort port = new SimPort(
                process, network, timeline, network.addresses().choose(address), maxBytes, (SimLoop) loop, handler);
        network.addresses().add(port);
        return port;
    }

    @Override
    public void dial(Address address, Loop loop, LinkHandler handler) {
        SimListener known = network.addresses().listener(address);
        long roundTripNanos = 200_000;
        if (known != null) {
            Machine target = known.machine();
            roundTripNanos = network.route(process.machine(), target).drawDelayNanos()
                    + network.route(target, process.machine()).drawDelayNanos();
        }
        SimLink.End caller = new SimLink.End(process, (SimLoop) loop, handler);
        timeline.at(timeline.taskNanos() + 2 * roundTripNanos, () -> process.whenAwake(() -> connect(address, caller)));
    }

    @Override
    public LinkGuard guard() {
        return guard;
    }

    private void connect(Address address, SimLink.End caller) {
        SimListener listener = network.addresses().listener(address);
        if (listener != null && !answers(listener)) {
            timeline.at(timeline.nowNanos() + DIAL_TIMEOUT_NANOS, () -> failDial(caller, "timed out"));
        } else if (listener == null || !listener.isOpen()) {
            failDial(caller, "connection refused");
        } else {
            SimLink.open(network, timeline, caller, listener.accept(), socketAddressOf(address));
        }
    }

    private boolean answers(SimListener listener) {
        Machine target = listener.machine();
        return !network.route(process.machine(), target).isBlocked()
                && !network.route(target, process.machine()).isBlocked()
                && (!listener.isOpen() || listener.process().isAwake());
    }

    private static void failDial(SimLink.End caller, String cause) {
        caller.loop().enqueue(caller, () -> caller.handler().onDialFailed(cause));
    }

    /** A simulated world looks up no names. */
    private static InetSocketAddress socketAddressOf(Address address) {
        return InetAddresses.isInetAddress(address.host())
                ? address.resolve()
                : InetSocketAddress.createUnresolved(address.host(), address.port());
    }

    @Override
    public LinkHandler paced(LinkHandler handler) {
        return network.paces() ? Network.super.paced(handler) : handler;
    }
}
