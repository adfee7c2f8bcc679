package tv.tiercast.lab.wire;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Carries datagrams between a wire's caller and its target. Those that meet a blocked {@link Passage} are lost. */
@SuppressWarnings("FutureReturnValueIgnored") // a datagram may be lost
final class DatagramRelay extends ChannelInboundHandlerAdapter {
    private final InetSocketAddress target;
    private final Supplier<Passage> outward;
    private final Supplier<Passage> back;
    private InetSocketAddress caller;

    DatagramRelay(InetSocketAddress target, Supplier<Passage> outward, Supplier<Passage> back) {
        this.target = target;
        this.caller = target;
        this.outward = outward;
        this.back = back;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        DatagramPacket packet = (DatagramPacket) message;
        boolean answer = packet.sender().equals(target);
        caller = answer ? caller : packet.sender();
        Passage passage = (answer ? back : outward).get();
        if (passage.blocked()) {
            packet.release();
            return;
        }
        DatagramPacket onward = new DatagramPacket(packet.content(), answer ? caller : target);
        context.executor()
                .schedule(() -> context.writeAndFlush(onward), passage.drawDelayNanos(), TimeUnit.NANOSECONDS);
    }
}
