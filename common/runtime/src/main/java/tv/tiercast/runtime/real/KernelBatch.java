package tv.tiercast.runtime.real;

import static tv.tiercast.runtime.Network.MAX_DATAGRAM_BYTES;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import io.netty.channel.unix.Socket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tv.tiercast.runtime.DatagramBatch;

/** Reads and answers datagrams with {@code recvmmsg} and {@code sendmmsg} on 64-bit Linux. Netty's reader makes seven objects for each; this makes none. */
final class KernelBatch implements DatagramBatch {
    static final int MSG_DONTWAIT = 0x40;
    static final int AF_INET = 2;
    private static final long IPV4_MAPPED = 0xFFFF;

    // struct mmsghdr. The memory starts with an array of them for reading, and one for answering.
    static final int HEADER_BYTES = 64;
    static final int NAME_LENGTH_AT = 8;
    static final int VECTOR_POINTER_AT = 16;
    static final int VECTOR_LENGTH_AT = 24;
    private static final int CONTROL_POINTER_AT = 32;
    private static final int CONTROL_LENGTH_AT = 40;
    private static final int RECEIVED_AT = 56;

    // A cmsghdr with a timeval. A dated batch answers nothing, so these lie where its answers' headers would.
    private static final int STAMP_BYTES = 32;
    private static final int STAMP_SECONDS_AT = 16;
    private static final int STAMP_MICROS_AT = 24;

    // Then each has a slot: its sockaddr_in or sockaddr_in6, an iovec for each way and its bytes. A report fills two
    // cache lines.
    static final int PORT_AT = 2;
    static final int IPV4_AT = 4;
    static final int IPV6_AT = 8;
    static final int SCOPE_AT = 24;
    static final int NAME_BYTES = 28;
    static final int VECTOR_AT = 32;
    private static final int REPLY_VECTOR_AT = 48;
    static final int DATA_AT = 64;
    private static final int SLOT_BYTES = DATA_AT + MAX_DATAGRAM_BYTES;

    static final class BatchCalls {
        static {
            NativeCalls.bind(BatchCalls.class);
        }

        static native int recvmmsg(int fd, long headers, int count, int flags, long timeout);

        static native int sendmmsg(int fd, long headers, int count, int flags);
    }

    private final ByteBuffer memory = ByteBuffer.allocateDirect(slot(MAX_SIZE + 1))
            .alignedSlice(HEADER_BYTES)
            .order(ByteOrder.nativeOrder());
    private final ByteBuffer bigEndian = memory.duplicate();
    private final byte[][] data = new byte[MAX_SIZE][MAX_DATAGRAM_BYTES];
    private final long address;
    private int size;
    private int replies;
    private boolean dated;

    KernelBatch() {
        BatchCalls.recvmmsg(-1, 0, 0, 0, 0); // binds it now, and not at the first datagram
        address = addressOf(memory);
        for (int i = 0; i < MAX_SIZE; i++) {
            memory.putLong(i * HEADER_BYTES, address + slot(i))
                    .putInt(i * HEADER_BYTES + NAME_LENGTH_AT, NAME_BYTES)
                    .putLong(i * HEADER_BYTES + VECTOR_POINTER_AT, address + slot(i) + VECTOR_AT)
                    .putLong(i * HEADER_BYTES + VECTOR_LENGTH_AT, 1)
                    .putLong(slot(i) + VECTOR_AT, address + slot(i) + DATA_AT)
                    .putLong(slot(i) + VECTOR_AT + Long.BYTES, MAX_DATAGRAM_BYTES)
                    .putLong(slot(i) + REPLY_VECTOR_AT, address + slot(i) + DATA_AT);
        }
    }

    /** For sockets that have {@code SO_TIMESTAMP}. It can send no {@link #reply}. */
    static KernelBatch dated() {
        KernelBatch batch = new KernelBatch();
        batch.dated = true;
        batch.size = MAX_SIZE;
        for (int i = 0; i < MAX_SIZE; i++) {
            batch.memory.putLong(i * HEADER_BYTES + CONTROL_POINTER_AT, batch.address + stamp(i));
        }
        return batch;
    }

    /** Whether this system has the calls, which are then bound. */
    static boolean isAvailable() {
        try {
            return Platform.is64Bit() && BatchCalls.sendmmsg(-1, 0, 0, 0) < 0;
        } catch (LinkageError e) {
            return false;
        }
    }

