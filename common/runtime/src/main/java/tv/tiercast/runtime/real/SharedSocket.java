package tv.tiercast.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.BurstSender.Datagram;
import tv.tiercast.runtime.SealedChannel;

/** A UDP port's socket as threads other than its loop's may write to it. The kernel lets them all send at once. */
final class SharedSocket {
    private static final Logger LOG = LoggerFactory.getLogger(SharedSocket.class);
    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(SealedChannel.MAX_BYTES));

    private final Channel channel;
    private final RealLoop loop;

    /** A closed socket's number is soon another's, so no write may overlap the closing. */
    private final StampedLock closing = new StampedLock();

    SharedSocket(Channel channel, RealLoop loop) {
        this.channel = channel;
        this.loop = loop;
    }

    /** Takes no more datagrams than fit in the parcel, which is the calling thread's. */
    void send(List<Datagram> datagrams, KernelParcel parcel) {
        FileDescriptor socket = ((UnixChannel) channel).fd();
        long stamp = closing.readLock();
        try {
            for (int next = 0; next < datagrams.size() && socket.isOpen() && !loop.stopped(); ) {
                next += parcel.send(socket.intValue(), datagrams.subList(next, datagrams.size()));
                if (next < datagrams.size()) {
                    // The kernel's buffer may be full, and the port has a queue for that.
                    loop.execute(datagrams.get(next++)::sendInTurn);
                }
            }
        } finally {
            closing.unlockRead(stamp);
        }
    }

    /** Sends one, of up to a {@link SealedChannel}'s size. It is lost if the kernel has no room, since its sender repeats it. */
    void send(Datagram datagram) {
        Socket socket = (Socket) ((UnixChannel) channel).fd();
        ByteBuffer bytes = SCRATCH.get().put(0, datagram.bytes());
        long stamp = closing.readLock();
        try {
            if (socket.isOpen() && !loop.stopped()) {
                socket.sendTo(
                        bytes,
                        0,
                        datagram.bytes().length,
                        datagram.to().getAddress(),
                        datagram.to().getPort());
            }
        } catch (IOException e) {
            LOG.debug("A datagram was lost", e);
        } finally {
            closing.unlockRead(stamp);
        }
    }

    /** Call it on the loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // on the loop it closes at once
    void close() {
        long stamp = closing.writeLock();
        try {
            channel.close();
        } finally {
            closing.unlockWrite(stamp);
        }
    }
}
