package tv.tiercast.agent.viewer;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.BurstSender.Datagram;
import tv.tiercast.runtime.DatagramBatch;
import tv.tiercast.runtime.DatagramPort;

/**
 * The way to a viewer that speaks in datagrams. It keeps the key and an IPv4 address as numbers: in Java's own form they
 * are six more objects, which a telling would have to fetch and the collector to visit.
 */
final class DatagramEndpoint implements ViewerEndpoint {
    private final DatagramPort replyPort;
    private final byte[] scratch;
    private final @Nullable InetAddress ipv6;
    private final int ipv4;
    private final int port;
    private final long fingerprint;
    private final int site;
    private final long viewer;
    private final long k0;
    private final long k1;

    /** The scratch buffer is the lane's. */
    DatagramEndpoint(
            DatagramPort replyPort, byte[] scratch, InetSocketAddress address, int site, long viewer, DatagramKey key) {
        InetAddress ip = address.getAddress();
        this.replyPort = replyPort;
        this.scratch = scratch;
        this.ipv6 = ip instanceof Inet4Address ? null : ip;
        this.ipv4 = ip instanceof Inet4Address ? Ints.fromByteArray(ip.getAddress()) : 0;
        this.port = address.getPort();
        this.fingerprint = DatagramBatch.fingerprint(address) ^ fingerprintOf(replyPort);
        this.site = site;
        this.viewer = viewer;
        this.k0 = key.k0();
        this.k1 = key.k1();
    }

    /** What the address that a viewer writes to adds to the fingerprint of its own. */
    static long fingerprintOf(DatagramPort recipient) {
        return (long) recipient.address().host().hashCode() << Integer.SIZE;
    }

    @Override
    public void send(ToViewer message) {
        replyPort.send(datagramAddress(), scratch, write(message));
    }

    @Override
    public boolean isCongested() {
        return replyPort.isCongested();
    }

    @Override
    public boolean seals() {
        return true;
    }

    @Override
    public Datagram seal(ToViewer message) {
        byte[] bytes = new byte[Datagrams.HEADER_BYTES + message.getSerializedSize() + Datagrams.TAG_BYTES];
        Datagrams.write(bytes, site, viewer, message, k0, k1);
        return new Datagram(replyPort, datagramAddress(), bytes);
    }

    @Override
    public ViewerEndpoint under(Credential ticket) {
        return new DatagramEndpoint(replyPort, scratch, datagramAddress(), site, viewer, ticket.key());
    }

    @Override
    public InetSocketAddress datagramAddress() {
        return new InetSocketAddress(ipv6 != null ? ipv6 : InetAddresses.fromInteger(ipv4), port);
    }

    @Override
    public long fingerprint() {
        return fingerprint;
    }

    private int write(ToViewer message) {
        return Datagrams.write(scratch, site, viewer, message, k0, k1);
    }
}
