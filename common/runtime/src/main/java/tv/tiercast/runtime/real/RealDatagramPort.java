package tv.tiercast.runtime.real;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.UnixChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BatchReader;
import tv.tiercast.runtime.BurstSender.Datagram;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.DatagramSieve;
import tv.tiercast.runtime.Network.DatagramHandler;

/** A UDP port that reads and writes in batches. */
@SuppressWarnings("FutureReturnValueIgnored") // a datagram may be lost
final class RealDatagramPort implements DatagramPort {
    static final int NO_DESCRIPTOR = -1;

    private static final Logger LOG = LoggerFactory.getLogger(RealDatagramPort.class);
    private static final int BATCH = 64;
    private static final int BATCHES_PER_READ = 4;
    /** Those that only go into a backlog take a microsecond or two each. */
    private static final int BATCHES_PER_READ_AHEAD = 128;

    private static final int BUFFER_BYTES = 16 << 20; // the kernel lowers this to its own limit

    private record Arrival(InetSocketAddress from, @Nullable InetSocketAddress recipient, ByteBuffer bytes) {}

    private final RealLoop loop;
    private final DatagramHandler handler;
    private final Channel channel;
    private final Address address;
    private final byte[] data;
    private final Runnable flush = this::flush;
    private final Bundles bundles;
    private final SharedSocket shared;
    private final @Nullable AddressPorts companions;
    private @Nullable DatagramBacklog<Arrival> backlog;
    private int mostPerRead = BATCH * BATCHES_PER_READ;
    private int unflushed;
    private boolean flushDue;
    private @Nullable BatchReader quiet;
    private @Nullable KernelArrivals arrivals;
    private volatile @Nullable DatedReader dated;

    /** Gives this port, or a companion, its quiet socket. */
    private Consumer<RealDatagramPort> sorting = port -> {};

    // Of the datagram that is being handled, which may have come to a companion.
    private RealDatagramPort receiver = this;
    private @Nullable InetSocketAddress recipient;
    private int readInARow;

    RealDatagramPort(Address wanted, int maxBytes, RealLoop loop, DatagramHandler handler) {
        this.data = new byte[maxBytes];
        InetSocketAddress local = wanted.resolveToListen();
        boolean everyAddress = !local.isUnresolved() && local.getAddress().isAnyLocalAddress();
        Bootstrap bootstrap = bootstrap(loop, new Reader(this, this)).option(ChannelOption.AUTO_READ, false);
        if (everyAddress && Transport.EPOLL) {
            bootstrap.option(EpollChannelOption.IP_RECVORIGDSTADDR, true);
        }
        this.loop = loop;
        this.handler = handler;
        this.channel = RealNetwork.bound(bootstrap.bind(local), wanted);
        this.bundles = new Bundles(channel);
        this.shared = new SharedSocket(channel, loop);
        this.address = RealNetwork.addressOf(channel, wanted);
        this.companions = everyAddress ? new AddressPorts(channel, own -> new RealDatagramPort(own, this)) : null;
    }

