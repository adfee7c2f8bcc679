package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The numbers that viewers say they hold while the site is being opened. They may be above any in a table from an old disk. */
public final class HeldNumbers {
    private @Nullable Long2LongOpenHashMap byViewer;

    /** Forgets what was said before. */
    public void listen() {
        byViewer = new Long2LongOpenHashMap(0);
    }

    /** 0 if the viewer has not said. */
    public long of(long viewer) {
        return byViewer == null ? 0 : byViewer.get(viewer);
    }

    void onSaid(long viewer, long number) {
        if (byViewer != null && number > byViewer.get(viewer)) {
            byViewer.put(viewer, number);
        }
    }

    void stopListening() {
        byViewer = null;
    }
}
