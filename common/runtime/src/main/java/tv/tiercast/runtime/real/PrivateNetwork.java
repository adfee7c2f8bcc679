package tv.tiercast.runtime.real;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.SiteSet;

/**
 * A network for parts of one process that play different roles to each other. Its links and datagrams are real, but
 * they stay on loopback. A port listens only until its one link has opened, and that link must show the process's own
 * certificate.
 */
public final class PrivateNetwork {
    private static final Address ANY_PORT = Address.loopback(0);

    private record Callee(Identity.Role role, Supplier<Loop> loops, LinkHandler handler) {}

    private final Network real;
    private final Identity own;
    private final Map<Address, Callee> callees = new ConcurrentHashMap<>();

    public PrivateNetwork(RealPlatform platform, Identity own) {
        this.real = platform.network();
        this.own = own;
    }

    /** The network of a part with this role. The addresses at which parts listen are only names. */
    public Network viewOf(Identity.Role role) {
        return new View(role);
    }

    private final class View implements Network {
        private final Identity.Role role;

        View(Identity.Role role) {
            this.role = role;
        }

        @Override
        public Listener listen(Address address, Supplier<Loop> loops, LinkHandler handler) {
            callees.put(address, new Callee(role, loops, handler));
            return new Listener() {
                @Override
                public Address address() {
                    return address;
                }

                @Override
                public void close() {
                    callees.remove(address);
                }
            };
        }

        @Override
        public void dial(Address address, Loop loop, LinkHandler handler) {
            Callee callee = callees.get(address);
            if (callee == null) {
                loop.execute(() -> handler.onDialFailed("no part of this process listens there"));
                return;
            }
            Listener port = real.listen(ANY_PORT, callee.loops, new Casting(role, callee.handler, () -> {}));
            real.dial(port.address(), loop, new Casting(callee.role, handler, port::close));
        }

        @Override
        public DatagramPort bind(Address address, Loop loop, DatagramHandler handler) {
            return real.bind(ANY_PORT, loop, handler);
        }

        @Override
        public DatagramPort bindForChannels(Address address, Loop loop, DatagramHandler handler) {
            return real.bindForChannels(ANY_PORT, loop, handler);
        }

        @Override
        public BurstSender bursts() {
            return real.bursts();
        }

        @Override
        public LinkGuard guard() {
            return real.guard();
        }
    }

    /** Gives a link's other end its role, before the handler sees the link. */
    private final class Casting implements LinkHandler {
        private final Identity.Role peerRole;
        private final LinkHandler handler;
        private final Runnable whenDialled;

        Casting(Identity.Role peerRole, LinkHandler handler, Runnable whenDialled) {
            this.peerRole = peerRole;
            this.handler = handler;
            this.whenDialled = whenDialled;
        }

        @Override
        public void onOpen(Link link) {
            whenDialled.run();
            if (link.peer().serial().equals(own.serial())) {
                ((RealLink) link).castPeerAs(new Identity(peerRole, own.name(), SiteSet.ALL));
                handler.onOpen(link);
            } else {
                link.close();
            }
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            handler.onFrame(link, frame);
        }

        @Override
        public void onClose(Link link) {
            // Only a link that was cast has no serial.
            if (link.peer().serial().isEmpty()) {
                handler.onClose(link);
            }
        }

        @Override
        public void onDialFailed(String cause) {
            whenDialled.run();
            handler.onDialFailed(cause);
        }
    }
}
