package tv.tiercast.forwarder.linux;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.NativeCalls;

/** A socket of a family that Java lacks. A call that fails throws {@link LastErrorException}. */
@SuppressWarnings("ByteBufferBackingArray") // those buffers come from struct()
public final class KernelSocket implements AutoCloseable {
    public static final int SOL_SOCKET = 1;

    private static final int SOCK_CLOEXEC = 0x80000;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final int EPERM = 1;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final int ENETDOWN = 100;

    private static final class LibC {
        static {
            NativeCalls.bind(LibC.class);
        }

        static native int socket(int family, int type, int protocol) throws LastErrorException;

        static native int bind(int fd, byte[] address, int length) throws LastErrorException;

        static native int setsockopt(int fd, int level, int name, byte[] value, int length) throws LastErrorException;

        static native int getsockopt(int fd, int level, int name, byte[] value, int[] length) throws LastErrorException;

        static native Pointer mmap(Pointer at, NativeLong size, int access, int flags, int fd, NativeLong offset)
                throws LastErrorException;

        static native int munmap(Pointer at, NativeLong size);

        static native int ioctl(int fd, NativeLong request, byte[] result) throws LastErrorException;

        static native NativeLong sendto(int fd, ByteBuffer data, NativeLong size, int flags, byte[] to, int length)
                throws LastErrorException;

        static native int getsockname(int fd, byte[] address, int[] length) throws LastErrorException;

        static native String strerror(int errno);

        static native int connect(int fd, byte[] address, int length) throws LastErrorException;

        // Plain longs, which need a 64-bit machine, spare JNA a conversion that costs more than the call.
        static native long send(int fd, long data, long size, int flags);

        static native NativeLong recvfrom(
                int fd, ByteBuffer into, NativeLong size, int flags, byte @Nullable [] from, int @Nullable [] length);

        static native int close(int fd);
    }

    private final int fd;
    private @Nullable ByteBuffer mapped;

    public KernelSocket(int family, int type, int protocol) {
        try {
            fd = LibC.socket(family, type | SOCK_CLOEXEC, protocol);
        } catch (LastErrorException e) {
            throw new OperationFailedException(
                    "cannot open a kernel socket: " + e.getMessage()
                            + (e.getErrorCode() == EPERM ? "; this node needs CAP_NET_RAW and CAP_NET_ADMIN" : ""),
                    e);
        }
    }

    /** A C structure, in the machine's byte order. */
    public static ByteBuffer struct(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
    }

    public void bind(ByteBuffer address) {
        LibC.bind(fd, address.array(), address.capacity());
    }

    public void connect(ByteBuffer address) {
        LibC.connect(fd, address.array(), address.capacity());
    }

    public void getOwnAddress(ByteBuffer address) {
        LibC.getsockname(fd, address.array(), new int[] {address.capacity()});
    }

    public static String describe(int errno) {
        return LibC.strerror(errno);
    }

    public void setOption(int level, int name, ByteBuffer value) {
        LibC.setsockopt(fd, level, name, value.array(), value.capacity());
    }

    public void getOption(int level, int name, ByteBuffer result) {
        LibC.getsockopt(fd, level, name, result.array(), new int[] {result.capacity()});
    }

    /** The memory that the socket shares with the kernel, in the machine's byte order. It is gone once that is closed. */
    ByteBuffer map(int bytes) {
        mapped = LibC.mmap(Pointer.NULL, new NativeLong(bytes), PROT_READ_WRITE, MAP_SHARED, fd, new NativeLong(0))
                .getByteBuffer(0, bytes)
                .order(ByteOrder.nativeOrder());
        return mapped;
    }

    public void control(long request, ByteBuffer result) {
        LibC.ioctl(fd, new NativeLong(request), result.array());
    }

    /** Sends a direct buffer from its start to its position. */
    void send(ByteBuffer data, ByteBuffer to) {
        NativeLong size = new NativeLong(data.position());
        LibC.sendto(fd, data.flip(), size, MSG_DONTWAIT, to.array(), to.capacity());
    }

    /** Sends native memory on a connected socket, without waiting. Returns the errno, or 0. */
    public int trySend(long memory, int bytes) {
        return LibC.send(fd, memory, bytes, MSG_DONTWAIT) < 0 ? Native.getLastError() : 0;
    }

    /** Fills a direct buffer with one message. Returns false if there is none. */
    boolean receive(ByteBuffer into, boolean waits) {
        return receive(into, waits, null);
    }

    boolean receive(ByteBuffer into, boolean waits, byte @Nullable [] sender) {
        into.clear();
        int[] senderBytes = sender == null ? null : new int[] {sender.length};
        int size = LibC.recvfrom(
                        fd, into, new NativeLong(into.capacity()), waits ? 0 : MSG_DONTWAIT, sender, senderBytes)
                .intValue();
        int error = size < 0 ? Native.getLastError() : 0;
        if (size < 0 && error != EAGAIN && error != EINTR && error != ENETDOWN) {
            throw new LastErrorException(error);
        }
        into.limit(Math.max(0, size));
        return size > 0;
    }

    @Override
    public void close() {
        if (mapped != null) {
            LibC.munmap(Native.getDirectBufferPointer(mapped), new NativeLong(mapped.capacity()));
        }
        LibC.close(fd);
    }
}
