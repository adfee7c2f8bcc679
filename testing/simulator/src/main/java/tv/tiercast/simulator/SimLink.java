package tv.tiercast.simulator;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/** One end of a link, with the frames that it has sent and that are still under way. */
final class SimLink implements Link, SimProcess.Resource {
    private static final long SOCKET_BUFFER_BYTES = 64 << 10;

    /** Where a link ends. */
    record End(SimProcess process, SimLoop loop, LinkHandler handler) {}

    /** A frame, or the end of the stream if it has no bytes. */
    private static final class Segment {
        final long arrivesNanos;
        final byte @Nullable [] frame;

        Segment(long arrivesNanos, byte @Nullable [] frame) {
            this.arrivesNanos = arrivesNanos;
            this.frame = frame;
        }
    }

    private final SimNetwork network;
    private final SimEventQueue timeline;
    private End end;
    private final Machine peerMachine;
    private final SimRoute route;
    private final ArrayDeque<Segment> underWay = new ArrayDeque<>();
    private final Runnable arrive = this::arrive;
    private @Nullable SimLink other;
    private @Nullable InetSocketAddress dialled;
    private long underWayBytes;
    private boolean arriving;
    private boolean closed;
    private boolean vanished;

    private SimLink(SimNetwork network, SimEventQueue timeline, End end, Machine peerMachine) {
        this.network = network;
        this.timeline = timeline;
        this.end = end;
        this.peerMachine = peerMachine;
        this.route = network.route(end.process.machine(), peerMachine);
    }

    static void open(SimNetwork network, SimEventQueue timeline, End caller, End called, InetSocketAddress dialled) {
        SimLink there = new SimLink(network, timeline, caller, called.process.machine());
        SimLink back = new SimLink(network, timeline, called, caller.process.machine());
        there.dialled = dialled;
        caller.process.network().guard().admit(there, caller.process.machine().identity(), there.peer(), Instant.EPOCH);
        there.attach(back);
        back.attach(there);
    }

    private void attach(SimLink otherEnd) {
        other = otherEnd;
        route.add(this);
        end.process.hold(this);
        end.loop.enqueue(this, () -> end.handler.onOpen(this));
    }

    @Override
    public void send(byte[] frame) {
        if (frame.length > Network.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + frame.length + " bytes is too large");
        }
        timeline.effect(() -> {
            byte[] passed = closed ? null : network.passFrame(end.process.machine(), peerMachine, frame);
            if (passed != null) {
                transmit(passed);
                if (underWayBytes > MAX_QUEUED_BYTES) {
                    close();
                }
            }
        });
    }

    @Override
    public long queuedBytes() {
        return Math.max(0, underWayBytes - SOCKET_BUFFER_BYTES);
    }

    @Override
    public Identity peer() {
        return peerMachine.identity();
    }

    @Override
    public @Nullable InetSocketAddress dialled() {
        return dialled;
    }

    @Override
    public Loop loop() {
        return end.loop;
    }

    @Override
    public void moveTo(Loop loop, LinkHandler handler) {
        end = new End(end.process, (SimLoop) loop, handler);
    }

    @Override
    public void close() {
        timeline.effect(() -> {
            if (!closed) {
                transmit(null);
                shut();
            }
        });
    }

    @Override
    public void onProcessEnd(boolean noticed) {
        closed = true;
        if (noticed) {
            transmit(null);
        } else {
            vanished = true;
            dropUnderWay();
        }
    }

    boolean isClosed() {
        return closed;
    }

    void reset() {
        dropUnderWay();
        other().dropUnderWay();
        shut();
        other().shut();
    }

    private void dropUnderWay() {
        underWay.clear();
        underWayBytes = 0;
    }

    private void shut() {
        if (!closed) {
            closed = true;
            end.process.release(this);
            end.process.network().guard().onClosed(this);
            end.loop.enqueue(this, () -> end.handler.onClose(this));
        }
    }

    private void transmit(byte @Nullable [] frame) {
        Segment segment = new Segment(route.takeTurn(frame == null ? 0 : frame.length) + route.drawDelayNanos(), frame);
        underWay.add(segment);
        underWayBytes += frame == null ? 0 : frame.length;
        if (!arriving) {
            arriving = true;
            timeline.at(segment.arrivesNanos, arrive);
        }
    }

    private void arrive() {
        if (route.isBlocked()) {
            route.stall(arrive, this::backoffNanos);
            return;
        }
        while (!underWay.isEmpty() && underWay.element().arrivesNanos <= timeline.nowNanos()) {
            byte[] frame = underWay.remove().frame;
            underWayBytes -= frame == null ? 0 : frame.length;
            other().receive(frame);
        }
        arriving = !underWay.isEmpty();
        if (arriving) {
            timeline.at(underWay.element().arrivesNanos, arrive);
        }
    }

    /** A kernel goes on sending a closed link's last bytes, ever more seldom, so a newer link can overtake them. */
    private long backoffNanos() {
        Segment oldest = underWay.peek();
        return closed && oldest != null && oldest.frame != null
                ? Math.max(0, timeline.nowNanos() - oldest.arrivesNanos)
                : 0;
    }

    private void receive(byte @Nullable [] frame) {
        if (vanished && end.process.machine().isRunning()) {
            // The rebooted machine knows nothing of this link, and says so.
            vanished = false;
            transmit(null);
        } else if (frame == null) {
            end.loop.enqueue(this, this::shut);
        } else {
            end.loop.deliver(this, () -> {
                if (!closed) {
                    end.handler.onFrame(this, frame);
                }
            });
        }
    }

    private SimLink other() {
        return requireNonNull(other);
    }
}
