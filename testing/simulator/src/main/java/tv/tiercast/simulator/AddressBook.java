package tv.tiercast.simulator;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.OperationFailedException;

/** Who has, or last had, each address. A closed socket stays listed, so its machine can be found. */
final class AddressBook {
    private final Map<Address, SimListener> listeners = new HashMap<>();
    private final Map<InetSocketAddress, SimPort> ports = new HashMap<>();
    private int nextFreePort = 40_000;

    /** Replaces port 0 with a free one. */
    Address choose(Address wanted) {
        return wanted.port() == 0 ? new Address(wanted.host(), nextFreePort++) : wanted;
    }

    void add(SimListener listener) {
        claim(listeners, listener.address(), listener);
    }

    void add(SimPort port) {
        claim(ports, port.socketAddress(), port);
    }

    @Nullable
    SimListener listener(Address address) {
        return listeners.get(address);
    }

    @Nullable
    SimPort port(InetSocketAddress address) {
        return ports.get(address);
    }

    private static <K, S extends SimSocket> void claim(Map<K, S> sockets, K key, S socket) {
        S old = sockets.get(key);
        if (old != null && old.isOpen()) {
            throw new OperationFailedException("Cannot listen on " + socket.address() + ": the address is in use");
        }
        sockets.put(key, socket);
    }
}
