package tv.tiercast.relay.repair;

import com.google.common.primitives.Longs;
import tv.tiercast.protocol.ts.RtcpFeedback.Reception;

/**
 * Turns one box's running totals into what it has lost between two reports. The stream's numbers leap at a takeover, which the box
 * counts as loss. So only reports about this relay's present run of numbers are compared.
 */
final class ReceiverReports {
    /** Twice RTCP's usual interval. A line's second box is heard only once the first has been silent for this long. */
    private static final long SILENT_MS = 10_000;

    /** In datagrams. */
    record Span(long expected, long lost) {}

    private long sent;
    private long runFrom;
    private int nextNumber = -1;
    private int reporter;
    private long heardMs;
    /** The count of sent datagrams that the last report went up to; -1 if there is none to compare with. */
    private long reached = -1;

    private int lostInAll;
    private long expected;
    private long lost;

    void onSent(int firstNumber, int count) {
        if (firstNumber != nextNumber) {
            runFrom = sent;
            reached = -1;
        }
        sent += count;
        nextNumber = (firstNumber + count) & 0xFFFF;
    }

    /** Returns whether it adds to the next {@link #take}. */
    boolean onReport(Reception report, long nowMs) {
        int behind = (short) (nextNumber - 1 - report.highest());
        boolean follows = isHeard(nowMs);
        if (behind < 0
                || sent - behind <= runFrom
                || (follows && (report.reporter() != reporter || sent - behind <= reached))) {
            return false;
        }
        if (follows) {
            expected += sent - behind - reached;
            lost += Longs.constrainToRange(report.lost() - lostInAll, 0, sent - behind - reached);
        }
        reporter = report.reporter();
        heardMs = nowMs;
        reached = sent - behind;
        lostInAll = report.lost();
        return follows;
    }

    boolean isHeard(long nowMs) {
        return reached >= 0 && nowMs - heardMs < SILENT_MS;
    }

    /** What has been reported since the last call. */
    Span take() {
        Span span = new Span(expected, lost);
        expected = 0;
        lost = 0;
        return span;
    }
}
