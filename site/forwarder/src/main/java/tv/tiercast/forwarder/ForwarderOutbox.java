package tv.tiercast.forwarder;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.ForwarderEvent.BodyCase;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.LeftOut;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.runtime.Link;

/** Gathers one loop's events into a frame for each link. */
final class ForwarderOutbox {
    private static final int FULL_FRAME_BYTES = 256 << 10;

    /** These say what is delivered, or must keep their places among those that do, as must a new list of ports. */
    private static final Set<BodyCase> CONFIRMING =
            Sets.immutableEnumSet(BodyCase.INSTALLED, BodyCase.REJECTED, BodyCase.APPLIED, BodyCase.DELIVERY);

    private record Confirmer(Executor whenDone, Supplier<LeftOut> leftOut) {}

    private final Map<Integer, Confirmer> confirmers = new HashMap<>();
    private final LongSupplier clockUs;
    private final Map<Link, FromForwarder.Builder> frames = new LinkedHashMap<>();
    private final Map<Link, FromForwarder.Builder> unhurried = new LinkedHashMap<>();
    private final Set<Link> ahead = new LinkedHashSet<>();
    private long gatheredBytes;

    ForwarderOutbox(LongSupplier clockUs) {
        this.clockUs = clockUs;
    }

    /** See {@link tv.tiercast.forwarder.plane.DataPlane#confirmer}. */
    void confirmThrough(int site, Executor confirmer, Supplier<LeftOut> leftOut) {
        confirmers.put(site, new Confirmer(confirmer, leftOut));
    }

    void add(Link link, ForwarderEvent.Builder builder) {
        ForwarderEvent event = builder.build();
        if (!goesThroughConfirmer(link, event)) {
            gather(link, event);
        }
    }

    /** Readings are never held, so a table takes the newest only as it leaves. */
    void addTable(Link link, ForwarderEvent.Builder table, Supplier<LinkCapacity> reading) {
        Runnable leave = () -> {
            table.getTableBuilder().setCapacity(reading.get());
            gather(link, table.build());
        };
        Confirmer confirmer = confirmers.get(table.getSite());
        if (confirmer == null) {
            leave.run();
        } else {
            confirmer.whenDone.execute(() -> {
                table.setLeftOut(confirmer.leftOut.get());
                leave.run();
                sendNow(link);
            });
        }
    }

    private boolean goesThroughConfirmer(Link link, ForwarderEvent event) {
        Confirmer confirmer = confirmers.isEmpty() ? null : confirmers.get(event.getSite());
        if (confirmer == null
                || !(CONFIRMING.contains(event.getBodyCase())
                        || event.getCounters().hasPorts())) {
            return false;
        }
        confirmer.whenDone.execute(() -> {
            gather(link, event.toBuilder().setLeftOut(confirmer.leftOut.get()).build());
            sendNow(link);
        });
        return true;
    }

    private void gather(Link link, ForwarderEvent event) {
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
        ForwarderEvent event = builder.build();
        if (!goesThroughConfirmer(link, event)) {
            unhurried.computeIfAbsent(link, first -> FromForwarder.newBuilder()).addEvents(event);
        }
    }

    /** What this link has been given leaves before any other link's events. */
    void putAhead(Link link) {
        ahead.add(link);
    }

    /** Sends one link its events ahead of all other work. */
    void sendNow(Link link) {
        sendThoseAhead();
        write(link);
    }

    private void sendThoseAhead() {
        if (!ahead.isEmpty()) {
            ahead.forEach(this::write);
            ahead.clear();
        }
    }

    private void write(Link link) {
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
        sendThoseAhead();
        if (!frames.isEmpty()) {
            long nowUs = clockUs.getAsLong();
            frames.forEach(
                    (link, frame) -> link.send(frame.setNowUs(nowUs).build().toByteArray()));
            frames.clear();
            gatheredBytes = 0;
        }
    }
}
