package tv.tiercast.agent.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Redialer;

/**
 * Shows the forwarder that a lane is alive. It has a link and a loop apart from the lane's, so a lane that is merely
 * busy, as in a storm, keeps its sites. It stops for a lane that is stuck. A busy lane may not read its sockets for
 * tens of milliseconds, so the forwarder also warns of a cut here.
 */
public final class Pulse implements LinkHandler {
    private static final long PERIOD_MS = 20;
    /** With the forwarder's patience, this makes 2 s. */
    private static final int PULSES_FOR_A_STUCK_LANE = 75;

    private static final long SILENCE_MS = 3_000;

    private final byte[] frame;
    private final Loop loop;
    private final Runnable onWarning;
    private final Redialer redialer;
    private volatile boolean laneRan;
    private int pulsesSinceLaneRan;

    public Pulse(Network network, Address forwarder, Loop loop, long laneId, Runnable onWarning) {
        this.onWarning = onWarning;
        frame = ToForwarder.newBuilder().setPulse(laneId).build().toByteArray();
        this.loop = loop;
        redialer = new Redialer(network, forwarder, loop, SILENCE_MS, this);
        loop.every(PERIOD_MS, MILLISECONDS, this::beat);
    }

    /** The lane calls it at each of its ticks. */
    public void onLaneTick() {
        laneRan = true;
    }

    /** For good, so that a standby takes the lane's sites at once. */
    public void stop() {
        loop.execute(redialer::close);
    }

    private void beat() {
        pulsesSinceLaneRan = laneRan ? 0 : pulsesSinceLaneRan + 1;
        laneRan = false;
        Link link = redialer.link();
        if (link != null && pulsesSinceLaneRan < PULSES_FOR_A_STUCK_LANE) {
            link.send(frame);
        }
    }

    @Override
    public void onOpen(Link link) {
        if (link.peer().role() != Identity.Role.FORWARDER) {
            link.close(); // the lane's own link says why
        }
    }

    @Override
    public void onFrame(Link link, byte[] heartbeat) {
        try {
            if (FromForwarder.parseFrom(heartbeat).getEventsCount() > 0) {
                onWarning.run();
            }
        } catch (InvalidProtocolBufferException e) {
            link.close(); // the lane's own link says why
        }
    }

    @Override
    public void onClose(Link link) {}
}
