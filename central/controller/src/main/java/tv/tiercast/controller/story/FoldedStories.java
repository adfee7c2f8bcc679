package tv.tiercast.controller.story;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** A site's stories as of its snapshot. It never changes, so any thread may read it. */
public final class FoldedStories {
    public static final FoldedStories NONE = new FoldedStories(new long[0], ByteString.EMPTY);

    /** Only the newest rows go into a shard's snapshots, which would otherwise be mostly history. */
    private static final int SAVED_ROWS = 256;

    private final long[] rows;

    /** A {@link SavedStories} without rows. */
    private final ByteString placings;

    private FoldedStories(long[] rows, ByteString placings) {
        this.rows = rows;
        this.placings = placings;
    }

    public static FoldedStories of(ViewerHistory history, SiteSnapshot ledger) {
        return new FoldedStories(
                history.rows(ledger.getViewerCount()),
                history.placingsAt(ledger).toByteString());
    }

    /** Takes what {@link #saved} has given. */
    public static FoldedStories of(ByteString saved) {
        SavedStories stories = parse(saved);
        return new FoldedStories(
                Longs.toArray(stories.getRowsList()),
                stories.toBuilder().clearRows().build().toByteString());
    }

    public static SavedStories parse(ByteString saved) {
        try {
            return SavedStories.parseFrom(saved);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ByteString saved() {
        return with(at -> at >= rows.length - SAVED_ROWS * RowRing.WIDTH);
    }

    /** All that one viewer's story needs. */
    public ByteString about(long viewer) {
        return with(at -> rows[at] == viewer);
    }

    public SavedStories whole() {
        SavedStories.Builder all = parse(placings).toBuilder();
        for (long part : rows) {
            all.addRows(part);
        }
        return all.build();
    }

    /** The viewers of its rows and of this ledger, in order and once each. */
    public long[] viewersWith(SiteSnapshot ledger) {
        LongOpenHashSet viewers = new LongOpenHashSet(ledger.getViewerCount());
        for (int i = 0; i < ledger.getViewerCount(); i++) {
            viewers.add(ledger.getViewer(i));
        }
        for (int at = 0; at < rows.length; at += RowRing.WIDTH) {
            viewers.add(rows[at]);
        }
        long[] sorted = viewers.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private ByteString with(IntPredicate chosen) {
        SavedStories.Builder some = SavedStories.newBuilder();
        for (int at = 0; at < rows.length; at += RowRing.WIDTH) {
            if (chosen.test(at)) {
                some.addRows(rows[at])
                        .addRows(rows[at + 1])
                        .addRows(rows[at + 2])
                        .addRows(rows[at + 3]);
            }
        }
        return some.build().toByteString().concat(placings);
    }
}
