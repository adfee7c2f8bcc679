package tv.tiercast.agent.link;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.Probes;
import tv.tiercast.protocol.site.Echo;
import tv.tiercast.protocol.site.ProbeKey;
import tv.tiercast.runtime.DatagramPort;

/**
 * When one controller is proved to have been in reach. Only an echo of the lane's own time proves it, since a frame or a
 * datagram may have waited anywhere for any time. Echoes come with each presence, and in answer to {@link Probes}.
 */
final class ControllerEchoes {
    /** A heartbeat's period and a little. A controller that has held our time for longer may no longer hear us. */
    private static final long LONGEST_HOLD_MS = BatchedLink.HEARTBEAT_MS * 5 / 4;

    /** If it has held our time for this much longer than that is old, our clock has stood still. */
    private static final long LEAST_SLEEP_MS = 200;

    private final SiteClock clock;
    private @Nullable ProbeKey key;
    private @Nullable InetSocketAddress address;
    private long stampMs;
    private long provedMs;
    private long readMs;
    private long linkProvedMs;
    private long framesStampMs;
    private long framesSinceMs;
    private boolean overtook;
    private long roundTripMs;
    private long probedMs;
    private long answeredProbeMs;
    private long datagramMs;

    ControllerEchoes(SiteClock clock) {
        this.clock = clock;
    }

    void onKey(ProbeKey newKey, @Nullable InetSocketAddress dialled) {
        key = newKey;
        address = dialled;
    }

    void forgetKey() {
        key = null;
    }

    void onEcho(Echo echo) {
        if (echo.getAgentMs() != 0 && echo.getAgentMs() + leastMs(echo.getHeldMs()) > clock.nowMs() + LEAST_SLEEP_MS) {
            clock.noteSleep();
        }
        readMs = Math.max(readMs, echo.getAgentMs());
        roundTripMs = echo.getAgentMs() == 0 ? 0 : Math.max(0, clock.nowMs() - echo.getAgentMs() - echo.getHeldMs());
        long heldMs = leastMs(Math.min(LONGEST_HOLD_MS, echo.getHeldMs()));
        linkProvedMs = Math.max(linkProvedMs, Math.min(echo.getAgentMs() + heldMs, clock.nowMs()));
        overtook = echo.getOvertakes();
        if (!overtook) {
            framesStampMs = echo.getAgentMs();
            framesSinceMs = Math.min(framesStampMs + heldMs, clock.nowMs());
        }
        prove(echo.getAgentMs(), heldMs);
    }

    /** Takes any datagram, which may be another controller's. */
    void onDatagram(byte[] data, int length) {
        if (key != null && Probes.verify(Probes.ECHO, key, data, length) && Probes.agentMs(data) > answeredProbeMs) {
            answeredProbeMs = Probes.agentMs(data);
            datagramMs = clock.nowMs();
            prove(answeredProbeMs, 0);
        }
    }

    /** Sends a probe, unless the last is younger than this. */
    void probe(DatagramPort port, long everyMs, long nowMs) {
        if (key != null && address != null && nowMs - probedMs >= everyMs) {
            probedMs = nowMs;
            port.send(address, Probes.write(Probes.PROBE, key, nowMs), Probes.BYTES);
        }
    }

    /** The controller spoke no earlier than this; 0 if nothing proves that it has since the machine last slept. */
    long provedMs() {
        return clock.hasSleptSince(stampMs) ? 0 : provedMs;
    }

    /** The same by the link's echoes alone, which also show that the link carries what we send. */
    long linkProvedMs() {
        return clock.hasSleptSince(readMs) ? 0 : linkProvedMs;
    }

    long framesSinceMs() {
        return clock.hasSleptSince(framesStampMs) ? 0 : framesSinceMs;
    }

    /** Whether the newest echo came ahead of frames that the controller has for us. */
    boolean overtook() {
        return overtook;
    }

    /** Whether the controller has said that it has what the link carried at this time. */
    boolean hasRead(long sentMs) {
        return readMs >= sentMs;
    }

    /** How old the newest frame is that the controller has said it has; 0 if it has never said. */
    long lagMs() {
        return readMs == 0 ? 0 : clock.nowMs() - readMs;
    }

    /** Of the link's newest echo, with the time that it spent in either side's queues. */
    long roundTripMs() {
        return roundTripMs;
    }

    /** When a probe was last answered. */
    long datagramMs() {
        return datagramMs;
    }

    /** A hold is on the controller's clock, which may run a little fast. */
    private static long leastMs(long heldMs) {
        return heldMs * 7 / 8;
    }

    private void prove(long agentMs, long heldMs) {
        long atMs = Math.min(agentMs + heldMs, clock.nowMs());
        if (atMs > provedMs) {
            provedMs = atMs;
            stampMs = agentMs;
        }
    }
}
