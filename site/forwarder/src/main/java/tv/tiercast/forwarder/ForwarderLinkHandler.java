package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SiteSet;

/** Keeps the links alive, checks each call against its sender's certificate, and passes it to its site's lane. */
final class ForwarderLinkHandler implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ForwarderLinkHandler.class);
    private static final long HEARTBEAT_MS = 200;
    private static final int QUIET_HEARTBEATS = 15;
    private static final int SILENT_HEARTBEATS = 150;

    /** Longer than a peer keeps its old link open after a renewal. One that still uses a fenced link then dials again. */
    private static final int FENCED_HEARTBEATS = 15;

    private final SiteSet hosted;
    private final LinkFence fence;
    private final List<ForwarderLane> lanes;
    private final Pulses pulses;
    private final SavedRevocations revocations;
    private final CatalogKeeper catalog;
    private final PortsKeeper ports;
    private final LongSupplier clockUs;
    private final Map<Link, Heartbeat> heartbeats = new ConcurrentHashMap<>();

    ForwarderLinkHandler(
            SiteSet hosted,
            LinkFence fence,
            List<ForwarderLane> lanes,
            Pulses pulses,
            SavedRevocations revocations,
            CatalogKeeper catalog,
            PortsKeeper ports,
            LongSupplier clockUs) {
        this.hosted = hosted;
        this.fence = fence;
        this.lanes = lanes;
        this.pulses = pulses;
        this.revocations = revocations;
        this.catalog = catalog;
        this.ports = ports;
        this.clockUs = clockUs;
    }

    /** Mixed, because a forwarder often hosts every n-th site. */
    static int laneOf(int site, int lanes) {
        return ((site * 0x9E3779B9) >>> 16) % lanes;
    }

    @Override
    public void onOpen(Link link) {
        if (Set.of(Role.AGENT, Role.MONITOR, Role.RELAY).contains(link.peer().role())) {
            fence.onOpen(link);
            heartbeats.put(link, new Heartbeat(link));
            if (link.peer().role() == Role.AGENT) {
                revocations.keepInformed(link, () -> FromForwarder.newBuilder().setNowUs(clockUs.getAsLong()));
            } else {
                // A monitor needs our clock for its first reading.
                send(link, FromForwarder.newBuilder().setConfirmsWithdrawals(true));
            }
        } else {
            LOG.warn(
                    "Closing the link from {}: only agents, monitors and relays may connect",
                    link.peer().name());
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        Heartbeat heartbeat = heartbeats.get(link);
        if (heartbeat == null) {
            return;
        }
        if (heartbeat.silent >= QUIET_HEARTBEATS) {
            tellQuiet(link, false);
        }
        heartbeat.silent = 0;
        try {
            ToForwarder parsed = ToForwarder.parseFrom(frame);
            identify(link, parsed);
            if (fence.isFenced(link)) {
                return;
            }
            if (parsed.getPulse() != 0 && link.peer().role() == Role.AGENT) {
                pulses.onPulse(link, parsed.getPulse());
                return;
            }
            revocations.onHeard(parsed.getRevocationsList());
            if (parsed.hasCatalog() && link.peer().role() == Role.AGENT) {
                catalog.onMessage(parsed.getCatalog())
                        .ifPresent(
                                saved -> send(link, FromForwarder.newBuilder().setCatalog(saved)));
            }
            exchangePorts(link, parsed, heartbeat.portsVersions);
            dispatch(link, parsed.getCallsList());
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Closing the link from {}: {}", link.peer().name(), e.getMessage());
            link.close();
        }
    }

    @Override
    public void onClose(Link link) {
        Heartbeat heartbeat = heartbeats.remove(link);
        if (heartbeat != null) {
            heartbeat.timer.cancel();
            pulses.onClose(link);
            fence.onClose(link);
            lanes.forEach(lane -> lane.loop().execute(() -> lane.onClose(link)));
        }
    }

    /** An agent that opens a site gets its ports table, to bring back if this disk or the controllers' are lost. */
    private void exchangePorts(Link link, ToForwarder frame, Map<Integer, Long> peerHas) {
        SitePorts brought = frame.getPorts();
        if (frame.hasPorts() && isAgentOf(brought.getSite(), link)) {
            peerHas.put(brought.getSite(), brought.getVersion());
            ports.offer(brought);
        }
        for (ForwarderCall call : frame.getCallsList()) {
            if (call.hasOpen() && isAgentOf(call.getSite(), link)) {
                SitePorts kept = ports.of(call.getSite());
                if (kept.getVersion() > peerHas.getOrDefault(call.getSite(), 0L)) {
                    peerHas.put(call.getSite(), kept.getVersion());
                    send(link, FromForwarder.newBuilder().setPorts(kept));
                }
            }
        }
    }

    private boolean isAgentOf(int site, Link link) {
        return hosted.contains(site) && link.peer().is(Role.AGENT, site);
    }

    private void identify(Link link, ToForwarder frame) {
        if (frame.getPulse() != 0) {
            fence.identify(link, LinkFence.Use.PULSE, frame.getPulse());
        }
        for (ForwarderCall call : frame.getCallsList()) {
            if (call.hasAttend()) {
                fence.identify(link, LinkFence.Use.LANE, call.getAttend().getLaneId());
            } else if (call.hasRelayBeat()) {
                fence.identify(link, LinkFence.Use.RELAY, call.getRelayBeat().getRun());
            } else if (call.getSetCapacity().getRun() != 0) {
                fence.identify(
                        link, LinkFence.Use.MONITOR, call.getSetCapacity().getRun());
            } else if (call.hasSetCapacity()) {
                fence.identify(link, LinkFence.Use.MONITOR_OF_SITE, call.getSite());
            }
        }
    }

    private void tellQuiet(Link link, boolean quiet) {
        lanes.forEach(lane -> lane.loop().execute(() -> lane.onQuiet(link, quiet)));
    }

    private void dispatch(Link link, List<ForwarderCall> calls) {
        List<List<ForwarderCall>> byLane = new ArrayList<>();
        lanes.forEach(lane -> byLane.add(new ArrayList<>()));
        FromForwarder.Builder refusals = FromForwarder.newBuilder();
        for (ForwarderCall call : calls) {
            Rejected.Builder rejected = objection(link.peer(), call);
            if (rejected == null) {
                byLane.get(laneOf(call.getSite(), lanes.size())).add(call);
            } else {
                refusals.addEvents(
                        ForwarderEvent.newBuilder().setSite(call.getSite()).setRejected(rejected));
            }
        }
        if (refusals.getEventsCount() > 0) {
            send(link, refusals);
        }
        for (int i = 0; i < lanes.size(); i++) {
            ForwarderLane lane = lanes.get(i);
            List<ForwarderCall> share = byLane.get(i);
            if (share.isEmpty()) {
                continue;
            }
            if (lane.loop() == link.loop()) {
                lane.onCalls(link, share);
            } else {
                lane.loop().execute(() -> lane.onCalls(link, share));
            }
        }
    }

    private Rejected.@Nullable Builder objection(Identity peer, ForwarderCall call) {
        int site = call.getSite();
        if (!hosted.contains(site)) {
            return rejection(Rejected.Cause.NOT_ALLOWED, "this forwarder does not host site " + site);
        }
        if (call.getBodyCase() == ForwarderCall.BodyCase.BODY_NOT_SET) {
            return rejection(Rejected.Cause.MALFORMED, "this forwarder does not know the call");
        }
        Role needed = call.hasRelayBeat()
                ? Role.RELAY
                : call.hasWatch()
                                || call.hasSetCapacity()
                                || call.hasSetLoss()
                                || call.hasSetPath()
                                || call.hasSetTiers()
                        ? Role.MONITOR
                        : Role.AGENT;
        if (peer.is(needed, site) || (call.hasWatch() && peer.is(Role.AGENT, site))) {
            return null;
        }
        return rejection(
                Rejected.Cause.NOT_ALLOWED,
                "the certificate of " + peer.name() + " is not that of a " + needed + " of site " + site);
    }

    private static Rejected.Builder rejection(Rejected.Cause cause, String detail) {
        return Rejected.newBuilder().setCause(cause).setDetail(detail);
    }

    private void send(Link link, FromForwarder.Builder frame) {
        link.send(frame.setNowUs(clockUs.getAsLong()).build().toByteArray());
    }

    private final class Heartbeat {
        final Loop.Timer timer;

        /** By site, of the ports tables that the peer is known to have. */
        final Map<Integer, Long> portsVersions = new HashMap<>();

        int silent;
        int fenced;

        Heartbeat(Link link) {
            timer = link.loop().every(HEARTBEAT_MS, MILLISECONDS, () -> beat(link));
        }

        private void beat(Link link) {
            if (++silent == QUIET_HEARTBEATS) {
                tellQuiet(link, true);
            }
            if (silent > SILENT_HEARTBEATS || (fence.isFenced(link) && ++fenced > FENCED_HEARTBEATS)) {
                link.close();
            } else {
                send(link, FromForwarder.newBuilder());
            }
        }
    }
}
