package tv.tiercast.runtime.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;

/** Runs {@link #main} in a network namespace of its own, where an address is tentative while its link is down. */
@SuppressWarnings("AddressSelection") // literal addresses
class TentativeAddressTest {
    private static final String SET_UP =
            "ip link set lo up && ip link add near type veth peer name far && ip link set near up"
                    + " && ip addr add fd00::2/64 dev near";

    private static volatile DatagramPort port;

    @Test
    void anAddressThatWasTentativeAtFirstGetsItsReplySocket() throws Exception {
        assumeTrue(
                Transport.EPOLL && shell("unshare -rn sh -c '" + SET_UP + "'").waitFor() == 0,
                "needs iproute2, IPv6 and user namespaces");
        Process child = shell("unshare -rn sh -c '%s && exec \"$@\"' - '%s/bin/java' -cp '%s' %s"
                .formatted(
                        SET_UP,
                        System.getProperty("java.home"),
                        System.getProperty("java.class.path"),
                        getClass().getName()));
        assertThat(new String(child.getInputStream().readAllBytes(), UTF_8)).contains("answered from fd00::2");
    }

    public static void main(String[] none) throws Exception {
        try (RealPlatform platform = RealPlatform.withoutLinks();
                DatagramSocket client = new DatagramSocket(new InetSocketAddress("::1", 0))) {
            port = platform.network()
                    .bind(
                            new Address("::", 0),
                            platform.newLoop("echo"),
                            (from, data, length) -> port.replyPort().send(from, data, length));
            client.setSoTimeout(100);
            isAnsweredFrom("::1", client);
            shell("ip link set far up").waitFor();
            System.out.println(isAnsweredFrom("fd00::2", client) ? "answered from fd00::2" : "never answered");
        }
    }

    private static boolean isAnsweredFrom(String host, DatagramSocket client) throws InterruptedException {
        for (int tries = 0; tries < 300; tries++) {
            Thread.sleep(100);
            try {
                InetAddress address = InetAddress.getByName(host);
                client.send(new DatagramPacket(
                        new byte[1], 1, address, port.address().port()));
                DatagramPacket reply = new DatagramPacket(new byte[1], 1);
                client.receive(reply);
                if (reply.getAddress().equals(address)) {
                    return true;
                }
            } catch (IOException e) {
                System.out.println(e);
            }
        }
        return false;
    }

    private static Process shell(String command) throws IOException {
        return new ProcessBuilder("sh", "-c", command).redirectErrorStream(true).start();
    }
}
