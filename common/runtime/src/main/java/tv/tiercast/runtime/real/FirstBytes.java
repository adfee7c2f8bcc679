package tv.tiercast.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;

/** Notes whether the caller on an accepted connection has sent anything. It belongs to the connection's loop. */
final class FirstBytes extends ChannelInboundHandlerAdapter {
    private final String host;
    private boolean come;

    FirstBytes(Channel accepted) {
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
        come = true;
        context.pipeline().remove(this);
        context.fireChannelRead(bytes);
    }
}
