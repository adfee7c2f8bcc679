package tv.tiercast.simulator;

import tv.tiercast.runtime.Address;

/** An address that a process holds until it closes it or dies. */
abstract class SimSocket {
    private final SimProcess process;
    private final Address address;
    private boolean closed;

    SimSocket(SimProcess process, Address address) {
        this.process = process;
        this.address = address;
    }

    public Address address() {
        return address;
    }

    public void close() {
        closed = true;
    }

    boolean isOpen() {
        return !closed && process.isAlive();
    }

    SimProcess process() {
        return process;
    }

    Machine machine() {
        return process.machine();
    }
}
