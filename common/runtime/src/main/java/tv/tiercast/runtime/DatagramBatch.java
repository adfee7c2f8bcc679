package tv.tiercast.runtime;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** Datagrams that were read together. It is used again for the next ones, and only {@link #sender} allocates. */
public interface DatagramBatch {
    int MAX_SIZE = 64;

    int size();

    byte[] data(int index);

    int length(int index);

    /** The {@link #fingerprint(InetSocketAddress)} of its sender. */
    long fingerprint(int index);

    InetSocketAddress sender(int index);

    /** Copies an answer to its sender, which goes when the handler returns. Give at most one for each datagram. */
    void reply(int index, byte[] data, int length);

    /** A number that tells addresses apart. */
    static long fingerprint(InetSocketAddress address) {
        ByteBuffer ip = ByteBuffer.wrap(address.getAddress().getAddress());
        return ip.capacity() == Integer.BYTES
                ? fingerprint(ip.getInt(), address.getPort())
                : fingerprint(ip.getLong(), ip.getLong(), address.getPort());
    }

    static long fingerprint(int ipv4, int port) {
        return (long) ipv4 << Short.SIZE | port;
    }

    static long fingerprint(long ipv6Network, long ipv6Host, int port) {
        long odd = 0x9E3779B97F4A7C15L;
        return Long.rotateLeft((Long.rotateLeft(ipv6Network * odd, Integer.SIZE) + ipv6Host) * odd, Integer.SIZE)
                + port;
    }
}
