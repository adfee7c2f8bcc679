package tv.tiercast.lab.simulation;

import tv.tiercast.protocol.Planning;

class ChainSimulationTest extends SeedsOfOnePath {
    ChainSimulationTest() {
        super(Planning.AT_SITES);
    }
}
