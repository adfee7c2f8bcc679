/**
 * Measures the machines beside a run: what their cores did, and the least time in which they can store a record. Start
 * with {@link MachineProbe}.
 */
package tv.tiercast.lab.probe;
