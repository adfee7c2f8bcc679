package tv.tiercast.lab.run;

import tv.tiercast.lab.conduct.Conductor;

/** How the machines of a run agree on its start, and on its faults. On one machine there is nothing to agree on. */
interface Cues {
    Cues ONE_MACHINE = new Cues() {};

    /** On a machine that is not the runner: plays its part of the faults, once the runner starts the scenario. */
    default void follow() {}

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
