package tv.tiercast.agent.web;

import io.netty.bootstrap.ServerBootstrap;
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
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.runtime.real.Transport;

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
    private static final WebSocketServerProtocolConfig SOCKET = WebSocketServerProtocolConfig.newBuilder()
            .websocketPath("/v1/socket")
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .build();

    private final WebProtocolAdapter door;
    private final @Nullable SslContext tls;
    private final WebConnections connections;

    private WebGateway(Entrance lane, WebConnections connections, @Nullable SslContext tls) {
        this.door = new WebProtocolAdapter(lane, connections);
        this.connections = connections;
        this.tls = tls;
    }

    /** It stops with the platform. */
    public static void start(RealPlatform platform, Entrance lane, WebSettings settings) {
        ChannelFuture bound = new ServerBootstrap()
                .childHandler(new WebGateway(lane, new WebConnections(platform.lobby()), settings.loadTls()))
                .group(platform.newLoop("web-" + lane.address().port()).netty())
                .channel(Transport.serverChannel())
                .childOption(ChannelOption.TCP_NODELAY, true)
                .bind(lane.address().resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new OperationFailedException(
                    "cannot serve HTTP at " + lane.address() + ": " + bound.cause(), bound.cause());
        }
    }

    @Override
    protected void initChannel(Channel channel) {
        connections.onOpened(channel);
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
                        new ReadTimeoutHandler(SILENCE_S), // counts whole messages, so a trickle does not pass
                        new HttpCalls(door, tls == null ? "http" : "https"),
                        new SocketCalls(door, channel),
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
            LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
            context.close();
        }
    }
}
