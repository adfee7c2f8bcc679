package tv.tiercast.checker.replay;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import tv.tiercast.checker.history.UnreadReports;

/** The times whose reports a site's agent may not have read, by the evidence of the kernel and of the sender. */
public final class UnreadSpans {
    private static final long SECOND_US = 1_000_000;

    /** A viewer's bounds cover its last six reports. */
    private static final long COVERED_US = 6 * SECOND_US;

    private final RangeSet<Long> spans = TreeRangeSet.create();

    public void add(UnreadReports unread) {
        spans.add(Range.closed(unread.getFromUs(), unread.getUntilUs()));
    }

    /** The most, of any three in a row, of a viewer's reports that a decision between these times may have lacked. */
    int mostMissed(int phaseMs, long fromUs, long untilUs) {
        if (spans.isEmpty() || fromUs > untilUs) {
            return 0;
        }
        long firstUs = Math.max(fromUs - COVERED_US, spans.span().lowerEndpoint());
        long lastUs = Math.min(untilUs, spans.span().upperEndpoint());
        int most = 0;
        int lastThree = 0;
        for (long dueUs = firstUs + Math.floorMod(phaseMs * 1_000L - firstUs, SECOND_US);
                dueUs <= lastUs && most < 3;
                dueUs += SECOND_US) {
            lastThree = (lastThree << 1 | (spans.contains(dueUs) ? 1 : 0)) & 0b111;
            most = Math.max(most, Integer.bitCount(lastThree));
        }
        return most;
    }
}
