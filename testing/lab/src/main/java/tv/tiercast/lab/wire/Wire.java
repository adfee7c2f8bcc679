package tv.tiercast.lab.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.real.RealLoop;
import tv.tiercast.runtime.real.Transport;

/** A TCP and UDP proxy on loopback that delays or silently holds what passes. It sees only ciphertext, and needs no root. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Wire {
    private static final WriteBufferWaterMark BUFFER = new WriteBufferWaterMark(1 << 20, 4 << 20);

    private final Address address;
    private volatile Passage outward = Passage.CLEAR;
    private volatile Passage back = Passage.CLEAR;

    /** It lasts as long as the loop. */
    public Wire(RealLoop loop, Address target) {
        InetSocketAddress resolved = target.resolve();
        Channel server = listen(loop, resolved);
        while (!relayDatagrams(loop, server.localAddress(), resolved)) {
            Channel taken = server;
            server = listen(loop, resolved);
            taken.close();
        }
        this.address = Address.loopback(((InetSocketAddress) server.localAddress()).getPort());
    }

    /** Returns false if that port is taken for UDP. */
    private boolean relayDatagrams(RealLoop loop, SocketAddress local, InetSocketAddress target) {
        return new Bootstrap()
                .group(loop.netty())
                .channel(Transport.datagramChannel())
                .handler(new DatagramRelay(target, () -> outward, () -> back))
                .bind(local)
                .awaitUninterruptibly()
                .isSuccess();
    }

    private Channel listen(RealLoop loop, InetSocketAddress resolved) {
        return new ServerBootstrap()
                .group(loop.netty())
                .channel(Transport.serverChannel())
                .option(ChannelOption.SO_RCVBUF, Transport.LINK_RECEIVE_BYTES)
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, BUFFER)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        connect(caller, resolved);
                    }
                })
                .bind(Address.LOOPBACK, 0)
                .syncUninterruptibly()
                .channel();
    }

    /** Where to dial in place of the target. */
    public Address address() {
        return address;
    }

    public void set(Passage toTarget, Passage fromTarget) {
        outward = toTarget;
        back = fromTarget;
    }

    private void connect(Channel caller, InetSocketAddress target) {
        ChannelFuture connect = new Bootstrap()
                .group(caller.eventLoop())
                .channel(Transport.socketChannel())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_RCVBUF, Transport.LINK_RECEIVE_BYTES)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, BUFFER)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(target);
        Channel callee = connect.channel();
        // At once: a caller that closes is read to its end even while reading is off.
        caller.pipeline().addLast(new Pump(caller, callee, () -> outward));
        connect.addListener(done -> {
            Pump answers = new Pump(callee, caller, () -> back);
            if (!done.isSuccess()) {
                answers.send(null);
            } else {
                callee.pipeline().addLast(answers);
                caller.config().setAutoRead(true);
            }
        });
    }
}
