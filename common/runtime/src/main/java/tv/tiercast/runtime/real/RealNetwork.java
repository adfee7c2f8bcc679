package tv.tiercast.runtime.real;

import com.google.common.base.Suppliers;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.RecentLines;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.runtime.Urgency;

/** TCP with mutual TLS, and UDP. */
@SuppressWarnings("FutureReturnValueIgnored") // outcomes reach the link's handler
final class RealNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(RealNetwork.class);
    private static final int CONNECT_TIMEOUT_MS = 1000;

    private final @Nullable Tls tls;
    private final Supplier<RealLoop> acceptLoop;
    private final Supplier<UrgentThreads> urgent;
    private final ExecutorService lookups = Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));
    private final Supplier<Lobby> lobby = Suppliers.memoize(Lobby::new);
    private final Supplier<Lobby> callers =
            Suppliers.memoize(() -> Lobby.forLinks(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
    private final RecentLines refusals = new RecentLines();
    private final LinkGuard guard;
    private @Nullable SenderThreads senders;

    RealNetwork(@Nullable Tls tls, Supplier<RealLoop> acceptLoop, Supplier<UrgentThreads> urgent) {
        this.urgent = urgent;
        this.tls = tls;
        this.acceptLoop = acceptLoop;
        this.guard = new LinkGuard(revocation -> tls != null && tls.isGenuine(revocation));
        if (tls != null) {
            acceptLoop.get().every(1, TimeUnit.SECONDS, () -> guard.sweep(tls.identity(), Instant.now()));
        }
    }

    @Override
    public LinkGuard guard() {
        return guard;
    }

    Lobby lobby() {
        return lobby.get();
    }

    @Override
    public Listener listen(Address address, Supplier<Loop> loops, LinkHandler handler) {
        Tls contexts = requireTls();
        Lobby strangers = callers.get();
        HandshakeQueue handshakes = new HandshakeQueue(Runtime.getRuntime().availableProcessors(), acceptLoop.get());
        // A plain Bootstrap hands us each accepted channel, so that the caller can choose its loop.
        ChannelFuture bind = new Bootstrap()
                .group(acceptLoop.get().netty())
                .channel(Transport.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_RCVBUF, Transport.LINK_RECEIVE_BYTES)
                .handler(new Acceptor(channel -> {
                    RealLoop loop = (RealLoop) loops.get();
                    FirstBytes caller = new FirstBytes(channel);
                    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                    channel.config().setOption(ChannelOption.IP_TOS, Transport.CONTROL_TOS);
                    HandshakeQueue.Place place = handshakes.placeFor(channel, caller.host());
                    SslHandler secured = contexts.server(channel.alloc(), place);
                    new RealLink(channel, secured, loop, handler, guard, why -> refused(caller, why, loop))
                            .install(LinkHandler.HANDSHAKE_MS, place::takenMs);
                    loop.netty().register(channel);
                    strangers.enter(channel);
                    secured.handshakeFuture().addListener(handshake -> strangers.leave(channel));
                }))
                .bind(address.resolveToListen());
        Channel server = bound(bind, address);
        Transport.markAsControl(server);
        Address actual = addressOf(server, address);
        return new Listener() {
            @Override
            public Address address() {
                return actual;
            }

            @Override
            public void close() {
                server.close();
            }
        };
    }

    /** A caller that has said nothing is a health check or a scan. */
    private void refused(FirstBytes caller, String cause, Loop loop) {
        String line = "No link with " + caller.host() + ": " + cause;
        if (caller.haveCome() && refusals.admit(line, loop.nowMs())) {
            LOG.info("{}", line);
        }
    }

    @Override
    public void dial(Address address, Loop onLoop, LinkHandler handler) {
        Tls contexts = requireTls();
        RealLoop loop = (RealLoop) onLoop;
        Consumer<String> failed = cause -> loop.execute(() -> handler.onDialFailed(cause));
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.netty())
                .channel(Transport.socketChannel())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.IP_TOS, Transport.CONTROL_TOS)
                .option(ChannelOption.SO_RCVBUF, Transport.LINK_RECEIVE_BYTES)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
        lookups.execute(() -> {
            List<InetSocketAddress> resolved = address.resolveAll();
            if (resolved.isEmpty()) {
                failed.accept("unknown host " + address.host());
                return;
            }
            SslContext secured;
            try {
                secured = contexts.client();
            } catch (OperationFailedException e) {
                failed.accept(String.valueOf(e.getMessage()));
                return;
            }
            bootstrap.handler(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    long dialledMs = loop.nowMs();
                    // A first check of a certificate takes tens of milliseconds, which the loop cannot spare.
                    SslHandler client = secured.newHandler(channel.alloc(), lookups);
                    new RealLink(channel, client, loop, handler, guard, failed)
                            .install(handler.dialPatienceMs(), () -> loop.nowMs() - dialledMs);
                }
            });
            loop.execute(() -> connectInTurn(bootstrap, resolved, failed));
        });
    }

    /** A name may have an address at which nobody listens, such as an IPv6 one. */
    private static void connectInTurn(Bootstrap bootstrap, List<InetSocketAddress> addresses, Consumer<String> failed) {
        InetSocketAddress first = addresses.get(0);
        Transport.withSmallSegments(bootstrap, first.getAddress())
                .connect(first)
                .addListener(connect -> {
                    if (connect.isSuccess()) {
                        return;
                    }
                    String cause = String.valueOf(connect.cause().getMessage());
                    if (addresses.size() == 1) {
                        failed.accept(cause);
                    } else {
                        connectInTurn(
                                bootstrap,
                                addresses.subList(1, addresses.size()),
                                later -> failed.accept(cause + "; " + later));
                    }
                });
    }

    @Override
    public DatagramPort bind(Address address, Loop loop, DatagramHandler handler) {
        return new RealDatagramPort(address, MAX_DATAGRAM_BYTES, (RealLoop) loop, handler).startReading();
    }

    @Override
    public DatagramPort bindForChannels(Address address, Loop loop, DatagramHandler handler) {
        RealDatagramPort port = new RealDatagramPort(address, SealedChannel.MAX_BYTES, (RealLoop) loop, handler);
        port.serveChannels();
        return port.startReading();
    }

    @Override
    public synchronized BurstSender bursts() {
        if (senders == null && Transport.EPOLL && KernelBatch.isAvailable()) {
            UrgentThreads threads = urgent.get();
            senders =
                    new SenderThreads(Runtime.getRuntime().availableProcessors(), () -> threads.enrol(Urgency.TELLING));
        }
        return senders == null ? BurstSender.IN_TURN : senders;
    }

    synchronized void stop() {
        if (senders != null) {
            senders.stop();
        }
    }

    private Tls requireTls() {
        if (tls == null) {
            throw new IllegalStateException("this platform was started without keys");
        }
        tls.require();
        return tls;
    }

    static Channel bound(ChannelFuture bind, Address address) {
        if (!bind.awaitUninterruptibly().isSuccess()) {
            Throwable cause = bind.cause();
            String why = cause.getMessage() == null ? "unknown host" : cause.getMessage();
            throw new OperationFailedException("cannot listen on " + address + ": " + why, cause);
        }
        return bind.channel();
    }

    static Address addressOf(Channel channel, Address wanted) {
        return new Address(wanted.host(), ((InetSocketAddress) channel.localAddress()).getPort());
    }
}