    static long addressOf(ByteBuffer direct) {
        return Pointer.nativeValue(Native.getDirectBufferPointer(direct));
    }

    /** Takes what waits in the socket, up to a full batch. Unless it is dated, use it for one socket only. */
    KernelBatch read(Socket socket) {
        for (int i = 0; dated && i < size; i++) {
            memory.putInt(i * HEADER_BYTES + NAME_LENGTH_AT, NAME_BYTES)
                    .putLong(i * HEADER_BYTES + CONTROL_LENGTH_AT, STAMP_BYTES);
        }
        size = socket.isOpen()
                ? Math.max(0, BatchCalls.recvmmsg(socket.intValue(), address, MAX_SIZE, MSG_DONTWAIT, 0))
                : 0;
        for (int i = 0; i < size; i++) {
            memory.get(slot(i) + DATA_AT, data[i], 0, length(i));
        }
        return this;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public byte[] data(int index) {
        return data[index];
    }

    @Override
    public int length(int index) {
        return memory.getInt(index * HEADER_BYTES + RECEIVED_AT);
    }

    /** In a dated batch: when it reached this machine, by the time of day, if the kernel has said. */
    long arrivedUs(int index, long otherwiseUs) {
        return memory.getLong(index * HEADER_BYTES + CONTROL_LENGTH_AT) < STAMP_BYTES
                ? otherwiseUs
                : memory.getLong(stamp(index) + STAMP_SECONDS_AT) * 1_000_000
                        + memory.getLong(stamp(index) + STAMP_MICROS_AT);
    }

    @Override
    public long fingerprint(int index) {
        int name = slot(index);
        int port = bigEndian.getChar(name + PORT_AT);
        if (memory.getShort(name) == AF_INET) {
            return DatagramBatch.fingerprint(bigEndian.getInt(name + IPV4_AT), port);
        }
        long network = bigEndian.getLong(name + IPV6_AT);
        long host = bigEndian.getLong(name + IPV6_AT + Long.BYTES);
        return network == 0 && host >>> Integer.SIZE == IPV4_MAPPED
                ? DatagramBatch.fingerprint((int) host, port)
                : DatagramBatch.fingerprint(network, host, port);
    }

    @Override
    public InetSocketAddress sender(int index) {
        int name = slot(index);
        boolean ipv4 = memory.getShort(name) == AF_INET;
        byte[] ip = new byte[ipv4 ? Integer.BYTES : 2 * Long.BYTES];
        memory.get(name + (ipv4 ? IPV4_AT : IPV6_AT), ip);
        int scope = ipv4 ? 0 : memory.getInt(name + SCOPE_AT);
        try {
            return new InetSocketAddress(
                    scope == 0 ? InetAddress.getByAddress(ip) : Inet6Address.getByAddress(null, ip, scope),
                    bigEndian.getChar(name + PORT_AT));
        } catch (UnknownHostException wrongLength) {
            throw new IllegalStateException(wrongLength);
        }
    }

    @Override
    public void reply(int index, byte[] answer, int length) {
        int header = (MAX_SIZE + replies++) * HEADER_BYTES;
        memory.put(slot(index) + DATA_AT, answer, 0, length)
                .putLong(slot(index) + REPLY_VECTOR_AT + Long.BYTES, length)
                .putLong(header, address + slot(index))
                .putInt(header + NAME_LENGTH_AT, memory.getInt(index * HEADER_BYTES + NAME_LENGTH_AT))
                .putLong(header + VECTOR_POINTER_AT, address + slot(index) + REPLY_VECTOR_AT)
                .putLong(header + VECTOR_LENGTH_AT, 1);
    }

    /** The kernel stops at one that it cannot send, which is then lost. */
    void sendReplies(Socket socket) {
        for (int sent = 0; sent < replies && socket.isOpen(); ) {
            long first = address + (long) (MAX_SIZE + sent) * HEADER_BYTES;
            sent += Math.max(1, BatchCalls.sendmmsg(socket.intValue(), first, replies - sent, MSG_DONTWAIT));
        }
        replies = 0;
    }

    private static int stamp(int index) {
        return (MAX_SIZE + index) * HEADER_BYTES;
    }

    private static int slot(int index) {
        return 2 * MAX_SIZE * HEADER_BYTES + index * SLOT_BYTES;
    }
}
