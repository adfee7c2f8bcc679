package tv.tiercast.runtime.real;

import com.sun.jna.Platform;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.BatchReader;
import tv.tiercast.runtime.DatagramSieve;

/**
 * A second socket on a port, to which the kernel gives the datagrams that may wait. No loop watches it, so an arrival
 * wakes nobody. It has the port's number, so its drops show under that in {@code ss} and {@code /proc/net/udp}.
 */
final class QuietSocket {
    private static final Logger LOG = LoggerFactory.getLogger(QuietSocket.class);

    /** About 2,500 datagrams. A smaller buffer could overflow between two reads. */
    static final int LEAST_BUFFER_BYTES = 2 << 20;

    private QuietSocket() {}

    /** It closes with the channel. Null where it cannot be had, and the channel then gets every datagram. */
    static @Nullable BatchReader beside(
            Channel channel, DatagramSieve sieve, RealLoop loop, BatchReader.Handler handler) {
        int bufferBytes = channel.config().getOption(ChannelOption.SO_RCVBUF);
        if (!(channel instanceof UnixChannel unix) || !Platform.is64Bit() || bufferBytes < LEAST_BUFFER_BYTES) {
            return null;
        }
        Socket socket = Socket.newSocketDgram();
        try {
            KernelBatch batch = new KernelBatch();
            // The first was bound without this option, as a second program's would be, which is therefore still
            // refused.
            new Socket(unix.fd().intValue()).setReusePort(true);
            socket.setReusePort(true);
            socket.setReuseAddress(channel.config().getOption(ChannelOption.SO_REUSEADDR));
            socket.setReceiveBufferSize(bufferBytes / 2); // Linux doubles it
            socket.setSendBufferSize(bufferBytes / 2);
            socket.bind(channel.localAddress());
            SieveProgram.attach(sieve, socket);
            channel.closeFuture().addListener(closed -> close(socket));
            return new BatchReader(loop, () -> batch.read(socket), (read, backlog) -> {
                handler.onBatch(read, backlog);
                batch.sendReplies(socket);
            });
        } catch (IOException | LinkageError e) {
            LOG.warn(
                    "{} reads each datagram as it comes, which costs more CPU: {}",
                    channel.localAddress(),
                    e.toString());
            close(socket);
            return null;
        }
    }

    private static void close(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
