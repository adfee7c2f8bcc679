package tv.tiercast.protocol.datagram;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Network;

/**
 * The frame around every datagram: kind (1 byte), site (4), viewer (8), a protobuf body, and a tag (8).
 *
 * <p>To read one, check {@link #is}, find the key from {@link #site} and {@link #viewer}, check {@link #verify}, and
 * only then trust the body. Writers fill a buffer of {@link #MAX_BYTES} and return the length.
 */
public final class Datagrams {
    public static final byte FROM_VIEWER = 0x11;
    public static final byte TO_VIEWER = 0x12;
    public static final int MAX_BYTES = Network.MAX_DATAGRAM_BYTES;
    public static final int HEADER_BYTES = 13;
    public static final int TAG_BYTES = 8;

    /** The most datagrams that answer a Probe. They are no more bytes than TCP's first window, which any line must hold. */
    public static final int LONGEST_TRAIN = 28;

    private static final int SITE_AT = 1;
    public static final int VIEWER_AT = 5;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle TAG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Datagrams() {}

    /** Whether there is room for a header and a tag. */
    public static boolean framed(int length) {
        return length >= HEADER_BYTES + TAG_BYTES && length <= MAX_BYTES;
    }

    /** Whether this is a whole frame of that kind. The other readers may be called only if it is framed. */
    public static boolean is(byte kind, byte[] data, int length) {
        return framed(length) && data[0] == kind;
    }

    public static int site(byte[] data) {
        return (int) INT.get(data, SITE_AT);
    }

    public static long viewer(byte[] data) {
        return (long) LONG.get(data, VIEWER_AT);
    }

    public static boolean verify(DatagramKey key, byte[] data, int length) {
        return verify(key.k0(), key.k1(), data, length);
    }

    /** For callers that keep millions of keys and no object for each. */
    public static boolean verify(long k0, long k1, byte[] data, int length) {
        int tagAt = length - TAG_BYTES;
        return SipHash.of(k0, k1, data, tagAt) == (long) TAG.get(data, tagAt);
    }

    /** The body, or null if it is malformed. It does not check the tag. */
    public static @Nullable FromViewer readFromViewer(byte[] data, int length) {
        return read(FromViewer.parser(), data, length);
    }

    /** The body, or null if it is malformed. It does not check the tag. */
    public static @Nullable ToViewer readToViewer(byte[] data, int length) {
        return read(ToViewer.parser(), data, length);
    }

    public static int write(byte[] into, int site, long viewer, FromViewer body, DatagramKey key) {
        return seal(into, frame(into, FROM_VIEWER, site, viewer, body), key.k0(), key.k1());
    }

    public static int write(byte[] into, int site, long viewer, ToViewer body, DatagramKey key) {
        return write(into, site, viewer, body, key.k0(), key.k1());
    }

    public static int write(byte[] into, int site, long viewer, ToViewer body, long k0, long k1) {
        return seal(into, frame(into, TO_VIEWER, site, viewer, body), k0, k1);
    }

    /** The one datagram that carries no proof: its tag is zero. */
    public static int writeIdentify(byte[] into, int site, long viewer, Identify.Cause cause) {
        ToViewer body = ToViewer.newBuilder()
                .setIdentify(Identify.newBuilder().setCause(cause))
                .build();
        int tagAt = frame(into, TO_VIEWER, site, viewer, body);
        TAG.set(into, tagAt, 0L);
        return tagAt + TAG_BYTES;
    }

    /** For callers that encode a body themselves: it starts at {@link #HEADER_BYTES}, and {@link #seal} follows. */
    public static void writeHeader(byte[] into, byte kind, int site, long viewer) {
        into[0] = kind;
        INT.set(into, SITE_AT, site);
        LONG.set(into, VIEWER_AT, viewer);
    }

    /** Puts the tag at {@code bodyEnd} and returns the datagram's length. */
    public static int seal(byte[] into, int bodyEnd, long k0, long k1) {
        TAG.set(into, bodyEnd, SipHash.of(k0, k1, into, bodyEnd));
        return bodyEnd + TAG_BYTES;
    }

    private static int frame(byte[] into, byte kind, int site, long viewer, MessageLite body) {
        writeHeader(into, kind, site, viewer);
        int size = body.getSerializedSize();
        if (!framed(HEADER_BYTES + size + TAG_BYTES)) {
            throw new IllegalArgumentException("a body of " + size + " bytes does not fit in a datagram");
        }
        try {
            body.writeTo(CodedOutputStream.newInstance(into, HEADER_BYTES, size));
        } catch (IOException e) {
            throw new IllegalStateException("a message outgrew its own size", e);
        }
        return HEADER_BYTES + size;
    }

    private static <T> @Nullable T read(Parser<T> parser, byte[] data, int length) {
        try {
            return parser.parseFrom(data, HEADER_BYTES, length - HEADER_BYTES - TAG_BYTES);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }
}
