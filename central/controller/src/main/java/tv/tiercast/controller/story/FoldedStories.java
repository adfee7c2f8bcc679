package tv.tiercast.controller.story;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.LongPredicate;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** A site's stories as of its snapshot. It never changes, so any thread may read it. */
public final class FoldedStories {
    public static final FoldedStories NONE = new FoldedStories(new RowRing(), ByteString.EMPTY);

    /** Only the newest rows go into a shard's snapshots, which would otherwise be mostly history. */
    private static final int SAVED_ROWS = 256;

    final RowRing rows;

    /** As in {@link SavedStories}. */
    final ByteString placings;

    FoldedStories(RowRing rows, ByteString placings) {
        this.rows = rows;
        this.placings = placings;
    }

    /** Takes the history over. */
    public static FoldedStories of(ViewerHistory history, SiteSnapshot ledger) {
        return history.foldedAt(ledger);
    }

    public static FoldedStories of(SavedStories saved) {
        RowRing rows = new RowRing();
        for (int at = 0; at + RowRing.WIDTH <= saved.getRowsCount(); at += RowRing.WIDTH) {
            rows.add(
                    Integer.MAX_VALUE,
                    saved.getRows(at),
                    saved.getRows(at + 1),
                    saved.getRows(at + 2),
                    saved.getRows(at + 3));
        }
        return new FoldedStories(rows, saved.getPlacings());
    }

    public SavedStories saved() {
        return with(SAVED_ROWS, viewer -> true);
    }

    /** All that one viewer's story needs. */
    public SavedStories about(long viewer) {
        return with(Integer.MAX_VALUE, who -> who == viewer);
    }

    /** The viewers of its rows and of this ledger, in order and once each. */
    public long[] viewersWith(SiteSnapshot ledger) {
        LongOpenHashSet viewers = new LongOpenHashSet(ledger.getViewerCount());
        for (int i = 0; i < ledger.getViewerCount(); i++) {
            viewers.add(ledger.getViewer(i));
        }
        rows.forNewest(Integer.MAX_VALUE, (viewer, what, when, rates) -> viewers.add(viewer));
        long[] sorted = viewers.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private SavedStories with(int newest, LongPredicate chosen) {
        SavedStories.Builder some = SavedStories.newBuilder().setPlacings(placings);
        rows.forNewest(newest, (viewer, what, when, rates) -> {
            if (chosen.test(viewer)) {
                some.addRows(viewer).addRows(what).addRows(when).addRows(rates);
            }
        });
        return some.build();
    }
}
