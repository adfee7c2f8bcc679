package tv.tiercast.runtime.real;

import java.util.ArrayList;
import java.util.List;

/**
 * Lets a node's urgent threads run in real time only while they leave room for the rest. Busy ones would starve the
 * collector, the compiler, the kernel's workers and the machine's other programs.
 */
final class RealTimeGovernor {
    private static final double MOST_OF_ONE_CORE = 0.75;
    private static final double MOST_OF_ALL_CORES = 0.5;

    /** An ordinary thread that is this seldom asleep is behind, however little of a core it gets. */
    private static final double MOST_AWAKE = 0.92;

    /** A pulse has next to no work, so one that takes this much is spinning on a lock inside the JVM. */
    private static final double MOST_FOR_A_PULSE = 0.5;

    private static final int CALM_REVIEWS = 4;

    /** A thread. */
    interface Subject {
        /** Returns whether the system allowed it. */
        boolean setRealTime(boolean on);

        long cpuNanos();

        /** The time for which it has run or waited for a core; 0 if the system does not tell. */
        long awakeNanos();
    }

    private static final class Account {
        final Subject thread;
        long cpuNanos;
        long awakeNanos;
        boolean realTime;

        Account(Subject thread) {
            this.thread = thread;
            cpuNanos = thread.cpuNanos();
            awakeNanos = thread.awakeNanos();
        }

        long takeCpuNanos() {
            long beforeNanos = cpuNanos;
            cpuNanos = thread.cpuNanos();
            return cpuNanos - beforeNanos;
        }

        void setRealTime(boolean on) {
            if (realTime != on && thread.setRealTime(on)) {
                realTime = on;
                takeAwakeNanos();
            }
        }

        long takeAwakeNanos() {
            long beforeNanos = awakeNanos;
            awakeNanos = thread.awakeNanos();
            return awakeNanos - beforeNanos;
        }
    }

    private final int cores;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Account> pulses = new ArrayList<>();
    private final List<Account> storing = new ArrayList<>();
    private int calmReviews;
    private boolean hurried;

    RealTimeGovernor(int cores) {
        this.cores = cores;
    }

    void add(Subject thread) {
        accounts.add(new Account(thread));
    }

    /** A pulse matters most when the node is busy, so it answers only for itself. */
    void addPulse(Subject thread) {
        pulses.add(new Account(thread));
    }

    /**
     * A controller's threads are behind just when its compilers and links crowd them out, so each also answers only for itself. They
     * need a core each, and one to spare. See journal/real-time-for-the-log.md.
     */
    void addStoring(Subject thread) {
        storing.add(new Account(thread));
    }

    /** Call it a few times a second, with the time since the last call. */
    void review(long elapsedNanos) {
        for (Account pulse : pulses) {
            pulse.setRealTime(pulse.takeCpuNanos() <= MOST_FOR_A_PULSE * elapsedNanos);
        }
        for (Account account : storing) {
            account.setRealTime(account.takeCpuNanos() <= MOST_OF_ONE_CORE * elapsedNanos && storing.size() < cores);
        }
        long busiestNanos = 0;
        long totalNanos = 0;
        boolean behind = false;
        for (Account account : accounts) {
            long usedNanos = account.takeCpuNanos();
            busiestNanos = Math.max(busiestNanos, usedNanos);
            totalNanos += usedNanos;
            behind |= !account.realTime && account.takeAwakeNanos() > MOST_AWAKE * elapsedNanos;
        }
        boolean busy =
                busiestNanos > MOST_OF_ONE_CORE * elapsedNanos || totalNanos > MOST_OF_ALL_CORES * cores * elapsedNanos;
        calmReviews = busy || behind ? 0 : Math.min(CALM_REVIEWS, calmReviews + 1);
        setPolicies();
    }

    /** While it is on, busy threads run in real time too. The caller keeps that short. */
    void setHurried(boolean on) {
        hurried = on;
        setPolicies();
    }

    private void setPolicies() {
        boolean realTime = hurried || calmReviews == CALM_REVIEWS;
        for (Account account : accounts) {
            account.setRealTime(realTime);
        }
    }
}
