package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does for a listening channel what Netty's ServerBootstrap would, but lets each connection's loop be chosen. */
@SuppressWarnings("FutureReturnValueIgnored") // the pause is never cancelled
final class Acceptor extends ChannelInboundHandlerAdapter {
    static final long PAUSE_S = 1;

    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);

    private final Consumer<Channel> register;

    Acceptor(Consumer<Channel> register) {
        this.register = register;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        try {
            register.accept(channel);
        } catch (RuntimeException e) {
            channel.unsafe().closeForcibly(); // an ordinary close needs a loop, and it has none yet
            LOG.warn("Dropped a new connection: {}", e.toString());
        }
    }

    /** With no file descriptor left, the connection stays queued, and trying again at once would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        FatalErrors.passOn(error);
        ChannelConfig config = context.channel().config();
        if (config.isAutoRead()) {
            LOG.warn(
                    "Taking no connections at {} for {} s: {}",
                    context.channel().localAddress(),
                    PAUSE_S,
                    error.toString());
            config.setAutoRead(false);
            context.executor().schedule(() -> config.setAutoRead(true), PAUSE_S, SECONDS);
        }
    }
}
