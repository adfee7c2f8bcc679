package tv.tiercast.agent.link;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Redialer;

/** A lane's link to its forwarder, and what it has learned of the forwarder's clock. */
public final class ForwarderLink extends BatchedLink<ForwarderCall> {
    private static final Logger LOG = LoggerFactory.getLogger(ForwarderLink.class);
    private static final long HEARTBEAT_MS = 200;
    private static final long SILENCE_MS = 3_000;
    private static final long DOWN_AFTER_MS = 1_500;

    public static final long OVERDUE_MS = 500;

    /** The clocks may drift apart by one part in this many. */
    private static final long DRIFT = 1_000;

    /** The best estimate of the offset is kept no longer, since either clock may be slewed or may have slept. */
    private static final long OFFSET_LIFE_US = 1_000_000;

    /** If the forwarder's clock gains more than this at once, ours may have stood still. */
    private static final long LEAP_US = 250_000;

    /** Hears the forwarder. */
    public interface Listener {
        void onForwarderLink(boolean up);

        /** The link has been replaced, and no call or answer was lost. What is sent now goes first on the new one. */
        void onForwarderLinkRenewed();

        void onForwarderEvent(ForwarderEvent event);

        /** What it has saved, which may be more than we have. */
        void onSavedCatalog(SealedCatalogs catalog);
    }

    private final Listener listener;
    private final LinkRenewal renewal = new LinkRenewal();

    /** The sites' newest ports tables, from the controllers or the forwarder. */
    private final Map<Integer, SitePorts> ports = new TreeMap<>();

    private SealedCatalogs kept = SealedCatalogs.getDefaultInstance();
    private ByteString sealed = ByteString.EMPTY;
    private long keptTag;
    /** Of the catalogs that the forwarder is taken to have. */
    private long savedTag;

    private long sentMs;
    private boolean clockKnown;
    private long offsetUs;
    private long offsetAtUs;
    private long inStepSinceUs;

    public ForwarderLink(SiteClock clock, Listener listener) {
        super(Identity.Role.FORWARDER, clock);
        this.listener = listener;
    }

    public void start(Network network, Address address, Loop loop) {
        dial(network, new Redialer(network, address, loop, SILENCE_MS, this));
    }

    /** Sends what has gathered, or else a heartbeat if one is due. */
    @Override
    public void flush(long nowMs) {
        super.flush(nowMs);
        Link link = link();
        if (link != null && nowMs - sentMs >= HEARTBEAT_MS) {
            write(link, List.of());
        }
    }

    public boolean down(long nowMs) {
        return nowMs - heardMs() > DOWN_AFTER_MS;
    }

    /** Whether it has been silent for long enough for a standby to have taken over. */
    public boolean isOverdue(long nowMs) {
        return nowMs - heardMs() > OVERDUE_MS && !clock.catchingUp(nowMs);
    }

    /** Has the forwarder save them. If it has others that another agent left, it sends those first. */
    public void keep(SealedCatalogs catalogs) {
        if (!catalogs.equals(kept)) {
            kept = catalogs;
            sealed = catalogs.toByteString();
            keptTag = Hashing.sha256().hashBytes(sealed.asReadOnlyByteBuffer()).asLong();
        }
        long tag = sealed.isEmpty() ? savedTag : keptTag;
        SavedCatalog.Builder message = SavedCatalog.newBuilder().setKnownTag(savedTag);
        Link link = link();
        if (link != null) {
            message = tag == savedTag ? message : message.setSealed(sealed).setTag(tag);
            savedTag = tag;
            link.send(ToForwarder.newBuilder().setCatalog(message).build().toByteArray());
        }
    }

    /** Version 0 if the agent has none. */
    public SitePorts portsOf(int site) {
        return ports.getOrDefault(site, SitePorts.getDefaultInstance());
    }

    /** Passes a ports table on, now and on each new link, ahead of any install. */
    public void carry(SitePorts table) {
        if (keepIfNewer(table)) {
            sendPorts(table);
        }
    }

    /** Sends what has been queued, without waiting for the lane's turn to end. */
    public void sendNow(long nowMs) {
        flush(nowMs);
        Link link = link();
        if (link != null) {
            link.flush();
        }
    }

    /** A time on the forwarder's clock that is no later than this site time. */
    public long timeUs(long siteMs) {
        return Math.max(0, siteMs * 1_000 + offsetAt(siteMs * 1_000));
    }

