package tv.tiercast.lab.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tv.tiercast.runtime.real.Transport;

/**
 * Carries datagrams between a wire's callers and its target. Each caller gets a port of its own toward the target, so that
 * answers find it. Those that meet a blocked {@link Passage} are lost.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a datagram may be lost
final class DatagramRelay extends ChannelInboundHandlerAdapter {
    private final InetSocketAddress target;
    private final Supplier<Passage> outward;
    private final Supplier<Passage> back;
    private final Map<InetSocketAddress, ChannelFuture> portsByCaller = new HashMap<>();

    DatagramRelay(InetSocketAddress target, Supplier<Passage> outward, Supplier<Passage> back) {
        this.target = target;
        this.outward = outward;
        this.back = back;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        DatagramPacket packet = (DatagramPacket) message;
        ChannelFuture port =
                portsByCaller.computeIfAbsent(packet.sender(), caller -> bindFor(caller, context.channel()));
        port.addListener(bound -> pass(packet, outward.get(), port.channel(), target));
    }

    private ChannelFuture bindFor(InetSocketAddress caller, Channel front) {
        return new Bootstrap()
                .group(front.eventLoop())
                .channel(Transport.datagramChannel())
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object answer) {
                        pass((DatagramPacket) answer, back.get(), front, caller);
                    }
                })
                .bind(0);
    }

    private static void pass(DatagramPacket packet, Passage passage, Channel through, InetSocketAddress to) {
        if (passage.blocked()) {
            packet.release();
            return;
        }
        DatagramPacket onward = new DatagramPacket(packet.content(), to);
        through.eventLoop()
                .schedule(() -> through.writeAndFlush(onward), passage.drawDelayNanos(), TimeUnit.NANOSECONDS);
    }
}
