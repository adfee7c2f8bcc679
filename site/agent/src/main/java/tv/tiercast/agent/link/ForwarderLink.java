package tv.tiercast.agent.link;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/** A lane's link to its forwarder, and what it has learned of the forwarder's clock. */
public final class ForwarderLink extends BatchedLink<ForwarderCall> implements Installer.Forwarder {
    private static final Logger LOG = LoggerFactory.getLogger(ForwarderLink.class);
    private static final long DOWN_AFTER_MS = 1_500;

    /** The clocks may drift apart by one part in this many. */
    private static final long DRIFT = 1_000;

    /** The best estimate of the offset is kept no longer, since either clock may be slewed or may have slept. */
    private static final long OFFSET_LIFE_US = 1_000_000;

    /** Hears the forwarder. */
    public interface Listener {
        void onForwarderLink(boolean up);

        void onForwarderEvent(ForwarderEvent event);

        /** It has saved a newer one than ours. */
        void onSavedCatalog(SealedCatalog catalog);
    }

    private final Listener listener;
    private SealedCatalog catalog = SealedCatalog.getDefaultInstance();
    /** The forwarder's, without its contents; null until it has said. */
    private @Nullable SavedCatalog saved;

    private boolean rosterSeen;
    private boolean clockKnown;
    private long offsetUs;
    private long offsetAtUs;

    public ForwarderLink(SiteClock clock, Listener listener) {
        super(Identity.Role.FORWARDER, clock);
        this.listener = listener;
    }

    public void start(Network network, Address address, Loop loop) {
        dial(network, address, loop);
    }

    public boolean down(long nowMs) {
        return nowMs - heardMs() > DOWN_AFTER_MS;
    }

    /** Has the forwarder save it, unless it has a newer one. */
    public void keep(SealedCatalog newest) {
        catalog = newest;
        SavedCatalog own = labelOf(newest);
        if (saved != null
                && own.getVersion() > 0
                && (own.getVersion() > saved.getVersion() || own.getFounding() != saved.getFounding())) {
            saved = own;
            sendCatalog(own.toBuilder().setSealed(newest.toByteString()).build());
        }
    }

    @Override
    public void sendNow(long nowMs) {
        flush(nowMs);
        Link link = link();
        if (link != null) {
            link.flush();
        }
    }

    @Override
    public long timeUs(long siteMs) {
        return Math.max(0, siteMs * 1_000 + offsetAt(siteMs * 1_000));
    }

    @Override
    public long deadlineUs(long siteMs) {
        return clock.hasSleptSince(siteMs - Measurements.MAX_AGE_MS) ? 0 : timeUs(siteMs);
    }

    @Override
    MessageLite frameOf(List<ForwarderCall> calls) {
        return ToForwarder.newBuilder().addAllCalls(calls).build();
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
            clockKnown = true;
            offsetUs = boundUs;
            offsetAtUs = nowUs;
        }
        if (events.hasCatalog()) {
            saved = events.getCatalog().toBuilder().clearSealed().build();
            if (!events.getCatalog().getSealed().isEmpty()) {
                onSealed(events.getCatalog());
            }
            keep(catalog);
        }
        for (ForwarderEvent event : events.getEventsList()) {
            rosterSeen |= event.hasRoster();
            // Only 0.1.0 sends no roster ahead of a table.
            if (event.hasTable() && !rosterSeen) {
                refuseOldPeer();
                return;
            }
            listener.onForwarderEvent(event);
        }
    }

    @Override
    void onLink(boolean up) {
        rosterSeen = false;
        clockKnown = false;
        saved = null;
        sendCatalog(labelOf(catalog));
        listener.onForwarderLink(up);
    }

    private void onSealed(SavedCatalog newer) {
        try {
            listener.onSavedCatalog(SealedCatalog.parseFrom(newer.getSealed()));
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The forwarder's copy of the catalog is unreadable: {}", e.getMessage());
        }
    }

    private void sendCatalog(SavedCatalog message) {
        Link link = link();
        if (link != null) {
            link.send(ToForwarder.newBuilder().setCatalog(message).build().toByteArray());
        }
    }

    private static SavedCatalog labelOf(SealedCatalog catalog) {
        return SavedCatalog.newBuilder()
                .setVersion(catalog.getConfig().getVersion())
                .setFounding(catalog.getFounding())
                .build();
    }

    private long offsetAt(long siteUs) {
        return offsetUs - Math.abs(siteUs - offsetAtUs) / DRIFT;
    }
}