    /** Earlier site times may be longer ago than this lane's clock says. */
    public long inStepSinceMs() {
        return Math.max(inStepSinceUs / 1_000, clock.sleptUntilMs());
    }

    /** As {@link #timeUs}, for when a measurement expires. It is long past if our clock has stood still since. */
    public long deadlineUs(long siteMs) {
        return clock.hasSleptSince(siteMs - Measurements.MAX_AGE_MS) ? 0 : timeUs(siteMs);
    }

    @Override
    void write(Link link, List<ForwarderCall> calls) {
        link.send(ToForwarder.newBuilder()
                .addAllCalls(renewal.pass(calls))
                .build()
                .toByteArray());
        sentMs = clock.nowMs();
    }

    @Override
    public boolean onRenewed(Link next) {
        Link link = link();
        if (link == null
                || next.peer().role() != Identity.Role.FORWARDER
                || !next.peer().name().equals(link.peer().name())) {
            return false;
        }
        renewal.begin(next);
        next.loop().schedule(LinkRenewal.LONGEST_MS, MILLISECONDS, () -> startAfreshOn(next));
        return true;
    }

    @Override
    public void onClose(Link closed) {
        Link next = renewal.next();
        if (closed.equals(next)) {
            super.onClose(requireNonNull(link()));
        } else {
            super.onClose(closed);
            if (next != null && link() == null) {
                onOpen(next);
            }
        }
    }

    private void startAfreshOn(Link next) {
        if (next.equals(renewal.next())) {
            onClose(requireNonNull(link()));
        }
    }

    private void moveOver() {
        flush(clock.nowMs());
        moveTo(requireNonNull(renewal.next()));
        List<ForwarderCall> held = renewal.end();
        keep(kept);
        ports.values().forEach(this::sendPorts);
        listener.onForwarderLinkRenewed();
        held.forEach(this::send);
        flush(clock.nowMs());
    }

    @Override
    MessageLite revocationFrame(List<String> revocations) {
        return ToForwarder.newBuilder().addAllRevocations(revocations).build();
    }

    @Override
    void read(byte[] frame) throws InvalidProtocolBufferException {
        // A frame is read after it was stamped, so each one gives a lower bound on the offset. Keep the best.
        long nowUs = clock.nowUs();
        FromForwarder events = FromForwarder.parseFrom(frame);
        onRevocations(events.getRevocationsList());
        long boundUs = events.getNowUs() - nowUs;
        if (!clockKnown || boundUs > offsetAt(nowUs) || nowUs - offsetAtUs > OFFSET_LIFE_US) {
            inStepSinceUs = clockKnown && boundUs - offsetAt(nowUs) <= LEAP_US ? inStepSinceUs : nowUs;
            clockKnown = true;
            offsetUs = boundUs;
            offsetAtUs = nowUs;
        }
        if (events.hasPorts()) {
            keepIfNewer(events.getPorts());
        }
        if (events.hasCatalog()) {
            onSaved(events.getCatalog());
        }
        for (ForwarderEvent event : events.getEventsList()) {
            if (event.hasTable() && !event.getTable().getReadsCohortRecords()) {
                refuse("forwarders of 0.5.0 and older cannot work with this release; upgrade the forwarder");
                return;
            }
            renewal.onEvent(event);
            listener.onForwarderEvent(event);
        }
        if (renewal.isDueAfterFrame()) {
            moveOver();
        }
    }

    @Override
    void onLink(boolean up) {
        renewal.end();
        clockKnown = false;
        keep(kept);
        ports.values().forEach(this::sendPorts);
        listener.onForwarderLink(up);
    }

    private boolean keepIfNewer(SitePorts table) {
        boolean newer = table.getVersion() > portsOf(table.getSite()).getVersion();
        if (newer) {
            ports.put(table.getSite(), table);
        }
        return newer;
    }

    private void sendPorts(SitePorts table) {
        Link link = link();
        if (link != null) {
            link.send(ToForwarder.newBuilder().setPorts(table).build().toByteArray());
        }
    }

    private void onSaved(SavedCatalog saved) {
        savedTag = saved.getTag();
        try {
            listener.onSavedCatalog(SealedCatalogs.parseFrom(saved.getSealed()));
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The forwarder's copy of the catalog is unreadable: {}", e.getMessage());
            keep(kept);
        }
    }

    private long offsetAt(long siteUs) {
        return offsetUs - Math.abs(siteUs - offsetAtUs) / DRIFT;
    }
}
