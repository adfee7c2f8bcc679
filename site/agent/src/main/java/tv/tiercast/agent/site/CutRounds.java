package tv.tiercast.agent.site;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntFunction;
import tv.tiercast.runtime.Crew;

/**
 * Gathers the sites of a lane that have heard of a cut, and plans them together on all cores. Each cut leaves for the forwarder
 * as soon as it is planned. See journal/a-storm-on-all-cores.md.
 */
public final class CutRounds {
    private final Crew crew;
    private final IntFunction<GuardedSite> sites;
    private final IntSet due = new IntLinkedOpenHashSet();

    public CutRounds(Crew crew, IntFunction<GuardedSite> sites) {
        this.crew = crew;
        this.sites = sites;
    }

    void add(int site) {
        due.add(site);
    }

    /** Call it before any site is advanced or hears that a cut is delivered, since every uplink fits before anyone is told. */
    public void run() {
        if (!due.isEmpty()) {
            List<Crew.Job> jobs =
                    due.intStream().mapToObj(site -> sites.apply(site).cut()).toList();
            due.clear();
            crew.run(jobs);
        }
    }
}
