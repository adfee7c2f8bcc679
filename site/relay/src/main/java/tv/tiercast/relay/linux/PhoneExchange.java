package tv.tiercast.relay.linux;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.relay.phone.PhoneCall;
import tv.tiercast.relay.phone.PhoneConnection;
import tv.tiercast.relay.phone.TcpGauge;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.real.FatalErrors;
import tv.tiercast.runtime.real.Lobby;

/**
 * The HTTP of one connection. A body stays where it is, and is copied for the kernel piece by piece, so a slow reader
 * holds no more than one piece of its own.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a write that fails closes the connection
final class PhoneExchange extends SimpleChannelInboundHandler<FullHttpRequest> implements PhoneConnection {
    private static final Logger LOG = LoggerFactory.getLogger(PhoneExchange.class);
    private static final int PIECE_BYTES = 256 << 10;
    private static final String METHODS = "GET, HEAD, OPTIONS";
    private static final long IDLE_S = 30;
    /** Far more than the error of the kernel's count. */
    private static final long LONG_WAIT_NANOS = 100_000_000;

    private static final CharMatcher PRINTABLE = CharMatcher.inRange('!', '~');

    private final EpollSocketChannel channel;
    private final String host;
    private final Lobby lobby;
    private final boolean secure;
    private final Consumer<PhoneCall> listener;
    private final TcpCounters counters;
    private final Deque<ByteString> unwritten = new ArrayDeque<>();
    private final AtomicInteger backlog = new AtomicInteger();
    private Future<?> idleEnd;
    private ChannelFuture lastAnswer;
    private String target = "";
    private volatile long idleSinceNanos = System.nanoTime();
    private volatile long calledNanos;
    private volatile boolean isHead;
    private boolean answering;
    private boolean owesAnswer;
    private boolean streaming;
    private boolean keepAlive;
    private boolean pumping;

    PhoneExchange(EpollSocketChannel channel, Lobby lobby, boolean secure, Consumer<PhoneCall> listener) {
        this.channel = channel;
        this.host = channel.remoteAddress().getAddress().getHostAddress();
        this.lobby = lobby;
        this.secure = secure;
        this.listener = listener;
        counters = new TcpCounters(channel);
        lastAnswer = channel.newSucceededFuture();
        idleEnd = closeIfIdle();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (answering) {
            keepAlive = false; // a client that pipelines sends the rest again once this answer has closed
            return;
        }
        answering = true;
        owesAnswer = true;
        calledNanos = System.nanoTime();
        long waitedNanos = counters.sinceReceivedNanos();
        if (waitedNanos > LONG_WAIT_NANOS) {
            idleSinceNanos = Math.min(idleSinceNanos, calledNanos - waitedNanos); // it has waited to be accepted
        }
        target = request.uri();
        idleEnd.cancel(false);
        keepAlive = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
        isHead = request.method().equals(HttpMethod.HEAD);
        if (request.decoderResult().isFailure()) {
            refuse(HTTP_BAD_REQUEST, "the request is malformed, or its head is too long");
        } else if (request.method().equals(HttpMethod.OPTIONS)) {
            grantPreflight();
        } else if (!isHead && !request.method().equals(HttpMethod.GET)) {
            refuse(HTTP_BAD_METHOD, "only GET, HEAD and OPTIONS are served");
        } else {
            try {
                PhoneUrls.read(request, secure, channel.localAddress(), this)
                        .ifPresentOrElse(listener, () -> refuse(HTTP_NOT_FOUND, PhoneUrls.HELP));
            } catch (BadInputException e) {
                refuse(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
            }
        }
    }

    @Override
    public String host() {
        return host;
    }

    @Override
    public void belongTo(TcpGauge gauge) {
        lobby.leave(channel);
        channel.eventLoop().execute(() -> counters.reportTo(gauge));
    }

    @Override
    public void answer(String type, ByteString body) {
        respond(HTTP_OK, type, body);
    }

    @Override
    public void refuse(int status, String why) {
        respond(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(why + "\n"));
    }

    @Override
    public void askAgain() {
        write(ByteString.EMPTY, () -> {
            keepAlive = false;
            HttpResponse head = head(HttpResponseStatus.TEMPORARY_REDIRECT.code(), "text/plain");
            head.headers().set(HttpHeaderNames.LOCATION, PRINTABLE.retainFrom(target));
            HttpUtil.setContentLength(head, 0);
            channel.write(head);
        });
    }

    @Override
    public long idleSinceNanos() {
        return idleSinceNanos;
    }

    @Override
    public long calledNanos() {
        return calledNanos;
    }

    @Override
    public boolean wantsOnlyHead() {
        return isHead;
    }

    @Override
    public void stream(ByteString burst) {
        write(burst, () -> {
            if (!streaming) {
                streaming = true;
                keepAlive = false;
                channel.write(head(HTTP_OK, PhoneCall.Kind.TS.type));
            }
        });
    }

    @Override
    public int backlog() {
        return backlog.get();
    }

    @Override
    public boolean hasTakenMore() {
        return counters.hasAdvanced();
    }

    @Override
    public boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public void close() {
        channel.close();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        pump();
    }

    /**
     * A client that has closed its sending side may still read, and one that has gone resets the next write. The counters
     * can still be read now, which matters for a player that has a connection for each segment.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            counters.read();
            keepAlive = false;
            closeOnceAnswered();
        } else if (event instanceof SslHandshakeCompletionEvent && !answering) {
            idleSinceNanos = System.nanoTime();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        idleEnd.cancel(false);
        unwritten.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwables.getCausalChain(cause).forEach(FatalErrors::passOn);
        LOG.debug("Closing the connection from {}", host, cause);
        close();
    }

    private void closeOnceAnswered() {
        if (!owesAnswer && channel.isInputShutdown()) {
            lastAnswer.addListener(ChannelFutureListener.CLOSE);
        }
    }

    /** A page of another origin asks so before it sends headers of its own, such as CMCD's. */
    private void grantPreflight() {
        write(ByteString.EMPTY, () -> {
            HttpResponse head = head(HttpResponseStatus.NO_CONTENT.code(), "text/plain");
            head.headers()
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, METHODS)
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization")
                    .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, DAYS.toSeconds(1));
            channel.write(head);
        });
    }

    private void respond(int status, String type, ByteString body) {
        write(body, () -> {
            HttpResponse head = head(status, type);
            if (!body.isEmpty()) {
                HttpUtil.setContentLength(head, body.size());
            }
            channel.write(head);
        });
    }

    /** Any page may read it, since a call is authorised by its ticket and never by a cookie. */
    private HttpResponse head(int status, String type) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, type)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.NONE)
                .set(HttpHeaderNames.ALLOW, METHODS)
                .set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())))
                .set("x-content-type-options", "nosniff")
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        HttpUtil.setKeepAlive(head, keepAlive);
        return head;
    }

    private void write(ByteString bytes, Runnable first) {
        backlog.incrementAndGet();
        channel.eventLoop().execute(() -> {
            if (channel.isActive()) {
                counters.beforeWriting();
                first.run();
                unwritten.add(bytes);
                pump();
            }
        });
    }

    /** Each write and flush may call it again, as the channel fills and empties. */
    private void pump() {
        if (pumping) {
            return;
        }
        pumping = true;
        while (channel.isWritable() && !unwritten.isEmpty()) {
            ByteString next = unwritten.remove();
            int size = Math.min(PIECE_BYTES, next.size());
            ByteBuf piece = channel.alloc().directBuffer(size);
            next.substring(0, size).copyTo(piece.nioBuffer(0, size));
            channel.write(new DefaultHttpContent(piece.writerIndex(size)));
            if (size < next.size()) {
                unwritten.addFirst(next.substring(size));
            } else {
                backlog.decrementAndGet();
                endAnswer();
            }
            channel.flush();
        }
        pumping = false;
    }

    private void endAnswer() {
        if (!streaming) {
            answering = !keepAlive;
            idleSinceNanos = System.nanoTime();
            idleEnd = closeIfIdle();
            owesAnswer = false;
            lastAnswer = channel.write(LastHttpContent.EMPTY_LAST_CONTENT);
            if (!keepAlive) {
                lastAnswer.addListener(written -> channel.shutdownOutput());
            }
            closeOnceAnswered();
        }
    }

    private Future<?> closeIfIdle() {
        return channel.eventLoop().schedule(this::close, IDLE_S, SECONDS);
    }
}
