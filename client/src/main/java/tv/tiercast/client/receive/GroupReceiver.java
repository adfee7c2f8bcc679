package tv.tiercast.client.receive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.NetworkInterface;
import java.nio.channels.Selector;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

/**
 * Follows a viewer's assignments: joins each group, measures it, and splices its MPEG-TS onto the last group's at a key
 * frame. Give it to a {@code Viewer} as the listener. It has a thread of its own, and any thread may call it.
 */
public final class GroupReceiver implements ViewerListener, AutoCloseable {
    /** The old tier is kept for the new one's key frame this long. They may be 2 s apart, and a full site may skip one. */
    private static final long HANDOFF_MS = 4_600;

    /** And for this long after the new one has begun to come, since a forwarder that has stopped goes on sending the old. */
    private static final long KEY_FRAME_MS = 2_300;

    private static final long TICK_MS = 20;

    private final NetworkInterface via;
    private final LongSupplier clockMs;
    private final Splicer splicer;
    private final Selector selector;
    private final byte[] buffer = new byte[1 << 16];
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private @Nullable JoinedGroup assigned;
    private @Nullable JoinedGroup former;
    private long formerUntilMs;
    private int channel;
    private Supplier<Slate> slate = Slate::builtIn;

    /** It is parked, or was refused while it had no group. */
    private boolean denied;

    /**
     * @param via where the groups arrive
     * @param sink is given whole transport stream packets, to keep. It must not block; see {@link PlayerPipe}.
     */
    public GroupReceiver(NetworkInterface via, Consumer<byte[]> sink) {
        this(via, sink, () -> System.nanoTime() / 1_000_000);
    }

    GroupReceiver(NetworkInterface via, Consumer<byte[]> sink, LongSupplier clockMs) {
        this.clockMs = clockMs;
        this.via = via;
        this.splicer = new Splicer(sink);
        try {
            this.selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread thread = new Thread(this::run, "receiver");
        thread.setDaemon(true);
        thread.start();
    }

    /** Completes when it is closed, or with the cause when it has failed, as when a group cannot be joined. */
    public CompletableFuture<Void> stopped() {
        return stopped.copy();
    }

    @Override
    public synchronized void onAssignment(Assignment next) {
        GroupAddress address = next.getKbps() == 0 ? null : new GroupAddress(next.getAddress(), next.getSource());
        try {
            if (!stopped.isDone() && (assigned == null || !assigned.address.equals(address))) {
                follow(address, next.getChannel());
            }
            channel = next.getChannel();
            denied = address == null && channel != 0;
        } catch (IOException e) {
            stop(e);
        }
    }

    @Override
    public synchronized void onRefusal(Answer answer) {
        denied = assigned == null;
    }

    /** Shows this in place of the built-in slate, while the viewer is parked or its join is refused. */
    public synchronized void setSlate(Slate own) {
        slate = () -> own;
    }

    /** Of the assigned group. A paced stream cannot show what its link could carry, so that is left unknown. */
    @Override
    public synchronized Measurement measure() {
        return assigned == null
                ? Measurement.NOTHING
                : assigned.demuxer.meter.take(nowMs()).with(assigned.demuxer.meter.recent(nowMs()));
    }

    /** Why what arrives of the assigned group gives no picture, if it gives none: such as "it has no key frames". */
    public synchronized String obstacle() {
        return assigned == null ? "no group is assigned" : assigned.demuxer.obstacle();
    }

    /** Leaves all groups. The sink is not called after it returns. */
    @Override
    public void close() {
        stop(null);
    }

    private void follow(@Nullable GroupAddress address, int nextChannel) throws IOException {
        if (splicer.isSwitching() && assigned != null) {
            assigned.leave(); // it was never shown
        } else {
            former = assigned;
            formerUntilMs = nowMs() + HANDOFF_MS;
        }
        assigned = null;
        if (former != null && former.address.equals(address)) {
            assigned = former;
            former = null;
        } else if (address == null || nextChannel != channel) {
            leaveFormer();
        }
        if (assigned == null && address != null) {
            assigned = new JoinedGroup(address, via, selector, nowMs());
        }
        splicer.switchTo(assigned == null ? null : assigned.demuxer, nextChannel);
        selector.wakeup();
    }

    private void run() {
        try {
            while (step()) {
                selector.select(key -> {}, TICK_MS);
            }
        } catch (IOException | RuntimeException e) {
            stop(e);
        }
    }

    private synchronized boolean step() throws IOException {
        if (stopped.isDone()) {
            return false;
        }
        long nowMs = nowMs();
        if (former != null) {
            former.read(buffer, nowMs);
        }
        if (assigned != null) {
            assigned.read(buffer, nowMs);
            if (!assigned.hasBegun()) {
                formerUntilMs = Math.max(formerUntilMs, nowMs + KEY_FRAME_MS);
            }
        }
        if (denied) {
            splicer.showSlate(slate.get(), null, nowMs);
        } else if (assigned == null) {
            splicer.endSlate();
        }
        splicer.advance(nowMs);
        if (former != null && (!splicer.isSwitching() || nowMs >= formerUntilMs)) {
            leaveFormer();
        }
        return true;
    }

    private void leaveFormer() throws IOException {
        if (former != null) {
            splicer.end(former.demuxer);
            former.leave();
            former = null;
        }
    }

    private synchronized void stop(@Nullable Exception cause) {
        Exception failure = cause;
        try (selector) {
            for (JoinedGroup group : new JoinedGroup[] {former, assigned}) {
                if (group != null) {
                    group.leave();
                }
            }
        } catch (IOException e) {
            failure = failure == null ? e : failure;
        }
        boolean unused = failure == null ? stopped.complete(null) : stopped.completeExceptionally(failure);
    }

    private long nowMs() {
        return clockMs.getAsLong();
    }
}
