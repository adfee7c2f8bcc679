package tv.tiercast.agent.site;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntFunction;
import tv.tiercast.runtime.Crew;

/**
 * Gathers the sites of a lane that have heard of a cut, and plans them together on all cores. They leave for the forwarder
 * a few at a time. See journal/a-storm-on-all-cores.md.
 */
public final class CutRounds {
    /** Each frame costs a sync, and wakes a thread in the forwarder and in every agent. So many cuts take about a millisecond. */
    private static final int CUTS_PER_FRAME = 8;

    private final Crew crew;
    private final Runnable sendNow;
    private final IntFunction<GuardedSite> sites;
    private final IntSet due = new IntLinkedOpenHashSet();
    private boolean gathers;
    private int unsent;

    /** @param sendNow sends what has been queued for the forwarder */
    public CutRounds(Crew crew, IntFunction<GuardedSite> sites, Runnable sendNow) {
        this.sendNow = sendNow;
        this.crew = crew;
        this.sites = sites;
    }

    /** Returns whether that begins a round. */
    boolean add(int site) {
        return due.add(site) && due.size() == 1;
    }

    /** Call it before any site is advanced or hears that a cut is delivered, since every uplink fits before anyone is told. */
    public void run() {
        if (!due.isEmpty()) {
            List<Crew.Job> jobs =
                    due.intStream().mapToObj(site -> sites.apply(site).cut()).toList();
            due.clear();
            gathers = jobs.size() > 1;
            crew.run(jobs);
            gathers = false;
            send();
        }
    }

    /** A cut has been queued for the forwarder. */
    void onQueued() {
        if (++unsent == CUTS_PER_FRAME || !gathers) {
            send();
        }
    }

    private void send() {
        if (unsent > 0) {
            unsent = 0;
            sendNow.run();
        }
    }
}
