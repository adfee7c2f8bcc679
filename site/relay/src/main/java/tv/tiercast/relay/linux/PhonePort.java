package tv.tiercast.relay.linux;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.relay.RelayProcess;
import tv.tiercast.relay.phone.PhoneCall;
import tv.tiercast.relay.phone.PhoneDoor;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.RealLoop;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.runtime.real.Transport;
import tv.tiercast.runtime.real.WebCertificate;
import tv.tiercast.runtime.real.WebSettings;

/** The relay's HTTP port. It has a thread of its own, so that no handshake or slow write holds up a picture. */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
public final class PhonePort implements PhoneDoor {
    /** Beyond this, what a reader has not taken waits in the relay, where it is counted. */
    private static final long MOST_UNSENT_BYTES = 256 << 10;

    /** A connection that has taken nothing for this long is closed. */
    private static final int STUCK_MS = 30_000;

    private final RealPlatform platform;
    private final Address address;
    private final InetSocketAddress local;
    private final @Nullable WebCertificate tls;
    private final RealLoop loop;
    private final RelayProcess holder = RelayProcesses.find(
                    ProcessHandle.current().pid())
            .orElseThrow(() -> new OperationFailedException("a relay with --http must be able to read /proc"));
    private @Nullable ChannelGroup channels;

    /** Throws at once if the address cannot be had, though only a relay that serves listens at it. */
    public PhonePort(RealPlatform platform, Address address, WebSettings settings) {
        this.platform = platform;
        this.address = address;
        settings.requireSafeAt(address);
        local = address.resolveToListen();
        tls = settings.loadTls(platform);
        loop = platform.newLoop("phones");
        try (Socket trial = new Socket()) {
            trial.setReuseAddress(true);
            trial.setOption(StandardSocketOptions.SO_REUSEPORT, true).bind(local);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** A relay that hangs still has the port open, so the two share it, and this one takes all new connections. */
    @Override
    public void open(Consumer<PhoneCall> listener) {
        ChannelGroup opened = new DefaultChannelGroup(loop.netty(), true);
        channels = opened;
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.netty())
                .channel(EpollServerSocketChannel.class)
                .option(UnixChannelOption.SO_REUSEPORT, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(64 << 10, 192 << 10))
                .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MOST_UNSENT_BYTES)
                .childOption(EpollChannelOption.TCP_USER_TIMEOUT, STUCK_MS)
                .childHandler(new ChannelInitializer<EpollSocketChannel>() {
                    @Override
                    protected void initChannel(EpollSocketChannel channel) {
                        opened.add(channel);
                        welcome(channel, listener);
                    }
                })
                .bind(local);
        opened.add(binding.channel());
        binding.addListener(bound -> {
            if (bound.isSuccess()) {
                Transport.takeOverSharedPort(binding.channel());
            } else if (!(bound.cause() instanceof ClosedChannelException)) {
                platform.fail("cannot serve HTTP at " + address, failure(bound.cause()));
            }
        });
    }

    @Override
    public void close() {
        if (channels != null) {
            channels.close();
        }
    }

    @Override
    public RelayProcess holder() {
        return holder;
    }

    @Override
    public void evict(RelayProcess hung) {
        loop.execute(() -> RelayProcesses.kill(hung));
    }

    private void welcome(EpollSocketChannel channel, Consumer<PhoneCall> listener) {
        platform.lobby().enter(channel);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(),
                        new HttpObjectAggregator(0),
                        new PhoneExchange(channel, platform.lobby(), tls != null, listener));
    }

    private OperationFailedException failure(Throwable cause) {
        return new OperationFailedException("cannot serve HTTP at " + address + ": " + cause.getMessage(), cause);
    }
}
