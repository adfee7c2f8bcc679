package tv.tiercast.lab.video;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import tv.tiercast.protocol.GroupAddress;

/** A set-top box: one socket that joins one fixed address, and a file for all that comes. It has no Tiercast code. */
final class PlainBox {
    private PlainBox() {}

    /** Runs until it fails. */
    static void record(GroupAddress address, String line, Path recording) {
        InetAddress group = InetAddresses.fromInteger(address.group());
        try (DatagramChannel socket = DatagramChannel.open(StandardProtocolFamily.INET);
                OutputStream out = Files.newOutputStream(recording)) {
            socket.bind(new InetSocketAddress(group, (int) (address.packed() & 0xFFFF)));
            socket.join(group, NetworkInterface.getByName(line));
            for (byte[] data = new byte[1 << 16]; ; ) {
                ByteBuffer datagram = ByteBuffer.wrap(data);
                socket.receive(datagram);
                out.write(data, 0, datagram.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
