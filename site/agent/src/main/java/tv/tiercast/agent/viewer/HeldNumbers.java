package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.SiteWorld;

/** The numbers that viewers say they hold while the site is being opened. They may be above any in a table from an old disk. */
public final class HeldNumbers {
    private @Nullable Long2LongOpenHashMap byViewer;

    /** Forgets what was said before. */
    public void listen() {
        byViewer = new Long2LongOpenHashMap(0);
    }

    /** See {@link SiteWorld#heldNumber}. */
    public long of(long viewer) {
        return byViewer == null ? 0 : byViewer.get(viewer);
    }

    /** For a call over a connection that is told the assignment. The number is 0 if it names none. */
    public void onAsked(long viewer, long number) {
        if (byViewer != null) {
            byViewer.putIfAbsent(viewer, SiteWorld.ASKS_WHAT_IT_HOLDS);
        }
        onSaid(viewer, number);
    }

    void onSaid(long viewer, long number) {
        if (byViewer != null && number > Math.max(0, byViewer.get(viewer))) {
            byViewer.put(viewer, number);
        }
    }

    void stopListening() {
        byViewer = null;
    }
}
