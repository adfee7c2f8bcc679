package tv.tiercast.runtime.real;

import static tv.tiercast.runtime.Network.MAX_DATAGRAM_BYTES;
import static tv.tiercast.runtime.real.KernelBatch.AF_INET;
import static tv.tiercast.runtime.real.KernelBatch.DATA_AT;
import static tv.tiercast.runtime.real.KernelBatch.HEADER_BYTES;
import static tv.tiercast.runtime.real.KernelBatch.IPV4_AT;
import static tv.tiercast.runtime.real.KernelBatch.IPV6_AT;
import static tv.tiercast.runtime.real.KernelBatch.MSG_DONTWAIT;
import static tv.tiercast.runtime.real.KernelBatch.NAME_BYTES;
import static tv.tiercast.runtime.real.KernelBatch.NAME_LENGTH_AT;
import static tv.tiercast.runtime.real.KernelBatch.PORT_AT;
import static tv.tiercast.runtime.real.KernelBatch.SCOPE_AT;
import static tv.tiercast.runtime.real.KernelBatch.VECTOR_AT;
import static tv.tiercast.runtime.real.KernelBatch.VECTOR_LENGTH_AT;
import static tv.tiercast.runtime.real.KernelBatch.VECTOR_POINTER_AT;

import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import tv.tiercast.runtime.BurstSender.Datagram;

/** One thread's memory for sending a few datagrams with one {@code sendmmsg}. It is laid out as a {@link KernelBatch}'s. */
final class KernelParcel {
    /** About 0.1 ms of sending, which is also all that a thread holds up when it loses its core. */
    static final int MAX_SIZE = 32;

    private static final int AF_INET6 = 10;

    private final ByteBuffer memory = ByteBuffer.allocateDirect(slot(MAX_SIZE + 1))
            .alignedSlice(HEADER_BYTES)
            .order(ByteOrder.nativeOrder());
    private final ByteBuffer bigEndian = memory.duplicate();
    private final long address = KernelBatch.addressOf(memory);

    KernelParcel() {
        for (int i = 0; i < MAX_SIZE; i++) {
            memory.putLong(i * HEADER_BYTES, address + slot(i))
                    .putInt(i * HEADER_BYTES + NAME_LENGTH_AT, NAME_BYTES)
                    .putLong(i * HEADER_BYTES + VECTOR_POINTER_AT, address + slot(i) + VECTOR_AT)
                    .putLong(i * HEADER_BYTES + VECTOR_LENGTH_AT, 1)
                    .putLong(slot(i) + VECTOR_AT, address + slot(i) + DATA_AT);
        }
    }

    /** Returns how many of them the kernel took. It stops at the first that it cannot send. */
    int send(int socket, List<Datagram> datagrams) {
        for (int i = 0; i < datagrams.size(); i++) {
            put(slot(i), datagrams.get(i));
        }
        return Math.max(0, KernelBatch.BatchCalls.sendmmsg(socket, address, datagrams.size(), MSG_DONTWAIT));
    }

    private void put(int slot, Datagram datagram) {
        byte[] ip = datagram.to().getAddress().getAddress();
        if (datagram.to().getAddress() instanceof Inet6Address ipv6) {
            memory.putShort(slot, (short) AF_INET6).putInt(slot + IPV4_AT, 0);
            memory.put(slot + IPV6_AT, ip).putInt(slot + SCOPE_AT, ipv6.getScopeId());
        } else {
            memory.putShort(slot, (short) AF_INET).put(slot + IPV4_AT, ip); // a socket for both families takes it too
        }
        bigEndian.putChar(slot + PORT_AT, (char) datagram.to().getPort());
        memory.putLong(slot + VECTOR_AT + Long.BYTES, datagram.bytes().length).put(slot + DATA_AT, datagram.bytes());
    }

    private static int slot(int index) {
        return MAX_SIZE * HEADER_BYTES + index * (DATA_AT + MAX_DATAGRAM_BYTES);
    }
}
