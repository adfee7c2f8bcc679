package tv.tiercast.relay.linux;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import tv.tiercast.forwarder.linux.PacketRing;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.relay.start.KeyFrameServer;
import tv.tiercast.runtime.OperationFailedException;

/** An ordinary host's interface. Sockets that read nothing hold its memberships, and all the groups are read through one ring. */
public final class JoinedInterface implements KeyFrameServer.Groups {
    private final NetworkInterface via;
    private final PacketRing ring;

    public JoinedInterface(String name) {
        try {
            via = NetworkInterface.getByName(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (via == null) {
            throw new OperationFailedException("there is no interface " + name + " that has an address");
        }
        ring = new PacketRing(via.getIndex());
    }

    public void showTo(Uplink.Tap tap) {
        ring.showTo(tap);
    }

    @Override
    public Runnable join(GroupAddress group) {
        try {
            DatagramChannel socket = DatagramChannel.open(StandardProtocolFamily.INET);
            try {
                InetAddress address = InetAddresses.fromInteger(group.group());
                if (group.source() == 0) {
                    socket.join(address, via);
                } else {
                    socket.join(address, via, InetAddresses.fromInteger(group.source()));
                }
            } catch (IOException | IllegalArgumentException e) {
                socket.close();
                throw e;
            }
            return () -> leave(socket);
        } catch (IOException | IllegalArgumentException e) {
            throw new OperationFailedException("it cannot join on " + via.getName() + ": " + e.getMessage(), e);
        }
    }

    private static void leave(DatagramChannel socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
