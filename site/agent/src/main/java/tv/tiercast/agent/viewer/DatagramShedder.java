package tv.tiercast.agent.viewer;

import static tv.tiercast.runtime.DatagramBatch.fingerprint;

import it.unimi.dsi.fastutil.HashCommon;
import java.net.InetSocketAddress;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.runtime.Allowance;

/**
 * Which datagrams a lane spends its time on. The kernel drops at random from a socket that overflows, so a lane that
 * falls behind must empty its socket quickly: it gives up repeats, at last some reports, and never a request.
 */
final class DatagramShedder {
    /** The lane is behind when it has read this many datagrams without once finding its socket empty. */
    static final int BEHIND = 2_048;

    /** It counts as behind for this long after, so that it does not take on work the moment it has caught up. */
    private static final long RECOVERY_MS = 250;

    /** One report in this time keeps a viewer measured, though too thinly to be raised. */
    private static final long MEASURED_SPACING_MS = 2_500;

    /** A socket holds fewer, so this is no burst. Thinning saves little, and keeps viewers from rising. */
    private static final int THIN_LOWEST_AFTER = 32 * BEHIND;

    /** Each higher priority is thinned when the backlog is this many times as long again. */
    private static final int BACKLOG_PER_PRIORITY = 4;

    /**
     * After a restart every viewer must say Hello again. Those that only report are asked to at these rates, so that the
     * others, which wait for an answer or an assignment, do not queue behind them.
     */
    private static final int RECALLS_PER_S = 10_000;

    private static final int RECALLS_WHEN_BEHIND_PER_S = 500;

    /**
     * A crowd that wakes is unmeasured until it has said Hello. Each answer pays for another call, so the crowd is asked as
     * fast as the lane hears it, and only about 500 Hellos can stand before a request.
     */
    private static final long RESYNC_BURST_MS = 50;

    /** Reports that are later than this leave a filter too few to show a goal. */
    private static final long OVERTAKEN_MS = 1_900;

    // What one sender may have: 2,000 messages and 20 Hellos a second, and 1,000 bad tickets from one address.
    private static final long MESSAGE_US = 500;
    private static final long HELLO_US = 50_000;
    private static final long HELLO_WHEN_BEHIND_US = 200_000;
    private static final long BAD_TICKET_US = 1_000;
    private static final long BURST_US = 500_000;

    private final Allowance recalls = new Allowance(RECALLS_PER_S, 20);
    private final Allowance recallsWhenBehind = new Allowance(RECALLS_WHEN_BEHIND_PER_S, 20);
    private final Allowance resyncs = new Allowance(RECALLS_PER_S, RESYNC_BURST_MS);
    private final SenderLimits messages = new SenderLimits();
    private final SenderLimits hellos = new SenderLimits();
    private final SenderLimits badTickets = new SenderLimits();
    private final long[] thinnedUntilMsByRank = new long[Priorities.COUNT];
    private long behindUntilMs;
    private long newestReportMs;

    /** Call for each datagram. Returns whether the lane is behind at this moment. */
    boolean observe(int readInARow, long nowMs) {
        if (readInARow <= BEHIND) {
            return false;
        }
        behindUntilMs = nowMs + RECOVERY_MS;
        int limit = THIN_LOWEST_AFTER;
        for (int rank = Priorities.COUNT - 1; rank >= 0 && readInARow > limit; rank--) {
            thinnedUntilMsByRank[rank] = behindUntilMs;
            limit *= BACKLOG_PER_PRIORITY;
        }
        return true;
    }

    /** Whether to read the report of a viewer of this priority whose last one is this old. */
    boolean wantsReport(int rank, long lastAgeMs, long nowMs) {
        return nowMs >= thinnedUntilMsByRank[rank] || lastAgeMs >= MEASURED_SPACING_MS;
    }

    /** For anything but a report that is taken in silence. */
    boolean wantsMessage(InetSocketAddress from, long viewer, long nowMs) {
        return wantsMessage(fingerprint(from), viewer, nowMs);
    }

    boolean wantsMessage(long fingerprint, long viewer, long nowMs) {
        return messages.draw(sender(fingerprint, viewer), MESSAGE_US, BURST_US, nowMs);
    }

    /** When the lane is behind, a viewer's retries stand in the queue behind the Hello that was just answered. */
    boolean wantsHello(InetSocketAddress from, long viewer, long nowMs) {
        boolean behind = isBehind(nowMs);
        return badTickets.draw(fingerprint(from), 0, BURST_US, nowMs)
                && hellos.draw(
                        sender(fingerprint(from), viewer),
                        behind ? HELLO_WHEN_BEHIND_US : HELLO_US,
                        behind ? 0 : BURST_US,
                        nowMs);
    }

    void onBadTicket(InetSocketAddress from, long nowMs) {
        badTickets.draw(fingerprint(from), BAD_TICKET_US, BURST_US, nowMs);
    }

    /** Whether to ask for a Hello from a viewer that waits for nothing. */
    boolean mayRecall(long nowMs) {
        return (isBehind(nowMs) ? recallsWhenBehind : recalls).draw(1, nowMs);
    }

    /**
     * The same for one whose message could be taken, and whose newest report bears this time. While the lane is behind, a report
     * may be late by the lane's own fault, but not if far newer ones have been read before it.
     */
    boolean wantsResync(ClockSync clock, long reportMs, long nowMs) {
        newestReportMs = Math.min(nowMs, Math.max(newestReportMs, reportMs));
        if (!clock.needsHello()) {
            return false;
        }
        boolean cameLate = !isBehind(nowMs) || reportMs < newestReportMs - OVERTAKEN_MS;
        return cameLate ? resyncs.draw(1, nowMs) : clock.isDoubted() && mayRecall(nowMs);
    }

    /** Call it before the clock hears of the Hello. */
    void onHello(ClockSync clock) {
        resyncs.refund(clock.needsHello() ? 1 : 0);
    }

    boolean isBehind(long nowMs) {
        return nowMs < behindUntilMs;
    }

    private static long sender(long fingerprint, long viewer) {
        return HashCommon.mix(fingerprint) ^ viewer;
    }
}
