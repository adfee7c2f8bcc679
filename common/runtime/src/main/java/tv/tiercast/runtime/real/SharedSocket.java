package tv.tiercast.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import tv.tiercast.runtime.BurstSender.Datagram;

/** A UDP port's socket as threads other than its loop's may write to it. The kernel lets them all send at once. */
final class SharedSocket {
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
