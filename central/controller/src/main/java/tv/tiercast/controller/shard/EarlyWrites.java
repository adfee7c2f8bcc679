package tv.tiercast.controller.shard;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import tv.tiercast.controller.site.MessageOrigin;
import tv.tiercast.protocol.site.FromSite;

/**
 * The claims and appends that reach a leader before it may propose. Sites repeat theirs as soon as they hear of an election,
 * which is a commit earlier. If those were dropped, each site would wait for its own timer.
 */
final class EarlyWrites {
    private static final long MAX_BYTES = 8 << 20;
    /** Their senders have repeated older ones, or died. */
    private static final long MAX_AGE_MS = 250;

    private record Early(MessageOrigin origin, FromSite message, long atMs) {}

    private final Queue<Early> kept = new ArrayDeque<>(0);
    private long bytes;

    void offer(MessageOrigin origin, FromSite message, long nowMs) {
        if (message.hasAppend() || message.hasClaim()) {
            kept.add(new Early(origin, message, nowMs));
            bytes += message.getSerializedSize();
        }
        forgetOld(nowMs);
    }

    /** Hands on those that are recent, in their order, and forgets all. */
    void drain(long nowMs, BiConsumer<MessageOrigin, FromSite> receiver) {
        forgetOld(nowMs);
        for (Early early = kept.poll(); early != null; early = kept.poll()) {
            receiver.accept(early.origin, early.message);
        }
        bytes = 0;
    }

    void forgetOld(long nowMs) {
        while (!kept.isEmpty() && (bytes > MAX_BYTES || nowMs - kept.element().atMs > MAX_AGE_MS)) {
            bytes -= kept.remove().message.getSerializedSize();
        }
    }
}
