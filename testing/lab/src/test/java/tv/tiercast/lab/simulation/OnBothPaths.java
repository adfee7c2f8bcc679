package tv.tiercast.lab.simulation;

import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.Planning;

/** Runs each test of a subclass with the controllers planning, and again with the sites planning. */
@ParameterizedClass
@EnumSource(Planning.class)
abstract class OnBothPaths {
    @Parameter
    Planning planning;

    Simulation simulation(Plot plot, HistoryStore store) {
        return new Simulation(plot, planning, store);
    }

    SimulatedRun played(long seed, String scenario) {
        return SimulatedRun.of(planning, seed, scenario);
    }
}
