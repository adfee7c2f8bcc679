package tv.tiercast.agent.site;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.BurstSender;
import tv.tiercast.runtime.Loop;

/**
 * Keeps a lane free while the forwarder saves cuts, so that their viewers are told as soon as it has, and keeps its core free
 * while they are told. Chores and planning wait for that. See journal/cuts-first.md.
 */
public final class CutsFirst {
    /** They go on once no cut has got further for this long, so that a slow disk does not stop them. */
    private static final long PATIENCE_MS = 50;

    /** Nor does an endless run of cuts. */
    private static final int MOST_PATIENCES = 3;

    /** Counts as a site with a cut while any burst is being sent. */
    private static final int SENDERS = -1;

    private final Loop loop;
    private final IntSet cutting = new IntOpenHashSet();
    private final List<Runnable> putOff = new ArrayList<>();
    private Loop.@Nullable Timer patience;
    private int bursts;
    private boolean progressed;

    public CutsFirst(Loop loop) {
        this.loop = loop;
    }

    /** Takes whether a site has a cut that the forwarder has yet to answer. */
    public void note(int site, boolean underWay) {
        if (underWay) {
            if (cutting.isEmpty()) {
                hold(MOST_PATIENCES);
            }
            cutting.add(site);
        } else if (cutting.remove(site)) {
            progressed = true;
            if (cutting.isEmpty()) {
                release();
            }
        }
    }

    /** A reading that calls for a cut waits in the lane's socket. Any thread may call it. */
    public void onWarned() {
        loop.setHurried(true);
        loop.execute(() -> loop.schedule(0, NANOSECONDS, () -> loop.setHurried(holdsLane())));
    }

    /** The same sender, whose bursts hold the lane. */
    public BurstSender holdingFor(BurstSender sender) {
        return new BurstSender() {
            @Override
            public void send(List<Datagram> datagrams, Runnable whenSent) {
                note(SENDERS, ++bursts > 0);
                sender.send(datagrams, () -> {
                    whenSent.run();
                    loop.execute(() -> {
                        progressed = true;
                        note(SENDERS, --bursts > 0);
                    });
                });
            }

            @Override
            public void sendLast(List<Datagram> datagrams) {
                sender.sendLast(datagrams);
            }

            @Override
            public boolean awaitsMore() {
                return holdsLane();
            }
        };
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

    private void hold(int patiences) {
        progressed = false;
        loop.setHurried(true);
        patience = loop.schedule(PATIENCE_MS, MILLISECONDS, () -> {
            if (progressed && patiences > 1) {
                hold(patiences - 1);
            } else {
                release();
            }
        });
    }

    private void release() {
        loop.setHurried(false);
        if (patience != null) {
            patience.cancel();
            patience = null;
        }
        putOff.forEach(this::afterwards);
        putOff.clear();
    }
}
