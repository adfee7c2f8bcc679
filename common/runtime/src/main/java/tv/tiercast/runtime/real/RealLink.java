package tv.tiercast.runtime.real;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteOrder;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.keys.Certificates;

/**
 * Frames over TLS: a 4-byte length, then the bytes. Each side's first frame is {@code TCST} and the
 * wire version; the link opens once the other side's has arrived.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends in channelInactive
final class RealLink extends SimpleChannelInboundHandler<ByteBuf> implements Link {
    private static final Logger LOG = LoggerFactory.getLogger(RealLink.class);
    private static final byte[] PREFACE = {'T', 'C', 'S', 'T', 1};
    private static final int LEAST_READ_BYTES = 4 << 10;
    private static final int MOST_READ_BYTES = 64 << 10;

    final Channel channel;
    private final SslHandler tls;
    private volatile RealLoop loop;
    private volatile LinkHandler handler;
    private volatile boolean moving;
    private final LinkGuard guard;
    private final Consumer<String> onNeverOpened;
    private final Queue<byte[]> outbox = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final Runnable writeQueued = this::writeQueued;
    private volatile ChannelFuture lastWrite;
    private volatile boolean closed;
    private volatile @Nullable Identity peer;
    private volatile boolean opened;
    private Runnable watchOpening = () -> {};
    private int mostFrameBytes = Network.MAX_FRAME_BYTES;
    private String failure = "the other end closed the connection; check that one authority signed both certificates,"
            + " and that ours is neither expired nor revoked";

    RealLink(
            Channel channel,
            SslHandler tls,
            RealLoop loop,
            LinkHandler handler,
            LinkGuard guard,
            Consumer<String> onNeverOpened) {
        this.guard = guard;
        this.channel = channel;
        this.lastWrite = channel.newSucceededFuture();
        this.tls = tls;
        this.loop = loop;
        this.handler = handler;
        this.onNeverOpened = onNeverOpened;
    }

    /** It is given up if it has not opened once {@code takenMs} has reached {@code patienceMs}. */
    void install(long patienceMs, LongSupplier takenMs) {
        watchOpening = () -> {
            long leftMs = patienceMs - takenMs.getAsLong();
            if (opened || !channel.isOpen()) {
                return;
            }
            if (leftMs > 0) {
                loop.schedule(leftMs, TimeUnit.MILLISECONDS, watchOpening);
            } else {
                failure = "no answer within " + patienceMs / 1_000 + " s";
                closed = true;
                HandshakeQueue.abandon(channel);
            }
        };
        // A close must not wait on a peer that has stopped reading.
        tls.setCloseNotifyFlushTimeoutMillis(50);
        tls.setHandshakeTimeoutMillis(0);
        // Netty's own buffer shrinks to the usual frame, and a slightly longer one then takes a second read.
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, LEAST_READ_BYTES, MOST_READ_BYTES));
        channel.pipeline().addLast(tls, new Decoder(), this);
    }

    @Override
    public void send(byte[] frame) {
        if (frame.length > Network.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + frame.length + " bytes is over the limit");
        }
        if (closed) {
            return;
        }
        if (queuedBytes.addAndGet(frame.length + 4L) > MAX_QUEUED_BYTES) {
            LOG.warn("Closing the link to {}: it has left {} bytes unread", channel.remoteAddress(), MAX_QUEUED_BYTES);
            close();
            return;
        }
        outbox.add(frame);
        if (flushDue.compareAndSet(false, true)) {
            loop.afterTurn(writeQueued);
        }
    }

    @Override
    public void flush() {
        if (loop.netty().inEventLoop()) {
            writeQueued();
        }
    }

    @Override
    public void afterWriting(Runnable task) {
        loop.afterTurn(() -> {
            writeQueued();
            lastWrite.addListener(done -> {
                if (done.isSuccess() && !closed && !loop.stopped()) {
                    task.run();
                }
            });
        });
    }

    private void writeQueued() {
        if (!loop.netty().inEventLoop()) {
            loop.afterTurn(writeQueued); // the link has moved since this was queued
            return;
        }
        flushDue.set(false);
        if (outbox.isEmpty() || loop.stopped() || moving) {
            return;
        }
        ByteBuf batch = channel.alloc().ioBuffer(Objects.requireNonNull(outbox.peek()).length + 256);
        for (byte[] frame = outbox.poll(); frame != null; frame = outbox.poll()) {
            batch.writeInt(frame.length).writeBytes(frame);
        }
        int bytes = batch.readableBytes();
        lastWrite = channel.writeAndFlush(batch).addListener(done -> {
            queuedBytes.addAndGet(-bytes);
            if (!done.isSuccess()) {
                FatalErrors.passOn(done.cause());
            }
        });
    }

    @Override
    public long queuedBytes() {
        return queuedBytes.get();
    }

    @Override
    public void limitFrames(int bytes) {
        mostFrameBytes = bytes;
    }

    @Override
    public Identity peer() {
        return Objects.requireNonNull(peer);
    }

    /** For a {@link PrivateNetwork}, whose links have the same certificate at both ends. */
    void castPeerAs(Identity part) {
        peer = part;
    }

    @Override
    public @Nullable InetSocketAddress dialled() {
        return channel.parent() == null ? (InetSocketAddress) channel.remoteAddress() : null;
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void close() {
        closed = true;
        if (!moving) {
            loop.afterTurn(channel::close);
        }
    }

    @Override
    public void abort() {
        try {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        } catch (ChannelException alreadyClosed) {
            LOG.debug("The link to {} had closed", channel.remoteAddress(), alreadyClosed);
        }
        close();
    }

    @Override
    public void moveTo(Loop next, LinkHandler nextHandler) {
        moving = true;
        loop.afterTurn(() -> channel.deregister().addListener(left -> {
            loop = (RealLoop) next;
            handler = nextHandler;
            loop.netty().register(channel).addListener(arrived -> {
                moving = false;
                writeQueued();
                if (closed) {
                    close();
                }
            });
        }));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        watchOpening.run();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            SSLSession session = tls.engine().getSession();
            Identity shown = Certificates.identityOf((X509Certificate) session.getPeerCertificates()[0]);
            peer = shown;
            Identity own = Certificates.identityOf((X509Certificate) session.getLocalCertificates()[0]);
            String objection = guard.admit(this, own, shown, Instant.now());
            if (objection != null) {
                throw new ProtocolException(objection);
            }
            if (own.role() == Identity.Role.CONTROLLER && shown.role() == Identity.Role.CONTROLLER) {
                Transport.carryTheLog(channel);
            }
            send(PREFACE);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) throws IOException {
        if (closed) {
            return;
        }
        byte[] frame = ByteBufUtil.getBytes(buffer);
        if (opened) {
            loop.guarded(() -> handler.onFrame(this, frame));
            return;
        }
        if (peer == null) {
            // Netty fails a handshake whose connection breaks at its very end, and still passes on what had come behind
            // it.
            throw new ProtocolException("it left during the handshake");
        }
        if (!Arrays.equals(frame, PREFACE)) {
            writeQueued();
            String version = frame.length == PREFACE.length ? Byte.toString(frame[4]) : "unknown";
            throw new ProtocolException("it speaks wire version " + version + "; this node speaks " + PREFACE[4]);
        }
        opened = true;
        loop.guarded(() -> handler.onOpen(this));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        FatalErrors.passOn(error);
        if (!closed) {
            failure = Certificates.explain(error);
        }
        close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        guard.onClosed(this);
        loop.guarded(!opened ? () -> onNeverOpened.accept(failure) : () -> handler.onClose(this));
    }

    private final class Decoder extends LengthFieldBasedFrameDecoder {
        Decoder() {
            super(Network.MAX_FRAME_BYTES + 4, 0, 4, 0, 4);
        }

        @Override
        protected long getUnadjustedFrameLength(ByteBuf buffer, int offset, int length, ByteOrder order) {
            long bytes = super.getUnadjustedFrameLength(buffer, offset, length, order);
            if (bytes > mostFrameBytes && opened && !closed) {
                LOG.warn("Closing the link with {}: its frame of {} bytes is over the limit", peer().name(), bytes);
                close();
            }
            return bytes;
        }
    }
}
