package tv.tiercast.runtime;

import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** A host and port, written {@code host:port}, or {@code [::1]:port} for an IPv6 address. The host has no brackets. */
public record Address(String host, int port) {
    public static final String LOOPBACK = "127.0.0.1";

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

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
