package tv.tiercast.runtime;

import java.util.List;

/** Lends a loop the machine's other cores, for a moment in which it has many computations that do not depend on each other. */
public interface Crew {
    /** The caller does it all. */
    Crew NONE = jobs -> jobs.forEach(job -> {
        job.aside.run();
        job.then.run();
    });

    /**
     * A piece of work in two parts.
     *
     * @param aside runs on any thread, so it must touch nothing that a part of another job changes
     * @param then runs after it, on the caller's thread
     */
    record Job(Runnable aside, Runnable then) {}

    /** Returns once all are done. The second parts run in the list's order, and what a first part throws is thrown here. */
    void run(List<Job> jobs);
}
