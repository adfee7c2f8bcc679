package tv.tiercast.runtime;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A host and port, written {@code host:port}, or {@code [::1]:port} for an IPv6 address. The host has no brackets. */
public record Address(String host, int port) {
    public static final String LOOPBACK = "127.0.0.1";

    private static final String OWN_NAME_ON_DEBIAN = "127.0.1.1";

    /** Whatever this allows, {@link #parse} reads back as {@link #toString} wrote it. */
    private static final Pattern HOST = Pattern.compile("[\\w.:%-]{1,255}");

    public Address {
        if (host.startsWith("[") && host.endsWith("]")) {
            host = host.substring(1, host.length() - 1);
        }
        // The zone is left out, as it may name an interface of another machine.
        if (host.contains(":") && !InetAddresses.isInetAddress(host.replaceFirst("%.*", ""))) {
            throw new BadInputException("'" + host + "' is not a host; write an IPv6 address and port as [::1]:7100");
        }
        if (!host.isEmpty() && !HOST.matcher(host).matches()) {
            throw new BadInputException("'" + host + "' is neither a host name nor an IP address");
        }
        if (host.isEmpty() || port < 0 || port > 65_535) {
            throw new BadInputException("'" + host + ":" + port + "' is not a host and a port from 0 to 65535");
        }
    }

    /** Reads {@code host:port}, or a bare port on loopback. */
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        try {
            int port = Integer.parseInt(text.substring(colon + 1).strip());
            return new Address(colon < 0 ? LOOPBACK : text.substring(0, colon).strip(), port);
        } catch (NumberFormatException e) {
            throw new BadInputException("'" + text + "' is not an address; write host:port", e);
        }
    }

    public static Address loopback(int port) {
        return new Address(LOOPBACK, port);
    }

    /** Looks the host up, which may block unless it is a literal address. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /** Every address of the host, in the order in which to try them; none if it is unknown. It may block too. */
    public List<InetSocketAddress> resolveAll() {
        try {
            return Stream.of(InetAddress.getAllByName(host))
                    .map(each -> new InetSocketAddress(each, port))
                    .toList();
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    /**
     * Where to listen, so as to be found under this address. Debian gives a machine's own name the address 127.0.1.1 on that
     * machine alone, so there the name stands for all its addresses.
     */
    public InetSocketAddress resolveToListen() {
        InetSocketAddress local = resolve();
        if (local.isUnresolved() || !local.getAddress().isLoopbackAddress() || InetAddresses.isInetAddress(host)) {
            return local;
        }
        if (local.getAddress().getHostAddress().equals(OWN_NAME_ON_DEBIAN)) {
            return new InetSocketAddress(port);
        }
        if (!host.startsWith("localhost")) {
            LoggerFactory.getLogger(Address.class)
                    .warn(
                            "No other machine can reach {}, since here that name has the loopback address {}",
                            this,
                            local.getAddress().getHostAddress());
        }
        return local;
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
