package tv.tiercast.runtime.real;

import com.sun.jna.Platform;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.DatagramBatch;
import tv.tiercast.runtime.Network.DatagramHandler;

/**
 * Reads a load generator's socket in Netty's place, many datagrams in a call and each with the kernel's stamp. Netty drops the
 * stamps, so each datagram would take two calls. See journal/less-work-in-a-storm.md.
 */
final class DatedReader implements EpollIoHandle {
    private static final int BATCHES_PER_READ = 4;
    private static final int SOL_SOCKET = 1;
    private static final int SO_TIMESTAMP = 29;

    /** A loop's sockets are read in turn, so one batch stays in the cache for all. */
    private static final ThreadLocal<KernelBatch> BATCHES = ThreadLocal.withInitial(KernelBatch::dated);

    private static final class Calls {
        static final boolean BOUND = Platform.is64Bit() && NativeCalls.tryToBind(Calls.class);

        static native int dup(int fd);
    }

    private final Socket socket;
    private final RealLoop loop;
    private final DatagramHandler handler;
    private @Nullable InetSocketAddress sender;
    private long fingerprint;
    private long waitedUs;

    private DatedReader(Socket socket, RealLoop loop, DatagramHandler handler) {
        this.socket = socket;
        this.loop = loop;
        this.handler = handler;
    }

    /** It closes with the channel. Null where it cannot be had, and the channel then goes on reading. */
    static @Nullable DatedReader insteadOf(Channel channel, RealLoop loop, DatagramHandler handler) {
        // An epoll set takes each descriptor once, and the channel needs its own for writing.
        int twin = channel instanceof UnixChannel unix && Calls.BOUND
                ? Calls.dup(unix.fd().intValue())
                : -1;
        if (twin < 0) {
            return null;
        }
        DatedReader reader = new DatedReader(new Socket(twin), loop, handler);
        try {
            reader.socket.setIntOpt(SOL_SOCKET, SO_TIMESTAMP, 1);
        } catch (IOException e) {
            reader.close();
            return null;
        }
        channel.config().setAutoRead(false);
        Future<IoRegistration> watch = ((IoEventLoop) loop.netty()).register(reader);
        watch.addListener(done -> {
            watch.getNow().submit(EpollIoOps.EPOLLIN);
            channel.closeFuture().addListener(closed -> {
                watch.getNow().cancel();
                reader.close();
            });
        });
        return reader;
    }

    /** For the handler: how long the present datagram had been on this machine when it was read. */
    long waitedUs() {
        return waitedUs;
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        loop.guarded(this::read);
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void read() {
        KernelBatch batch = BATCHES.get();
        int reads = 0;
        do {
            batch.read(socket);
            long nowUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            for (int i = 0; i < batch.size(); i++) {
                if (sender == null || batch.fingerprint(i) != fingerprint) {
                    sender = batch.sender(i);
                    fingerprint = batch.fingerprint(i);
                }
                waitedUs = Math.max(0, nowUs - batch.arrivedUs(i, nowUs));
                handler.onDatagram(sender, batch.data(i), batch.length(i));
            }
        } while (batch.size() == DatagramBatch.MAX_SIZE && ++reads < BATCHES_PER_READ);
    }
}
