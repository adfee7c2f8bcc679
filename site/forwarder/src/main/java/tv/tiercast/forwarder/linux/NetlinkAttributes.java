package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** The attributes in a part of a netlink answer. One that is absent reads as empty, or as 0. */
record NetlinkAttributes(ByteBuffer bytes) {
    private static final int TYPE_BITS = 0x3FFF;
    static final NetlinkAttributes NONE = new NetlinkAttributes(ByteBuffer.allocate(0));

    static int align(int length) {
        return (length + 3) & ~3;
    }

    /** What follows a fixed structure of this size. */
    NetlinkAttributes after(int size) {
        return slice(size, bytes.limit() - size);
    }

    List<NetlinkAttributes> all(int type) {
        List<NetlinkAttributes> found = new ArrayList<>();
        for (int at = 0, length; at + 4 <= bytes.limit(); at += align(Math.max(4, length))) {
            length = Short.toUnsignedInt(bytes.getShort(at));
            if ((bytes.getShort(at + 2) & TYPE_BITS) == type) {
                found.add(slice(at + 4, length - 4));
            }
        }
        return found;
    }

    NetlinkAttributes get(int type) {
        List<NetlinkAttributes> found = all(type);
        return found.isEmpty() ? NONE : found.get(0);
    }

    /** Of one byte or four, in the machine's order. */
    int number() {
        return bytes.limit() >= 4 ? bytes.getInt(0) : bytes.limit() == 0 ? 0 : Byte.toUnsignedInt(bytes.get(0));
    }

    /** A number in network order, such as an IPv4 address. */
    long bigEndian(int at, int size) {
        long value = 0;
        for (int i = at; i < Math.min(at + size, bytes.limit()); i++) {
            value = value << 8 | Byte.toUnsignedInt(bytes.get(i));
        }
        return value;
    }

    /** Up to the first NUL. */
    String text() {
        int length = 0;
        while (length < bytes.limit() && bytes.get(length) != 0) {
            length++;
        }
        return UTF_8.decode(bytes.slice(0, length)).toString();
    }

    private NetlinkAttributes slice(int at, int size) {
        return new NetlinkAttributes(bytes.slice(at, size).order(ByteOrder.nativeOrder()));
    }
}
