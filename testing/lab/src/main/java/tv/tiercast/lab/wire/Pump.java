package tv.tiercast.lab.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries one direction of one connection, in order, under the present {@link Passage}. A close travels like bytes. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the channel
final class Pump extends ChannelInboundHandlerAdapter {
    private static final int WINDOW_BYTES = 8 << 20;
    private static final long LOOK_AGAIN_NANOS = 5_000_000;

    /** With no bytes, the close. */
    private record Parcel(long dueNanos, @Nullable ByteBuf bytes) {}

    private final Channel from;
    private final Channel to;
    private final Supplier<Passage> passage;
    private final Queue<Parcel> parcels = new ArrayDeque<>();
    private long heldBytes;
    private boolean waiting;

    Pump(Channel from, Channel to, Supplier<Passage> passage) {
        this.from = from;
        this.to = to;
        this.passage = passage;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        heldBytes += bytes.readableBytes();
        if (heldBytes > WINDOW_BYTES) {
            from.config().setAutoRead(false);
        }
        send(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        send(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        from.close();
    }

    void send(@Nullable ByteBuf bytes) {
        parcels.add(new Parcel(System.nanoTime() + passage.get().drawDelayNanos(), bytes));
        if (!waiting) {
            deliver();
        }
    }

    private void deliver() {
        waiting = false;
        for (Parcel next = parcels.peek(); next != null; next = parcels.peek()) {
            boolean stuck = to.isOpen() && (passage.get().blocked() || !to.isActive() || !to.isWritable());
            long waitNanos = stuck ? LOOK_AGAIN_NANOS : next.dueNanos() - System.nanoTime();
            if (waitNanos > 0) {
                waiting = true;
                from.eventLoop().schedule(this::deliver, waitNanos, TimeUnit.NANOSECONDS);
                break;
            }
            ByteBuf bytes = parcels.remove().bytes();
            if (bytes == null) {
                to.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                heldBytes -= bytes.readableBytes();
                to.write(bytes);
            }
        }
        to.flush();
        if (heldBytes <= WINDOW_BYTES) {
            from.config().setAutoRead(true);
        }
    }
}
