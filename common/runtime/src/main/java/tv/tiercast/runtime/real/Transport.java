package tv.tiercast.runtime.real;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.DatagramSieve;
import tv.tiercast.runtime.Network;

/** Netty's classes for this machine: epoll on Linux, which batches datagrams, and NIO elsewhere. */
public final class Transport {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

    static final boolean EPOLL = Epoll.isAvailable();

    /**
     * A link is nearly idle until a storm, so the kernel would never grow its window. A burst would then take several round
     * trips, and with a large MTU a segment that outgrew the window would wait 200 ms for a probe.
     */
    public static final int LINK_RECEIVE_BYTES = 1 << 20;

    /** The class is the upper six bits of the header's byte. */
    static final int CONTROL_TOS = Network.CONTROL_DSCP << 2;

    private static final ChannelOption<Integer> LISTENER_TOS = new IntegerUnixChannelOption("IP_TOS", 0, 1);
    private static final ChannelOption<Integer> LISTENER_TCLASS = new IntegerUnixChannelOption("IPV6_TCLASS", 41, 67);

    private static final ChannelOption<Integer> SEGMENT_BYTES = new IntegerUnixChannelOption("TCP_MAXSEG", 6, 2);

    /** With its headers, it fits the least MTU that IPv6 allows, and so any tunnel. */
    private static final int SMALL_SEGMENT_BYTES = 1_220;

    /** Every Linux has it, and by default lets any user choose it. */
    private static final String LOSS_BASED = "reno";

    static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, LOSS_BASED.length());

    /** More than this waits in the link's own queue, where its sender can see it. The kernel would hide megabytes. */
    static final long MOST_UNSENT_BYTES = 128 << 10;

    private Transport() {}

    /**
     * For a link between controllers, which shares its way with the datagrams of thousands of sites. BBR, which some systems use by
     * default, takes their queue for its own and gives way, so the log stalls just when it is needed. See
     * journal/the-logs-links.md.
     */
    static void carryTheLog(Channel link) {
        if (!EPOLL) {
            return;
        }
        try {
            link.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MOST_UNSENT_BYTES);
            link.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(LOSS_BASED.getBytes(US_ASCII)));
        } catch (ChannelException refused) {
            LOG.warn(
                    "The link with {} cannot use Reno, so it may stall under load: {}",
                    link.remoteAddress(),
                    refused.getMessage());
        }
    }

    /**
     * A path may start to drop large packets in silence, as after a failover to a tunnel, and Linux does not probe for that by
     * default. The dialler's limit binds both ends.
     */
    static Bootstrap withSmallSegments(Bootstrap dialler, InetAddress peer) {
        return EPOLL && !peer.isLoopbackAddress()
                ? dialler.clone().option(SEGMENT_BYTES, SMALL_SEGMENT_BYTES)
                : dialler;
    }

    /** Netty has no such option for a listening socket, whose answers to new callers would then go unmarked. */
    static void markAsControl(Channel listener) {
        if (EPOLL) {
            listener.config().setOption(LISTENER_TOS, CONTROL_TOS);
            if (Socket.isIPv6Preferred()) {
                listener.config().setOption(LISTENER_TCLASS, CONTROL_TOS);
            }
        }
    }

    /**
     * For a connection that has just been accepted: for how long its caller can have been sending. That is the last round
     * trip of the handshake, and the wait in the listener's queue. It is 0 where the kernel does not tell.
     */
    public static long openForNanos(Channel accepted) {
        if (!(accepted instanceof EpollSocketChannel socket)) {
            return 0;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return MILLISECONDS.toNanos(info.lastDataSent()) + MICROSECONDS.toNanos(info.rtt());
    }

    /** Has a listener get all new connections, if it shares its port with one that was there before it. Linux only. */
    public static void takeOverSharedPort(Channel listener) throws IOException {
        SieveProgram.attach(
                DatagramSieve.MAY_WAIT, new Socket(((UnixChannel) listener).fd().intValue()));
    }

    public static IoHandlerFactory ioHandlers() {
        return EPOLL
                ? loop -> new SteadyEpoll(EpollIoHandler.newFactory().newHandler(loop))
                : NioIoHandler.newFactory();
    }

    public static Class<? extends ServerChannel> serverChannel() {
        return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends SocketChannel> socketChannel() {
        return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends DatagramChannel> datagramChannel() {
        return EPOLL ? EpollDatagramChannel.class : NioDatagramChannel.class;
    }
}
