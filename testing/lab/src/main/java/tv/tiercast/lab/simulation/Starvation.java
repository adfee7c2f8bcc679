package tv.tiercast.lab.simulation;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/**
 * Takes machines' cores and disks away in spells, as overloaded hosts do. That is no fault of a scenario, so the checker is not
 * told, and allows nothing for it.
 */
final class Starvation {
    /** A twist's {@code pick} has a bit for each kind that it plays. */
    enum Kind {
        /** Every controller's sync takes up to seconds. */
        SLOW_STORES,
        /** All controllers stand still together. */
        STALLED_STORES,
        STALLED_AGENTS,
        /** An agent's lane is barely fast enough for its work. */
        SLOW_AGENTS,
        /** The lab's viewers measure, send and read late. */
        STALLED_VIEWERS
    }

    private final World world;
    private final SimFleet fleet;
    private final SplittableRandom random;
    private final RunLog log;
    private boolean ended;

    Starvation(World world, SimFleet fleet, RunLog log) {
        this.world = world;
        this.fleet = fleet;
        this.random = world.random().split();
        this.log = log;
    }

    /** Returns what ends it. Spells that have begun run their course. */
    Runnable begin(int kinds) {
        int bits = kinds;
        for (Kind kind : Kind.values()) {
            if ((bits & 1) != 0) {
                begin(kind);
            }
            bits >>= 1;
        }
        return () -> ended = true;
    }

    private void begin(Kind kind) {
        List<Machine> agents = fleet.agentsOf(SiteSet.ALL);
        switch (kind) {
            case SLOW_STORES -> repeat(0.5, 6, this::slowSyncs);
            case STALLED_STORES -> repeat(0.2, 2, () -> pause(fleet.controllerMachines()));
            case STALLED_AGENTS -> agents.forEach(agent -> repeat(0.05, 2, () -> pause(List.of(agent))));
            case SLOW_AGENTS -> agents.forEach(agent -> repeat(1, 6, () -> slowTasks(agent)));
            case STALLED_VIEWERS -> repeat(0.05, 2, () -> pause(List.of(audience())));
        }
    }

    private Machine audience() {
        return world.machines().stream()
                .filter(machine -> machine.name().equals(Simulation.AUDIENCE))
                .findFirst()
                .orElseThrow();
    }

    private Runnable slowSyncs() {
        Duration sync = duration(spread(0.7, 1.4));
        fleet.controllerMachines().forEach(machine -> machine.disk().setSyncTime(sync));
        return () ->
                fleet.controllerMachines().forEach(machine -> machine.disk().setSyncTime(SimStage.USUAL_SYNC));
    }

    private Runnable slowTasks(Machine agent) {
        agent.setTaskTime(duration(spread(0.000_2, 0.002)));
        return () -> agent.setTaskTime(Duration.ZERO);
    }

    private static Runnable pause(List<Machine> machines) {
        machines.forEach(Machine::pause);
        return () -> machines.forEach(Machine::resume);
    }

    /** Plays spells of such lengths, up to 2 s apart. Each returns what ends it. */
    private void repeat(double shortestS, double longestS, Supplier<Runnable> spell) {
        after(spread(0.1, 2), () -> {
            if (!ended) {
                Runnable undo = spell.get();
                after(spread(shortestS, longestS), () -> {
                    undo.run();
                    repeat(shortestS, longestS, spell);
                });
            }
        });
    }

    private void after(double seconds, Runnable action) {
        log.at(log.nowUs() + Math.round(seconds * 1e6), action);
    }

    private double spread(double least, double most) {
        return least * Math.pow(most / least, random.nextDouble());
    }

    private static Duration duration(double seconds) {
        return Duration.ofNanos(Math.round(seconds * 1e9));
    }
}
