package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.HashCommon;
import java.net.InetSocketAddress;

/**
 * Which datagrams a lane spends its time on. The kernel drops at random from a socket that overflows, so a lane that
 * falls behind must empty its socket quickly: it gives up reports and repeats, and keeps requests and first Hellos.
 */
final class Triage {
    /** The lane is behind when it has read this many datagrams without once finding its socket empty. */
    static final int BEHIND = 2_048;

    private static final int FAR_BEHIND = 16 * BEHIND;

    /** It counts as behind for this long after, so that it does not take on work the moment it has caught up. */
    private static final long RECOVERY_MS = 250;

    /** When behind, one report in this time keeps a viewer measured; when far behind, only alive. */
    private static final long MEASURED_SPACING_MS = 2_500;

    private static final long ALIVE_SPACING_MS = 20_000;

    /**
     * After a restart every viewer must say Hello again. Those that only report are asked to at these rates, so that the
     * others, which wait for an answer or an assignment, do not queue behind them.
     */
    private static final int RECALLS_PER_S = 10_000;

    private static final int RECALLS_WHEN_BEHIND_PER_S = 500;

    // What one sender may have: 2,000 messages and 20 Hellos a second, and 1,000 bad tickets from one address.
    private static final long MESSAGE_US = 500;
    private static final long HELLO_US = 50_000;
    private static final long BAD_TICKET_US = 1_000;
    private static final long BURST_US = 500_000;

    private final Allowance recalls = new Allowance(RECALLS_PER_S, 20);
    private final Allowance recallsWhenBehind = new Allowance(RECALLS_WHEN_BEHIND_PER_S, 20);
    private final SenderLimits messages = new SenderLimits();
    private final SenderLimits hellos = new SenderLimits();
    private final SenderLimits badTickets = new SenderLimits();
    private long behindUntilMs;
    private boolean farBehind;

    static long fingerprint(InetSocketAddress address) {
        return (long) address.hashCode() << 16 | address.getPort();
    }

    /** Call for each datagram. Returns whether the lane is behind. */
    boolean observe(int readInARow, long nowMs) {
        behindUntilMs = readInARow > BEHIND ? nowMs + RECOVERY_MS : behindUntilMs;
        farBehind = readInARow > FAR_BEHIND;
        return isBehind(nowMs);
    }

    /** Whether to read the report of a viewer whose last one is this old. */
    boolean wantsReport(long lastAgeMs, long nowMs) {
        return !isBehind(nowMs) || lastAgeMs >= (farBehind ? ALIVE_SPACING_MS : MEASURED_SPACING_MS);
    }

    /** For anything but a report that is taken in silence. */
    boolean wantsMessage(InetSocketAddress from, long viewer, long nowMs) {
        return messages.draw(sender(from, viewer), MESSAGE_US, BURST_US, nowMs);
    }

    /** When the lane is behind, a viewer's retries stand in the queue behind the Hello that was just answered. */
    boolean wantsHello(InetSocketAddress from, long viewer, long nowMs) {
        boolean behind = isBehind(nowMs);
        return badTickets.draw(fingerprint(from), 0, BURST_US, nowMs)
                && hellos.draw(sender(from, viewer), behind ? BURST_US : HELLO_US, behind ? 0 : BURST_US, nowMs);
    }

    void onBadTicket(InetSocketAddress from, long nowMs) {
        badTickets.draw(fingerprint(from), BAD_TICKET_US, BURST_US, nowMs);
    }

    /** Whether to ask for a Hello from a viewer that waits for nothing. */
    boolean mayRecall(long nowMs) {
        return (isBehind(nowMs) ? recallsWhenBehind : recalls).draw(1, nowMs);
    }

    boolean isBehind(long nowMs) {
        return nowMs < behindUntilMs;
    }

    private static long sender(InetSocketAddress from, long viewer) {
        return HashCommon.mix(fingerprint(from)) ^ viewer;
    }
}
