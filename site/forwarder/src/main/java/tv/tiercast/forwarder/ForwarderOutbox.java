package tv.tiercast.forwarder;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.runtime.Link;

/** Gathers one loop's events into a frame for each link. */
final class ForwarderOutbox {
    private static final int FULL_FRAME_BYTES = 256 << 10;

    private final LongSupplier clockUs;
    private final Map<Link, FromForwarder.Builder> frames = new LinkedHashMap<>();
    private final Map<Link, FromForwarder.Builder> unhurried = new LinkedHashMap<>();
    private long gatheredBytes;

    ForwarderOutbox(LongSupplier clockUs) {
        this.clockUs = clockUs;
    }

    void add(Link link, ForwarderEvent.Builder builder) {
        ForwarderEvent event = builder.build();
        FromForwarder.Builder frame = frames.computeIfAbsent(link, first -> FromForwarder.newBuilder());
        FromForwarder.Builder earlier = unhurried.isEmpty() ? null : unhurried.remove(link);
        if (earlier != null) {
            frame.addAllEvents(earlier.getEventsList());
        }
        frame.addEvents(event);
        gatheredBytes += event.getSerializedSize();
        if (gatheredBytes > FULL_FRAME_BYTES) {
            flush();
        }
    }

    /** The event waits for the link's next one, or for {@link #flushAll}, which spares both ends a wake-up. */
    void addUnhurried(Link link, ForwarderEvent.Builder builder) {
        unhurried.computeIfAbsent(link, first -> FromForwarder.newBuilder()).addEvents(builder.build());
    }

    /** Sends one link its events ahead of all other work. */
    void sendNow(Link link) {
        FromForwarder.Builder frame = frames.remove(link);
        if (frame != null) {
            link.send(frame.setNowUs(clockUs.getAsLong()).build().toByteArray());
            link.flush();
        }
    }

    void flushAll() {
        flush();
        frames.putAll(unhurried);
        unhurried.clear();
        flush();
    }

    void flush() {
        if (!frames.isEmpty()) {
            long nowUs = clockUs.getAsLong();
            frames.forEach(
                    (link, frame) -> link.send(frame.setNowUs(nowUs).build().toByteArray()));
            frames.clear();
            gatheredBytes = 0;
        }
    }
}
