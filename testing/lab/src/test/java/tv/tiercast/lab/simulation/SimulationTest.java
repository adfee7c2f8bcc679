package tv.tiercast.lab.simulation;

import tv.tiercast.protocol.Planning;

class SimulationTest extends SeedsOfOnePath {
    SimulationTest() {
        super(Planning.AT_CONTROLLERS);
    }
}
