package tv.tiercast.controller.story;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import tv.tiercast.core.chain.StoredStep;

/** The viewers that a site's snapshot, stories or delivered steps name, so that a search rebuilds only the sites that have one. */
public final class KnownViewers {
    private long[] folded = {};

    /** Since the fold, in their order. */
    private final LongArrayList named = new LongArrayList(0);

    /** Takes over what {@link #saveTo} has given. */
    public void load(long[] saved) {
        folded = saved;
        Arrays.sort(folded);
    }

    public void saveTo(LongConsumer saved) {
        Arrays.stream(folded).forEach(saved);
        named.forEach(saved);
    }

    public void add(StoredStep step) {
        step.forEachViewer(named::add);
    }

    public boolean contains(long viewer) {
        return Arrays.binarySearch(folded, viewer) >= 0 || named.contains(viewer);
    }

    /** For {@link #replace}. */
    public int mark() {
        return named.size();
    }

    /** Takes a fold's viewers, which are in order, in place of all that were named before the mark. */
    public void replace(int mark, long[] viewers) {
        folded = viewers;
        named.removeElements(0, mark);
        named.trim();
    }
}
