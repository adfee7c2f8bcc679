package tv.tiercast.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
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

    /** Spares the calling thread's first datagram an allocation. */
    static void prepareThread() {
        SCRATCH.get().clear();
    }

    void send(Datagram datagram) {
        ByteBuffer scratch = SCRATCH.get();
        Socket socket = (Socket) ((UnixChannel) channel).fd();
        int length = datagram.bytes().length;
        scratch.put(0, datagram.bytes());
        long stamp = closing.readLock();
        try {
            if (socket.isOpen()
                    && !loop.stopped()
                    && socket.sendTo(
                                    scratch,
                                    0,
                                    length,
                                    datagram.to().getAddress(),
                                    datagram.to().getPort())
                            < length) {
                loop.execute(datagram::sendInTurn); // the kernel's buffer is full, and the port has a queue for that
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
