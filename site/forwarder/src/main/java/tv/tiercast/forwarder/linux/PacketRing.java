package tv.tiercast.forwarder.linux;

import com.sun.jna.LastErrorException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Uplink.Tap;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Shows a {@link Tap} every multicast datagram of an uplink, on a thread of its own. The kernel copies them into blocks
 * of shared memory (TPACKET_V3), so a packet costs no system call. If the thread falls behind, it skips to the present.
 */
public final class PacketRing implements AutoCloseable {
    private static final int PACKET_RX_RING = 5;
    private static final int PACKET_STATISTICS = 6;
    private static final int PACKET_VERSION = 10;
    private static final int TPACKET_V3 = 2;

    /** In all, 45 ms of 5 Gbit/s. */
    private static final int BLOCKS = 128;

    private static final int BLOCK_BYTES = 256 << 10;
    private static final int FRAME_BYTES = 2 << 10;
    /** The kernel hands over a block that is not full after this long. */
    private static final int BLOCK_WAIT_MS = 10;

    // Offsets in tpacket_block_desc and tpacket3_hdr.
    private static final int BLOCK_STATUS = 8;
    private static final int BLOCK_PACKETS = 12;
    private static final int BLOCK_FIRST = 16;
    private static final int PACKET_NEXT = 0;
    private static final int PACKET_SECONDS = 4;
    private static final int PACKET_NANOS = 8;
    private static final int PACKET_BYTES = 12;
    private static final int PACKET_STATUS = 20;
    private static final int PACKET_IP = 26;
    private static final int STATUS_KERNEL = 0;
    private static final int STATUS_USER = 1;

    /** It was made on this machine and has no checksum yet, or that has been found right. */
    private static final int STATUS_VERIFIED = 0x08 | 0x80;

    private static final VarHandle STATUS = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private final PacketSocket packets;
    private final KernelSocket socket;
    private final ByteBuffer ring;
    private final UdpUnpacker unpacker;

    private final ByteBuffer statistics = KernelSocket.struct(12);

    private volatile @Nullable Tap tap;
    private volatile boolean closed;
    private volatile long caughtUpNanos = System.nanoTime();
    private int block;

    public PacketRing(int uplinkIndex) {
        this(uplinkIndex, 0);
    }

    PacketRing(int uplinkIndex, int vlan) {
        packets = new PacketSocket(uplinkIndex, PacketFilter.wholeDatagrams(vlan));
        socket = packets.socket;
        try {
            socket.setOption(
                    PacketSocket.SOL_PACKET,
                    PACKET_VERSION,
                    KernelSocket.struct(4).putInt(TPACKET_V3));
            socket.setOption(
                    PacketSocket.SOL_PACKET,
                    PACKET_RX_RING,
                    KernelSocket.struct(28)
                            .putInt(BLOCK_BYTES)
                            .putInt(BLOCKS)
                            .putInt(FRAME_BYTES)
                            .putInt(BLOCKS * BLOCK_BYTES / FRAME_BYTES)
                            .putInt(BLOCK_WAIT_MS));
            ring = socket.map(BLOCKS * BLOCK_BYTES);
        } catch (LastErrorException e) {
            packets.close();
            throw new OperationFailedException(
                    "cannot get 32 MiB from the kernel to read the uplink: " + e.getMessage(), e);
        }
        unpacker = new UdpUnpacker(ring.duplicate().order(ByteOrder.BIG_ENDIAN));
        Thread thread = new Thread(this::read, "uplink-ring");
        thread.setDaemon(true);
        thread.start();
    }

    public void showTo(Tap next) {
        tap = next;
    }

    /** All that came longer ago than this has been shown. The kernel's timer may pass over a block once. */
    long lagUs() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - caughtUpNanos) + 2_000 * BLOCK_WAIT_MS;
    }

    /** Follows an uplink that has vanished and returned. */
    public void bindTo(int uplinkIndex) {
        packets.bindTo(uplinkIndex);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void read() {
        try (packets) {
            while (!closed) {
                Tap present = tap;
                long lookedNanos = System.nanoTime();
                if (!isFilled()) {
                    caughtUpNanos = lookedNanos;
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(BLOCK_WAIT_MS / 2));
                } else if (present == null) {
                    release();
                } else if (hasOverflowed()) {
                    // The gap lies between two of the filled blocks, and nothing says which.
                    for (int i = 0; i < BLOCKS && isFilled(); i++) {
                        release();
                    }
                    present.onSkipped();
                } else {
                    showBlock(present);
                    release();
                }
            }
        }
    }

    private boolean isFilled() {
        return ((int) STATUS.getAcquire(ring, block * BLOCK_BYTES + BLOCK_STATUS) & STATUS_USER) != 0;
    }

    private void release() {
        STATUS.setRelease(ring, block * BLOCK_BYTES + BLOCK_STATUS, STATUS_KERNEL);
        block = (block + 1) % BLOCKS;
    }

    /** Since the last call. */
    private boolean hasOverflowed() {
        socket.getOption(PacketSocket.SOL_PACKET, PACKET_STATISTICS, statistics);
        return statistics.getInt(4) != 0;
    }

    private void showBlock(Tap to) {
        int start = block * BLOCK_BYTES;
        int at = start + ring.getInt(start + BLOCK_FIRST);
        for (int left = ring.getInt(start + BLOCK_PACKETS); left > 0; left--) {
            long atUs = Integer.toUnsignedLong(ring.getInt(at + PACKET_SECONDS)) * 1_000_000
                    + ring.getInt(at + PACKET_NANOS) / 1_000;
            boolean verified = (ring.getInt(at + PACKET_STATUS) & STATUS_VERIFIED) != 0;
            unpacker.show(
                    to,
                    at + Short.toUnsignedInt(ring.getShort(at + PACKET_IP)),
                    ring.getInt(at + PACKET_BYTES),
                    verified,
                    atUs);
            at += ring.getInt(at + PACKET_NEXT);
        }
    }
}
