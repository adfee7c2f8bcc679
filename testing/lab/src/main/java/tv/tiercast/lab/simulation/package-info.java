/** Whole clusters under random faults, replayable from one seed. Start at {@code Simulation}. */
package tv.tiercast.lab.simulation;
