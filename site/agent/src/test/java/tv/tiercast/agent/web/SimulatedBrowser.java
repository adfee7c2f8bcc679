package tv.tiercast.agent.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBufHolder;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.ArrayList;
import java.util.List;

/** One connection to a simulated agent's own handlers of HTTP and WebSocket. None of their timeouts ever comes. */
public final class SimulatedBrowser {
    private final EmbeddedChannel channel = new EmbeddedChannel();

    SimulatedBrowser(WebProtocolAdapter adapter, long openedNanos) {
        channel.freezeTime();
        channel.pipeline()
                .addLast(
                        new HttpCalls(adapter, "http", openedNanos),
                        new SocketCalls(adapter, channel, new SocketPings(channel)));
    }

    /** Single quotes stand for double ones, here and in {@link #say}. */
    public void post(String target, String body, String header, String value) {
        send(target, body, header, value);
        passAMoment();
    }

    public void postAndHangUp(String target, String body, String header, String value) {
        send(target, body, header, value);
        channel.pipeline().fireChannelInactive();
        passAMoment();
    }

    private void send(String target, String body, String header, String value) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, target, Unpooled.copiedBuffer(body.replace('\'', '"'), UTF_8));
        request.headers().set(header, value);
        channel.writeInbound(request);
    }

    private void passAMoment() {
        channel.advanceTimeBy(1, MILLISECONDS);
        channel.runScheduledPendingTasks();
    }

    /** Sends a message of the WebSocket. */
    public void say(String message) {
        channel.writeInbound(new TextWebSocketFrame(message.replace('\'', '"')));
    }

    /** The bodies and messages that have come since the last call. */
    public List<JsonNode> takeHeard() {
        channel.runPendingTasks();
        List<JsonNode> heard = new ArrayList<>();
        for (ByteBufHolder sent = channel.readOutbound(); sent != null; sent = channel.readOutbound()) {
            if (!(sent instanceof PingWebSocketFrame)) {
                heard.add(PlayerJson.parse(sent.content().toString(UTF_8)));
            }
            sent.release();
        }
        return heard;
    }

    public void close() {
        channel.close().syncUninterruptibly();
    }
}
