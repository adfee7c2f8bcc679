package tv.tiercast.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Holds what the caller on an accepted connection sends first, until its handshake's turn. It belongs to the connection's loop. */
final class FirstBytes extends ChannelInboundHandlerAdapter {
    private final String host;
    private final HandshakeQueue queue;
    private final Channel channel;
    private final Runnable passOn = this::passOn;
    private @Nullable Object held;
    private boolean come;

    FirstBytes(Channel accepted, HandshakeQueue queue) {
        this.queue = queue;
        this.channel = accepted;
        host = accepted.remoteAddress() instanceof InetSocketAddress from ? from.getHostString() : "a caller";
        accepted.pipeline().addFirst(this);
    }

    /** Without its port, which is new at each call. */
    String host() {
        return host;
    }

    boolean haveCome() {
        return come;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (come) { // only one read is held, so that a stranger can fill no buffer
            queue.remove(passOn);
            passOn();
            context.fireChannelRead(bytes);
        } else {
            come = true;
            held = bytes;
            queue.add(passOn);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (held != null) {
            queue.remove(passOn);
            ReferenceCountUtil.release(held);
            held = null;
        }
        context.fireChannelInactive();
    }

    private void passOn() {
        Object bytes = held;
        held = null;
        channel.pipeline().remove(this);
        channel.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
    }
}
