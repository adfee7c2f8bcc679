package tv.tiercast.agent.site;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Loop;

/**
 * Keeps a lane free while the forwarder saves cuts, so that their viewers are told as soon as it has. Chores and planning
 * wait for that. See journal/cuts-first.md.
 */
public final class CutsFirst {
    /** After this long they go on, so that a slow disk or an endless run of cuts does not stop them. */
    private static final long PATIENCE_MS = 25;

    private final Loop loop;
    private final IntSet cutting = new IntOpenHashSet();
    private final List<Runnable> putOff = new ArrayList<>();
    private Loop.@Nullable Timer patience;

    public CutsFirst(Loop loop) {
        this.loop = loop;
    }

    /** Takes whether a site has a cut that the forwarder has yet to answer. */
    public void note(int site, boolean underWay) {
        if (underWay) {
            patience = cutting.isEmpty() ? loop.schedule(PATIENCE_MS, MILLISECONDS, this::release) : patience;
            cutting.add(site);
        } else if (cutting.remove(site) && cutting.isEmpty()) {
            release();
        }
    }

    public boolean holdsLane() {
        return patience != null;
    }

    /** Runs it once the lane has looked at its sockets, and no cut holds it. */
    public void afterwards(Runnable work) {
        if (holdsLane()) {
            putOff.add(work);
        } else {
            loop.schedule(0, NANOSECONDS, work); // unlike a task, a timer waits for that look
        }
    }

    private void release() {
        if (patience != null) {
            patience.cancel();
            patience = null;
        }
        putOff.forEach(this::afterwards);
        putOff.clear();
    }
}
