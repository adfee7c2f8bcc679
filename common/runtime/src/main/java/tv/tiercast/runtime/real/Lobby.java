package tv.tiercast.runtime.real;

import com.google.common.primitives.Longs;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tv.tiercast.runtime.ConnectionPool;

/**
 * A node's accepted connections that have shown no certificate or ticket yet. They are bounded, by address, well below
 * the files that the process may open, so that they can keep it neither from its own links nor from its disk.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
public final class Lobby {
    private static final int MOST_STRANGERS = 8192;
    /** Room for every agent of a large fleet to dial at once. */
    private static final int MOST_CALLERS = 16_384;
    /** Callers take no file once this share of those that the process may open is in use. */
    private static final double FILES_WITH_CALLERS = 0.75;
    /** Counting the open files takes milliseconds. */
    private static final long COUNT_EVERY_MS = 1_000;

    private final int usualRoom = shareOfFiles(0.125, MOST_STRANGERS);
    private final LongSupplier spareFiles;
    private final LongSupplier nowMs;
    private final ConnectionPool<Channel> strangers;
    private int room;
    private long countAtMs = Long.MIN_VALUE;

    public Lobby() {
        this(() -> Integer.MIN_VALUE, () -> 0, Channel::close);
    }

    Lobby(LongSupplier spareFiles, LongSupplier nowMs, Consumer<Channel> close) {
        this.spareFiles = spareFiles;
        this.nowMs = nowMs;
        this.strangers = new ConnectionPool<>(this::roomFor, close);
    }

    /**
     * For callers of a listener for links. A herd waits here for its handshakes, and whoever is closed dials again, which
     * fills the network. So they also get the files that their links will need anyway.
     */
    static Lobby forLinks(LongSupplier nowMs) {
        return new Lobby(Lobby::spareFiles, nowMs, HandshakeQueue::abandon);
    }

    private static long spareFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? (long) (unix.getMaxFileDescriptorCount() * FILES_WITH_CALLERS) - unix.getOpenFileDescriptorCount()
                : 0;
    }

    private int roomFor(int held) {
        if (held > usualRoom && nowMs.getAsLong() >= countAtMs) {
            countAtMs = nowMs.getAsLong() + COUNT_EVERY_MS;
            room = (int) Longs.constrainToRange(held + spareFiles.getAsLong(), 0, MOST_CALLERS);
        }
        return Math.max(usualRoom, room);
    }

    /** This share of the files that this process may open, but no more than {@code most}. */
    public static int shareOfFiles(double share, int most) {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        && unix.getMaxFileDescriptorCount() > 0
                ? (int) Math.min(most, unix.getMaxFileDescriptorCount() * share)
                : most;
    }

    /** Call it once the channel has been given a loop. */
    public void enter(Channel channel) {
        strangers.add(channel, channel.remoteAddress() instanceof InetSocketAddress from ? from.getAddress() : channel);
        channel.closeFuture().addListener(closed -> leave(channel));
    }

    /** Returns whether it was here. */
    public boolean leave(Channel channel) {
        return strangers.remove(channel);
    }
}
