package tv.tiercast.protocol.datagram;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A ticket's secret, as the two little-endian halves that SipHash takes. */
public record DatagramKey(long k0, long k1) {
    public static final int BYTES = 16;

    public static DatagramKey of(ByteString secret) {
        ByteBuffer bytes = secret.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return new DatagramKey(bytes.getLong(), bytes.getLong());
    }

    @Override
    public String toString() {
        return "DatagramKey[hidden]";
    }

    /** Takes the same time wherever the keys differ. */
    public boolean matches(DatagramKey other) {
        return ((k0 ^ other.k0) | (k1 ^ other.k1)) == 0;
    }
}
