package tv.tiercast.api.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;

/** Connects to whichever of a name's addresses answers. The JDK's HTTP client tries only the first. */
final class AnyAddressSocket extends Socket {
    AnyAddressSocket() {
        super(Proxy.NO_PROXY);
    }

    @Override
    public void connect(SocketAddress endpoint, int timeoutMs) throws IOException {
        InetSocketAddress named = (InetSocketAddress) endpoint;
        InetAddress[] addresses = InetAddress.getAllByName(named.getHostString());
        int chosen = 0;
        // A socket is spent once it has failed to connect, so others try the addresses first.
        while (chosen < addresses.length - 1 && !answers(addresses[chosen], named.getPort(), timeoutMs)) {
            chosen++;
        }
        super.connect(new InetSocketAddress(addresses[chosen], named.getPort()), timeoutMs);
    }

    private static boolean answers(InetAddress address, int port, int timeoutMs) {
        try (Socket probe = new Socket(Proxy.NO_PROXY)) {
            probe.connect(new InetSocketAddress(address, port), timeoutMs);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
