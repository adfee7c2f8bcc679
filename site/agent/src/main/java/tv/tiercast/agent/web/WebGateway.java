package tv.tiercast.agent.web;

import com.google.common.base.Throwables;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.FatalErrors;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.runtime.real.Transport;
import tv.tiercast.runtime.real.WebCertificate;
import tv.tiercast.runtime.real.WebSettings;

/**
 * Serves a lane's sites over HTTP and WebSocket, on the TCP port with the number of the lane's UDP port, so that one
 * address finds an agent by either. It has a thread of its own: a TLS handshake never holds up an assignment.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
public final class WebGateway extends ChannelInitializer<Channel> {
    static final int MAX_MESSAGE_BYTES = 4_096;
    static final int MAX_CMCD_BYTES = 65_536;

    private static final Logger LOG = LoggerFactory.getLogger(WebGateway.class);
    private static final int SILENCE_S = 90;
    /** The JVM allows as much memory for buffers as for the heap. Unfinished messages may take one part in this many. */
    private static final int MEMORY_DIVISOR = 16;

    private static final WebSocketServerProtocolConfig SOCKET = WebSocketServerProtocolConfig.newBuilder()
            .websocketPath("/v1/socket")
            .dropPongFrames(false)
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .build();

    private final WebProtocolAdapter door;
    private final @Nullable WebCertificate tls;
    private final WebConnections connections;
    private final UnfinishedMessages unfinished;

    private WebGateway(
            Entrance lane, WebConnections connections, UnfinishedMessages unfinished, @Nullable WebCertificate tls) {
        this.unfinished = unfinished;
        this.door = new WebProtocolAdapter(lane, connections, System::nanoTime);
        this.connections = connections;
        this.tls = tls;
    }

    /** Serves all the lanes of a process, which share its files and memory. It stops with the platform. */
    public static void start(RealPlatform platform, List<? extends Entrance> lanes, WebSettings settings) {
        WebConnections connections = new WebConnections(platform.lobby(), lanes.size());
        UnfinishedMessages unfinished =
                new UnfinishedMessages(Runtime.getRuntime().maxMemory() / MEMORY_DIVISOR);
        WebCertificate tls = settings.loadTls(platform);
        lanes.forEach(lane -> new WebGateway(lane, connections, unfinished, tls).listen(platform, lane));
    }

    private void listen(RealPlatform platform, Entrance lane) {
        ChannelFuture bound = new ServerBootstrap()
                .childHandler(this)
                .group(platform.newLoop("web-" + lane.address().port()).netty())
                .channel(Transport.serverChannel())
                .childOption(ChannelOption.TCP_NODELAY, true)
                // The read that ends one message may begin the next, which is then not counted as unfinished.
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(64, 1_024, MAX_MESSAGE_BYTES))
                .bind(lane.address().resolveToListen())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new OperationFailedException(
                    "cannot serve HTTP at " + lane.address() + ": " + bound.cause(), bound.cause());
        }
    }

    @Override
    protected void initChannel(Channel channel) {
        long openedNanos = System.nanoTime() - Transport.openForNanos(channel);
        SocketPings pings = new SocketPings(channel);
        connections.onOpened(channel);
        channel.pipeline().addLast(unfinished.counter());
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new Bodies(),
                        new WebSocketServerProtocolHandler(SOCKET),
                        new WebSocketFrameAggregator(MAX_MESSAGE_BYTES),
                        unfinished.releaser(),
                        pings,
                        new ReadTimeoutHandler(SILENCE_S), // counts whole messages, so a trickle does not pass
                        new HttpCalls(door, tls == null ? "http" : "https", openedNanos),
                        new SocketCalls(door, channel, pings),
                        new Closer());
    }

    static Rejection tooLarge() {
        return new Rejection(
                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                "a body may have " + MAX_MESSAGE_BYTES + " bytes, and a batch of CMCD events " + MAX_CMCD_BYTES);
    }

    /** Refuses a large body in a way that a page can read: it would take anything else for an outage, and send it again. */
    private static final class Bodies extends HttpObjectAggregator {
        Bodies() {
            super(MAX_CMCD_BYTES);
        }

        @Override
        protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
            context.writeAndFlush(Responses.of(tooLarge()));
        }
    }

    /** Closes a connection that has failed, or that does not read what it is sent. */
    private static final class Closer extends ChannelInboundHandlerAdapter {
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (!context.channel().isWritable()) {
                context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Throwables.getCausalChain(cause).forEach(FatalErrors::passOn); // a decoder wraps what it catches
            LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
            context.close();
        }
    }
}
