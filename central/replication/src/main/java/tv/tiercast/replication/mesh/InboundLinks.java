package tv.tiercast.replication.mesh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;

/** The links that other controllers have dialled. One loop greets them all, and reads the pulses. */
final class InboundLinks implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(InboundLinks.class);
    private static final long NOTICE_MS = 250;

    private final Loop loop;
    private final IntFunction<Loop> lanes;
    private final Hello self;
    private final MeshHandler handler;
    private final Prober prober;
    private final IntConsumer onStarted;
    private final Map<Integer, Long> incarnations = new HashMap<>();
    private final FailureDetector detector = new FailureDetector(this::publishPeers);
    private final Map<Link, Hello> callers = new LinkedHashMap<>();
    private final AtomicBoolean urgencyDue = new AtomicBoolean();

    InboundLinks(
            Loop loop, IntFunction<Loop> lanes, Hello self, MeshHandler handler, Prober prober, IntConsumer onStarted) {
        this.onStarted = onStarted;
        this.loop = loop;
        this.lanes = lanes;
        this.self = self;
        this.handler = handler;
        this.prober = prober;
        loop.every(Prober.PERIOD_MS, MILLISECONDS, this::probe);
        loop.every(FailureDetector.TICK_MS, MILLISECONDS, detector::tick);
        loop.every(NOTICE_MS, MILLISECONDS, this::announce);
    }

    /** Any thread may call it. */
    void onUrgentWork() {
        if (urgencyDue.compareAndSet(false, true)) {
            loop.execute(() -> {
                urgencyDue.set(false);
                detector.onUrgentWork();
            });
        }
    }

    /** Any thread may call it. */
    int unheardTicks(int peer) {
        return detector.unheardTicks(peer);
    }

    /** Any thread may call it. */
    PeerPulse pulseOf(int peer) {
        return detector.pulseOf(peer);
    }

    void announce() {
        byte[] notice = handler.notice().toByteArray();
        callers.keySet().forEach(link -> link.send(notice));
        callers.forEach(this::introduce);
    }

    @Override
    public void onOpen(Link link) {
        if (link.peer().role() != Identity.Role.CONTROLLER) {
            LOG.warn(
                    "Refused a peer link from {}, which is not a controller",
                    link.peer().name());
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        if (link.peer().role() != Identity.Role.CONTROLLER) {
            return;
        }
        try {
            Hello caller = callers.get(link);
            if (caller == null) {
                greet(link, Hello.parseFrom(frame));
            } else {
                receive(link, caller, frame);
            }
        } catch (InvalidProtocolBufferException e) {
            refuseFrame(link, e);
        }
    }

    @Override
    public void onClose(Link link) {
        Hello caller = callers.remove(link);
        if (caller != null && caller.getLane() == Mesh.PULSE_LANE) {
            detector.onPulseClosed(caller.getFrom());
        }
    }

    private void receive(Link link, Hello caller, byte[] frame) throws InvalidProtocolBufferException {
        PeerMessage message = frame.length == 0 ? PeerMessage.getDefaultInstance() : PeerMessage.parseFrom(frame);
        if (frame.length == 0) {
            detector.onHeard(caller.getFrom());
        } else if (message.hasUnheardTicks()) {
            detector.onHeardUnheeded(caller.getFrom(), message.getUnheardTicks());
        } else if (message.hasProbe()) {
            prober.onProbe(caller.getFrom(), message.getProbe(), loop.nowNanos() / 1_000);
        } else if (message.hasFetchDirectory()) {
            handler.onFetch(link, message.getFetchDirectory());
        } else if (caller.getCluster() != 0) {
            handler.onMessage(caller.getFrom(), message);
        }
    }

    private void greet(Link link, Hello caller) {
        String refusal = refusal(caller);
        if (refusal.isEmpty()) {
            admit(link, caller);
        } else {
            link.send(Notice.newBuilder().setRefusal(refusal).build().toByteArray());
            link.close();
        }
    }

    private void admit(Link link, Hello caller) {
        if (caller.getCluster() != 0) {
            dropOlderLinks(caller);
            handler.onReconnected(caller.getFrom());
            if (!Objects.equals(incarnations.put(caller.getFrom(), caller.getIncarnation()), caller.getIncarnation())) {
                detector.onStarted(caller.getFrom());
                onStarted.accept(caller.getFrom());
            }
        }
        callers.put(link, caller);
        if (caller.getCluster() != 0 && caller.getLane() >= Mesh.FIRST_SHARD_LANE) {
            link.moveTo(lanes.apply(caller.getLane()), new ShardLane(caller.getFrom()));
        }
        link.send(handler.notice().toByteArray());
        introduce(link, caller);
        if (caller.getLane() == Mesh.PULSE_LANE) {
            detector.onPulseOpened(caller.getFrom());
        }
    }

    private void introduce(Link link, Hello caller) {
        if (caller.getCluster() != 0 && caller.getLane() == Mesh.CONTROL_LANE) {
            handler.onCaller(caller, link);
        }
    }

    /** Nothing that a peer said before it restarted may arrive after its start-up question. */
    private void dropOlderLinks(Hello caller) {
        for (Link link : List.copyOf(callers.keySet())) {
            Hello older = callers.getOrDefault(link, caller);
            if (older.getFrom() == caller.getFrom()
                    && older.getCluster() != 0
                    && (older.getLane() == caller.getLane() || older.getIncarnation() != caller.getIncarnation())) {
                drop(link);
            }
        }
    }

    private String refusal(Hello caller) {
        if (caller.getProtocol() != self.getProtocol()) {
            return "it speaks peer protocol " + self.getProtocol() + ", not " + caller.getProtocol() + ". Its release "
                    + self.getRelease() + " cannot work beside this one, so upgrade all controllers together";
        }
        if (caller.getCluster() == 0) {
            return caller.getLane() == Mesh.PULSE_LANE ? "a pulse must name its cluster" : "";
        }
        if (caller.getCluster() != self.getCluster()) {
            return "it belongs to another cluster, or was created with other members, shards or settings";
        }
        if (Mesh.areTwins(caller.getBornWallMs(), handler.bornWallMs())) {
            return "its cluster was restored or created on " + Instant.ofEpochMilli(handler.bornWallMs())
                    + ", and this one on " + Instant.ofEpochMilli(caller.getBornWallMs())
                    + ". Start the controller whose disk is out of date with an empty folder and --peer";
        }
        return caller.getTo() == self.getFrom() ? "" : "it is controller " + self.getFrom() + ", not " + caller.getTo();
    }

    private static void refuseFrame(Link link, InvalidProtocolBufferException cause) {
        LOG.warn("Closing the link from {}: {}", link.peer().name(), cause.getMessage());
        link.close();
    }

    private void drop(Link link) {
        onClose(link);
        link.close();
    }

    /** A shard lane's link, read on the loop that its messages are for. */
    private final class ShardLane implements LinkHandler {
        private final int from;

        ShardLane(int from) {
            this.from = from;
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, byte[] frame) {
            detector.onSpoke(from);
            try {
                handler.onMessage(from, PeerMessage.parseFrom(frame));
            } catch (InvalidProtocolBufferException e) {
                refuseFrame(link, e);
            }
        }

        @Override
        public void onClose(Link link) {
            loop.execute(() -> InboundLinks.this.onClose(link));
        }
    }

    private void probe() {
        prober.tick(detector.linked(), detector.up(), loop.nowNanos() / 1_000);
    }

    private void publishPeers() {
        handler.onPeersChanged(detector.up(), detector.linked());
        loop.execute(this::announce);
    }
}
