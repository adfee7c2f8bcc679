package tv.tiercast.agent.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a socket's messages' time on the way: one that comes after a pong was sent after that pong's ping. It pings every
 * second, unless the player has shown that it needs no such bound. That ends when it leaves, since its next tune may be undated.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the connection
final class SocketPings extends SimpleChannelInboundHandler<PongWebSocketFrame> {
    /** A player that does not read its socket is not sent ever more. */
    private static final int MOST_UNANSWERED = 8;

    private final Channel channel;
    private final long openedNanos = System.nanoTime();
    /** When the newest ping that has been answered was sent, after the opening; 0 if none has been. */
    private long answeredNanos;

    private int unanswered;
    private @Nullable Future<?> next;

    SocketPings(Channel channel) {
        this.channel = channel;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete) {
            ping();
        }
        context.fireUserEventTriggered(event);
    }

    /** A player may also send pongs unasked. They prove nothing, but keep its socket open. Those that we drew do not. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, PongWebSocketFrame pong) {
        ByteBuf echo = pong.content();
        long pingedNanos = echo.readableBytes() == Long.BYTES ? echo.getLong(echo.readerIndex()) : 0;
        if (pingedNanos > answeredNanos && pingedNanos <= System.nanoTime() - openedNanos) {
            answeredNanos = pingedNanos;
            unanswered = 0;
        } else {
            context.fireChannelRead(pong.retain());
        }
    }

    Call date(Call call) {
        if (call.hasUndatedReading() || call.leaves()) {
            ping();
        } else if (call.reading() != null || call.checksIn()) {
            stop();
        }
        boolean answersNone = answeredNanos == 0 && System.nanoTime() - openedNanos > SECONDS.toNanos(1);
        return call.sentAfter(
                openedNanos + answeredNanos,
                answersNone && call.wish() != null
                        ? openedNanos - MILLISECONDS.toNanos(Call.Reading.LONGEST_WAIT_MS)
                        : openedNanos + answeredNanos);
    }

    void ping() {
        stop();
        if (!channel.isActive()) {
            return;
        }
        next = channel.eventLoop().schedule(this::ping, 1, SECONDS);
        if (unanswered < MOST_UNANSWERED) {
            unanswered++;
            channel.writeAndFlush(new PingWebSocketFrame(Unpooled.copyLong(System.nanoTime() - openedNanos)));
        }
    }

    private void stop() {
        if (next != null) {
            next.cancel(false);
        }
    }
}
