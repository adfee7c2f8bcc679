package tv.tiercast.runtime.real;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers datagrams of one length and address into one write, which Linux cuts apart again (UDP_SEGMENT). */
@SuppressWarnings("FutureReturnValueIgnored") // a datagram may be lost
final class Bundles {
    private static final Logger LOG = LoggerFactory.getLogger(Bundles.class);
    private static final int MOST_SEGMENTS = 64;
    private static final int MOST_BUNDLES = 32;

    private final Channel channel;
    private final List<Bundle> open = new ArrayList<>();
    private final ChannelFutureListener stopIfRefused = write -> {
        if (!write.isSuccess() && write.channel().isActive()) {
            stop(write.cause());
        }
    };
    private boolean supported = Transport.EPOLL && EpollDatagramChannel.isSegmentedDatagramPacketSupported();

    private record Bundle(InetSocketAddress to, int length, ByteBuf bytes) {}

    Bundles(Channel channel) {
        this.channel = channel;
    }

    /** Returns false if the datagram must be sent alone. */
    boolean add(InetSocketAddress to, byte[] data, int length) {
        if (!supported || length == 0 || !channel.isWritable()) {
            return false;
        }
        int at = 0;
        while (at < open.size()
                && !(open.get(at).length == length && open.get(at).to.equals(to))) {
            at++;
        }
        if (at == MOST_BUNDLES) {
            return false;
        }
        if (at == open.size()) {
            open.add(new Bundle(to, length, channel.alloc().directBuffer(length * MOST_SEGMENTS)));
        }
        if (open.get(at).bytes.writeBytes(data, 0, length).readableBytes() == length * MOST_SEGMENTS) {
            write(open.remove(at));
        }
        return true;
    }

    /** The caller flushes the channel. */
    void writeAll() {
        open.forEach(this::write);
        open.clear();
    }

    private void write(Bundle bundle) {
        channel.write(new SegmentedDatagramPacket(bundle.bytes, bundle.length, bundle.to))
                .addListener(stopIfRefused);
    }

    /** Some network devices cannot do it. */
    private void stop(Throwable cause) {
        if (supported) {
            supported = false;
            LOG.warn("Sending datagrams one by one from now on, which costs more CPU: {}", cause.toString());
        }
    }
}
