package tv.tiercast.runtime.real;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import tv.tiercast.runtime.ConnectionPool;

/**
 * A node's accepted connections that have shown no certificate or ticket yet. They are bounded, by address, well below
 * the files that the process may open, so that they can keep it neither from its own links nor from its disk.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
public final class Lobby {
    /** Room for every agent of a large fleet to dial at once. */
    private static final int MOST_STRANGERS = 8192;

    private final ConnectionPool<Channel> strangers =
            new ConnectionPool<>(shareOfFiles(0.125, MOST_STRANGERS), Channel::close);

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
