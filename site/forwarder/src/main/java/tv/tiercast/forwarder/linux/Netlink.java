package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Writes requests to the kernel and reads its answers, which it gives before a send returns. One thread uses it. */
final class Netlink implements AutoCloseable {
    static final int ROUTE = 0;
    static final int NETFILTER = 12;
    static final int AF_BRIDGE = 7;
    static final int DUMP = 0x300;
    static final int CREATE_OR_REPLACE = 0x500;
    static final int EINTR = 4;

    /** The kernel's end of the conversation. */
    interface Peer {
        /** Sends a buffer from its start to its position. */
        void send(ByteBuffer requests);

        /** Returns false if no more is waiting. */
        boolean receive(ByteBuffer answers);

        void close();
    }

    private static final int AF_NETLINK = 16;
    private static final int SOCK_RAW = 3;
    private static final int REQUEST = 1;
    private static final int ERROR = 2;
    private static final int DONE = 3;
    private static final int DUMP_INTERRUPTED = 0x10;
    private static final int DUMP_TRIES = 10;
    private static final int NESTED = 0x8000;
    private static final int HEADER_BYTES = 16;
    /** Few enough that the socket has room for an error about each. */
    private static final int BYTES_PER_SEND = 8 << 10;

    private static final ByteBuffer KERNEL = KernelSocket.struct(12).putShort((short) AF_NETLINK);

    private final Peer kernel;
    private final ByteBuffer out = ByteBuffer.allocateDirect(2 * BYTES_PER_SEND).order(ByteOrder.nativeOrder());
    private final ByteBuffer in = ByteBuffer.allocateDirect(64 << 10).order(ByteOrder.nativeOrder());
    private int requestAt = -1;

    Netlink(int protocol) {
        this(new Socket(new KernelSocket(AF_NETLINK, SOCK_RAW, protocol)));
    }

    Netlink(Peer kernel) {
        this.kernel = kernel;
    }

    /** Begins a request. Returns the buffer for its fixed part, after which come its attributes. */
    ByteBuffer request(int type, int flags) {
        endRequest();
        requestAt = out.position();
        return out.putInt(0)
                .putShort((short) type)
                .putShort((short) (REQUEST | flags))
                .putLong(0);
    }

    /** Begins an attribute. Write its value to the buffer that {@link #request} returned, then give the result to {@link #end}. */
    int begin(int type) {
        int at = out.position();
        out.putShort((short) 0).putShort((short) type);
        return at;
    }

    int beginNest(int type) {
        return begin(type | NESTED);
    }

    void end(int attributeAt) {
        out.putShort(attributeAt, (short) (out.position() - attributeAt));
        while (out.position() % 4 != 0) {
            out.put((byte) 0);
        }
    }

    void put(int type, byte... value) {
        int at = begin(type);
        out.put(value);
        end(at);
    }

    void put(int type, String value) {
        put(type, (value + "\0").getBytes(UTF_8));
    }

    boolean isFull() {
        return out.position() >= BYTES_PER_SEND;
    }

    /** Sends requests that have no answers. Returns the last errno, or 0. */
    int send() {
        return send(answer -> {});
    }

    /**
     * Sends the requests, and hands over each answer without its header. A dump that a change has interrupted may skip
     * or repeat things, so it is asked for again. Returns the last errno, or 0; the answers are whole only with 0.
     */
    int send(Consumer<ByteBuffer> answers) {
        endRequest();
        int length = out.position();
        List<ByteBuffer> received = new ArrayList<>();
        int errno = length == 0 ? 0 : EINTR;
        try {
            for (int tries = 0; errno == EINTR && tries < DUMP_TRIES; tries++) {
                received.clear();
                kernel.send(out.clear().position(length));
                errno = receiveInto(received);
            }
        } finally {
            out.clear();
        }
        received.forEach(answers);
        return errno;
    }

    @Override
    public void close() {
        kernel.close();
    }

    private int receiveInto(List<ByteBuffer> answers) {
        int errno = 0;
        boolean interrupted = false;
        while (kernel.receive(in)) {
            for (int at = 0; at < in.limit(); at += NetlinkAttributes.align(in.getInt(at))) {
                int type = in.getShort(at + 4);
                int bytes = in.getInt(at) - HEADER_BYTES;
                interrupted |= (in.getShort(at + 6) & DUMP_INTERRUPTED) != 0;
                if (type != ERROR && type != DONE) {
                    answers.add(KernelSocket.struct(bytes).put(0, in, at + HEADER_BYTES, bytes));
                } else if (bytes >= Integer.BYTES && in.getInt(at + HEADER_BYTES) < 0) {
                    errno = -in.getInt(at + HEADER_BYTES);
                }
            }
        }
        return errno == 0 && interrupted ? EINTR : errno;
    }

    private void endRequest() {
        if (requestAt >= 0) {
            out.putInt(requestAt, out.position() - requestAt);
            requestAt = -1;
        }
    }

    private record Socket(KernelSocket socket) implements Peer {
        @Override
        public void send(ByteBuffer requests) {
            socket.send(requests, KERNEL);
        }

        @Override
        public boolean receive(ByteBuffer answers) {
            return socket.receive(answers, false);
        }

        @Override
        public void close() {
            socket.close();
        }
    }
}
