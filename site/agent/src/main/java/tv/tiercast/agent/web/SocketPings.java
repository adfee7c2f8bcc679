package tv.tiercast.agent.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;

/** Bounds a socket's messages' time on the way: one that comes after a pong was sent after that pong's ping. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the connection
final class SocketPings {
    private final Channel channel;
    private final long openedNanos = System.nanoTime();
    /** When the newest ping that has been answered was sent, after the opening; 0 if none has been. */
    private long answeredNanos;

    SocketPings(Channel channel) {
        this.channel = channel;
    }

    void ping() {
        channel.writeAndFlush(new PingWebSocketFrame(Unpooled.copyLong(System.nanoTime() - openedNanos)));
    }

    /** A player may also send pongs unasked, which prove nothing. */
    void onPong(ByteBuf echo) {
        if (echo.readableBytes() == Long.BYTES) {
            long pingedNanos = echo.getLong(echo.readerIndex());
            if (pingedNanos > answeredNanos && pingedNanos <= System.nanoTime() - openedNanos) {
                answeredNanos = pingedNanos;
            }
        }
    }

    /** The first ping goes with the handshake, so only a player that answers none is dated on arrival. */
    Call date(Call call) {
        if (call.hasUndatedReading()) {
            ping();
        }
        return answeredNanos > 0 ? call.sentAfter(openedNanos + answeredNanos) : call;
    }
}
