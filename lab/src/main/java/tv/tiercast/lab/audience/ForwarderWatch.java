package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Iterator;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Redialer;

/** A lane's link to one forwarder. It hears what is delivered, and plays the sites' link monitor. */
final class ForwarderWatch implements LinkHandler {
    private static final long BEAT_MS = 200;
    private static final int SILENT_BEATS_WHEN_STOPPED = 4;
    private static final long GIVE_UP_MS = 10_000;

    private final Network network;
    private final Loop loop;
    private final Inbox inbox;
    private final Address address;
    private final UplinkScript uplinks;
    private final Int2ObjectMap<SimSite> sites = new Int2ObjectLinkedOpenHashMap<>();
    private final ToForwarder.Builder calls = ToForwarder.newBuilder();
    private @Nullable Link link;
    private int silentBeats;

    ForwarderWatch(Network network, Loop loop, Inbox inbox, Address address, UplinkScript uplinks) {
        this.network = network;
        this.loop = loop;
        this.inbox = inbox;
        this.address = address;
        this.uplinks = uplinks;
    }

    void add(SimSite site) {
        sites.put(site.number, site);
    }

    void begin() {
        new Redialer(network, address, loop, GIVE_UP_MS, this);
        loop.every(BEAT_MS, MILLISECONDS, () -> {
            silentBeats++;
            flush();
        });
    }

    /** Whether pictures flow: a forwarder that is dead or paused delivers nothing. */
    boolean flowing() {
        return link != null && silentBeats <= SILENT_BEATS_WHEN_STOPPED;
    }

    /** Queues a link reading for the next {@link #flush}. */
    void setCapacity(int site, OptionalLong kbps) {
        LinkCapacity.Builder capacity = LinkCapacity.newBuilder();
        kbps.ifPresent(capacity::setKbps);
        calls.addCalls(ForwarderCall.newBuilder().setSite(site).setSetCapacity(capacity));
    }

    void flush() {
        if (link != null) {
            link.send(calls.build().toByteArray());
        }
        calls.clear();
    }

    @Override
    public void onOpen(Link opened) {
        if (opened.peer().role() != Identity.Role.FORWARDER) {
            throw new OperationFailedException(address + " is not a forwarder, but " + opened.peer());
        }
        link = opened;
        silentBeats = 0;
        for (SimSite site : sites.values()) {
            setCapacity(site.number, site.uplink.readingKbps());
            calls.addCalls(ForwarderCall.newBuilder()
                    .setSite(site.number)
                    .setWatch(Watch.newBuilder().setDecisions(true)));
        }
        inbox.add(() -> sites.values().forEach(site -> site.onForwarder(true)));
        flush();
    }

    @Override
    public void onFrame(Link from, byte[] frame) {
        silentBeats = 0;
        inbox.add(() -> {
            // A cut is written down before the Delivery that answers it, even when its timer is late.
            uplinks.playDue();
            hear(parse(frame).getEventsList().iterator());
        });
    }

    @Override
    public void onClose(Link closed) {
        link = null;
        inbox.add(() -> sites.values().forEach(site -> site.onForwarder(false)));
    }

    private void hear(Iterator<ForwarderEvent> events) {
        if (!events.hasNext()) {
            return;
        }
        ForwarderEvent event = events.next();
        SimSite site = sites.get(event.getSite());
        if (event.hasRejected()) {
            throw new OperationFailedException("the forwarder at " + address + " refuses to serve site "
                    + event.getSite() + ": " + event.getRejected().getCause() + " "
                    + event.getRejected().getDetail());
        } else if (site != null && event.hasDelivery()) {
            site.onDelivery(event.getDelivery());
        } else if (site != null && event.hasCounters()) {
            site.record(site.event().setCounters(event.getCounters()));
        }
        inbox.continueWith(() -> hear(events));
    }

    private FromForwarder parse(byte[] frame) {
        try {
            return FromForwarder.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("the forwarder at " + address + " sent a malformed frame", e);
        }
    }
}
