package tv.tiercast.controller.link;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.SealedChannel;

/** Where one agent's datagrams go. {@link ChannelPort} keeps that up to date, and any thread may send. */
final class AgentChannel {
    /** @param to has echoed its cookie, so the agent is really there */
    record Way(SealedChannel channel, DatagramPort from, InetSocketAddress to) {}

    volatile @Nullable Way way;

    // As the agent has last said.
    volatile boolean wantsKeys;
    volatile boolean isLossy;

    boolean hasAddress() {
        return way != null;
    }

    /** Returns false if the frame is too large, or there is no way. */
    boolean send(byte[] frame) {
        Way known = way;
        if (known == null || frame.length > SealedChannel.MAX_FRAME_BYTES) {
            return false;
        }
        known.from.sendAtOnce(known.to, known.channel.seal(0, frame));
        return true;
    }
}
