package tv.tiercast.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The companions of a port that is bound to every address: one for each address that is written to. The kernel would
 * otherwise choose a reply's source by its route, and a connected socket, a NAT or a firewall would drop that reply.
 */
final class AddressPorts {
    private static final Logger LOG = LoggerFactory.getLogger(AddressPorts.class);
    private static final int MAX_ADDRESSES = 256;
    private static final long SCAN_EVERY_MS = 1_000;

    private final Channel wildcard;
    private final Function<InetSocketAddress, RealDatagramPort> open;
    private final Map<InetAddress, RealDatagramPort> ports = new HashMap<>();
    private long scanAtMs = Long.MIN_VALUE;

    AddressPorts(Channel wildcard, Function<InetSocketAddress, RealDatagramPort> open) {
        this.wildcard = wildcard;
        this.open = open;
    }

    /** The port for the address that a datagram was sent to; null if there is none. Call it on the port's loop. */
    @Nullable
    RealDatagramPort at(InetSocketAddress recipient, long nowMs) {
        if (!recipient.getAddress().isAnyLocalAddress()) {
            return add(recipient.getAddress());
        }
        if (nowMs < scanAtMs) {
            return null;
        }
        scanAtMs = nowMs + SCAN_EVERY_MS;
        // A bind fails while an IPv6 address is tentative, so it is tried again.
        ports.values().removeIf(port -> !port.isOpen());
        // Only Linux names the recipient, and only for IPv4. Once an address has its port, its datagrams arrive there.
        try {
            NetworkInterface.networkInterfaces()
                    .flatMap(NetworkInterface::inetAddresses)
                    .filter(address -> !Transport.EPOLL || address instanceof Inet6Address)
                    .forEach(this::add);
        } catch (SocketException e) {
            LOG.warn("Cannot list this machine's addresses, so replies may leave from another: {}", e.toString());
        }
        return null;
    }

    void forEachActive(Consumer<RealDatagramPort> action) {
        for (RealDatagramPort port : ports.values()) {
            if (port.isActive()) {
                action.accept(port);
            }
        }
    }

    void close() {
        ports.values().forEach(RealDatagramPort::close);
    }

    private @Nullable RealDatagramPort add(InetAddress address) {
        if (!ports.containsKey(address) && ports.size() < MAX_ADDRESSES) {
            // Set only now, so that a second program that asks for the port is still refused.
            wildcard.config().setOption(ChannelOption.SO_REUSEADDR, true);
            int port = ((InetSocketAddress) wildcard.localAddress()).getPort();
            ports.put(address, open.apply(new InetSocketAddress(address, port)));
        }
        RealDatagramPort port = ports.get(address);
        return port != null && port.isActive() ? port : null;
    }
}