    /** A companion is made on the loop, so it cannot wait to be bound. Until it is, it is not {@link #isActive}. */
    private RealDatagramPort(InetSocketAddress local, RealDatagramPort wildcard) {
        this.data = wildcard.data;
        this.loop = wildcard.loop;
        this.handler = wildcard.handler;
        this.channel = bootstrap(loop, new Reader(wildcard, this))
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.IP_TOS, wildcard.channel.config().getOption(ChannelOption.IP_TOS))
                .register()
                .channel();
        this.bundles = new Bundles(channel);
        this.shared = new SharedSocket(channel, loop);
        this.address = new Address(local.getAddress().getHostAddress(), local.getPort());
        this.companions = null;
        if (wildcard.mostPerRead > mostPerRead) {
            readDeeply();
        }
        channel.bind(local).addListener(ChannelFutureListener.CLOSE_ON_FAILURE).addListener(bind -> {
            if (bind.isSuccess()) {
                wildcard.sorting.accept(this);
            }
        });
    }

    private Bootstrap bootstrap(RealLoop loop, Reader reader) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.netty())
                .channel(Transport.datagramChannel())
                .option(ChannelOption.SO_RCVBUF, BUFFER_BYTES)
                .option(ChannelOption.SO_SNDBUF, BUFFER_BYTES)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(BUFFER_BYTES / 2, BUFFER_BYTES))
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(data.length * (Transport.EPOLL ? BATCH : 1))
                                .maxMessagesPerRead(BATCH * BATCHES_PER_READ))
                .handler(reader);
        if (Transport.EPOLL) {
            bootstrap.option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, data.length);
        }
        return bootstrap;
    }

    /** Until this is called, datagrams wait in the socket, so the loop never sees a port that is half built. */
    RealDatagramPort startReading() {
        channel.config().setAutoRead(true);
        return this;
    }

    SharedSocket shared() {
        return shared;
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    boolean isActive() {
        return channel.isActive();
    }

    @Override
    public DatagramPort replyPort() {
        RealDatagramPort own = companions == null || recipient == null ? null : companions.at(recipient, loop.nowMs());
        return own != null ? own : receiver;
    }

    @Override
    public boolean isCongested() {
        return !channel.isWritable()
                || (channel instanceof UnixChannel socket
                        && channel.isActive()
                        && SendQueue.bytes(socket.fd().intValue())
                                > channel.config().getOption(ChannelOption.SO_SNDBUF) / 2);
    }

    @Override
    public int readInARow() {
        return receiver.readInARow;
    }

    @Override
    public long arrivedUs() {
        if (receiver.arrivals == null) {
            receiver.arrivals = new KernelArrivals(receiver);
        }
        return receiver.arrivals.arrivedUs();
    }

    @Override
    public void letWait(DatagramSieve sieve, BatchReader.Handler batches) {
        isCongested(); // the first call loads native code, which a cut must not wait for
        sorting = socket -> {
            readAhead(socket);
            socket.quiet = QuietSocket.beside(socket.channel, sieve, loop, (batch, unusual) -> {
                receiver = socket;
                recipient = null;
                batches.onBatch(batch, unusual);
                socket.shareWithBacklog();
            });
        };
        // A socket for every address needs none, as each address that is written to gets a companion.
        if (companions == null) {
            sorting.accept(this);
        } else {
            companions.forEachActive(sorting);
        }
    }

    private void readAhead(RealDatagramPort socket) {
        socket.backlog = new DatagramBacklog<>(loop, () -> socket.quiet != null, arrival -> {
            int length = arrival.bytes.remaining();
            arrival.bytes.get(data, 0, length);
            handle(socket, arrival.from, arrival.recipient, length);
        });
        socket.readDeeply();
    }

    /** Each read then takes about all that the socket can hold. */
    private void readDeeply() {
        mostPerRead = BATCH * BATCHES_PER_READ_AHEAD;
        channel.config().<FixedRecvByteBufAllocator>getRecvByteBufAllocator().maxMessagesPerRead(mostPerRead);
    }

    private void shareWithBacklog() {
        if (backlog != null && !backlog.isEmpty()) {
            backlog.takeShare();
        }
    }

    /** Takes the datagram in {@link #data}, which has come to this socket or to a companion. */
    private void onRead(RealDatagramPort socket, InetSocketAddress from, @Nullable InetSocketAddress to, int length) {
        if (socket.backlog == null || (socket.readInARow < BATCH && socket.backlog.isEmpty())) {
            handle(socket, from, to, length);
        } else {
            socket.backlog.add(new Arrival(from, to, ByteBuffer.wrap(Arrays.copyOf(data, length))));
        }
    }

    private void handle(RealDatagramPort socket, InetSocketAddress from, @Nullable InetSocketAddress to, int length) {
        receiver = socket;
        recipient = to;
        socket.readInARow = Math.min(socket.readInARow + 1, 1 << 30);
        try {
            if (!loop.stopped() && socket.isOpen()) {
                handler.onDatagram(from, data, length);
            }
        } catch (Throwable error) {
            loop.failed(error);
        }
    }

    @Override
    public void readWaiting() {
        if (quiet != null) {
            quiet.read();
        } else if (companions != null) {
            companions.forEachActive(RealDatagramPort::readWaiting);
        }
    }

    @Override
    public void catchUp() {
        shareWithBacklog();
        if (quiet != null) {
            quiet.catchUp();
        } else if (companions != null) {
            companions.forEachActive(RealDatagramPort::catchUp);
        }
    }

    @Override
    public void send(InetSocketAddress to, byte[] data, int length) {
        if (!channel.isWritable()) {
            return;
        }
        ByteBuf copy = channel.alloc().directBuffer(length, length).writeBytes(data, 0, length);
        channel.write(new DatagramPacket(copy, to), channel.voidPromise());
        if (++unflushed >= BATCH) {
            unflushed = 0;
            channel.flush();
        } else {
            flushSoon();
        }
    }

    @Override
    public void sendAtOnce(InetSocketAddress to, byte[] bytes) {
        Datagram datagram = new Datagram(this, to, bytes);
        if (Transport.EPOLL) {
            shared.send(datagram);
        } else {
            loop.execute(datagram::sendInTurn);
        }
    }

    @Override
    public void sendBundled(InetSocketAddress to, byte[] data, int length) {
        if (bundles.add(to, data, length)) {
            flushSoon();
        } else {
            send(to, data, length);
        }
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            loop.afterTurn(flush);
        }
    }

    private void flush() {
        flushDue = false;
        unflushed = 0;
        bundles.writeAll();
        channel.flush();
    }

    /** A busy loop reads every link in each turn, so a few batches in a turn would leave its datagrams ever further behind. */
    void serveChannels() {
        channel.config().setOption(ChannelOption.IP_TOS, Transport.CONTROL_TOS);
        readDeeply();
    }

    @Override
    public void noteWaits() {
        dated = DatedReader.insteadOf(channel, loop, handler);
    }

    @Override
    public long waitedUs() {
        DatedReader reader = dated;
        return reader == null ? 0 : reader.waitedUs();
    }

    /** Reads each datagram only once the last has been handled, so that the kernel's last stamp is the present one's. */
    void readSingly() {
        if (Transport.EPOLL) {
            channel.config().setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, 0);
            channel.config()
                    .setRecvByteBufAllocator(
                            new FixedRecvByteBufAllocator(data.length).maxMessagesPerRead(BATCH * BATCHES_PER_READ));
        }
    }

    int descriptor() {
        return channel instanceof UnixChannel socket ? socket.fd().intValue() : NO_DESCRIPTOR;
    }

    @Override
    public Address address() {
        return address;
    }

    @Override
    public void close() {
        loop.afterTurn(() -> {
            shared.close();
            if (companions != null) {
                companions.close();
            }
        });
    }

    /** Reads one socket, for the port that the handler knows. */
    private static final class Reader extends ChannelInboundHandlerAdapter {
        private final RealDatagramPort port;
        private final RealDatagramPort socket;
        private int readInTurn;
        private boolean wasEmpty;

        Reader(RealDatagramPort port, RealDatagramPort socket) {
            this.port = port;
            this.socket = socket;
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // A turn ends early only when the socket is empty.
            wasEmpty = readInTurn < socket.mostPerRead;
            readInTurn = 0;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            DatagramPacket packet = (DatagramPacket) message;
            InetSocketAddress from = packet.sender();
            InetSocketAddress to = socket.companions == null ? null : packet.recipient();
            int length = Math.min(port.data.length, packet.content().readableBytes());
            packet.content().readBytes(port.data, 0, length);
            packet.release();
            if (readInTurn++ == 0 && wasEmpty && (socket.backlog == null || socket.backlog.isEmpty())) {
                socket.readInARow = 0;
            }
            port.onRead(socket, from, to, length);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            FatalErrors.passOn(error);
            LOG.debug("A datagram was lost", error);
        }
    }
}
