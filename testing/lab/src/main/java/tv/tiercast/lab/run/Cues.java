package tv.tiercast.lab.run;

import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.conduct.Conductor;

/** How the machines of a run agree on its start, and on its faults. On one machine there is nothing to agree on. */
interface Cues {
    Cues ONE_MACHINE = new Cues() {};

    /** On a machine that is not the runner: plays its part of the faults, once the runner starts the scenario. */
    default void follow() {}

    /** On such a machine: when the scenario starts, or the end of time until the runner has said. */
    default long startUs() {
        return Long.MAX_VALUE;
    }

    /** On such a machine: tells the runner what its processes used. */
    default void report(Usage usage) {}

    default boolean hasAllUsage() {
        return true;
    }

    /** What the other machines have reported. */
    default Usage usage() {
        return Usage.getDefaultInstance();
    }

    /** Whether every machine will hear of the start. */
    default boolean allFollow() {
        return true;
    }

    /** How long from now the start must still wait. */
    default long waitUs() {
        return 0;
    }

    /** Call on the conductor's loop, before it plays. */
    default void start(long startUs, Conductor conductor) {}

    /** At the end: fails if another machine has not played every fault. */
    default void checkPlayed() {}
}
