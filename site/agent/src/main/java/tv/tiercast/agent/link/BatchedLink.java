package tv.tiercast.agent.link;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Redialer;

/** A link that is kept open to a node of one role, and that sends its messages in batches. */
abstract class BatchedLink<T> implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(BatchedLink.class);
    private static final int MAX_BATCH = 256;

    final SiteClock clock;
    private final Identity.Role role;
    private final List<T> batch = new ArrayList<>();
    private @Nullable Redialer redialer;
    private @Nullable Link link;
    private @Nullable LinkGuard guard;
    private long heardMs;

    BatchedLink(Identity.Role role, SiteClock clock) {
        this.role = role;
        this.clock = clock;
        this.heardMs = clock.nowMs();
    }

    abstract void write(Link link, List<T> messages);

    abstract MessageLite revocationFrame(List<String> revocations);

    abstract void read(byte[] frame) throws InvalidProtocolBufferException;

    abstract void onLink(boolean up);

    /** The dialler's handler is this, or passes its events on to this. */
    final void dial(Network network, Redialer dialler) {
        guard = network.guard();
        redialer = dialler;
    }

    /** The agent carries revocations between the controllers and its forwarder. */
    final void onRevocations(List<String> heard) {
        requireNonNull(guard).revoke(heard);
    }

    /** Treats the link as closed. It is closed once it has been silent for long, so it is not dialled again at once. */
    final void refuse(String cause) {
        Link refused = requireNonNull(link);
        LOG.error("Refusing {}: {}", refused.peer().name(), cause);
        onClose(refused);
    }

    final void close() {
        if (redialer != null) {
            redialer.close();
        }
    }

    final @Nullable Link link() {
        return link;
    }

    /** Goes on with another link to the same peer, which knows all that the last has carried. */
    final void moveTo(Link next) {
        link = next;
        requireNonNull(guard).keepInformed(next, all -> revocationFrame(all).toByteArray());
    }

    final long heardMs() {
        return heardMs;
    }

    /** Queues a message until {@link #flush}. Without a link it is dropped. */
    public void send(T message) {
        if (link != null) {
            batch.add(message);
            if (batch.size() >= MAX_BATCH) {
                flush(clock.nowMs());
            }
        }
    }

    public void flush(long nowMs) {
        if (link != null && !batch.isEmpty()) {
            write(link, batch);
            batch.clear();
        }
    }

    @Override
    public final void onOpen(Link opened) {
        if (opened.peer().role() != role) {
            LOG.error("Expected a {} but reached {}", role, opened.peer());
            opened.close();
            return;
        }
        if (link != null) {
            onClose(link);
        }
        moveTo(opened);
        onLink(true);
    }

    @Override
    public final void onFrame(Link from, byte[] frame) {
        if (from != link) {
            return;
        }
        heardMs = clock.nowMs();
        try {
            read(frame);
        } catch (InvalidProtocolBufferException e) {
            LOG.error("Closing the link to {}, which sent a malformed frame: {}", from.peer(), e.getMessage());
            from.close();
        }
    }

    @Override
    public void onClose(Link closed) {
        if (closed == link) {
            link = null;
            batch.clear();
            onLink(false);
        }
    }
}
