package tv.tiercast.protocol.ticket;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.ViewerOverrides;

/** What an operator has ruled for single viewers of one site, above their tickets. The viewers are in rising order. */
public record PriorityOverrides(ViewerOverrides columns) {
    /** In place of a priority: the viewer's tickets are revoked. */
    public static final Priority REVOKED = Priority.PRIORITY_UNSPECIFIED;

    /** Likewise, and its session is ended too. */
    public static final Priority STOPPED = Priority.UNRECOGNIZED;

    /** They travel with the site's keys, in a forwarder's note of at most 64 KiB. */
    public static final int MAX_PER_SITE = 5000;

    public static final PriorityOverrides NONE = new PriorityOverrides(ViewerOverrides.getDefaultInstance());

    /** Whether a viewer with this ruling may ask for nothing, and gets no ticket. */
    public static boolean revokes(@Nullable Priority ruling) {
        return ruling == REVOKED || ruling == STOPPED;
    }

    public List<Long> viewers() {
        return columns.getViewerList();
    }

    /** Null if the viewer's tickets count. */
    public @Nullable Priority get(long viewer) {
        int row = Collections.binarySearch(viewers(), viewer);
        return row < 0 || row >= columns.getPriorityCount() ? null : rulingIn(row);
    }

    public Priority rulingIn(int row) {
        return isStopped(row) ? STOPPED : columns.getPriority(row);
    }

    /** A copy with this ruling for the viewer, or with none. */
    public PriorityOverrides with(long viewer, @Nullable Priority priority) {
        int found = Collections.binarySearch(viewers(), viewer);
        int before = found < 0 ? -found - 1 : found;
        ViewerOverrides.Builder next = ViewerOverrides.newBuilder();
        BitSet stopped = new BitSet();
        copy(0, before, next, stopped);
        if (priority != null) {
            stopped.set(before, priority == STOPPED);
            next.addViewer(viewer).addPriority(priority == STOPPED ? REVOKED : priority);
        }
        copy(found < 0 ? before : before + 1, viewers().size(), next, stopped);
        return new PriorityOverrides(
                next.setStopped(ByteString.copyFrom(stopped.toByteArray())).build());
    }

    /** A release that knows no stop reads such a row as revoked. */
    private boolean isStopped(int row) {
        ByteString bits = columns.getStopped();
        return row / Byte.SIZE < bits.size() && ((bits.byteAt(row / Byte.SIZE) >> (row % Byte.SIZE)) & 1) != 0;
    }

    private void copy(int from, int to, ViewerOverrides.Builder into, BitSet stopped) {
        for (int row = from; row < to; row++) {
            stopped.set(into.getViewerCount(), isStopped(row));
            into.addViewer(columns.getViewer(row)).addPriorityValue(columns.getPriorityValue(row));
        }
    }
}
