package tv.tiercast.protocol.datagram;

import java.nio.ByteBuffer;
import tv.tiercast.protocol.site.ProbeKey;

/**
 * The datagrams by which an agent learns that a controller is in reach while their link waits for a lost segment. A probe
 * and its echo have the frame of {@link Datagrams}, with the key's id for a viewer and the agent's time for a body.
 */
public final class Probes {
    public static final byte PROBE = 0x21;
    public static final byte ECHO = 0x22;
    public static final int BYTES = Datagrams.HEADER_BYTES + Long.BYTES + Datagrams.TAG_BYTES;

    private Probes() {}

    /** Whether it is a whole datagram of that kind, sealed with this key. */
    public static boolean verify(byte kind, ProbeKey key, byte[] data, int length) {
        return length == BYTES && data[0] == kind && Datagrams.verify(key.getKey0(), key.getKey1(), data, length);
    }

    public static long keyId(byte[] data) {
        return Datagrams.viewer(data);
    }

    public static long agentMs(byte[] data) {
        return ByteBuffer.wrap(data).getLong(Datagrams.HEADER_BYTES);
    }

    public static byte[] write(byte kind, ProbeKey key, long agentMs) {
        byte[] data = new byte[BYTES];
        Datagrams.writeHeader(data, kind, 0, key.getId());
        ByteBuffer.wrap(data).putLong(Datagrams.HEADER_BYTES, agentMs);
        Datagrams.seal(data, BYTES - Datagrams.TAG_BYTES, key.getKey0(), key.getKey1());
        return data;
    }
}
